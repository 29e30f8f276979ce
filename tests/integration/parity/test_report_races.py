"""How the report ranks and shows strategies that mishandle a race."""

import re
import shlex
import shutil

import pytest
from harness import ROOT, generate_tape, read_summary, run_program, run_spec
from report_page import evaluate_script

ENVIRONMENT = '[environment.live]\nreport_delay = "30ms"\n[environment.sim]\nreport_delay = "1us"\n'
# Sends an extra order if the first is still unanswered at the next event.
REPEATER = """import lomond
class Repeater(lomond.Strategy):
    def on_start(self, context):
        self.timer_ids = [context.set_timer((34201_000 + offset) * 10**6) for offset in (0, 10, 500)]
    def on_timer(self, context, timer_id):
        index = self.timer_ids.index(timer_id)
        if index != 1 or context.get_order(1).is_pending:
            context.submit_order(0, lomond.Side.BUY, 10_000, 100 + index)
"""


def format_strategy(name, parameters, settings=""):
    return (f'[[strategy]]\nname = "{name}"\npython = "{ROOT}/bench/racing_strategy.py"\nsymbols = ["S0001"]\n'
            f"parameters = {{ {parameters} }}\n{settings}\n")


SMALL_DEFECT = format_strategy("small-defect", 'defect = "resends_order", quantity = 2')
SPEC = ENVIRONMENT + SMALL_DEFECT + "".join([
    format_strategy("large-correct", "quantity = 2000"),
    format_strategy("checked", 'defect = "ignores_fill", has_checks = true'),
    format_strategy("limited", "quantity = 100", "limits.max_peak_position = 250"),
    format_strategy("rejected", "quantity = 2000000"),
]) + '[[strategy]]\nname = "repeater"\npython = "repeater.py"\nsymbols = ["S0001"]\n'
READ_VIEWS = """
    return Object.fromEntries([...rows.children].map((row) => {
      selectStrategy(row.title, "sim_vs_live");
      const readTexts = (selector) => [...detail.querySelectorAll(selector)].map((element) => element.textContent);
      const isRed = (tag) => getComputedStyle(tag).color === getComputedStyle(headline.firstChild).color;
      return [row.title, { text: detail.innerText, commands: readTexts("code"), limits: readTexts("svg .limit"),
                           red_tags: [...row.querySelectorAll(".tag")].filter(isRed).map((tag) => tag.textContent),
                           headline: readTexts(".explanation p")[0], row: row.textContent }];
    }));"""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("races")
    (directory / "repeater.py").write_text(REPEATER)
    return run_spec(directory, generate_tape(directory / "day.itch", 20_000, 3), SPEC, expected_status=1)


@pytest.fixture(scope="module")
def views(run):
    return evaluate_script(run, run.parent, READ_VIEWS)


def read_strategies(run):
    return {strategy["name"]: strategy for strategy in read_summary(run)["strategies"]}


def run_without_debugger(command, **options):
    return run_program(*shlex.split(command.removesuffix(" --pdb"))[1:], **options)


def test_small_strategy_with_a_defect_outranks_a_large_correct_one(run, views):
    strategies = read_strategies(run)
    small, large = strategies["small-defect"], strategies["large-correct"]
    assert 10 * small["peak_position_difference"] < large["peak_position_difference"]
    assert list(views)[:4] == ["checked", "limited", "rejected", "small-defect"]
    assert re.search(r"unusual for this strategy.*peak working orders: \d+ in live, 2 in sim",
                     views["small-defect"]["text"], re.DOTALL)
    assert "reproducible, not harmless" in views["large-correct"]["text"]
    assert "warning" in views["rejected"]["row"] and "Every order of live was rejected" in views["rejected"]["text"]


def test_failed_check_shows_its_values_and_the_fill_that_crossed_a_cancel(run, views):
    breach, view = read_strategies(run)["checked"]["limit_breaches"][0], views["checked"]
    believed, actual = breach["believed_position"], breach["actual_position"]
    assert re.search(rf"Believed position\s+{believed}\s+Position from its fills\s+{actual}\s", view["text"])
    race = re.match(r'The report "(filled order (\d+): \w+ (\d+) .*)" crossed "cancel order \2:', breach["race"])
    assert int(race[3]) == abs(believed - actual) and breach["race"] in view["text"]
    at_check, at_race = (run_without_debugger(command).stdout.decode() for command in view["commands"][:2])
    assert f"before event {breach['first_event']['event_index']}," in at_check and race[1] in at_race


def test_extra_order_is_compared_with_nothing_and_leads_the_view(run, views):
    pair, view = read_strategies(run)["repeater"]["sim_vs_live"]["first_differing_order"], views["repeater"]
    assert (pair["left"], pair["right"]["quantity"]) == ({}, 101)
    assert pair["right"]["description"] in view["headline"] and re.search(r"sim\s+nothing", view["text"])
    assert b"at 09:30:01.010" in run_without_debugger(view["commands"][0]).stdout


def test_previous_night_discounts_a_deviation_and_gives_a_breach_its_previous_value(run, views, tmp_path):
    text = ENVIRONMENT + SMALL_DEFECT + format_strategy("added", "")
    text += format_strategy("limited", "quantity = 150", "limits.max_peak_position = 250")
    next_run = run_spec(tmp_path, run.parent / "day.itch", text, "--previous", run, expected_status=1)
    previous, current = read_strategies(run), read_strategies(next_run)
    expected_score = previous["small-defect"]["deviation"]["score"] / 3
    assert current["small-defect"]["deviation"]["score"] == pytest.approx(expected_score, abs=0.01)
    next_views = evaluate_script(next_run, tmp_path, READ_VIEWS)
    assert f"{previous['limited']['live']['peak_position']} in the previous run" in next_views["limited"]["text"]
    assert "new" in next_views["added"]["row"] and next_views["added"]["red_tags"] == []
    assert (next_views["limited"]["red_tags"], views["limited"]["limits"]) == (["limit"], [" limit ±250"])


def test_commands_work_after_the_directory_has_moved(run, tmp_path):
    original = run_spec(tmp_path, run.parent / "day.itch", ENVIRONMENT + SMALL_DEFECT)
    moved = original.rename(tmp_path / "100% of Monday's #1")
    command = evaluate_script(moved, moved, READ_VIEWS)["small-defect"]["commands"][0]
    assert b"Stopped before event" in run_without_debugger(command).stdout
    # Another run now has both the report and the original path.
    shutil.copy(moved / "report.html", shutil.copytree(run, original))
    assert "neither beside it" in run_program("verify", original / "report.html", expected_status=2).stderr


def test_keyboard_sorting_and_run_details(run, tmp_path):
    selected_name, tab_stop_count, differences, details = evaluate_script(run, tmp_path, """
        rows.firstChild.focus();
        rows.firstChild.dispatchEvent(new KeyboardEvent("keydown", { key: "ArrowDown", bubbles: true }));
        const name = document.activeElement.title + detail.querySelector("h2").firstChild.textContent;
        headings.querySelector("[value=pnl_difference]").click();
        document.querySelector("header summary").click();
        return [name, rows.querySelectorAll("[tabindex='0']").length,
                [...rows.children].map((row) => run.strategies.find(({ name }) => name === row.title).pnl_difference),
                document.querySelector("header").innerText];""")
    assert (selected_name, tab_stop_count) == ("limitedlimited", 1)
    assert differences == sorted(differences, key=abs, reverse=True) and min(differences) < 0
    assert read_summary(run)["run"]["tape_hash"] in details


def test_view_follows_a_held_arrow_key(run, tmp_path):
    """Chromium ignores history changes beyond 200 in 10 s."""
    focused_name, shown_name = evaluate_script(run, tmp_path, """
        for (let index = 0; index < 300; ++index) history.replaceState(null, "", `#/${index}`);
        rows.firstChild.dispatchEvent(new KeyboardEvent("keydown", { key: "ArrowDown", bubbles: true }));
        return [document.activeElement.title, detail.querySelector("h2").firstChild.textContent];""")
    assert focused_name == shown_name == "limited"


def test_click_opens_the_row_of_a_stale_address(run, tmp_path):
    """The address keeps an earlier row if the browser ignores history changes, so its link causes no hashchange."""
    clicked_name, shown_names = evaluate_script(run, tmp_path, """
        const row = rows.firstChild, getShownName = () => detail.querySelector("h2").firstChild.textContent;
        history.replaceState(null, "", row.hash);
        history.replaceState = () => {};
        row.dispatchEvent(new KeyboardEvent("keydown", { key: "ArrowDown", bubbles: true }));
        const nameBeforeClick = getShownName();
        row.click();
        return [row.title, [nameBeforeClick, getShownName()]];""")
    assert shown_names == ["limited", clicked_name] and clicked_name != "limited"


def test_page_fits_a_phone(run, tmp_path):
    """Chromium's windows are at least 500 pixels wide, so the page is copied into a frame."""
    page_width, name_widths = evaluate_script(run, tmp_path, """
        const frame = createHtml("iframe", { width: 390, height: 800, scrolling: "no" });
        const parts = [...document.querySelectorAll("style, header, nav, main")];
        document.body.append(frame);
        frame.contentDocument.body.append(...parts.map((part) => part.cloneNode(true)));
        const names = [...frame.contentDocument.querySelectorAll("a.row > :first-child")];
        return [frame.contentDocument.body.scrollWidth, names.map((name) => name.offsetWidth)];""")
    assert page_width <= 390 and min(name_widths) >= 150
