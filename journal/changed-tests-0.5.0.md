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
