# Importing real sessions

**Problem.** Lomond compared only its own paths, so nothing showed whether the simulator agrees with a real venue.

## The desk's own orders are on the tape

Measured on the Nasdaq excerpt of 2019-12-30, with every 20th order as the desk's:

| Tape | Real shares | Simulated shares |
|---|---|---|
| Unchanged, in an earlier experiment | 27,691 | 8,259 |
| Cleaned, in that experiment | 27,691 | 27,891 |
| Cleaned by `lomond import`; the sample omits amended orders | 26,051 | 26,252 |

A simulated copy queues behind its real self, so that has to go. Its executions become hidden trades, which fill whatever is at the front, and need no new matching rule.

The desk's *taking* trades are the harder half. An order follows every tape message of its arrival time, so its own real trade would already have removed the shares.

| Option | Result |
|---|---|
| Let simulated orders arrive 1 ns early | The arrival times are no longer the real ones, and the tape's `E` removes the shares a second time, after the session has consumed them |
| Turn the `E` into a cancel 1 ns later | Still twice for a partial fill: 500 less 100 taken less 100 cancelled |
| **Drop the `E`, and keep the shares until the rest of the order goes** | Exact for the login that took them. Another login sees those shares too, as every session does on any tape |

## TCP reassembly

| Library | Obstacle |
|---|---|
| libtins 4.0 | Debian has only a shared object, which needs libpcap; see [system-libraries.md](system-libraries.md) |
| libnids 1.26 | It has a static archive, but reads through libpcap |
| PcapPlusPlus | Not in Debian 12 |

`capture/tcp_stream.cpp` has 70 lines. It also uses the peer's acknowledgements, which reveal a hole at the end of a stream.

## Bounded memory

The command makes five passes through temporary files: capture to messages, messages to paired events, the tape, the delays, and the simulation. Each keeps only a window.

- Pairing by report, with a table of tokens, does not assume that answers come in the order of the messages.
- Whether a message was ignored is known only later, so events wait for 10 s or 32,768 reports. The count matters: a dense capture would otherwise be in the window as a whole.
- The cleaner knows an order reference from 100 ms before its Accepted until 100 ms after its end. One that the tape has not shown by then counts towards the wrong-tape error.

`bench/production_import.py`, one run each on a shared, loaded machine. The desk owns half of a generated tape's orders.

| Messages; logins | Time | CPU seconds | Peak memory | Peak disk |
|---|---|---|---|---|
| 7,945; 1 | 0.11 s | 0.09 | 47 MiB | |
| 965,237; 3 | 3.2 s | 5.6 | 113 MiB | |
| 10,186,744; 1 | 55 s | 56 | 169 MiB | 1,438 MiB, of which 518 remain |

The profile is flat: no function has more than 7%. On those tapes the simulator fills 9% more shares than "production". That was not analysed; a hidden trade fills a simulated order at the front, and never a real one.

## Orders that only the real venue ends

A desk never cancels an order that was rejected, or cancelled on a disconnect. Its simulated copy would trade all day and count as generosity. The simulation therefore repeats those reports.
Sending it an invented Cancel was rejected, because `diff --orders` would then show different orders.

## Not built

- The exports have no real send and receive times. An outside client's stream attributes an order to the preceding report; only the two delay files have those times.
- A connection without its login is refused, although one that was idle until the capture began could be read.
- Two logins do not trade with each other in `sim`.
- No real desk's capture was available. Every test capture is synthetic, apart from two public OUCH 5.0 reports that were imported once.
