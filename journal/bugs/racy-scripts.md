# Races in the reproducers, the browser tests and the promise check

Found by a model, by reading and by amplification.

| Race | How it showed | Fix |
|---|---|---|
| `wait_for_nodes()` counted renewals, while another task loads the catalogs | `composite_null_test.py` failed in a whole run | A node's status has `schema_read_at_us`, the start of the last maintenance round whose catalogs it serves. The harness waits for that. |
| Three scripts slept after a revocation or its undoing, or did not wait | By reading | They call `wait_for_nodes()`. |
| The promise check found a note's job by the `job_id` that the result shows. A pending row whose newest copy lacks that column has it as unknown, as `docs/display-rules.md` says. The checker then saw no write that concerns the row. | One quick run with paused processes had `Membership` and `Freshness` violations. A held list kept a note for a pending claim, and a replay after the restore gave the note another `edited_at`. | The checker uses the committed `job_id` if the result marks that column as unknown. The same record then passes. A NULL without the mark still fails. |
| The tutorial's ports were from 10,000 to 30,000, and concurrent Rust tests reserve ports below 16,384. Its servers are down for most of the test. | By reading | The range starts at 20,000. |
| Thirty idle nodes and their database use 1.4 cores in a debug build, and a script has two | On one shared core, `thirty_nodes_share_300_connections.py` was stopped after five minutes | It gets eight cores. |
| A node divided the shard's connections by the live nodes, which are those that renewed within 3 s. If more than half of 30 starved nodes are late, the others can exceed `max_connections`. | By reading. That script used 247 and 257 of 300. | The divisor counts the nodes that renewed within 15 s. The survivors of a killed node get its part 12 s later than before. No test covers this. |

## Amplification

Pausing child processes at random, at load averages of 130 to 200, failed one of 687 reproducers. In `restore_rule_protects_versions.py`, the write
to 20,000 rows exceeded the statement timeout of 25 s. It takes 1.3 s of CPU. I suspected a changed plan, but neither fresh statistics nor one push
connection made it slower. The script shared at most two cores, so starvation is the likely cause. Nothing was changed.

Load hides a script that acts before a node has polled, because it slows the script too. So the 153 cases that deploy or run DDL beside a node also ran on
a build whose maintenance rounds were 4 s apart. None failed.

Each deliberate fault of the fleet's suite ran six times, three of them with pauses. The fewest violations were 4, of `skip-hold`, which is one per device in every run.

The quick promise check failed 2 of 41 runs, both among the 22 with pauses. One is in the table. In the other, a list that got a new version with a
rejection still showed the rejected write's `started_at`. That is the symptom of `new_query_version_keeps_rejected_value.py`, in the query that the check
redeploys. I first suspected the write's `coalesce`, and 24 histories without a deployment did not reproduce it. After that fix, 32 of 32 runs passed, 18 of them with pauses.
