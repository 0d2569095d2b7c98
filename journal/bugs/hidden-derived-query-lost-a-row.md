# A derived query lost a written row while a token hid it

**Found by** the deterministic simulation, seed 60022723.

**Symptom.** Offline, the application set a token with other claims, and then the first again. An edited row that had been reassigned was missing until a restart.

**Cause.** The derived query was bound again while its parent was still hidden, and so found no retained rows under the parent's record.

**Fix.** It loads them after the parent's membership. **Cost.** None expected: one more read for each change of claims.

**Test.** `a_written_row_stays_when_its_query_is_hidden_and_shown_again`.
