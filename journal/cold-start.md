# The storm on empty nodes

## Problem

In T3 the lists took 14.6 s at p99, where version 0.1.0 had taken 5.3 s, although neither the engines nor the primary were saturated. The 5,000 devices that were connected
return at once, and their hydration is *background* work. The storm's devices have backlogs, and should pass them.

## What the metrics showed

- Of a node's 5,463 sessions, 112 waited over 16 s for admission, but 1,114 waited that long for their first checkpoint. Admission predicts a delay from pending slices, and a new session has only
  its 20 or so anchors, whose hundreds of lookups come later. So it admits thousands of background sessions.
- Their fetches had a deadline of 10 s. After that, all of them preceded every arrival.
- A fetch took 59 ms on the node, while the primary ran only two of the nodes' 16 at a time.

## Changes

Single runs of one shard on separate machines. Times are in seconds, as p50 / p99. Only the first run and the last were checked.

| Change, added to those above | Lists | Freshness p99 |
|---|---|---|
| None (b285827, one partition, other machines) | 4.29 / 14.6 | 27.0 |
| Background work gets every eighth batch in place of a deadline; fetches have their own runtime; two partitions | 0.65 / 4.78 | 23.0 |
| It gets that turn only below a quarter of the slots; huge pages on the primary | 0.78 / 8.14 | 21.4 |
| Lists that follow an abbreviated `Hello` are background work | 0.69 / 3.78 | 21.8 |
| 092ab24, with another seed and other changes | 0.74 / 2.70 | 28.3 |

Strict priority was not built. Arrivals fill every slot with small batches for the whole storm, so the connected devices would have waited for a minute.

## Wrong guesses

- I took the remaining 4.8 s for the background's full batches holding the connections, and bounded its slots. The next run was worse. In it, a node sent thousands of checkpoints in its first 2 s, and then
  no first checkpoint for 4 s. A device without a backlog omits its unchanged lists from `Hello`, and sends them when an empty node asks. By then it had got an empty checkpoint, so its lists counted
  as queries that its user had just opened, which are urgent. How many devices took that path depended on a race. The bound on slots stays, but has no established gain.
- I expected huge pages on the primary to shorten the cold start. No run isolates them.

## What remains

In the second run, the whole tail is the arrivals of the first 8 s; from the twelfth second on, the p99 is 1.0 to 1.4 s. In those seconds each depot's lists are fetched for the first time, every database connection is new, and a push takes 650 ms.
Freshness cannot reach 2 s on this design: the connected devices' views take about 25 s to hydrate. Views that are stored outside the node, as large sets are, were not tried.

A minute after the restart, the nodes move the devices that connected to their second node. With `check.convergence_timeout_s=30` that is still going on at the deadline, so T3 needs the default.

## Without other writers

To see whether a quiet server misses P4 too, I ran `storm_cold.toml` with one node, 5,000 devices, 10 million rows, 190 backlogs and no dispatchers in the window. That is the full size of one node, with a quarter of its rows.
The node, the database and the devices shared 12 cores with other work, and got 3 to 5 of them.

| Run | Devices with a backlog settled | Idle devices after 30 s |
|---|---|---|
| Load average about 200 | 16 s | 4,312 |
| Load average about 230 | 41 s | 2,998 |

Devices became current at a steady 100 to 200 per second, and no result was wrong. So the delay is the work of hydration, during which the server is not quiet, and no stall. Whether it ends within 30 s on the reference machines is
unknown, and admission is unchanged. With 2,500 backlogs in 6 s, a third of the writes were applied by the 30 s deadline. These runs found `bugs/storm-delayed-the-revocations.md`.
