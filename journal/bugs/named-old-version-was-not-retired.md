# A named old version was not retired

**Found by** an independent test, by a model.

**Symptom.** `deploy --retire-old=NAME` succeeded, and the old version went on approving expenses.

**Cause.** The option applied only to the versions that the deployment would ask about.

**Fix.** A name retires every other version. The command says so if there is none, and refuses a derived query, which no node can retire.

**Cost.** None.

**Test.** `named_old_version_is_not_retired.py`.
