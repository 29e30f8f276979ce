"""One session's exports, and the totals that follow from them."""

import itertools
import json
from collections import Counter, defaultdict

from harness import run_program
from promises.replica_disks import read_saved_records
from promises.stream_formats import decode_session


def get_position_change(fill):
    return fill["quantity"] if fill["side"] == "buy" else -fill["quantity"]


def read_committed_report_counts(run, username):
    """Returns the reports that had committed when the gateway read an outside client's order message, by the index
    of each message that preceded a commit. No export has these counts, so they come from the run's local replicas."""
    stream = f"live/{username}"
    return decode_session(read_saved_records(run / "journal", [stream], 2)[stream]).delivered_report_counts


class ExportedSession:
    def __init__(self, run, path, name, starting_positions, may_be_unfinished=False, may_be_misdelivered=False,
                 is_served=False):
        inputs, outputs, reports = (
            run_program("export", f"{run}:{path}", "--strategy", name, "--stream", stream, "--format", "jsonl",
                        expected_status=None) for stream in ("inputs", "outputs", "reports"))
        for export in (inputs, outputs, reports):
            is_misdelivered = may_be_misdelivered and export is inputs and "as delivered differ" in export.stderr
            assert export.returncode in (0, 3 if may_be_unfinished or is_misdelivered else 0), (
                export.args, export.returncode, export.stderr)
        self.starting_positions = starting_positions
        self.committed_report_counts = read_committed_report_counts(run, name) if is_served else {}
        self.input_lines, self.input_error = inputs.stdout.splitlines(), inputs.stderr if inputs.returncode else ""
        self.outputs = list(map(json.loads, outputs.stdout.splitlines()))
        # Only `inputs` has event indices, and only `reports` adds the order's terms to a rejection or cancellation.
        delivered = {row["sequence"]: row for row in self.select_inputs(b'"report"') if row["source"] == "report"}
        self.all_reports = [delivered.get(row["sequence"], {}) | row
                            for row in map(json.loads, reports.stdout.splitlines())]
        self.reports = [row for row in self.all_reports if row["type"] != "system" and row["code"] != "h"]
        self.fills = [row for row in self.reports if row["type"] == "filled"]
        self.orders = [row for row in self.outputs if row["type"] in ("submit", "modify", "cancel", "resize")]
        self.positions, self.history = Counter(starting_positions), defaultdict(list)
        self.net_positions = [self.positions.total()]
        notionals, self.peak_notional = {}, 0
        for fill in self.fills:
            self.positions[fill["symbol"]] += get_position_change(fill)
            self.history[fill["symbol"]].append(self.positions[fill["symbol"]])
            self.net_positions.append(self.positions.total())
            notionals[fill["symbol"]] = abs(self.positions[fill["symbol"]]) * fill["price"]
            self.peak_notional = max(self.peak_notional, sum(notionals.values()))

    def select_inputs(self, text):
        return (json.loads(line) for line in self.input_lines if text in line)

    def has_event(self, event):
        if event["source"] == "output":
            rows = self.outputs
        else:
            rows = [json.loads(line) for line in self.input_lines[event.get("event_index", 0):][:1]]
        if event["source"] == "report" and ("event_index" not in event or not rows and self.input_error):
            rows += self.all_reports[event["sequence"] - 1:][:1]
        return any(all(row[key] == event[key] for key in row.keys() & event.keys()) for row in rows)

    def count_open_orders_and_races(self):
        open_shares, last_tokens, canceled_ids, peak, race_count = {}, {}, set(), 0, 0
        orders = [row | {"event_index": self.committed_report_counts.get(index, row["event_index"] + 1) - 1}
                  for index, row in enumerate(self.orders)]
        for row in sorted(self.reports + orders, key=lambda row: row["event_index"]):
            order_id, kind = row["client_order_id"], row["type"]
            if kind == "submit" or (kind == "modify" and row["previous_token"] == last_tokens[order_id]):
                last_tokens[order_id] = row["token"]
            if kind == "cancel" and not row["quantity"] and row["token"] == last_tokens[order_id]:
                canceled_ids.add(order_id)
            elif kind in ("filled", "canceled"):
                open_shares[order_id] = open_shares.get(order_id, 0) - row["quantity"]
            elif kind in ("submit", "accepted", "replaced", "rejected"):
                open_shares[order_id] = 0 if kind == "rejected" or row.get("code") == "D" else row["quantity"]
            race_count += kind == "filled" and order_id in canceled_ids
            if open_shares.get(order_id, 1) <= 0:
                del open_shares[order_id]
                canceled_ids.discard(order_id)
            peak = max(peak, len(open_shares))
        return {"peak_open_orders": peak, "cancel_fill_races": race_count}

    def compute_totals(self):
        positions = itertools.chain([0], self.starting_positions.values(), *self.history.values())
        means = [int(abs(sum(values)) / len(values) + 0.5) for values in self.history.values()]
        totals = {"fills": len(self.fills), "order_messages": len(self.orders),
                  "rejects": sum(row["type"] == "rejected" for row in self.reports),
                  "orders_ended_by_halt": sum(row["code"] == "h" for row in self.all_reports),
                  "fees": sum(row["fee"] for row in self.fills),
                  "traded_shares": sum(row["quantity"] for row in self.fills),
                  "peak_position": max(map(abs, positions)), "mean_position": max(means, default=0),
                  "final_position": sum(map(abs, self.positions.values())),
                  "peak_net_position": max(map(abs, self.net_positions))}
        if not self.starting_positions:
            totals["peak_notional"] = self.peak_notional
        if not self.input_error:
            totals["event_count"] = len(self.input_lines)
        if all("event_index" in row for row in self.reports):
            totals |= self.count_open_orders_and_races()
        return totals

    def list_arrivals(self, order_id, *types):
        return [row["arrival_timestamp"] for row in self.orders
                if row["client_order_id"] == int(order_id) and row["type"] in types]
