# The shifted system clock broke waits with an absolute deadline

**Found by** a tester, a model.

**Symptom.** `std::future::wait_until`, `cnd_timedwait` and a `timerfd` expired at once on `live`, so a correct strategy traded differently and got `strategy`.

**Cause.** Only the deadlines of 14 listed functions were converted to the real clock.

**Fix.** No deadline is converted. Only replays have a shifted clock, and only while they make no system call that could compare it; see [shifted-clock](../../decisions/shifted-clock.md).

**Tests.** `tests/integration/python/test_system_clock.py`. `test_each_path_has_another_system_time` expected `strategy` for both pairs of paths, and became `test_replay_has_another_system_time`.
