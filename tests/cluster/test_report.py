"""report.html in Chromium."""

import html
import json
import os
import re
import shlex
import subprocess

import pytest
from harness import NOISY_ENVIRONMENT, TIMEOUT_SECONDS, generate_tape, get_plugin_path, run_program, run_spec

MARKUP = "</script><img src=x onerror=document.title=1>"
SPEC = NOISY_ENVIRONMENT + f"""
[[strategy]]
type = "observer"
[[strategy]]
name = "quoter"
type = "market_maker"
symbols = [["S0001"], ["S0002"]]
environment.sim = {{ order_delay = "25us", report_delay = "25us" }}
[[strategy]]
name = "recorder"
library = "{get_plugin_path("signal_recorder")}"
parameters = {{ name = "{MARKUP}", use_process_id = true }}
[[strategy]]
name = "thrower"
library = "{get_plugin_path("failing_strategy")}"
parameters = {{ failure = "throw" }}
"""
CHROMIUM = ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
            "--disable-background-networking", "--disable-component-update", "--disable-sync"]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    tape = generate_tape(directory / "day.itch", 40_000, 5)
    return run_spec(directory, tape, SPEC, name="trader's run", expected_status=1)


def evaluate_script(run, directory, script):
    """Loads a copy of the report, runs `script` as a function body in it, and returns the result."""
    page = directory / "report.html"
    probe = f"""<output></output><script>
        let result;
        try {{ result = {{ value: (() => {{ {script} }})() }}; }} catch (error) {{ result = {{ error: error.stack }}; }}
        document.querySelector("output").textContent = JSON.stringify(result);</script>"""
    page.write_text((run / "report.html").read_text().replace("</body>", probe + "</body>"))
    command = [*CHROMIUM, *(["--no-sandbox"] if os.geteuid() == 0 else []),
               f"--user-data-dir={directory / 'profile'}", "--dump-dom", page.as_uri()]
    document = subprocess.run(command, capture_output=True, text=True, check=True, timeout=TIMEOUT_SECONDS).stdout
    result = json.loads(html.unescape(re.search("<output>(.*?)</output>", document)[1]))
    assert "error" not in result
    return result["value"]


def test_rows_are_ranked_and_can_be_filtered_and_searched(run, tmp_path):
    ranked, filtered, searched = evaluate_script(run, tmp_path, """
        const listNames = () => [...document.querySelectorAll("a.row")].filter((row) => row.offsetHeight > 0)
            .map((row) => row.title);
        const lists = [listNames()];
        document.querySelector("#filters .environment").click();
        lists.push(listNames());
        search.value = "s0002";
        search.dispatchEvent(new Event("input"));
        return [...lists, listNames()];""")
    assert ranked == ["recorder", "thrower", *filtered, "observer"]
    assert (sorted(filtered), searched) == (["quoter-S0001", "quoter-S0002"], ["quoter-S0002"])


def test_details_show_text_as_text_and_a_replay_command_that_works(run, tmp_path):
    views = evaluate_script(run, tmp_path, """
        return Object.fromEntries([...document.querySelectorAll("a.row")].map((row) => {
          location.hash = row.hash;
          window.dispatchEvent(new Event("hashchange"));
          for (const index of [1, 0]) detail.querySelectorAll(".title button")[index].click();
          return [row.title, { text: detail.innerText, markup: detail.innerHTML, image_count: document.images.length,
                               command: detail.querySelector("code")?.textContent }];
        }));""")
    assert MARKUP in views["recorder"]["text"]
    assert "not calibrated" in views["thrower"]["text"]
    for heading in ("Position", "P&L", "Order timelines", "First differing fill", "First divergent event"):
        assert heading in views["quoter-S0001"]["text"]
    for view in views.values():
        assert view["image_count"] == 0 and not re.search("NaN|undefined|Infinity", view["markup"])
    assert b"Stopped before event" in run_program(*shlex.split(views["recorder"]["command"])[1:]).stdout
