"""report.html in Chromium."""

import re
import shlex
import signal
import subprocess

import pytest
from harness import (NOISY_ENVIRONMENT, TIMEOUT_SECONDS, finish_program, generate_tape, get_plugin_path, read_summary,
                     run_program, run_spec, start_program, wait_until, write_spec)
from nasdaq_client import encode_enter
from python_strategies import write_strategies
from report_page import evaluate_script
from served_venue import ASK, ServedVenue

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
FAILING_STRATEGY = """import os, lomond
class Failing(lomond.Strategy):
    def __init__(self, parameters):
        self.failure, self.marker = parameters.get_string("failure", ""), parameters.get_string("marker", "")
        self.trade_count = 0
        if self.failure == "constructor":
            os.abort()
    def on_start(self, context):
        assert self.failure != "on_start", "no model"
    def on_trade(self, context, event):
        self.trade_count += 1
        if self.trade_count == 20:
            context.record_signal("process", os.getpid() if self.failure == "nondeterminism" else 0)
            context.submit_order(0, lomond.Side.BUY, event.ask_price, 100)
        assert self.failure != "on_trade" or self.trade_count < 50, "no model"
    def on_order_accepted(self, context, event):
        if self.marker and not os.path.exists(self.marker):
            open(self.marker, "w").close()
            os.kill(os.getpid(), 9)
    def on_save(self):
        assert self.failure != "on_save" or self.trade_count == 0, "no model"
        return b"%d" % self.trade_count
    def on_load(self, state):
        self.trade_count = int(state)
    def on_stop(self, context):
        assert self.failure != "on_stop", "no model"
"""
FAILING_CALLS = ["on_start", "on_trade", "on_save", "on_stop"]
NOISY_QUOTER = NOISY_ENVIRONMENT + """[[strategy]]
type = "market_maker"
symbols = ["S0001"]
environment.sim.report_delay = "25us"
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    tape = generate_tape(directory / "day.itch", 40_000, 5)
    (directory / "random_thrower.py").write_text(RANDOM_THROWER)
    return run_spec(directory, tape, SPEC, name="trader's run", expected_status=1)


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
    event = comparison[f"first_differing_{kind}"][comparison["first_trading_difference"]["side"]]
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


def read_views(run, directory):
    """Returns the view that a click on each row opens, after checking that no comparison shows an invalid value."""
    views = evaluate_script(run, directory, """
        return Object.fromEntries([...document.querySelectorAll("a.row")].map((row) => {
          const markup = COMPARISON_KEYS.map((key) => (selectStrategy(row.title, key), detail.innerHTML)).join();
          selectStrategy(...row.hash.slice(1).split("/"));
          const commands = [...detail.querySelectorAll(".command")].reverse();
          return [row.title, {
            markup, text: detail.innerText, header: headline.innerText,
            verdict: detail.querySelector("[aria-pressed=true] .badge").textContent,
            explanation: detail.querySelector(".explanation").innerText,
            is_problem_visible: detail.querySelector(".problem h3")?.getBoundingClientRect().bottom <= innerHeight,
            commands: Object.fromEntries(commands.map((line) => [...line.children].map((part) => part.textContent)))}];
        }));""")
    assert not any(re.search("NaN|undefined|Infinity", view["markup"]) for view in views.values())
    return views


def run_offered_command(command, **options):
    return run_program(*shlex.split(command)[1:], **options).stdout.decode()


def format_failing_strategy(failure, marker=""):
    return (f'[[strategy]]\nname = "{failure}"\npython = "failing.py"\nsymbols = ["S0001"]\n'
            f'parameters = {{ failure = "{failure}", marker = "{marker}" }}\n')


def run_small_spec(directory, text, **options):
    (directory / "failing.py").write_text(FAILING_STRATEGY)
    shape = "[cluster]\nslice_messages = 5000\ncheckpoint_slices = 2\n"
    return run_spec(directory, generate_tape(directory / "day.itch", 20_000, 3), shape + text, **options)


@pytest.fixture(scope="module")
def halted_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("halts")
    text = "".join(map(format_failing_strategy, ["constructor", *FAILING_CALLS]))
    text += format_failing_strategy("nondeterminism", directory / "marker")
    # The worker then crashes outside all calls, when it reads its host's ring.
    text += write_strategies(directory, {"unmapping": """
        def on_start(self, context):
            import ctypes
            for line in open("/proc/self/maps").readlines():
                if " r--s " in line and "memfd:lomond" in line:
                    start, end = (int(address, 16) for address in line.split()[0].split("-"))
                    ctypes.CDLL(None).mprotect(ctypes.c_void_p(start), ctypes.c_size_t(end - start), 0)
        """})
    return run_small_spec(directory, text, expected_status=1)


@pytest.fixture(scope="module")
def halt_views(halted_run):
    return read_views(halted_run, halted_run.parent)


@pytest.mark.parametrize("call", FAILING_CALLS)
def test_exception_leads_the_view_and_its_command_reaches_the_call(halt_views, call):
    view = halt_views[call]
    assert view["verdict"] == "incomplete" and view["is_problem_visible"]
    assert re.fullmatch(r"The strategy failed, at event [\d,]+ of sim: AssertionError: no model", view["explanation"])
    assert "Halted in sim, live, replay" in view["text"] and ("Input " in view["text"]) == (call == "on_trade")
    process = start_program(*shlex.split(view["commands"]["Debug sim"])[1:], stdin=subprocess.PIPE)
    output, _ = process.communicate(b"continue\n", timeout=TIMEOUT_SECONDS)
    assert re.search(rf"{call}\(\).*\(Pdb\).*The strategy halted.*no model", output.decode(), re.DOTALL)


def test_halt_shows_an_input_only_if_it_was_being_handled(halt_views):
    for name, verdict, heading, has_input in [
        ("constructor", "incomplete", "The strategy failed", False),
        ("unmapping", "incomplete", "The strategy's process kept ending", False),
        ("nondeterminism", "strategy", "The same inputs produced other outputs after a restart", True),
    ]:
        view = halt_views[name]
        assert (view["verdict"], "Input " in view["text"]) == (verdict, has_input)
        assert re.search(f"Halted in .*: {heading}", view["text"])


def test_worker_failure_of_an_earlier_release_shows_its_input(halted_run, tmp_path):
    """Earlier releases sealed this halt for repeated kills in a callback. Now they suspend the session."""
    text = evaluate_script(halted_run, tmp_path, """
        const data = readData("strategy-on_trade");
        for (const path of ["sim", "live", "replay"]) data.summary[path].halt.cause = "worker_failure";
        getElement("strategy-on_trade").textContent = JSON.stringify(data);
        selectStrategy("on_trade", "sim_vs_live");
        return detail.innerText;""")
    assert re.search("Halted in .*: The strategy's process kept ending", text) and "Input " in text


@pytest.mark.parametrize("bug, expected_verdict, expected_halt", [
    ("wrong_fill_price", "venue", None),
    ("fill_twice", "venue", "A report contradicts the session's orders"),
    ("late_report", "adapter", None),
    ("drop_report", "incomplete", "The feed or the order connection failed"),
    ("repeat_feed_event", "adapter", "A feed event was out of order"),
    ("change_recovered_delay", "adapter", "The inputs differ from those that the journal holds"),
])
def test_defect_of_lomond_is_not_attributed_to_the_strategy(tmp_path, bug, expected_verdict, expected_halt):
    text = format_failing_strategy("kill", tmp_path / "marker") if bug == "change_recovered_delay" else NOISY_QUOTER
    is_divergence = expected_verdict != "incomplete"
    run = run_small_spec(tmp_path, text, planted_bug=bug, expected_status=1 if is_divergence else 3)
    [view] = read_views(run, tmp_path).values()
    assert view["verdict"] == expected_verdict and view["is_problem_visible"]
    assert set(re.findall("Halted in .*: (.*?)at event", view["text"])) == {expected_halt} - {None}
    assert ("defect of Lomond" if is_divergence else "not the cause") in view["explanation"]
    assert not {"Debug sim", "Debug live"} & set(view["commands"])
    if is_divergence:
        comparison = run_offered_command(view["commands"]["Compare"], planted_bug="none", expected_status=1)
        assert f": {expected_verdict}, from event" in comparison
        assert "Wrote" in run_offered_command(view["commands"]["For a bug report"], cwd=tmp_path)


def test_served_run_has_a_view_of_each_client(tmp_path, private_network):
    sessions = '[[session]]\nusername = "TRADER"\n[[session]]\nusername = "IDLE"\n'
    with ServedVenue(tmp_path, sessions, duration_seconds=4, planted_bug="wrong_fill_price") as venue:
        client = venue.start_session()
        client.send_messages(*(encode_enter(f"take {index}", ASK) for index in range(20)))
        client.read_reports(40)
        finish_program(venue.process, 1)
    # Without a summary, the command repeats the audit.
    (venue.output_directory / "summary.json").unlink()
    assert b"P&L" not in run_program(*venue.command, planted_bug="none", expected_status=1).stdout
    trader, idle = read_views(venue.output_directory, tmp_path).values()
    assert (trader["verdict"], idle["verdict"]) == ("venue", "passed")
    assert trader["header"] == "Failed: failed venue audit for 1 of 2 clients" and trader["is_problem_visible"]
    assert re.search(r"price\s+100.11\s+100.10", trader["text"]) and "00:00:00" not in trader["text"]
    assert "take 19" in run_offered_command(trader["commands"]["Orders, with their tokens"])
    replay = run_program("replay", f"{venue.output_directory}:live", "--strategy", "TRADER", expected_status=2)
    assert "does not have its code" in replay.stderr


def test_stopped_run_and_injected_pause_are_stated(tmp_path):
    (tmp_path / "sleeper.py").write_text("import time, lomond\nclass Sleeper(lomond.Strategy):\n"
                                         "    def on_stop(self, context):\n        time.sleep(60)\n")
    text = '[[faults.event]]\naction = "pause"\nnode = "gateway-0"\nprogress = 0\nduration = "10ms"\n'
    spec, run = write_spec(tmp_path, generate_tape(tmp_path / "day.itch", 2000, 3),
                           text + '[[strategy]]\npython = "sleeper.py"\n')
    process = start_program("run", spec, "--output", run)
    wait_until(lambda: any(b"injected" in path.read_bytes() for path in run.glob("annotations*")))
    process.send_signal(signal.SIGINT)
    finish_program(process, expected_status=None)
    header, view = evaluate_script(run, tmp_path,
                                   'return [document.querySelector("header").innerText, detail.innerText];')
    assert "The run stopped early" in header and "node failures: injected pause" in header
    assert "stopped before this strategy" in view and not re.search("NaN|undefined|lomond replay", view)


def test_crash_that_does_not_recur_is_a_warning(tmp_path):
    text = write_strategies(tmp_path, {"steady": "pass", "crashing": f"""
        def on_trade(self, context, event):
            if open("/proc/self/comm").read().strip() == "lomond-live" and not os.path.exists("{tmp_path}/marker"):
                os.mkdir("{tmp_path}/marker")
                os.kill(os.getpid(), signal.SIGSEGV)
        """})
    run = run_small_spec(tmp_path, text)
    [warning] = read_summary(run)["run"]["session_warnings"]
    assert warning["strategy"] == "crashing" and warning["text"].startswith("In live, the worker ended with signal 11")
    views = read_views(run, tmp_path)
    assert list(views) == ["crashing", "steady"] and warning["text"] in (run / "table.txt").read_text()
    assert [warning["text"] in view["text"] for view in views.values()] == [True, False]


LONG_NAME = "opening-auction-imbalance-fader-for-large-caps-seed_{}".format
LIST_HELPERS = """
    const listNames = () => [...rows.children].filter((row) => !row.hidden).map((row) => row.title);
    const enterSearch = (text) => { search.value = text; search.dispatchEvent(new Event("input")); };"""


@pytest.fixture(scope="module")
def sweep_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sweep")
    text = (f'[[strategy]]\nname = "{LONG_NAME("").removesuffix("-seed_")}"\ntype = "observer"\n'
            f"seeds = {list(range(40))}\n")
    return run_spec(directory, generate_tape(directory / "day.itch", 500, 1), text)


def test_search_accepts_globs_and_says_when_nothing_matches(sweep_run, tmp_path):
    expected_seeds = {"SEED_39": [39], "*_3": [3], "open*_?7": [17, 27, 37], "*_[1-2]0": [10, 20],
                      "*_[!12]0": [30], "seed_?": [], "seed.1": [], "*[z-a]": [], "(<b>": []}
    results = evaluate_script(sweep_run, tmp_path, LIST_HELPERS + f"""
        return {list(expected_seeds)}.map((text) => (enterSearch(text), [listNames(), document.body.innerText]));""")
    for (text, seeds), (names, page_text) in zip(expected_seeds.items(), results):
        assert sorted(names) == list(map(LONG_NAME, seeds))
        assert (f'No strategy matches "{text}".' in page_text) == (not seeds)


def test_link_keeps_the_search_the_filters_and_the_order(sweep_run, tmp_path):
    read_list = 'return [location.hash, search.value, listNames(), detail.querySelector("h2").firstChild.data];'
    link, *state = evaluate_script(sweep_run, tmp_path, LIST_HELPERS + """
        enterSearch("*_?7");
        filters.querySelector(".identical").click();
        for (const _ of [0, 1]) headings.querySelector("[value=name]").click();
        views.querySelector("a").click();
        window.dispatchEvent(new Event("hashchange"));
        document.querySelector("a.row:not([hidden])").click();
        detail.querySelectorAll(".title button")[1].click();""" + read_list)
    assert state == ["*_?7", list(map(LONG_NAME, (37, 27, 17))), LONG_NAME(37)] and "filter=identical" in link
    assert evaluate_script(sweep_run, tmp_path, LIST_HELPERS + read_list, link) == [link, *state]


def test_linked_row_is_visible_and_its_name_has_one_line(sweep_run, tmp_path):
    is_visible, line_count = evaluate_script(sweep_run, tmp_path, """
        const row = document.querySelector("[aria-current]"), range = new Range();
        range.selectNode(row.firstChild.lastChild);
        const [box, list] = [row, rows].map((element) => element.getBoundingClientRect());
        return [box.top >= list.top && box.bottom <= list.bottom + 1, range.getClientRects().length];""",
                                             f"#{LONG_NAME(30)}?sort=name")
    assert (is_visible, line_count) == (True, 1)
