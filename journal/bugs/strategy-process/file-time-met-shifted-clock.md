# A file's real time met the shifted clock

**Found by** the tester of the [shifted clock](../../decisions/shifted-clock.md), a model.

**Symptom.** A strategy that traded only if its data file was not from the future, `getmtime(path) <= time.time()`, got `strategy`. Release 5b9f063 did the same.

**Cause.** `stat` counted as harmless because it takes no time. But it returns one.

**Fix.** A `stat` of a regular file by name ends the shift. Modules, libraries and files under `/usr` and `/etc` are exempt, because every Python process queries those.

**Rejected.** Shifting file times too would give `strategy` to one that records a file's time. A clock that is ahead would make every file look stale.

**Wrong guess.** At first only `/etc/localtime` was exempt in `/etc`. `import numpy` loads OpenSSL, which queries its configuration, so a seed from the date went unnoticed.

**Cost.** In a strategy that calls `os.path.exists` on a data file, only a seed from the seconds is exposed.

**Tests.** `file_time_then_clock`, `clock_then_file_time`, `date_and_data` and `date_and_openssl` in `tests/integration/python/test_system_clock.py`.
