# The Wicklow app kept job titles and drafts after a sign-out

**Found by** the independent test of the clients, by a model, as a lead.

**Symptom.** After a sign-out, IndexedDB still had the job numbers, titles and part names of the last 2,000 writes, and
the drafts, of which the technician was not told.

**Cause.** Only the SDK's store was erased.

**Fix.** Signing out deletes the labels of every write that is neither pending nor rejected. Drafts stay on purpose, as
pending writes do: they are typed text that exists nowhere else, and only their author sees them again. The confirmation
now counts them.

**Cost.** One more flush at a sign-out.

**Test.** `signing out keeps only unsent work, and warns of drafts`.
