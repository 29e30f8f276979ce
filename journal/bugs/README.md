# Bugs

Each file records one bug: who found it, how it showed, its cause, its fix and its test. [open-limits](../open-limits.md) has the open ones.

## Launches and machines

- [A finished run needed the working directory of its launcher](cluster/cluster-path-needed-the-working-directory.md)
- [A damaged `joined.bin` blocked the resume](cluster/damaged-joined-file-blocked-the-resume.md)
- [A launcher that was evaluating looked absent](cluster/evaluating-launcher-looked-absent.md)
- [An error at the start of a `live` host held the run forever](cluster/failed-start-of-live-host-hung.md)
- [One strategy or a paused host could hold the others](cluster/host-stalls.md)
- [A client whose loop is idle reports a broken link](cluster/idle-client-reports-broken-link.md)
- [A host whose clock lagged got the verdict `adapter`](cluster/lagging-clock-gave-adapter.md)
- [Builds above 256 MiB aborted the launcher](cluster/large-builds-aborted-the-launcher.md)
- [Machines that answered late hid a running launch](cluster/late-machines-hid-a-running-launch.md)
- [A late reply of a publisher's parent stalled its machine for good](cluster/late-parent-reply.md)
- [A launch's number was used twice](cluster/launch-number-reused.md)
- [Simultaneous launchers shared a launch number](cluster/launchers-shared-a-launch-number.md)
- [A light stage kept its core while another was saturated](cluster/light-stage-kept-its-last-core.md)
- [Low disks saturated the controller of 500 machines](cluster/low-disks-saturated-the-controller.md)
- [A machine's fault halted a strategy for good](cluster/machine-fault-halts-strategy.md)
- [A moved cluster file made a run unusable](cluster/moved-cluster-file-blocked-run.md)
- [A failing node could restart without end](cluster/node-restarted-without-end.md)
- [One strategy could hold or end the run](cluster/one-strategy-holds-the-run.md)
- [A replaced gateway held its client behind a link with a small MTU](cluster/outdated-machine-kept-its-gateway.md)
- [A paused launcher restarted a stopped run](cluster/paused-launcher-restarted-stopped-run.md)
- [Progress stood still while the run advanced](cluster/progress-stood-still.md)
- [A reader of a lost feed group ended the run](cluster/reader-of-a-lost-feed-group-ended-the-run.md)
- [A refused launch started again inside its own cleanup](cluster/refused-launch-started-again.md)
- [A refused resume pointed the run at the wrong cluster](cluster/refused-resume-changed-the-cluster-file.md)
- [A repeated command passed an incomplete run, or never completed it](cluster/repeated-command-gave-another-result.md)
- [A machine that restarted while joining ended the run](cluster/restart-during-join-ended-run.md)
- [A resume needed an empty directory](cluster/resume-needed-an-empty-directory.md)
- [A strategy that closed and reused descriptors stopped or held the run](cluster/reused-descriptors-stopped-run.md)
- [Three waits had no deadline](cluster/run-waited-without-a-deadline.md)
- [A stalled template blocked its host for a minute](cluster/stalled-template-blocks-host.md)
- [A stop during the attachment reached no machine](cluster/stop-at-attachment-reached-no-machine.md)
- [Two faults of the stored path of the cluster file](cluster/stored-cluster-file-path.md)
- [The wall clock waited for a host that had finished](cluster/wall-clock-waited-for-finished-host.md)
- [A worker aborted at another run's gateway](cluster/worker-aborted-at-another-runs-gateway.md)

## Deployment and tests

- [The test of the journal quota sometimes missed its answer](deployment/quota-test-missed-its-answer.md)
- [Without root, a local run of a user's strategy failed](deployment/run-without-root-failed.md)
- [A repeated Slurm job collected before its nodes had started](deployment/slurm-job-collected-too-early.md)
- [A Slurm job that reached its time limit left no summary](deployment/slurm-job-ended-before-its-summary.md)
- [A Slurm job missed the end of its run](deployment/slurm-job-missed-the-end-of-its-run.md)
- [The Slurm script ignored a signal to its shell](deployment/slurm-script-ignored-its-signal.md)
- [Two tests failed by chance](deployment/two-tests-failed-by-chance.md)

## Journal

- [`--abandon-disk` needed the output directory](journal/abandon-disk-needed-output-directory.md)
- [A backup and a lagging replica proved a false end](journal/backup-proved-a-false-end.md)
- [A session could restore a checkpoint of an earlier attempt](journal/checkpoint-of-an-earlier-attempt.md)
- [A replica with a damaged log counted as intact](journal/damaged-log-counted-as-intact.md)
- [An intact disk was abandoned while a damaged peer needed it](journal/disk-abandoned-beside-unrecovered-peer.md)
- [Each read of a lone survivor waited for a quorum](journal/each-read-waited-for-a-quorum.md)
- [Empty replicas recovered from each other](journal/empty-replicas-recovered-from-each-other.md)
- [`endpoints.json` waited for the third replica](journal/endpoints-waited-for-third-replica.md)
- [A regression script counted reports that no export shows](journal/export-count-raced-with-sim.md)
- [A failed launch hid the replicas that had moved](journal/failed-launch-hid-moved-replicas.md)
- [A file of another run supplied a run's records](journal/files-of-another-run-supplied-records.md)
- [The machine of an abandoned replica blocked retention](journal/former-replica-kept-its-claim.md)
- [A full disk on the first machine ended a new run](journal/full-disk-of-a-planned-replica.md)
- [A full disk held the run although its machine had no replica](journal/full-disk-of-an-unused-journal-machine.md)
- [A full disk on the machine of the sequencer stalled the run](journal/full-disk-refused-the-join.md)
- [A group recovered although too little of it was left](journal/group-recovered-without-evidence.md)
- [A halt in recovery exported undelivered reports](journal/halt-in-recovery-exports-undelivered-reports.md)
- [An interrupted restore ended the refusal of two lost replicas](journal/interrupted-restore-ended-refusal.md)
- [A log that was cut between two frames looked intact](journal/log-cut-between-frames.md)
- [`verify` called a recomputed run damaged](journal/lost-attempt-failed-verify.md)
- [A stopped run did not resume on two intact replicas](journal/lost-disk-needed-consent.md)
- [A replica without its write-ahead log counted as intact](journal/missing-log-counted-as-intact.md)
- [A replica that a test had paused still voted](journal/paused-replica-still-voted.md)
- [A read error or a flipped bit truncated intact journal files](journal/read-error-truncated-the-journal.md)
- [Recovery ended while a peer was still restoring salvaged updates](journal/recovery-ended-during-a-peers-salvage.md)
- [Recovery reported the loss of a record that a peer had](journal/recovery-reported-a-false-loss.md)
- [A recovery waited for a stalled disk without a deadline](journal/recovery-waited-for-a-stalled-disk.md)
- [A replica took a replica of another group for its peer](journal/replica-joined-another-group.md)
- [A replica returned to a directory of a lost attempt](journal/replica-returned-to-lost-attempt.md)
- [Restored replicas were still refused](journal/restored-replicas-still-refused.md)
- [A halted session's export lacked messages that returned disks had](journal/returned-disks-were-not-read.md)
- [A rewritten or moved cluster file hid a run's machines](journal/rewritten-cluster-file-hid-replicas.md)
- [A stalled disk held a host that was unpacking a build](journal/stalled-disk-held-unpacking-host.md)
- [A superseded replica overwrote its successor's files](journal/superseded-replica-overwrote-its-successor.md)
- [Each takeover adopted a log that no peer could copy](journal/takeover-adopted-an-unreachable-log.md)
- [Resumes put a whole group on one machine](journal/three-replicas-on-one-machine.md)
- [Two replicas on one machine committed alone](journal/two-replicas-of-one-machine-committed.md)

## Stored runs

- [`bundle` failed for a strategy whose environments differ](run-store/bundle-refused-check-streams.md)
- [`collect --delete-replicas` deleted the files that strategies had written](run-store/collect-deleted-the-outputs.md)
- [`collect --delete-replicas` trusted an unflushed or truncated copy](run-store/collect-trusted-an-incomplete-copy.md)
- [A collection could omit the results of checks](run-store/collection-omitted-checks.md)
- [A run whose replicas were deleted started again](run-store/deleted-run-started-again.md)
- [Deleting a run failed in a shared data directory](run-store/deletion-in-a-shared-directory-failed.md)
- [A resume that failed erased the verdicts of a stopped run](run-store/failed-resume-erased-verdicts.md)
- [A first `collect --delete-replicas` flushed only the journal](run-store/first-collect-flushed-only-the-journal.md)
- [A machine that answered late got no replica](run-store/late-machine-got-no-replica.md)
- [A strategy's own log directory was required on every machine](run-store/log-directory-was-required.md)
- [New rules broke the replays of older runs](run-store/new-rules-broke-old-replays.md)
- [A run whose directory was renamed used its successor's directory](run-store/renamed-run-used-its-successors-directory.md)
- [A power loss emptied a run's results, or blocked its resume](run-store/results-lost-at-power-loss.md)
- [Retention deleted a user's files in a run's subdirectories](run-store/retention-deleted-files-in-subdirectories.md)
- [Retention deleted the replicas of a run that still existed](run-store/retention-deleted-needed-replicas.md)
- [Retention deleted the journal of a run that finished in another directory](run-store/retention-deleted-replicas-of-attached-run.md)
- [Retention deleted running runs and a user's files](run-store/retention-deleted-running-and-nested-runs.md)
- [Retention failed on a full disk](run-store/retention-failed-on-a-full-disk.md)
- [Retention of a directory that had attached deleted the journal of the launching one](run-store/retention-ignored-the-launching-directory.md)
- [Retention deleted the journal of a run that finished in two directories](run-store/retention-with-two-launchers.md)
- [`verify` called a run damaged that had not started](run-store/unstarted-run-called-damaged.md)
- [A log that could not be written ended the run](run-store/unwritable-log-ended-the-run.md)
- [`verify` passed a damaged bundle](run-store/verify-passed-damaged-bundle.md)

## Outside clients

- [`serve` called a client with random quantities `identical`](serve/audit-read-as-parity.md)
- [An outside client could fill the journal's disks](serve/client-could-fill-the-journal.md)
- [`diff --orders` gave a client's order the time of the preceding report](serve/client-order-had-the-previous-time.md)
- [GLIMPSE accepted an order-entry login](serve/glimpse-accepted-an-order-entry-login.md)
- [A halted outside session left its orders without final states](serve/halted-client-without-final-states.md)
- [One retrying client locked out the other users of its address](serve/login-starved-by-retries.md)
- [An outside order got no answer](serve/outside-order-unanswered.md)
- [Readers took part of a served session for the whole](serve/part-of-served-session-read-as-whole.md)
- [An attached venue ignored its password files](serve/password-on-attachment.md)
- [A valid login timed out behind more than 30 wrong ones](serve/queued-login-timed-out.md)
- [A replaced gateway held its client with heartbeats](serve/replaced-gateway-held-client.md)
- [A served venue exited before a slow client had its reports](serve/reports-lost-at-venue-exit.md)
- [After an engine kill, `lomond run` never answered some re-requests of a listener](serve/run-ignored-rerequests-after-engine-kill.md)
- [`serve` ignored `[limits]`](serve/serve-ignored-limits.md)
- [`serve` refused `random_events`](serve/serve-refused-random-faults.md)
- [A served venue never sent part of its feed](serve/served-feed-lost.md)
- [A served client passed `max_peak_open_orders` with too many open orders](serve/served-peak-counted-unsent-reports.md)
- [The race before an outside client's breach had a false delay](serve/served-race-had-false-times.md)
- [Millions of open orders put a gateway into a crash loop](serve/served-record-too-large.md)
- [`serve` checked its strategies, and missed a late start time](serve/served-spec-checks.md)
- [An outside client's summary had totals of 0](serve/served-totals-were-zero.md)
- [A gateway stall under 60 ms throttled a client below its rate](serve/short-stall-throttled-client.md)
- [A snapshot revealed messages before the feed](serve/snapshot-revealed-unsent-tick.md)
- [A stall of the venue throttled a client below its rate](serve/stall-throttled-client.md)
- [A stopped venue forgot a breach and gave status 0](serve/stopped-venue-forgot-a-breach.md)
- [A stopped venue keeps its clients' orders open](serve/stopped-venue-keeps-orders-open.md)
- [Each unknown username delayed a valid login by a second](serve/unknown-usernames-delayed-logins.md)

## Strategies' files

- [An absolute path gave the edited original](strategy-package/absolute-path-gave-the-edited-file.md)
- [Archived files lost their times and symbolic links](strategy-package/archived-files-lost-their-status.md)
- [A prediction from another copy of the same build could halt a correct strategy](strategy-package/changed-listing-bound-a-prediction.md)
- [An upgraded Python package was called nondeterminism](strategy-package/changed-package-called-nondeterminism.md)
- [Changing to the script's directory failed where only the build exists](strategy-package/chdir-to-the-build-failed.md)
- [A damaged build was run and the strategy was blamed](strategy-package/damaged-build-trusted.md)
- [Generated files and zip files of data counted as code](strategy-package/data-counted-as-code.md)
- [An edit behind a link that the constructor recreates is not noticed](strategy-package/edit-behind-a-recreated-link.md)
- [An edit of a file that the run had also written was resumed](strategy-package/edit-of-a-written-file-was-resumed.md)
- [A child process read empty files after `fchdir`](strategy-package/fchdir-gave-empty-files.md)
- [A package without a RECORD stopped the run by generating code](strategy-package/generated-code-without-a-record.md)
- [An interrupted constructor check gave an incomplete build](strategy-package/interrupted-check-truncated-build.md)
- [Looking for a new file in a directory that the machine lacks halted the strategy](strategy-package/lookup-in-a-missing-directory-halted.md)
- [A missing file in a child of vfork hung the strategy](strategy-package/missing-file-in-a-child-hung-the-strategy.md)
- [`--previous` said `fixed` after a run that mixed builds](strategy-package/mixed-builds-marked-fixed.md)
- [An output directory linked to the cluster secret](strategy-package/output-directory-linked-to-secret.md)
- [A cache or state file that a callback writes blocked the resume](strategy-package/own-write-blocked-resume.md)
- [An optional file in a private directory halted the strategy](strategy-package/private-directory-halted-the-strategy.md)
- [A constructor that prunes old logs failed in a replay](strategy-package/pruning-logs-failed-in-a-replay.md)
- [Ordinary Python behaved unlike a script](strategy-package/python-unlike-a-script.md)
- [An edit of a database that the constructor only queries was blamed on the strategy](strategy-package/queried-database-was-not-checked.md)
- [The read of a placeholder was forgotten, or reported late](strategy-package/read-of-a-placeholder-was-forgotten.md)
- [A constructor's transient exception blocked the resume of all strategies](strategy-package/rejected-strategy-blocked-resume.md)
- [A restored package that had generated code blocked the resume](strategy-package/restored-package-was-refused.md)
- [A resuming build's venue was reported as a divergence](strategy-package/resuming-build-gave-divergence.md)
- [A spawned process could not import the strategy](strategy-package/spawned-process-lacks-the-strategy.md)
- [A cache that its time had made stale stayed outside the build](strategy-package/stale-cache-stayed-outside-the-build.md)
- [An import that never executes stopped a run](strategy-package/unexecuted-import-stopped-run.md)
- [`diff` blamed timing for orders that a changed directory caused](strategy-package/unhashed-listing-gave-environment.md)
- [Some changes of an installed package were blamed on the strategy](strategy-package/unrecorded-package-change.md)
- [A write to a large data file halted the strategy](strategy-package/write-to-a-large-file-halted.md)
- [Modules from a zip file were outside the build](strategy-package/zip-import-outside-build.md)

## Strategies' processes

- [Bundled strategies ignored the quotes of their snapshot](strategy-process/bundled-strategy-ignored-snapshot.md)
- [A caught allocation failure hid a later divergence](strategy-process/caught-allocation-failure-hid-a-divergence.md)
- [An idle client could be halted for a flood](strategy-process/checkpoints-counted-as-a-flood.md)
- [The child of a killed worker kept the lock of a backtest's journal](strategy-process/child-kept-the-backtest-lock.md)
- [A strategy's child processes survived a killed command](strategy-process/child-processes-survived-a-killed-command.md)
- [The clock of a forked child jumped by 400 days](strategy-process/clock-of-a-forked-child-jumps.md)
- [A clock offset hid a constructor's exception on one path](strategy-process/clock-offset-hid-constructor-exception.md)
- [A limit on CPU time was called the strategy's crash](strategy-process/cpu-limit-was-called-a-crash.md)
- [An environment list changed a strategy's random numbers](strategy-process/environment-list-changed-random-numbers.md)
- [A failed allocation was called nondeterminism](strategy-process/failed-allocation-called-nondeterminism.md)
- [A failed check was lost if its call then crashed or hung](strategy-process/failed-check-lost-in-crash.md)
- [A failed check was lost if its callback then threw](strategy-process/failed-check-lost-in-exception.md)
- [A file's real time met the shifted clock](strategy-process/file-time-met-shifted-clock.md)
- [A late timer reset the flood window](strategy-process/late-timer-reset-the-flood-window.md)
- [Three limits halted correct strategies](strategy-process/limits-halt-correct-strategies.md)
- [An outage halted a queue of timeouts](strategy-process/outage-halted-a-timeout-queue.md)
- [An outage made relative timers a flood](strategy-process/outage-made-relative-timers-a-flood.md)
- [A crash in Lomond's code was blamed on the strategy](strategy-process/own-crash-blamed-on-strategy.md)
- [With predicted orders, a restart replaced fills](strategy-process/predicted-restart-replaces-fills.md)
- [A predictor's files outlived it](strategy-process/predictor-files-stayed.md)
- [Repeated kills or failed assertions halted a healthy session for good](strategy-process/repeated-kills-halted-session.md)
- [A replay passed when the strategy ended the process](strategy-process/replay-passed-after-exit.md)
- [A resume in the wrong environment halted a session for good](strategy-process/resume-in-wrong-environment-halts-session.md)
- [A second restart halted a healthy session](strategy-process/second-restart-halts-session.md)
- [The shifted system clock broke waits with an absolute deadline](strategy-process/shifted-clock-broke-absolute-deadlines.md)
- [The shifted system clock broke timed waits and TLS](strategy-process/shifted-clock-broke-waits-and-tls.md)
- [A crash that did not repeat was in no result](strategy-process/single-crash-was-not-reported.md)
- [A Python strategy saw its template's PWD](strategy-process/stale-environment-in-template-child.md)
- [A strategy could catch its own flood halt](strategy-process/strategy-catches-flood-halt.md)
- [One strategy's exit stopped the whole run](strategy-process/strategy-exit-stopped-run.md)
- [A strategy's write to a wrong descriptor destroyed a backtest](strategy-process/stray-write-destroyed-backtest.md)
- [A string constant that named a file of /proc rejected its strategy](strategy-process/string-constant-named-a-proc-file.md)
- [A machine that could not load a library halted the strategy](strategy-process/unloadable-library-blamed-on-strategy.md)
- [A halt's headline lost the exception, and its command did not reproduce it](strategy-process/wrong-halt-headline-and-command.md)

## Tapes and feed

- [A backtest accepted a tape that a run refuses](tape/backtest-accepted-inconsistent-tape.md)
- [Captures lost packets silently, or were refused although complete](tape/capture-edge-cases.md)
- [An early end time skipped the checksum of a compressed tape](tape/checksum-skipped-after-end-time.md)
- [`diff` certified a run on another tape](tape/diff-certified-another-tape.md)
- [A journalled tape still needed its sequencer](tape/journalled-tape-needed-sequencer.md)
- [A slice above 256 MiB aborted the publisher](tape/large-slice-aborts-publisher.md)
- [A re-request for 65,535 messages made a capture unreadable](tape/largest-request-refused-capture.md)
- [A run did not resume on a renamed tape](tape/renamed-tape-did-not-resume.md)
- [A run passed on other data than its tape hash named](tape/run-passed-on-another-tape.md)
- [The proof of the tape failed a run whose launcher could not reach the replicas](tape/tape-proof-needed-the-launcher-to-read.md)
- [A tape whose time went back by hours passed silently](tape/timestamps-went-back.md)
- [A complete capture was refused for a truncated duplicate](tape/truncated-duplicate-refused-capture.md)
- [A capture silently lacked a truncated packet that was early, or its channel's first](tape/truncated-header-before-late-packets.md)
- [A capture silently lacked a last packet with a truncated header](tape/truncated-header-hid-last-packet.md)

## Venue

- [An automatic order ID wrapped to 0](venue/automatic-order-id-wraps.md)
- [Day orders were mishandled at the close](venue/day-order-at-close.md)
- [Orders that were sent before the tape's end got no answer](venue/orders-unanswered-at-the-seal.md)
- [`peak_notional` overflowed](venue/peak-notional-overflowed.md)
- [`peak_open_orders` was wrong at equal delivery times](venue/peak-open-orders-at-equal-times.md)
- [Split sells and a Modify evaded the short-sale price test](venue/price-test-evaded.md)
- [A new order overtook older ones after trading resumed](venue/priority-after-resumption.md)
- [A Replace after `Q` ended the opening hold](venue/replace-ended-opening-hold.md)
- [A strategy passed on a symbol that the feed never lists](venue/unlisted-symbol-passed.md)
- [A late trade changed the P&L, and a large P&L overflowed](venue/valuation-after-close.md)

## Verdicts

- [A host that repeated a report got `incomplete` instead of `adapter`](verdicts/altered-reply-was-incomplete.md)
- [A fill that both paths received was called one-sided](verdicts/common-fill-called-one-sided.md)
- ["Debug a fill after a cancel" failed if the strategy had crashed on that fill](verdicts/crash-on-fill-could-not-be-debugged.md)
- [A distant order with equal terms hid the first differing order](verdicts/distant-order-hid-the-first.md)
- [An interval without a message was called the end of the tape](verdicts/empty-interval-called-tape-end.md)
- [Two false sentences about the context of a divergence](verdicts/false-context-of-a-divergence.md)
- [The figures of a halted session were wrong](verdicts/figures-of-halted-sessions.md)
- [`--previous` said `fixed` without evidence](verdicts/fixed-without-evidence.md)
- [A halt in recovery omitted reports that the strategy had handled](verdicts/handled-reports-missing-after-halt.md)
- ["nothing" stood for a path that had the same fill later](verdicts/later-fill-shown-as-nothing.md)
- [A lost or altered feed event got a range instead of its index](verdicts/misdelivered-event-got-a-range.md)
- [Pointer order and a constructor's exception were not reported](verdicts/nondeterminism-missed.md)
- [`diff --orders` depended on timing](verdicts/order-diff-depended-on-timing.md)
- [`diff --orders` ignored firm and capacity](verdicts/order-diff-ignored-attribution.md)
- [Two tapes with equal messages for a strategy got `venue`](verdicts/ordinals-gave-venue.md)
- [Another segmentation fault was `unchanged`](verdicts/other-segmentation-fault-was-unchanged.md)
- [`diff --orders` called equal orders different after an overload](verdicts/overload-mark-was-a-difference.md)
- [The page kept showing another strategy](verdicts/page-showed-another-strategy.md)
- [The P&L plot ended with the opposite sign of the total](verdicts/pnl-plot-contradicted-total.md)
- [A race sentence gave the delay of another order's report](verdicts/race-paired-reports-by-token.md)
- [Race sentences implied a delay that did not exist](verdicts/race-sentences-implied-a-delay.md)
- [A random output was blamed on a checkpoint, and its replay could match](verdicts/random-output-blamed-on-checkpoint.md)
- [A fill that both paths had was shown as missing](verdicts/reordered-fill-called-missing.md)
- [A halted session's fill count lacked a repeated fill](verdicts/repeated-fill-not-counted.md)
- [A missing or repeated report was attributed by its type](verdicts/report-attributed-by-type.md)
- [The report omitted a crash that did not recur](verdicts/report-omitted-single-crash.md)
- [Resuming a CPU-heavy strategy made no progress, and did not say why](verdicts/resume-made-no-progress.md)
- [A click on a row of the report could leave another strategy's view open](verdicts/row-click-did-nothing.md)
- [A race sentence said that both sessions had the same reports](verdicts/simultaneous-report-counted-as-received.md)
- [A snapshot gave an order another instrument's MPID](verdicts/snapshot-attribution.md)
- [A sweep failed without a cause](verdicts/sweep-failed-without-a-cause.md)
- [Unknown figures were 0, and deviations omitted starting positions](verdicts/unknown-figures-shown-as-zero.md)
- [An upgrade of Lomond was blamed on a sweep](verdicts/upgraded-sweep-blamed.md)
- [An error beside a computed verdict kept it from being published](verdicts/verdict-lost-to-unrelated-error.md)
- [A verdict described sessions that had been lost](verdicts/verdict-preceded-recomputation.md)
- [A verdict waited ten minutes for a reply that a link had dropped](verdicts/verdict-task-waited-on-lost-reply.md)
- [The first differing order, fill or report was one that both paths had](verdicts/wrong-first-differing-order-and-fill.md)
- [The page called a defect noise, and put a race before the breach that caused it](verdicts/wrong-order-of-cause-and-noise.md)
- [`--previous` confused one breach with another](verdicts/wrong-previous-marks.md)
