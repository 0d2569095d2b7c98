# Failures that were seen and not traced

Found by the project's own checks, which a model ran. None has a cause, a fix or a test.

| Run | What it showed |
|---|---|
| `storm_faults.toml` on 4460ae7, at a load average of up to 480 on 32 cores | 40 of 500 devices missed the deadline. Its one ghost is probably `rejected-claim-left-a-ghost.md`. On a quiet machine, 0ad542b passed with 486,557 results, and `../fault-tests.md` has a later pass. |
| A run with late verdicts on b9b0b7c, at a load average above 100 | 33 of 60 devices missed the deadline, with violations of P1 and P4 that may follow from that. `late_verdicts.toml` passed on 4e56893, at a load average of about 65. |
| The test of `boards.toml`, at a load average of about 55 | It failed once, and its output was not kept. The next 16 runs passed. |
| The independent record of writes, on b9b0b7c | A join that had just been subscribed again briefly lacked a pending insert. |
| One node restarted empty under 5,000 devices, twice, at load averages of 130 to 290 | No result was wrong, but 25 and 404 devices were `stale` at the end. Those examined had been confirmed in the run's last seconds. `../cold-start.md` has the runs. |
| `overload.toml` shortly before 98b0083, at a load average of about 250 | 52 of 130 devices missed the deadline. The only violations were of the two rules that report unfinished writes and lists. Their offline writes had also taken several times as long as in the run that passed, so the load is the likely cause. It [happened again](../fault-tests.md#the-matrix-after-the-new-write-path) on 33f35235. |
| 37 quick promise checks shortly after 55ffd128, with other seeds and a workload that preferred pending rows | In one, a count had one job more than its list, which is a [limit of an offline result](../../docs/display-rules.md#limits-of-an-offline-result). In another, a claim of a closed job rightly took it out of the closed jobs, which the checker does not expect. |
| `node_partition_long.toml` and `relay_node_partition_long.toml` on ea1082bc | Both passed, with a freshness maximum of 16.9 s, where the first's p99 was 5.1 s. A further run, with logs, had 5.9 s. The metric charges a change that no list has shown to the row's next change, and both runs have one seed, so that is the likely cause. |
| `partition_hang.toml` and `partition_overflow.toml` on ea1082bc | Both passed, and the node detected the fault, but no device was delayed. A fault chooses its node by open files, and always hits the first partition, which probably had no device. These runs say nothing about devices, and nor did one of each on the node with the most open files. With two nodes of one partition each, the hang passed and delayed lists by 10.6 s. The overflow then ended with an error because the node did not report it, probably since one partition's queue is four times as large. |
| One shard of T5 on 479790f9, on separate machines | 99% of the devices had their lists after 131 s, and the last after 173 s, although all machines were idle from 145 s. It kept one connection, and got 448 kB in 128 s, with checkpoints up to a minute old. The nodes' tunnels had dropped 4 to 5% of their packets since their start, so TCP's backoff is the suspect. No socket was inspected. |

These have a probable cause, from logs and code, and no test of their own:

- [`boards.toml` with more conflicts has violations](boards-with-more-conflicts-has-violations.md). One report of P1 was not reproduced.
- In T5, [results stayed `current` on saturated device hosts](light-device-stays-current-on-a-saturated-host.md), and [the checker reported a kept row as a ghost](checker-reports-kept-row-with-confirmed-copy.md).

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
