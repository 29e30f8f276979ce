# Shorter rounds on one machine

This continues [local-rounds.md](local-rounds.md).

## Problem

A round took 615 us in `bench/night.py --scale 0.04 --seed 4601 --no-kills` with slices of 524,288 messages, on 32-core VMs. A temporary trace of every turn and hop showed 321 us for the disk,
94 us for the messages around it, and 194 us from the acknowledgement to the next round. That round waited for 30 critical sessions.

## Changes

| Change | By itself |
|---|---|
| A session is critical from 80% of the greatest urgency instead of 65%, over its last 256 steps instead of 1,024. From 50% it is answered at once, and each core runs those by urgency | Round 599 to 561 us, for 1% more rounds. 9 sessions are critical instead of 27 |
| The relay and the replicas exchange bytes through `SharedRings` | Sending the last part, and sending and reading the acknowledgement, 55 to 34 us |
| A session stays on its core for 80 us if it is urgent, and otherwise for 1 ms | 5.5 moves per round instead of 16. No gain in CPU time shows |
