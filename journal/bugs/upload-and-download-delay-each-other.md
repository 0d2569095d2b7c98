# An upload and a download delay each other on a very slow link

**Found by** the deterministic simulation. Its bound was then widened, which a model's review reported.

**How it shows.** At 10 to 20 kbit/s in one direction, 3 of 200 seeds take 1.42 to 1.73 times as long as their bytes need. The worst of 1,000 takes 2.4 times as long. No result is wrong.

**Cause.** Before the link is measured, a sender queues 16 kB, or a checkpoint or backlog of up to 64 kB. The other direction's acknowledgements wait behind that.

**Open.** A first window of 4 kB at both ends during an upload over 64 kB fixed the three seeds and broke another. Also using it while an announced push
has not arrived passed all 200, but failed 6 of the next 800. Both make a node split checkpoints above 8 kB on fast links too, so that lists no longer
change together. They were taken back.

A second attempt kept checkpoints whole. During an upload, the node sent a checkpoint's pieces within a window that starts at 4 kB, and let acknowledgements pass them.

| Variant, each with the earlier ones | Failures in seeds 0 to 199 | In 200 to 999 | Worst factor among them |
|---|---|---|---|
| No change | 3 | 15 | 2.4 |
| The node does so once a piece has arrived | 2 | 14 | 2.2 |
| The device starts an upload of over 64 kB with 4 kB | 2 | 6 | 2.2 |
| The node does so from a `Hello` with a backlog on | 0 | 8 | 2.5 |
| No backlog follows `Hello` beyond 4 kB | 0 | 6 | 2.6 |

The last two pass the test only by its choice of seeds. They break seeds 202 and 214, which passed before, and add round trips to reconnects on fast links. So these
were taken back too. Five of the last six failures have resets, and one of them has no upload.

**Test.** `upload_and_download_do_not_delay_each_other` has the original bounds, and is expected to fail.

**Cost.** None: no attempt was kept.
