# A test run that is short enough to repeat

## Problem

`.ci/run` took 3,209 s on 32 idle cores, against an aim of 1,200. Nobody ran it whole, and it failed in two steps that had each passed alone.
The cause of one was lost, because hundreds of lines of a later step followed it.

| Step | Seconds |
|---|---:|
| format, clippy, features | 264 |
| rust | 1,420 |
| newest-postgres | 213 |
| promises | 234 |
| web-lint | 237 |
| web | 368 |
| kotlin | 405, of which 321 compiled |

## Changes

| Change | Reason |
|---|---|
| Every step uses one build | `promises`, `web` and `kotlin` each selected other packages, so Cargo resolved other features and compiled the dependencies again |
| The build, the linters and the installations run concurrently | The build is bound by a chain of crates: 86 minutes of CPU took 11.7 minutes on 32 cores, beside other work |
| No `opt-level = 2` for all dependencies, and 0 for `sqlparser` | The override also optimised `syn` and every macro, at the start of that chain, and `sqlparser` took 300 s. The build's CPU fell to 64 minutes, now with the binding generator |
| The fleet simulator's tests run one per ten cores | They ran one at a time for about ten minutes, and mostly wait for their schedules |
| Failures are repeated at the end | See above |

`cargo nextest` was not used: several suites share one PostgreSQL server or a limit on concurrency through a static, which a process per test would lose.

## Tests that failed only sometimes

**Firefox.** The test waited for `navigator.serviceWorker.controller` after signing in, which reloads the page. A worker that activates during a
navigation neither serves it nor claims it. The test passed 24 of 24 runs on a busy machine, but a probe that navigated at varied delays after the
registration left 2 of 30 pages without a controller. The tests now wait for the controller before they sign in, in Chromium too.

**The promise check** was right. About half of its quick runs found real faults in what a device shows: `check-review.md`.

**Large sets on a busy machine.** At a load average of 100, 6 of 234 process tests failed, mostly with a device that was `stale` after 90 s.
I first suspected the node's low-priority set threads, and the order of the device's timeouts and reads. Reading found no fault in either. There were two causes:

- The proxies run in the test process, which grew to 1.7 GB with over 200 threads, some blocked in `mprotect`. With mimalloc, the next run had 1 failure, and took 240 s instead of 323.
- `muster device` printed on its event loop. If a reader needed over 5 s for a result of 30,000 rows, the result became `stale`, was printed again,
  became `current`, and so on. That loop was found by reading. It now prints on another thread.

The test that devices with one affinity value meet on one node compared their last URLs, which a handshake of over 300 ms changes. It now compares
what the nodes tell them. That a device follows a redirect is tested without a clock in `crates/device`.

**A deliberate bug that went unseen.** A node that sends an unready view as empty caused no violation in 4 of 10 runs, once devices stored adjacent
checkpoints in one step. The faulty node now waits for the acknowledgement of the empty view. That left as few as 2 violations, and 2 of 8 runs
ended early, because a device with empty lists had no row to write. With 20 devices, larger views and no backlog, 8 runs had 10 to 20 violations.

**A redefined function.** One run kept old results after a function was redefined, even when the audit rebuilt the view. PostgreSQL folds an immutable
function without arguments into a cached plan, and does not invalidate the plan if the call came from an inlined function. The test passed whenever another pooled
connection fetched the view again, so it now has one connection. Statements with such expressions are prepared for each use. That costs a round trip and
planning, which I did not measure. Keying the cache by the table's version would avoid it.

## Result

Two overlapping runs shared the machine with other work. One took 30 minutes in a fresh clone with an empty tools cache, of which the tests took 14.
The other took 16 minutes with a warm build, and a later one 18. No run on an idle machine has been timed.

## Reproducers and the order of the steps

The 577 reproducers had added a third stage, estimated at 18 minutes. Each script ran `initdb` and `muster dev` before its own
cluster, and 111 had fixed sleeps.

| Change | Effect |
|---|---|
| One template of the database and the keys per run | The shortest scripts take 2 s. A sample had found none under 9 s, on another busy machine. |
| 16 scripts at a time on two cores each, in place of 11 on shared cores, the slowest first | With the templates, the stage took 334 s at a load average of about 50. The two were not timed apart. |
| `confirmed_at_ms` in a device's status | A script can wait until the device has every earlier commit. About 35 sleeps became conditions. |
| Three sequences in the second stage, four browser workers, and the fleet's suite as a step | `cargo test` runs one suite at a time, and the fleet's took 249 of that step's 1,113 s on a busy machine. |

One condition was weaker than its sleep: it returned at the first slow statement, where the trigger is three. A review found that,
and the sleep is back. Sleeps also remain where time is the trigger, in most scripts of restores, and in those of browsers.

Another condition failed in the second whole run: it waited for the node's new catalog, where the script needs the device's. After that
correction, 30 converted scripts passed eight times each, 20 at a time.

That whole run took 18.8 minutes with a warm native build, beside an outside check: 2.2 for the web build, 11.5 for the second stage, whose
last four had only the Rust suites running, and 5.1 for the reproducers. The aim is 15. The next step is to run the suite `cli` (238 s) beside the others.

The Rust tests still run `initdb` each. A cached data directory would give them all one system identifier and one password, and
several tests tell databases apart. They also keep `opt-level = 1`, with debug assertions, and share their cores.

With the suite `cli` as a step of its own, a run took 21 minutes with a partly warm build, beside other work: 3.8 for the first stage, 11.1 for the second
and 6.2 for the reproducers. The step `rust` is still the longest, with the suites `cluster` (171 s), `simulation` (128 s) and `device` (100 s) one after another.

**A lost QUIC uplink.** The device's new detection of a stalled uplink (5 s) ended the connection before the transport's (10 s), which alone switches to TCP.
The test took 18 to 96 s, and failed 1 of 8 runs. Counting such an end as silence still left 16 to 71 s. With a transport timeout of 2.5 s, 12 runs took 25 s each.
A downlink that queues acknowledgements for longer than that now also switches to TCP, which was not measured.

**Races that reruns do not show.** A download that follows DDL failed once in CI, and passed 60 times on a loaded machine. Pausing the test's child processes
at random, each for up to 250 ms and a fifth of the time, failed it 5 times of 30: the node held a lock, and answered `Retry`, which the test did not repeat.
Under those pauses the suites `cli`, `postgres`, `client` and `cluster` then passed once each. The freshness test failed because a commit was matched with
the display of an earlier change of its row, which also understated about 1% of the samples. An empty `store_path` got another error while any other test had an encrypted store open.

## Fewer steps at once

Whole runs kept failing in one rare race each. With four sequences of tests at once, the load average was 50 to 125 on 32 cores. The races
that were found are in `bugs/racy-rust-tests.md` and `bugs/racy-scripts.md`, but a stall of 1.5 s can still fail a test that counts connections or slots. The
tests now run in two stages of two sequences. That moves the run further from the aim of 15 minutes, and I did not measure the failure rate of either order.
