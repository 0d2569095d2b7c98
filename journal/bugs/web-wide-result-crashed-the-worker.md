# A large set with few but wide rows crashed the web worker

Found by the independent test of the clients, by a model.

**How it showed.** 14,000 rows of 40 kB closed the client with all its lists, again at every opening.

**Cause.** Only the row count decided whether a result has every row, and all outputs left the module in one string, of
which V8 allows 512 MB.

**Fix.** Each result is a string of its own. One that exceeds 256 MB is sent as its first 100 rows with `isComplete`
false, and from then on as a whole at each change. A page of that size is refused.

**Cost.** A result between 256 and 512 MB, which used to be whole, is read in pages.

**Still open.** The device still decodes every row of such a set, so one of several GB exceeds the module's 4 GB of
memory.

**Tests.** `web_wide_set_crashes_worker.py`.
