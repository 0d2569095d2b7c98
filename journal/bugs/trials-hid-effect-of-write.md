# A write with trials had no recorded effect

**Found by** the independent test of the operator's tools, by a model. A replay deleted a row that the write had not deleted, and a
replayed insert got a new key.

**Cause.** After a change of claims or a rejected dependency, the trials ran inside the measurement, which was therefore dropped. In a replay
they also used up the rewound sequence's values.

**Fix.** Only the final run is measured, and its dynamic form records the keys too. A replay passes its trials first, in a subtransaction
that is rolled back.

**Cost.** One more run of such a replay. A dynamic run under a policy role still records no random key.

**Test.** `replay_of_write_with_changed_claims_deletes_other_rows.py` and `replay_after_unrelated_rejection_gets_new_key.py`.
