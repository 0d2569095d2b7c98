# Failures that were seen and not traced

Found by the project's own checks, which a model ran. None has a cause, a fix or a test.

| Run | What it showed |
|---|---|
| `storm_faults.toml` on 4460ae7, at a load average of up to 480 on 32 cores | 40 of 500 devices missed the deadline. Its one ghost is probably `rejected-claim-left-a-ghost.md`. On a quiet machine, 0ad542b passed with 486,557 results, and `../fault-tests.md` has a later pass. |
| The test of `boards.toml`, at a load average of about 55 | It failed once, and its output was not kept. The next 16 runs passed. |
| The independent record of writes, on b9b0b7c | A join that had just been subscribed again briefly lacked a pending insert. |
| One node restarted empty under 5,000 devices, twice, at load averages of 130 to 290 | No result was wrong, but 25 and 404 devices were `stale` at the end. Those examined had been confirmed in the run's last seconds. `../cold-start.md` has the runs. |
| 37 quick promise checks shortly after 55ffd128, with other seeds and a workload that preferred pending rows | In one, a count had one job more than its list, which is a [limit of an offline result](../../docs/display-rules.md#limits-of-an-offline-result). In another, a claim of a closed job rightly took it out of the closed jobs, which the checker does not expect. |
| One shard of T5 on 479790f9, on separate machines | 99% of the devices had their lists after 131 s, and the last after 173 s, although all machines were idle from 145 s. It kept one connection, and got 448 kB in 128 s, with checkpoints up to a minute old. The nodes' tunnels had dropped 4 to 5% of their packets since their start, so TCP's backoff is the suspect. No socket was inspected. |
| `late_verdicts.toml` on two busy cores | A change took 32 s. [The run](../heaviest-loads.md#the-freshness-maxima) had lists that no checkpoint named for 22 s, and a device that stored none for 20 s. |

These have a probable cause, from logs and code, and no test of their own:

- [`boards.toml` with more conflicts has violations](boards-with-more-conflicts-has-violations.md). One report of P1 and one of P3 were not reproduced, and one of P3 is the device's.

[Runs under a CPU quota](../heaviest-loads.md#under-a-cpu-quota) trace the missed deadlines of `overload.toml` and `late_verdicts.toml`.

## Seen by the independent tests of 0.4.0

None has a script of its own. The first three are from records of a load under faults.

- A list moved back after changes of the catalog, and an exact total then used a large set's older value.
- An undo did not restore a row of an `EXISTS` list, and another made a value unknown.
- An outdated value appeared after a restore.
- Sequences per depot with equal values hid a changed claim.
- `statement_timestamp()` is the same in all statements of a write, which rejected a valid one.
- After signing out on a full disk, a Node.js client stayed `connecting` for 35 s once, hung once, and failed to open four times.
- A token's claims stayed in the store after signing out, beside a rejection and an undone write.
- `restore_rule_protects_versions.py` failed three times with a push of over 25 s, each time on cores that a build shared.

## Seen by the independent tests of 0.5.0

- Firefox's content process exited on SIGSEGV in 6 of 7 runs in which tabs closed within 0.5 s of `Client.open`. A tab that only compiled the module did not crash.
- One node exited without a log line, in the first of ten runs under faults. Its exit code was not kept.
- Under continuous faults on a busy machine, settling took up to 37 s.
- In held lists, rows appeared or took older values at a restart, or when another query closed. Two minimal attempts did not reproduce that.
- An undo removed a row from a `LIMIT :count` page twice.
- A device of 0.4.0 overwrote another writer once after a function's silent skip, beside nodes of both releases. Which node ran the write is unknown.
- The overlay's histories 1000000111063 and 1000000111611, of 15,000 with hashed counts, have a count that differs from its list while it awaits confirmation.
- With `suppress_redundant_updates_trigger`, an unchanged row gave `22P02` in a `WITH` statement, and `many_rows` in `UPDATE ... FROM`. 0.4.0 rejects both as `no_row`.
- `reexecution_cases:released_node_gives_an_error` once failed with a lock timeout of its deployment, on a busy machine.
