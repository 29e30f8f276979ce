"""Checks the figures and sentences of summary.json against the run's exports."""

import itertools
import math
import re
import tomllib
from collections import Counter

from exported_session import ExportedSession, get_position_change
from harness import read_summary

PATHS = {"left": "sim", "right": "live"}
OTHER_PATH = {"sim": "live", "live": "sim"}
UNITS = {"ns": 1, "us": 1e3, "ms": 1e6, "s": 1e9}
MONEY_TOLERANCE = 0.00011  # Dollars are rounded to four decimals.
DURATION = r"([\d.]+[num]?s)"


def matches_duration(text, nanoseconds):
    """A stated duration has three significant digits."""
    number, unit = re.fullmatch(r"([\d.]+)(\w+)", text).groups()
    return abs(float(number) * UNITS[unit] - nanoseconds) <= nanoseconds * 0.006


def matches_offset(duration, direction, nanoseconds):
    return matches_duration(duration, nanoseconds if direction == "later" else -nanoseconds)


def parse_time(text):
    hours, minutes, seconds = text.split(":")
    return (int(hours) * 60 + int(minutes)) * 60 * 10**9 + round(float(seconds) * 10**9)


def get_terms(row):
    time = row.get("send_timestamp") or row["exchange_timestamp"]
    return time, row["type"], row["symbol"], row["side"], row.get("price") or 0, row.get("quantity") or 0


def select_described_rows(rows, description):
    kind, order_id, quantity = re.match(r"(\w+) order (\d+)(?:: \w+)?(?: (\d+) )?", description).groups()
    price = re.search(r" at ([\d.]+)", description)
    return [row for row in rows if (row["type"], row["client_order_id"]) == (kind, int(order_id))
            and (not price or row["price"] == float(price[1]))
            and (not quantity or row["quantity"] == int(quantity))]


class StatementChecker:
    """Each check_ method yields pairs of a rule's name and whether the statement is true."""

    def __init__(self, summary, sessions):
        self.summary, self.sessions, self.comparison = summary, sessions, summary.get("sim_vs_live", {})

    def check_statements(self):
        yield from self.check_required_members()
        yield from self.check_totals()
        if "position_difference" in self.comparison:
            yield from self.check_position_differences()
        for comparison in (value for key, value in self.summary.items() if "_vs_" in key):
            if comparison["first_divergence"]:
                yield from self.check_divergence(comparison["first_divergence"])
            if comparison["verdict"] in ("venue", "adapter"):
                yield "cause", bool(self.is_cause_true(comparison["explanation"], comparison["first_divergence"]))
            elif match := re.search(r"reproduces all (\d+) reports", comparison["explanation"]):
                yield "agreement", int(match[1]) == sum(row["code"] != "h" for row in self.sessions["live"].all_reports)
            elif match := re.match(r"All (\d+) inputs", comparison["explanation"]):
                yield "agreement", int(match[1]) == len(self.sessions["live"].input_lines)
        for kind in ("order", "fill"):
            if pair := self.comparison.get(f"first_differing_{kind}"):
                yield from self.check_pair(kind, pair)
        for path, session in self.sessions.items():
            for event in self.summary[path].get("halt", {}).get("preceding_events", []):
                yield "quoted event", session.has_event(event)
        for breach in self.summary["limit_breaches"]:
            if "first_event" in breach:
                yield from self.check_breach(breach, self.sessions[breach["path"]])

    def check_required_members(self):
        for comparison in (value for key, value in self.summary.items() if "_vs_" in key):
            if comparison["verdict"] != "incomplete":
                yield "has first_divergence", (comparison["verdict"] == "identical") == (
                    comparison["first_divergence"] is None)
        if not self.comparison:
            return
        if all(self.summary[path].get("pnl") is not None for path in OTHER_PATH):
            yield "has position_difference", "position_difference" in self.comparison
        is_environment = self.comparison["verdict"] == "environment"
        yield "has deviation", ("deviation" in self.summary) == is_environment
        if not is_environment:
            return
        for kind in ("order", "fill"):
            pair = self.comparison.get(f"first_differing_{kind}")
            left, right = (Counter(get_terms(row)[1:] for row in getattr(self.sessions[path], f"{kind}s"))
                           for path in OTHER_PATH)
            yield f"has first {kind}", pair is not None or left == right
            yield f"has {kind} race", pair is None or "race" in pair
        yield "has race", "race" in self.comparison or "first_differing_order" not in self.comparison

    def check_totals(self):
        totals = {path: session.compute_totals() for path, session in self.sessions.items()}
        for path, expected in totals.items():
            for key in expected.keys() & self.summary[path].keys():
                yield f"total {key}", abs(self.summary[path][key] - expected[key]) < MONEY_TOLERANCE
        for measure in self.summary.get("deviation", {}).get("measures", []):
            if (name := measure["name"]) in totals["sim"]:
                stated = list(map(int, re.findall(r"\d+", measure["description"])))
                yield "deviation", stated == [totals["live"][name], totals["sim"][name]]

    def check_position_differences(self):
        changes = sorted((row["exchange_timestamp"], row["symbol"], sign * get_position_change(row))
                         for path, sign in (("sim", -1), ("live", 1)) for row in self.sessions[path].fills)
        differences, peak = Counter(), 0
        for (_, symbol), group in itertools.groupby(changes, lambda change: change[:2]):
            differences[symbol] += sum(change[2] for change in group)
            peak = max(peak, abs(differences[symbol]))
        yield "position difference", (peak, differences[self.comparison.get("position_symbol")]) == (
            self.summary["peak_position_difference"], self.comparison["position_difference"])
        pnl_difference = self.summary["live"]["pnl"] - self.summary["sim"]["pnl"]
        yield "P&L difference", abs(pnl_difference - self.comparison["pnl_difference"]) < MONEY_TOLERANCE

    def check_divergence(self, divergence):
        events = divergence["left"], divergence["right"]
        for label, event, other_event in zip(divergence["labels"], events, reversed(events)):
            if not (session := self.sessions.get(label)):
                continue
            # No export has a report that was saved, but not delivered before a halt.
            is_undelivered = "halt" in self.summary[label] and "event_index" not in event
            for quoted_event in filter(None, [not is_undelivered and event, *divergence["preceding_events"]]):
                yield "quoted event", session.has_event(quoted_event)
            if other_event and divergence["fields"]:
                yield "one-sided event", not session.has_event(other_event)
        if "book" in divergence and "sim" in self.sessions:
            yield from self.check_book(divergence["book"], divergence["timestamp"])

    def check_book(self, book, time):
        best_prices = None
        for row in self.sessions["sim"].select_inputs(f'"{book["symbol"]}"'.encode()):
            if row["source"] == "feed" and row["exchange_timestamp"] <= time:
                best_prices = [row["bid_price"], row["ask_price"]]
            elif row["source"] == "feed" and best_prices:
                yield "book", best_prices == [book[side][0]["price"] if book[side] else 0 for side in ("bids", "asks")]
                return

    def is_cause_true(self, text, divergence):
        """Returns False for a sentence that it does not know."""
        def select_copies(path, report):
            return [row for row in self.sessions[path].reports
                    if all(row[key] == report[key] for key in ("type", "token", "reference", "exchange_timestamp"))]

        events = dict(zip(divergence["labels"], (divergence["left"], divergence["right"])))
        reports = {event.get("description"): event for event in events.values()}
        if match := re.match(rf'The report "(.*)" was delivered {DURATION} later in (\w+) than in (.*?),', text):
            [copy], report = select_copies(match[3], events[match[4]]), events[match[4]]
            return report["description"] == match[1] and matches_duration(
                match[2], copy["delivery_timestamp"] - report["delivery_timestamp"])
        if match := re.match(r'The report "(.*)" (was delivered twice|is missing) in (sim|live)', text):
            expected_count = 0 if match[2] == "is missing" else 2
            return match[1] in reports and len(select_copies(match[3], reports[match[1]])) == expected_count
        if match := re.match(r"In (\w+), (?:an input from )?event (\d+)(?: to (\d+))? was dropped", text):
            mismatch = re.search(r"inputs (\d+) to (\d+) as delivered differ", self.sessions[match[1]].input_error)
            return mismatch and int(mismatch[1]) <= int(match[2]) <= int(match[3] or match[2]) <= int(mismatch[2])
        if match := re.match(r"(\w+) halted at event (\d+)", text):
            return int(match[2]) == divergence["event_index"] == len(self.sessions[match[1]].input_lines)
        left, right = events.values()
        return "produced different reports" in text and divergence["fields"] and all(
            left.get(field) != right.get(field) for field in divergence["fields"])

    def check_pair(self, kind, pair):
        terms = {path: Counter(map(get_terms, getattr(session, f"{kind}s"))) for path, session in self.sessions.items()}
        events = {path: pair[side] for side, path in PATHS.items() if pair[side]}
        for path, event in events.items():
            other_count = terms[OTHER_PATH[path]][get_terms(event)] if len(events) == 1 else 0
            if other_count and kind == "order":
                # The first `index` messages are paired already, and a cancel of another order is no counterpart.
                other_count = sum(
                    get_terms(row) == get_terms(event)
                    and (row["type"] != "cancel" or row["client_order_id"] == event["client_order_id"])
                    for row in self.sessions[OTHER_PATH[path]].orders[pair["index"]:])
            yield f"first {kind}", terms[path][get_terms(event)] > other_count
        is_race_true = self.is_fill_race_true if kind == "fill" else self.is_order_race_true
        if "race" in pair:
            yield f"{kind} race", bool(is_race_true(pair["race"], events))

    def is_fill_race_true(self, text, fills):
        def has_withdrawal(path, order_id, duration, sign):
            return any(matches_duration(duration, sign * (arrival - time))
                       for arrival in self.sessions[path].list_arrivals(order_id, "cancel", "modify"))

        time = min(fill["exchange_timestamp"] for fill in fills.values())
        if match := re.search(rf"of order (\d+) arrived {DURATION} after its fill in (\w+) and {DURATION}", text):
            return (has_withdrawal(match[3], match[1], match[2], 1)
                    and has_withdrawal(OTHER_PATH[match[3]], match[1], match[4], -1))
        if match := re.search(rf"{DURATION} after the \w+ that (\w+) sent for its order (\d+)", text):
            return has_withdrawal(match[2], match[3], match[1], -1)
        if match := re.match(rf"Order (\d+) filled .* in (\w+), and reached the venue {DURATION} (\w+) in (\w+)", text):
            placements = ([row for row in self.sessions[path].orders
                           if row["client_order_id"] == int(match[1]) and row["type"] != "cancel"]
                          for path in match.group(2, 5))
            sending = re.search(rf"which had sent it {DURATION} (\w+)", text)
            return any(matches_offset(*match.group(3, 4), second["arrival_timestamp"] - first["arrival_timestamp"])
                       and matches_offset(*sending.groups() if sending else ("0ns", "later"),
                                          second["send_timestamp"] - first["send_timestamp"])
                       for first, second in itertools.product(*placements))
        if match := re.fullmatch(r'Only (\w+) has the report "(.*)" with the venue time (.*)\.', text):
            return [(path, fill["description"], time) for path, fill in fills.items()] == [
                (match[1], match[2], parse_time(match[3]))]
        return text == 'The next fill is "{sim[description]}" in sim and "{live[description]}" in live.'.format(**fills)

    def is_order_race_true(self, text, orders):
        decider = text.split()[1]
        time = orders[decider]["send_timestamp"]
        received = {path: [row for row in session.reports if row["delivery_timestamp"] <= time]
                    for path, session in self.sessions.items()}
        by_time = received[decider]
        received[decider] = [row for row in by_time if row["event_index"] <= orders[decider]["event_index"]]
        if "the same reports" in text:
            expected, *candidates = (Counter(get_terms(row)[1:] for row in rows)
                                     for rows in (received[OTHER_PATH[decider]], received[decider], by_time))
            return expected in candidates
        report = re.search('the report "(.*)"', text)[1]
        path = re.search(r"(?:had arrived in|only) (\w+)", text)[1]
        counts = [len(select_described_rows(received[name], report)) for name in (path, OTHER_PATH[path])]
        other = self.sessions[OTHER_PATH[path]]
        later_reports = select_described_rows(other.reports, report)
        order_id = int(re.search(r"order (\d+)", report)[1])
        send_times = [row["send_timestamp"] for row in other.orders if row["client_order_id"] == order_id]
        if match := re.search(f"still {DURATION} away", text):
            times = [row["delivery_timestamp"] for row in later_reports if min(send_times) <= time]
        elif match := re.search(f"that fill occurred only {DURATION} later", text):
            times = [row["exchange_timestamp"] for row in later_reports]
        elif match := re.search(f"that caused it only {DURATION} later", text):
            times = send_times
        return counts[0] > counts[1] and (not match or any(matches_duration(match[1], later - time) for later in times))

    def check_breach(self, breach, session):
        event = dict(breach["first_event"])
        if "live_vs_audit" in self.summary and event["source"] == "output":
            event["arrival_timestamp"] = event.pop("send_timestamp")
        time = event.get("delivery_timestamp") or breach["first_event"]["send_timestamp"]
        yield "quoted event", session.has_event(event)
        if breach["key"] == "max_peak_position":
            fills = [row for row in session.fills if row["symbol"] == breach["symbol"]]
            yield "first breach", event["sequence"] == next(
                fill["sequence"] for fill, position in zip(fills, session.history[breach["symbol"]])
                if abs(position) > breach["limit"])
        if "race" in breach:
            match = re.search(rf'report "(.*)" crossed "(.*)": it was delivered at (\S+), {DURATION}', breach["race"])
            yield "race before a breach", any(
                report["delivery_timestamp"] == parse_time(match[3])
                and matches_duration(match[4], report["delivery_timestamp"] - order["send_timestamp"])
                and report["exchange_timestamp"] <= order["arrival_timestamp"]
                and report["exchange_timestamp"] <= time
                and order["event_index"] < event.get("event_index", math.inf) + (event["source"] == "output")
                for report in select_described_rows(session.reports, match[1])
                for order in select_described_rows(session.orders, match[2]))


def create_checkers(run):
    """Yields a StatementChecker for each strategy or outside client."""
    entries = tomllib.loads((run / "spec.toml").read_text()).get("strategy", [])
    run_summary = read_summary(run)
    is_final = run_summary["run"]["is_final"]
    for summary in run_summary["strategies"]:
        name = summary["name"]
        entry = max((entry for entry in entries if "name" in entry and f"{name}-".startswith(entry["name"] + "-")),
                    key=lambda entry: len(entry["name"]), default={})
        verdicts = {value["verdict"] for key, value in summary.items() if "_vs_" in key}
        yield StatementChecker(summary, {
            path: ExportedSession(run, path, name, entry.get("starting_positions", {}),
                                  may_be_unfinished=not is_final and "incomplete" in verdicts,
                                  may_be_misdelivered="adapter" in verdicts, is_served="live_vs_audit" in summary)
            for path in OTHER_PATH if path in summary})


def list_false_statements(checkers):
    return [(checker.summary["name"], rule) for checker in checkers
            for rule, is_true in checker.check_statements() if not is_true]
