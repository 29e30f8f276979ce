# A refused launch started again inside its own cleanup

**Found by** `test_another_build_or_secret_is_refused` on a loaded machine: the launcher ended with status 3 or SIGSEGV instead of status 2.

**Cause.** `close_launch` runs the due timers to send its requests. If the 10 ms poll timer was among them, it called `start_launch` inside the failing `start_launch`, which appended every machine's
incarnation to the request a second time. The first configuration then had more machines than the launch.

**Fix.** `close_launch` first ends the join step (0935e57). With agents and launcher on one core beside four busy loops, 37 of 37 commands ended with `std::bad_alloc` without that line, and 0 of 63 with it.

**Wrong guess:** a thread that outlives its objects when the launcher throws `InputError`. The portfolio's follower is stopped and joined before its objects are destroyed: 20 of 20 runs of two strategies on a
tape with an invalid message, on two contended cores, ended with status 2.

**Test.** The same test, whose launcher now shares a core with a busy loop. It failed 4 of 4 times without the fix.
