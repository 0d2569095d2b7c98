# The tests that changed in 0.5.0

Two models that wrote none of these changes judged them, by reading.

| Test | Change | Verdict |
|---|---|---|
| Five scripts of hidden dependencies, `conflict_rejects_count_of_zero.py`, `deployments.rs`, the cards application, Wicklow, the promise check and the outside check | They declare `-- no version:` | Weaker. The old tests were right about 0.4.0: an undeclared trigger's harmless write was applied. `undeclared_clock_trigger_rejects_other_row.py` records that regression. No end-to-end check runs an undeclared trigger. |
| `contested_backlog_runs_trials_per_argument.py`, `transient_conflict_in_trial_rejects_write.py` | Deleted with the trials | Obsolete. But no test bounds the cost of an undeclared contested backlog, or shows that a transient 40001 in a trace rejects nothing. |
| `restore_rule_protects_keys.py`, `replay_effects.rs` | A trace takes a sequence value | As strict |
| The queue's test of the sticky serializable flag | It asserted the bug | As strict |
| `key_move_cases.py`, `stored_formats.rs`, the device's `requests.rs`, `a_restart_shows_no_value_of_a_chain_of_rejected_writes` | New setups | As strict |
| The histories' rule `Flicker` | A row that left during a hold may be absent until the verdict on a later write that brings it back | Weaker: the bounded hold conflicts with P3 there. After the review, the exemption needs a former member and a result that awaits confirmation. It does not require continuous absence. |
| The simulation's ghost check | A derived query may show a row that its parent keeps for a write | The old rule was too strict. A first change was too loose and was undone; [the second](bugs/detail-lacks-edited-row-of-its-list.md) follows the parent's history, in the fleet's checker too. |
| `statement_exceeds_memory_limit_of_set.py` | It asserts P3 again, and is expected to fail | Stricter. It could never have passed, which is corrected. |
| The fleet's checker: `find_refusal`, `inheritance.rs`, `ghosts.rs` | It accepts the rejection of a write that was made before an earlier rejection was shown, and a row that a derived query takes from its parent | They accept more, in narrow cases that follow the new behaviour |
| `damaged_table_loses_unsent_attachment.py` | It damages 22 sectors in two stores, and waits 30 s in place of 15 | It covers more, with a longer timeout |
| The engine's tests of `HydrationCounter` and of the share of background fetches | Replaced by tests of the node's slots | A new policy: the bound of a quarter is gone after 4 s |
| `with_query_fires_trigger_early.py` | It passes by a refusal | A trigger that is created later remains an expected failure |
| `wicklow_rejection_spares_other_jobs.py`, the proxy's `truncate_next_request`, the queue's test of boundaries | It waits for a position; it cuts at the push's own Sync; the new rule's ranges | As strict |

Not reviewed: `fetch/batches/tests.rs`, the simulation's `is_inherited`, and the changes after those reviews, among them the last row's correction, `a_job_whose_claim_alone_is_rejected_never_leaves_the_list`, which blocks its second write in the same way and keeps its assertions, the test of polymorphic indexes that left with its rule, and `search_path` as one more member that the test of a transaction's description ignores.

## The later fixes

A third model judged these, by reading.

| Test | Change | Verdict |
|---|---|---|
| `hidden_skip_cases.py`: `function_counts_attempts`, `function_looks_up_its_row` | They pass the plain revision in place of an encoded one | Weaker. Both passed until the probes were narrowed. `uncounted_version_overwrites.py` records that overwrite as an expected failure. |
| `status_index_suspends_owner_query.py` | The upgrade needs `polymorphic: ... by nothing` | Weaker, by decision: it accepts the refusal of an unchanged application of 0.4.0. It now also checks that the installed application reads and writes. |
| The fleet's checker: `may_return_to_window` | A row that has left a full window may return for a write to its sort column | Weaker: it accepts a real ghost in a result that awaits confirmation. The display rules allow that, and the known issues do not list it. |
| The fleet's checker: `Event::Probe` | On a light device, a result is `current` only if `get_result` says so too | Weaker: a late notification of `stale` passes there. Full devices are judged as before. |
| The fleet's checker: kept and admitted rows, counts, `find_ghost` | A written row that is no member may have the values or the group of another copy on the device. An older list disproves no row that a newer one shows. | They accept more, in narrow cases. `copies.rs` has a right and a wrong screen for each. |
| The fleet's `freshness_ms` | It ignores a list that already had the commit, and the first checkpoint of a list that was opened online | It has fewer samples, so its values are not comparable with earlier ones. A slow first checkpoint no longer counts. |
| The histories' rule `Undo` | It also accepts the result of a restarted twin that has loaded the same rows of a large set | Weaker, in a narrow case: an undo may leave rows that the write's loading has decided. Values are compared as before. |
| `node_deadline_cases.py`, `copied_shard_cases.py` (both new) | They wait 90 s in place of 30 for one slot, and up to 60 s for a copy's repair | Longer timeouts. An assertion on the copy's epochs was dropped, and is restored after the review. |
| `early_evaluation_cases.py` (new) | A refusal may name any table | Slightly weaker. It still checks the cause. |
| `statement_is_refused_after_a_with_query_that_can_fire_an_after_trigger` | Deleted with its refusal | Obsolete. `with_query_support.py` now fails on a refusal. |
| Thirteen reproducers, `reopened_list_keeps_the_row_of_an_accepted_witness_beside_a_rejected_write` | No longer expected to fail | Stricter. Each came with a change of the product. |
| `undeclared_polymorphic_column_is_accepted.py` | It passes by a refusal | A column without that index remains an expected failure |
| The outside check's `dependency_exists` | The exemption after a restart is bounded by the write's basis, less 5 s | Stricter, but unbounded if a result has no time of confirmation. CI runs 30 s of the check. |
| `rolling_restart_under_load_loses_repeats_and_hides_nothing`, two tests of a restored dump | The earlier timeout again; no retry after a deadlock | Stricter |
| The fleet's faults | They choose a node by its sessions, and any partition with a device. A fault that must disturb a device fails the run if it does not. | Stricter |
| The tests of polymorphic indexes, tokens, attachments, traces and earlier catalogs | Refusals in place of warnings; more cases | Stricter |
| `restore_with_other_writer`, `add_cloned_shard`, `node_salvages_unsent_attachments.py` | A wait until the shard's keys are checked; a split function; another order of assertions | As strict |
| `keyless_backlog_stalls_reexecuted_query.py`, `checked_copy_takes_quadratic_time.py` (both new) | 30 writes within 30 s; a check of 5,000 rows within a write's 10 s | They assert a speed, and can fail on a busy machine |
| `slow_check_rejects_uncontested_write.py`, `shared_total_rejects_backlog.py`, `infinite_list_returns_to_earlier_state.py` (all new) | Fixed sleeps or a short wait arrange the fault | On a busy machine they can pass without it. The first pauses a backend for 3.5 s of the write's 10 s, which can also fail it. |
| `documented_limit_cases.py`: `connection_timeouts` (new) | It omits the timeout of 60 s if the node has lost its stream | It can pass without that check |
