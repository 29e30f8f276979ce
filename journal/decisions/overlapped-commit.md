# Committing a live step while its orders travel

## Problem

At a2904a6 a live step waited for the gateway and then for the commit. In 3% of the night on 32 cores, the busiest session waited 325 us
for the first and 877 us for the second. On separate machines each was a network round trip. The session blocked in four layers, so the two
could not overlap, and the log of orders since the venue's checkpoint existed once for strategies and once for outside clients.

## Design

`VenueLog` is that log, with the deduplication of repeated reports, for both kinds of session. `VenueClient` holds a pending step: a commit,
a request, or both. Its handlers only change state, and `complete_steps` is the one function that waits. `Session::deliver_saved_inputs`
stops at an unsaved input instead of committing it.

A live worker runs each exchange on the venue library first, against the feed that its host received. It saves the result as a
`SavedForecast`, in the record that holds the orders, and sends the orders. A report of the gateway that equals the next saved one needs no
further commit. Any other is journalled and committed first, as before.

| Option for the stored form | Decision |
|---|---|
| Save predictions as `ReportInput`, and retract wrong ones | Rejected. Every follower would have to wait for the confirmation, and a prediction could decide a byte after a crash |
| Save them as a forecast, and again as `ReportInput` when confirmed | Chosen. No format changes, and the promise checker needed no change. Each live report was stored twice, until [compact records](compact-records.md) |

The journal did not grow, because the two reconciliation streams went away in the same release: 0.62 GB per copy at scale 0.03 before, and
1.61 GB at scale 0.1 after.

## Recovery

A worker may deliver a saved report and die before the next record. Its successor now reads the last forecast, and halts the session with the
cause `venue` if the gateway contradicts it. It cannot tell that case from a misprediction that its predecessor saw and did not deliver. A
misprediction needs a defect in the venue or in the feed, so halting is the safe choice: continuing could contradict a delivered report.

The predictor is never resynchronized from the gateway. After a difference, it costs a second commit per step and changes nothing else. If it
throws, as at a gap in a slice that the strategy has not reached, it is switched off, so that it never chooses where a session halts.

## What it gains alone

Single runs at 2% of the night, with the first lane layout of [lanes.md](lanes.md), on one 32-core VM with at most 2 s of steal time:

| Overlap | Busiest live session: commit + exchange, us | `sim` commit, us | Last seal, s | Live workers' CPU, s |
|---|---|---|---|---|
| Off | 1,008 + 145 | 1,111 | 17.2 | 64 |
| On, two runs | 1,425 + 10; 1,327 + 10 | 1,311; 1,284 | 18.9; 17.8 | 67; 72 |

**On one machine it gained nothing.** It hides the exchange, but `sim` has as many commits and no exchange, so it takes as long. On 8 cores
the wait for the exchange fell from 3.6-4.4 ms to 0.3-0.4 ms, and the commit grew by as much, because those runs are bound by CPU. It stays
for separate machines, where the exchange is a network round trip; it was not measured alone there.

The worker waits for the commit first and reads the socket afterwards. The reply then wakes nobody, and a step has one wake-up.

## Not done

The feed is still a blocking source, as the storage interface of a Raft library is. The wall-clock and replay drivers use a blocking wrapper
around `deliver_saved_inputs`. The simulation covers a crash or a lost reply while both halves are in flight, but always completes the commit first.
