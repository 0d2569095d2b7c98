# An upload and a download delay each other on a very slow link

**Found by** the deterministic simulation. Its bound was then widened, which a model's review reported.

**How it shows.** At 10 to 20 kbit/s in one direction, 3 of 200 seeds take 1.42 to 1.73 times as long as their bytes need. No result is wrong.

**Cause.** Before the link is measured, a sender queues 16 kB, or a checkpoint or backlog of up to 64 kB. The other direction's acknowledgements wait behind that.

**Open.** A first window of 4 kB at both ends during an upload over 64 kB fixed the three seeds and broke another. Also using it while an announced push
has not arrived passed all 200, but failed 6 of the next 800. Both make a node split checkpoints above 8 kB on fast links too, so that lists no longer
change together. They were taken back.

**Test.** `upload_and_download_do_not_delay_each_other` has the original bounds, and is expected to fail.
