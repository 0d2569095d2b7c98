# Rejected increments of one row took quadratic time

**Found by:** an independent test, by a model.

**Symptom:** 16,000 rejected increments of one row blocked a device for 11.7 s, and 70,000 for over 30 s.

**Cause:** For each rejected write, `Rollbacks::new` searched all later writes of the row for one that overwrites its value. The first guess, the lists of dependencies, was wrong: five of five stack samples in that phase were in the overlay.

**Fix:** It searches once per row and column, after the last rejected write.

**Cost:** None. On a busy machine, 16,000 such writes then took 10.7 s from the reconnect until all were pushed, rejected and stored. The time for which the device was blocked was not measured separately.

**Tests:** None checks the time. The overlay's histories check that the result is the same.
