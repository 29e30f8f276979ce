"""Checks the figures and sentences of a strategy's object in summary.json against the run's exports."""

import itertools
import re
from collections import Counter, defaultdict

from timed_strategy import parse_time

PATHS = {"left": "sim", "right": "live"}
OTHER_PATH = {"sim": "live", "live": "sim"}
UNITS = {"ns": 1, "us": 1e3, "ms": 1e6, "s": 1e9}
DURATION = r"([\d.]+[num]?s)"


def matches_duration(text, nanoseconds):
    """A stated duration has three significant digits."""
    number, unit = re.fullmatch(r"([\d.]+)(\w+)", text).groups()
    return abs(float(number) * UNITS[unit] - nanoseconds) <= nanoseconds * 0.006


def get_position_change(fill):
    return fill["quantity"] if fill["side"] == "buy" else -fill["quantity"]


def get_terms(row):
    time = row.get("send_timestamp") or row["exchange_timestamp"]
    return time, row["type"], row["symbol"], row["side"], row.get("price") or 0, row.get("quantity") or 0


def select_described_rows(rows, description):
    kind, order_id, quantity = re.match(r"(\w+) order (\d+)(?:: \w+)?(?: (\d+) )?", description).groups()
    return [row for row in rows if (row["type"], row["client_order_id"]) == (kind, int(order_id))
            and (not quantity or row["quantity"] == int(quantity))]


class ExportedSession:
    def __init__(self, inputs, outputs, reports, starting_positions):
        self.inputs, self.outputs, self.starting_positions = inputs, outputs, starting_positions
        # Only `inputs` has event indices, and only `reports` adds the order's terms to a rejection or cancellation.
        self.reports = [row | reports[row["sequence"] - 1] for row in inputs
                        if row["source"] == "report" and row["type"] != "system"]
        self.fills = [row for row in self.reports if row["type"] == "filled"]
        self.orders = [row for row in outputs if row["type"] in ("submit", "modify", "cancel")]
        self.positions, self.history = Counter(starting_positions), defaultdict(list)
        self.net_positions = [self.positions.total()]
        for fill in self.fills:
            self.positions[fill["symbol"]] += get_position_change(fill)
            self.history[fill["symbol"]].append(self.positions[fill["symbol"]])
            self.net_positions.append(self.positions.total())

    def compute_totals(self):
        positions = itertools.chain([0], self.starting_positions.values(), *self.history.values())
        means = [int(abs(sum(values)) / len(values) + 0.5) for values in self.history.values()]
        return {"event_count": len(self.inputs), "fills": len(self.fills), "order_messages": len(self.orders),
                "rejects": sum(row["type"] == "rejected" for row in self.reports),
                "traded_shares": sum(row["quantity"] for row in self.fills),
                "peak_position": max(map(abs, positions)), "mean_position": max(means, default=0),
                "final_position": sum(map(abs, self.positions.values())),
                "peak_net_position": max(map(abs, self.net_positions))}

    def list_arrivals(self, order_id, *types):
        return [row["arrival_timestamp"] for row in self.orders
                if row["client_order_id"] == int(order_id) and row["type"] in types]


class StatementChecker:
    """Each check_ method yields pairs of a rule's name and whether the statement is true."""

    def __init__(self, summary, sessions):
        self.summary, self.sessions, self.comparison = summary, sessions, summary["sim_vs_live"]

    def check_statements(self):
        yield from self.check_totals()
        yield from self.check_position_differences()
        yield from self.check_divergence()
        for kind in ("order", "fill"):
            if pair := self.comparison.get(f"first_differing_{kind}"):
                yield from self.check_pair(kind, pair)
        for breach in self.summary["limit_breaches"]:
            if "first_event" in breach:
                yield from self.check_breach(breach, self.sessions[breach["path"]])

    def check_totals(self):
        totals = {path: session.compute_totals() for path, session in self.sessions.items()}
        for path, expected in totals.items():
            yield "total", all(self.summary[path].get(key, value) == value for key, value in expected.items())
        for measure in self.summary["deviation"]["measures"]:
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

    def check_divergence(self):
        divergence = self.comparison["first_divergence"]
        for side, path in PATHS.items():
            for event in filter(None, [divergence[side], *divergence["preceding_events"]]):
                yield "quoted event", self.is_exported(event, self.sessions[path])

    @staticmethod
    def is_exported(event, session):
        rows = session.outputs if event["source"] == "output" else [session.inputs[event["event_index"]]]
        return any(all(row[key] == event[key] for key in row.keys() & event.keys()) for row in rows)

    def check_pair(self, kind, pair):
        terms = {path: Counter(map(get_terms, getattr(session, f"{kind}s"))) for path, session in self.sessions.items()}
        events = {path: pair[side] for side, path in PATHS.items() if pair[side]}
        for path, event in events.items():
            other_count = terms[OTHER_PATH[path]][get_terms(event)] if len(events) == 1 else 0
            yield f"first {kind}", terms[path][get_terms(event)] > other_count
        is_race_true = self.is_fill_race_true if kind == "fill" else self.is_order_race_true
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
            arrivals = (self.sessions[path].list_arrivals(match[1], "submit", "modify") for path in match.group(2, 5))
            return any(matches_duration(match[3], second - first if match[4] == "later" else first - second)
                       for first, second in itertools.product(*arrivals))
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
        distance = re.search(f"still {DURATION} away", text)
        return counts[0] > counts[1] and (not distance or any(
            matches_duration(distance[1], row["delivery_timestamp"] - time)
            for row in select_described_rows(self.sessions[OTHER_PATH[path]].reports, report)))

    def check_breach(self, breach, session):
        event = breach["first_event"]
        yield "quoted event", self.is_exported(event, session)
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
                and report["exchange_timestamp"] <= (event.get("delivery_timestamp") or event["send_timestamp"])
                and order["event_index"] < event["event_index"] + (event["source"] == "output")
                for report in select_described_rows(session.reports, match[1])
                for order in select_described_rows(session.orders, match[2]))
