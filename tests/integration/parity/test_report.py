"""report.html in Chromium."""

import html
import json
import os
import re
import shlex
import subprocess

import pytest
from harness import (NOISY_ENVIRONMENT, TIMEOUT_SECONDS, generate_tape, get_plugin_path, read_summary, run_program,
                     run_spec)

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
[[strategy]]
name = "random-thrower"
python = "random_thrower.py"
symbols = ["S0001"]
environment.live.feed_delay = "1ms"
"""
# Trades differently because of timing, then diverges, and then fails.
RANDOM_THROWER = """import os, lomond
class Thrower(lomond.Strategy):
    trade_count = 0
    def on_trade(self, context, event):
        self.trade_count += 1
        if self.trade_count == 20:
            context.submit_order(0, lomond.Side.BUY, event.bid_price, 1 + context.get_time() % 997)
        if self.trade_count == 60:
            context.record_signal("process", os.getpid())
        assert self.trade_count < 90, "too many trades"
"""
CHROMIUM = ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
            "--disable-background-networking", "--disable-component-update", "--disable-sync"]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    tape = generate_tape(directory / "day.itch", 40_000, 5)
    (directory / "random_thrower.py").write_text(RANDOM_THROWER)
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
               "--window-size=1366,768", f"--user-data-dir={directory / 'profile'}", "--dump-dom", page.as_uri()]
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
    assert sorted(ranked[:2]) == ["random-thrower", "recorder"] and ranked[2:] == ["thrower", *filtered, "observer"]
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
    for heading in ("Position", "P&L", "Order timelines", "First differing fill",
                    "Timing noise: first divergent event"):
        assert heading in views["quoter-S0001"]["text"]
    for view in views.values():
        assert view["image_count"] == 0 and not re.search("NaN|undefined|Infinity", view["markup"])
    for name in ("recorder", "random-thrower"):
        assert b"differ" in run_program(*shlex.split(views[name]["command"])[1:], expected_status=1).stdout


def test_divergence_needs_no_scrolling_and_precedes_the_halt_and_the_noise(run, tmp_path):
    header, text, is_visible = evaluate_script(run, tmp_path, """
        selectStrategy("random-thrower", "sim_vs_live");
        return [document.querySelector("header").innerText, detail.innerText,
                detail.querySelector(".divergence").getBoundingClientRect().bottom <= innerHeight];""")
    description = read_summary(run)["run"]
    for expected in ("Failed: real divergence in 2", "day.itch", description["start_time"][:10], description["build"],
                     "node failures: none"):
        assert expected in header
    offsets = [text.index(part)
               for part in ("First divergent event", "Halted in sim", "Halted in live", "Timing noise")]
    assert is_visible and offsets == sorted(offsets)
    assert "line 10, in on_trade" in text and re.search(r"Input [\d,]+: \S+ feed \w*(execution|trade)", text)


def test_environment_leads_with_trading_and_a_command_that_stops_there(run, tmp_path):
    text, command = evaluate_script(run, tmp_path, """
        selectStrategy("quoter-S0001", "sim_vs_live");
        return [detail.textContent, detail.querySelector("code").textContent];""")
    comparison = read_summary(run)["strategies"][1]["sim_vs_live"]
    kind = comparison["first_trading_difference"]["kind"]
    offsets = [text.index(part) for part in (f"First differing {kind}", "Book of S0001", "Timing noise")]
    assert offsets == sorted(offsets) and ", code " not in text
    arguments = shlex.split(command)
    output = run_program(*arguments[arguments.index("replay"):]).stdout.decode()
    event = comparison[f"first_differing_{kind}"]["right"]
    assert (event["description"] if kind == "fill" else f"before event {event['event_index']},") in output


def test_columns_sort_and_links_keep_the_comparison(run, tmp_path):
    orders, link, selected_tab, unknown_text = evaluate_script(run, tmp_path, """
        const orders = [0, 1].map(() => {
          headings.querySelector("[value=peak_position]").click();
          return [...rows.children].map((row) => Number(row.children[3].textContent.replaceAll(",", "")));
        });
        const openLink = (hash) => { location.hash = hash; window.dispatchEvent(new Event("hashchange")); };
        openLink("#quoter-S0001");
        detail.querySelectorAll(".title button")[1].click();
        const link = location.hash;
        openLink("#qouter");
        const unknownText = detail.innerText;
        openLink(link);
        return [orders, link, detail.querySelector("[aria-pressed=true]").textContent, unknownText];""")
    assert orders == [sorted(orders[0], reverse=True), sorted(orders[0])] and orders[0][0] > 0
    assert (link, selected_tab) == ("#quoter-S0001/live_vs_replay", "live vs replay identical")
    assert 'no strategy named "qouter"' in unknown_text


def test_every_verdict_and_halt_cause_has_a_view(run, tmp_path):
    texts = evaluate_script(run, tmp_path, """
        const element = document.getElementById("strategy-random-thrower");
        const data = JSON.parse(element.textContent);
        return [["strategy_failure", "incomplete"], ["worker_failure", "incomplete"], ["nondeterminism", "strategy"],
                ["venue", "venue"], ["adapter", "incomplete"], ["feed_order", "adapter"], ["misdelivery", "adapter"]]
          .map(([cause, verdict]) => {
            data.summary.sim.halt.cause = cause;
            data.summary.sim_vs_live.verdict = verdict;
            element.textContent = JSON.stringify(data);
            selectStrategy("random-thrower", "sim_vs_live");
            return detail.innerText;
          });""")
    assert len({re.search("Halted in sim: .*", text)[0] for text in texts}) == 7
    assert not re.search("NaN|undefined", "".join(texts))
