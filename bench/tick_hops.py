#!/usr/bin/python3
"""Experiment: runs wall_clock.py with the trace of base/hop_trace.h, and prints p50, p99 and the maximum of each hop."""
import os
import subprocess
import sys

import numpy as np
import pandas as pd

PATH = "/dev/shm/lomond-tick-hops"
with open(PATH, "wb") as file:
    os.posix_fallocate(file.fileno(), 0, 512 << 20)
steal = int(open("/proc/stat").readline().split()[8])
output = subprocess.run([os.path.dirname(__file__) + "/wall_clock.py", "--seconds=8", "--rate=2000000", *sys.argv[1:]],
                        capture_output=True, text=True)
print("steal", (int(open("/proc/stat").readline().split()[8]) - steal) // 100, output.stderr[-300:] * (output.returncode != 0))
for line in output.stdout.splitlines():
    if line.startswith(("feed:", "feed, max", "ack", "rate", "round", "quorum", "flush", "wakeup")):
        print(" ".join(line.split())[:90])
rows = pd.DataFrame(np.fromfile(PATH, [("kind", "i4"), ("source", "i4"), ("time", "i8"), ("a", "i8"), ("b", "i8")]))
os.unlink(PATH)
rows = rows[rows.kind > 0].copy()
clock = rows[rows.kind == 7].iloc[0]
rows["time"] += clock.a - clock.b
OPEN = 34200 * 10**9
rows = rows[(rows.time >= OPEN) & (rows.time < OPEN + 8 * 10**9)].sort_values(["source", "time"])
rows["duration"] = rows.time.diff()
kinds = dict(list(rows.groupby("kind")))


def print_hop(name, values):
    values = values.dropna() / 1e6
    print(f"{name}: " + " ".join(f"{values.quantile(q):.2f}" for q in (0.5, 0.9, 0.99, 1)), len(values))


def get_latest(kind):
    return kinds[kind].groupby("a").time.max()


ticks = kinds[4].groupby("a").agg(end=("b", "max"), received=("time", "max"))
ticks["due"] = ticks.index
ticks["started"], ticks["sent"], ticks["ready"] = get_latest(1), get_latest(2), get_latest(3)
ticks["published"] = ticks.end.map(get_latest(6))
print_hop("engine wake", kinds[1].time - kinds[1].a)
print_hop("engine send", kinds[2].duration)
print_hop("shard build", kinds[5].duration)
for name in ("started", "sent", "ready", "received", "published"):
    print_hop("last " + name, ticks[name] - ticks.due)
stamps = kinds[10][kinds[10].a > 0]
published = ticks.dropna(subset="published").sort_values("end")
index = np.searchsorted(published.end.values, stamps.a.values, side="right").clip(0, len(published) - 1)
print_hop("published to stamp", stamps.time - published.published.values[index])
print_hop("oldest event to stamp", stamps.time - stamps.a)
print_hop("commit", kinds[13].a)
print_hop("exchange", kinds[9].duration)
print_hop("callbacks", kinds[11].duration[rows.kind.shift() == 13])
published["length"] = published.due.diff().fillna(0).clip(0, 4e6)
print_hop("tick wait + publication", pd.concat(published.published - published.due + published.length * share
                                               for share in np.arange(0.05, 1, 0.1)))
slice_times = np.sort(kinds[15].time.values) if 15 in kinds else np.array([OPEN])
for name, values, times in (("published", published.published - published.due, published.due),
                            ("commit", kinds[13].a, kinds[13].time)):
    age = times.values - slice_times[(np.searchsorted(slice_times, times.values) - 1).clip(0)]
    groups = values.groupby(np.searchsorted([10e6, 30e6, 60e6, 120e6], age))
    print(name, "p99 by time since a slice (10, 30, 60, 120 ms):", *(groups.quantile(0.99) / 1e6).round(1))
if 14 in kinds:
    print("cores:", *(f"{row.a // 100}/{row.a % 100}/{row.b // 100}/{row.b % 100}" for row in kinds[14][::6].itertuples()))
