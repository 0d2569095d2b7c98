# Review of the tests that changed in 0.4.0

A test may change only if its replacement is as strict, and someone who did not write the change has checked it. A model that
wrote none of the code made this review. It read the tests, checker rules and judges that were changed or deleted between
0.3.0 and ecf870fa, and ran a few scripts on debug builds with PostgreSQL 15. It ran no Rust test. Unless a line says that
something was run, its verdict rests on reading.

## Two changes hid a fault

**An accepted insert disappeared and reappeared.** The overlay's judge lost its rule `Conflict`, and began to accept a twin for any row that had
outlasted a rejection. That alone made `twin_can_owe_a_row_to_an_earlier_rejection` pass. On real processes, a list showed the row at
watermark 1, lacked it at 2 and showed it at 3. That checkpoint had no rejection, and a hold is right in both twins. The list is now held,
and the judge accepts a twin only at or behind a rejection. `hold_cases.py` has the history, which fails on a build from before
the fix. The review had no build with the fix. Four further histories are now known issues.

**A device of 0.3.0 charged another customer's invoice.** `restart_hides_undeclared_restore.py` was changed to expect the new SDK's
wait, so nothing ran it with a device that has no commit proof. With such a device it failed whenever the restored server's shutdown
checkpoint was dated within a second of the backup's last clock mark (4 of 4 such runs, and none of 3 others). `find_backup_end` trusted that
second, and no longer does: with the new function, 3 of 3 such runs held. `commit_proof_cases.py` now has the old forms.

## Verdicts

| Group | Verdict |
|---|---|
| Overlay judge | The flicker rule was looser, as above, and is now stricter than in 0.3.0 at checkpoints. At a rejection it accepts the wide twins that 0.3.0 refused. A statement on another table excused a needless hold; corrected. The values of a held query with hashed keys are not compared with the prediction |
| Deterministic checker | It accepted any matching row beyond the window, even after a gap, and skipped a result with one unknown count. Both corrected. Two older exemptions are gone |
| Fleet checker | The rule for refilled rows is sound, and checks gaps. **Weak:** the rule for needless holds covers no list with a `LIMIT`, and one unkeyed statement on any table switches it off |
| Promise check | The exemption for false rejections is gone. **Looser:** any dispatcher's change of a note after the restore excuses `superseded`, even one after the rejection, and a list that stays closed extends that without a bound |
| Applications' histories | Any query could be `stale` and unjudged while a write was blocked. A plain list must now be `current`. **Weak:** a held query is checked only for rejected text |
| Named tests of holds, refills and erasure | They follow from the hold rule, and most assert the exact rows before and after the verdict |
| Deleted restore scripts | Each assertion against an overwrite or a wrong key that still applies is a row of the two tables. Six forms of insert were missing, and the key cases did not tell `superseded` from `no_row`. Both corrected. Cases that changed from applied to reported follow from the restore rule |
| Seeded restore histories | Another writer anywhere in the history justified a report, so rejecting every write of a table would have passed. It must now be a writer since the backup |
| `cached_large_set_dates_write_with_its_value.py` | Its data had been changed to avoid the digits 2 and 3. With the old data a valid edit was `superseded` (run), because an argument matched a substring of JSON. Whole values are now compared, and the digits are back |
| Dependent writes in `mutation_forms.rs` | It follows from the new rule, and the database must equal the applied writes. **Looser:** it would pass if every write in doubt were rejected |
| Access | The expectations are the same or stricter, given true declarations. **Weaker by design:** an undeclared polymorphic `subject_id = :auth_x` was refused by its name and is now accepted. The guarantees say so |
| Sleeps that became conditions | One condition held before its trigger was complete, in `slow_statements_of_several_users.py`, which has its sleep again. No other was found. The changed scripts were not run against the bugs that they once showed |
| Merged scripts, Firefox cases, protocol 1, fixtures | Nothing that still applies was found missing |

## The proofs

| Claim | Verdict |
|---|---|
| A link that no query selects; a needless claim's rejection | Proofs: two databases give the same messages, and tests run both |
| The other two cases at a rejection | Not impossibilities. They are choices between two promises, and the display rules now say so |
| A count beside a list that is behind | Each result is a membership plus the writes. Only their agreement is given up |
| ICU order | It holds only for a device without the server's ICU. The page now has that premise |
| A key that a write stores without reading its row; an insert and a deletion before the declaration | Proofs |
| A restore without a witness | A proof, if nodes serve without an operator. The guarantees now say so |
| `NOT EXISTS` and a caught unique violation after a restore | A stated limit of the rule, with no proof |

## Decisions that still rest on names or text

This is from a search for patterns, and may be incomplete. No English word list was found in the access check, and no size threshold in
the restore rule. Its check has a timeout of 3 s, after which it rejects.

| Where | Decides | By | If it misses |
|---|---|---|---|
| `hidden_dependencies.sql`, `is_countable` (new) | Whether a trigger may compare an argument | A digit, and no white space | An overwrite, which is a known issue |
| `claims.sql`, `has_setting_readers` (new) | Whether a write with changed claims needs trials | `current_setting` or `request.jwt` in a function's source | The write runs without claims |
| `claims.sql`, `is_between_values` (new) | Whether two trials have the same effect | Patterns for numbers, times and uuids in values | Not examined |
| `shown_positions.rs` | Whether a write is older than a restore | An argument that equals a shown value, in an open list or one of the last four closed | The write counts as new |
| `errors.sql`, `error_causes.sql`, `error.rs` | Whether an error rejects a write or makes it wait | English messages and contexts, and names in them | Either verdict can be wrong |
| `reachable_code.sql`, `effects.sql` | Which tables a recorded effect counts | Words and calls in source text | Not examined |
| `leading_writes.sql`, `sharing.sql`, `independence.sql` | Whether writes share a transaction or a statement | Source text, and function names such as `random` | Not examined |
| `read_tracing.sql`, `bindings.sql` | How a view or a statement is probed | Replacements in SQL text | Not examined |
| `mutation/conflict.rs` | Whether a default gives a new key | The text `nextval(` or `gen_random_uuid()` | The key counts as one that can conflict |

## Not reviewed

New tests, except where they replace old ones. The fleet simulator's runner and report, the cluster library and the unit tests inside
the crates were only skimmed. The corrections were read, and only that of `find_backup_end` was run.

## The second review

Another model that wrote none of the code read the tests that were changed or deleted after a4530683, up to 83019bcc. It ran no Rust test.
No change was found to hide a fault. Two record a behaviour that is worse than a user may expect.

| Change | Verdict |
|---|---|
| `statement_exceeds_memory_limit_of_set.py` lost its `known_failure` | **The statement is still not shown.** The test now requires the flags that say so, and the limit has moved from the known issues to the display rules |
| Three scripts of upgrades gained a claim on a joined table | **A change of behaviour**, which the changelog has. The old form of one was run: its mutation of 0.2.0, although declared public, now waits until a deployment. `upgrade_suspends_undeclared_link.py` tests that rule |
| Two sequences that are behind now collide with 40 or 50 rows, not one | Sound. Run with 1 to 5 collisions, in the target and in a trigger's table: all 10 writes were applied |
| A trigger fails twice before a wait is logged | Sound: the node repeats a failed write once |
| The tests of leading writes and of set-based statements are deleted | So is their code. The differential test of shared transactions remains, with a **quarter of its rounds**. `push_differential.rs` gained declared triggers and three migrations. The queue's tests moved to the crate `writes` |
| The deleted case of an aggregate that reads its target | It did not apply to writes any more, but re-executed queries [repeated that fault](outside-check-0.4.0.md#findings) |
| `summarize` merges the changes of `write_streams` | **Looser:** these tests no longer see how often or when that row is written. The application's changes keep their order |
| The overlay's judge counts a refilled row as a member | Sound: the reference database must match the row too. **Looser:** with several writers, the values of such a row are not compared with the prediction |
| The simulation runs until every branch is reached | It checks the same 600 seeds, and more. **Looser:** a branch may be ten times rarer |
| Refusals that are now re-executed | They assert the same cause, the access tests also run through re-execution, and the scripts compare with PostgreSQL |
| Two tests of `schema.rs` accept a retry and an invalidation | The results that they require are the same. The causes rest on reading, by their author too |
| A stopped uplink lets heartbeats pass | Sound: a device now replaces that connection, which `stalled_upstream_delays_write.py` requires in 2 rounds |
| Overloads, composite values, lists of keys, trigger versions, seeded histories, Neon, the promise check's history | The same or stricter |
| The web scenarios also run in Node.js; the fleet's checkers | The same assertions |

## The third review

A third model that wrote none of the code read the tests that were changed after 83019bcc, up to a1e505e6. None was deleted. It ran no Rust test. Two lines of the known
issues had been removed although they were still true, and both are back.

| Change | Verdict |
|---|---|
| `rejection_multiplies_cost_of_contested_backlog.py` allows 19 trigger calls per write instead of 4, and lost its `known_failure` | **Not as strict, and it hid a delay.** It is a fair test against more trials and against planning each anew. But 500 such writes took 21, 26 and 44 s, so they can still miss P4's 30 s. `contested_backlog_runs_trials_per_argument.py` has the old limit and is expected to fail |
| Both cost scripts count calls per transaction | The largest count is stricter than the mean. **Looser:** a write that a node repeats in a new transaction is not seen |
| `reopened_window_keeps_the_spare_row_that_had_moved_up` and `incomplete_total_keeps_deleted_row.py` now pass | Their steps are the same. **The first one's line also said that other rare causes remain**, and no later sweep shows otherwise. The known issues say so again |
| `is_download_allowed` repeats a request after `Retry` | As strict: only the content or `Denied` ends it, and a permanent `Retry` times out |
| Freshness matches a commit only with later checkpoints | Stricter |
| The fleet's checker follows a moved key | Stricter: it reports a write that two shards decided, and a result from the old shard. A transaction that changes `shard_keys` or `shard_devices` counts as deciding no write |
| `push_differential.rs` and the simulation also run transactions | The old test has the same assertions. The simulation's reference binds a transaction with the product's own `bind_transaction`, so only the differential test is independent of that |
| The two scripts of a failed `fsync` | The commit's `fsync` is now the first. Each reply must still equal the state after a crash. The failed `discard_write` is now only in the control |
| The helpdesk's `reply` is no longer among the refused definitions | Stricter: it now runs |
| Wicklow's `delete_job_image` and `remove_part_usage` have their own rejection codes; `lists.spec.ts` has one more step | From their authors' descriptions, and not read |
| `connect_fleet` follows one `Redirect` | The same assertions, and a second redirect fails |
| The scenarios read an attachment with `getAttachmentBytes` | The same comparison. `attachments.spec.ts` still calls `getAttachment` |
| The simulation summarizes transactions only before it is healed | A new fault. After healing, no list may wait for a lock, which a list that is fetched again would |
| `shard_scaling.toml` reconnects in 15 s instead of 40, with two device hosts | A harder load. Its figures cannot be compared with earlier ones |
| `trigger_dependency_overwrites.py`, `application_overload_cases.py`, `mutation_forms.rs`, `NumberedNames`, `settings.rs`, the queue's tests | The same or stricter |

## The fourth review

A fourth model that wrote none of the product's code read the tests that were changed after bef79f15, up to bc41b3f2. It ran none of them. Of the commit that replaced names, it only compared the
counts of numbers and assertions in the tests. Nobody else has reviewed its own changes to the outside check.

| Change | Verdict |
|---|---|
| `rolling_restart_under_load_loses_repeats_and_hides_nothing` waits 270 s instead of 90 for one slot to remain | **Looser, and it hid a broken statement of the manual:** a stopping node can leave its slot for two minutes. `docs/replication.md` now says so. Another test still checks the drop at an ordinary stop |
| `heartbeats_repeat_only_this_nodes_highest_barrier` ignored events without a transaction id | Looser, and corrected: such an event must have no barrier |
| The promise check finds the job of a row whose `job_id` is unknown | Sound. It applies only to a NULL that the result marks as unknown, a write must still explain the row, and the new test has the negative case |
| `constraint_or_view_as_guard_overwrites.py` is replaced by `constraint_guard_overwrite_cases.py` | The new script was not read. The outside check's own versions of the three forms failed before the fix, and pass after it |
| `unobserved_skip_overwrites.py` expects one more form to fail | The fix was narrowed, so `revision < :new` with `-- rows: any` still overwrites. The known issues list it |
| The reopened window's script must now pass; `reply` and `create_customers` are no longer refused; the tutorial may print no warning; an empty store path beside an encrypted store | Stricter |
| `wait_for_nodes()` waits for the nodes' status, and replaces three sleeps | The same assertions |
| Four tests of DDL hold the lock of the nodes' polls | The same expected events. They no longer run beside a poll |
| Two tests repeat a restore after a deadlock with a running node | The same assertions. An operator's restore can meet that deadlock too |
| `update_to_clock_set_empties_list.py` waits 30 s instead of 2 for its rows | The device is offline, so lost rows cannot return |
| `thirty_nodes_share_300_connections.py` gets eight cores | The same limit of connections. No test covers starved nodes |
| The outside check forgets the lists of a killed process | Sound for a restart. It also forgets them at each reconnect, until their next result |
| The collation's new locale, the raw connections' heartbeats, the cancelled subscription, processes that are paused only while idle, the frozen pushes, the web tests' ports | The same assertions |
