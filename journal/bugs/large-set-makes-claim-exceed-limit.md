# A large set makes a claim exceed a LIMIT

**Found by** an independent test, by a model.

**How it shows.** A claimed row entered a `LIMIT 5` list and pushed no row out, although another list had all its columns.

**Cause.** The write's image came from a large set at a later position. A later copy made the value of the list's position unproven, even if both were equal.

**Fix.** A later copy supersedes a confirmed value only if it differs.

**Cost.** None.

**Test.** `large_set_makes_claim_exceed_limit.py`.
