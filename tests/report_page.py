"""Opens a run's report.html in headless Chromium."""

import html
import json
import os
import re
import subprocess

from harness import TIMEOUT_SECONDS

CHROMIUM = ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
            "--disable-background-networking", "--disable-component-update", "--disable-sync"]


def evaluate_script(run, directory, script, link=""):
    """Loads a copy of the report at the fragment `link`, and returns the result of the function body `script`."""
    page = directory / "report.html"
    probe = f"""<output></output><script>
        let result;
        try {{ result = {{ value: (() => {{ {script} }})() }}; }} catch (error) {{ result = {{ error: error.stack }}; }}
        document.querySelector("output").textContent = JSON.stringify(result);</script>"""
    page.write_text((run / "report.html").read_text().replace("</body>", probe + "</body>"))
    command = [*CHROMIUM, *(["--no-sandbox"] if os.geteuid() == 0 else []),
               "--window-size=1366,768", f"--user-data-dir={directory / 'profile'}", "--dump-dom",
               page.as_uri() + link]
    document = subprocess.run(command, capture_output=True, text=True, check=True, timeout=TIMEOUT_SECONDS).stdout
    result = json.loads(html.unescape(re.search("<output>(.*?)</output>", document)[1]))
    assert "error" not in result
    return result["value"]
