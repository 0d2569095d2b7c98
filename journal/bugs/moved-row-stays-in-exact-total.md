# A moved row stays in an exact total

**Found by** an independent test, by a model.

**How it shows.** Offline, a total was 8 and exact after a write had taken a row out. The confirmed one was 3.

**Cause.** A member that only a copy from another position fails stays in its part. The part reported only rows with an unknown estimate as doubtful.

**Fix.** Such a member is reported too, so the total is unknown.

**Cost.** None.

**Test.** `moved_row_stays_in_exact_total.py`.
