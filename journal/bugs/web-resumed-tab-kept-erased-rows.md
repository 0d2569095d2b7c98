# A resumed tab kept the rows of a claim that the token had lost

**Found by** the independent test of the clients, by a model.

**Cause.** The tab was frozen while the rows were hidden and erased. The new worker refused its subscription for the
missing claim, and a result with an error keeps its last rows.

**Fix.** That refusal makes a result with rows `hidden`.

**Cost.** None expected: the subscription is repeated as before.

**Test.** `web_resumed_tab_keeps_rows_of_lost_claim.py`.
