# The leads about limits, stalls and deadlines

A model collected these from a review of 0.4.0 and from this journal. The failures on busy machines are in [`bugs/untraced-failures.md`](bugs/untraced-failures.md).

| Lead | Outcome |
|---|---|
| A subscription or a request for a summary has no deadline | [Fixed](bugs/unanswered-subscription-had-no-deadline.md) |
| Eight devices kept lists `loading` for nine minutes | Its inferred cause was fixed in 0.4.0, and the deadline above covers others. The run was not repeated. |
| A walsender freezes while it works | [Fixed](bugs/frozen-walsender-stopped-the-stream.md), as is an idle one |
| A relay's subscriber keeps its devices on a slow link | [Fixed](slow-failures.md#a-slow-link-beside-a-healthy-relay) |
| A write that always exceeds 10 s occupies a backend | [It pauses](bugs/timed-out-write-occupied-a-backend.md), and runs a third of the time. It still waits for a discard or an operator. |
| A statement over 5 s waits 300 s for a slow permit | [Fixed](bugs/slow-statements-took-every-permit.md) |
| With two read connections, a scan and a slow fetch wait for each other | Not changed. A fetch gives way to a scan, and waits for one scan, which cannot be interrupted. It takes about 20 nodes or more. |
| A stopping node leaves its slot | [Fixed](bugs/stopping-node-left-its-slot.md) |
| The load of a dump deadlocks with a node | [Fixed](bugs/node-deadlocked-with-a-dump.md) |
| A device's old rejections cost a node memory, and time per write | [Fixed](bugs/old-verdicts-filled-node-memory.md), as are its old streams |
| Nodes keep and reload every catalog | [Fixed](bugs/catalogs-filled-node-memory.md) |
| An invalidation counts as 0 bytes for the set tracker | Fixed, which bounds the tracker's history (`invalidation_has_a_size`). By reading, the queue cannot grow by them: after the first has removed a table's sets, each costs less than its decoding. |
| A panic in the push queue stops all pushes | [Fixed](bugs/push-queue-panic-stopped-all-pushes.md) |
| With 1,000 tables, a deployment takes 330 s and a DDL statement 0.7 s | Confirmed: with 100 and 300 published tables, the first deployment took 7 and 19 s, and a statement 0.1 and 0.15 s. Later deployments skip the published tables. The rest is open, because `muster.table_states` reads all tables' conflicts for any one. |
| A pending array element takes 6 kB on the device | Confirmed, and linear: 5.9 kB each for 100,000, against 2.4 kB for a write of one row. Each is a copy of its statement. Not changed. |
| Nodes that renew late shrink the divisor of the connections | Fixed in 0.4.0, and [still without a test](bugs/racy-scripts.md) |
| A list stayed stale in 1 of 52 runs of `array_without_binary_output.py` | Not reproduced in 18 runs on a busy machine. Its inferred cause was fixed in 0.4.0. |
| A re-executed query stays `stale` once the budget is used up | [Fixed](bugs/stall-exhausts-reexecution-budget.md) |
| `VersionStore::resume` drops shared versions early | [Fixed](storm-pipeline.md) |
| New sessions exceed the push limit | [Fixed](bugs/new-sessions-escaped-the-push-limit.md) |
| Slow commits delay a trigger's backlog; an upload and a download delay each other at 20 kbit/s | Open, each with [its test](../README.md#known-issues) |

## The documented limits

Each is tested at the limit and just above it. `documented_limit_cases.py` also fails if a process takes over 1.5 GB, or a step over 30 s.

| Limits | Test |
|---|---|
| Statements, names, rejection codes, tokens, tables, subqueries, brackets and expressions | `definitions`. The manual did not say that a query beyond three of these is re-executed. |
| A write's arguments, a transaction's calls and size, the levels of `jsonb` | `writes` |
| Predicted elements | `predicted_elements` |
| A device's subscriptions, and their arguments | `subscriptions`, which found [a quadratic cost](bugs/subscription-parsed-every-stored-key.md) |
| A token and its subject | `tokens` |
| The rows of a list, of a result, of a page and of a derived query | `large_sets` |
| `view_row_count_max`, and the rows of a re-executed query | `views` |
| `view_size_mb`, and the result of `replace` | `view_sizes` |
| The timeouts of a handshake, a first frame and silence | `connection_timeouts` |
| A large set's row, and a changed row | `wide_rows`. A row of 64 MB takes the node and the device about 670 MB each. |
| The hashes of one write, and their queries' arguments | `named_attachments`, `attachment_proofs`. The manual had 3 MB for 4. |
| An attachment | `the_largest_file_streams_in_bounded_memory_and_a_larger_one_is_refused` |
| A frame and its items, a push's mutations, the streams of `Hello` | `a_frame_can_have_exactly_its_limits`, `frames_at_the_limits_are_served`, `malformed_or_oversized_frame_gets_an_error_and_affects_no_other_device`, without a cap on memory |
| The rates, connections and large sets of a subject | `crates/cli/tests/cli/node_limits.rs`, with small settings |

These have no test at the limit: the 64-fold growth of decoded arguments, the 5 s of a re-executed query, and the browser's 256 MB and 10,000 calls.
