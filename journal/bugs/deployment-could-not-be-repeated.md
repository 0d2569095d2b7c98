# A deployment could not be repeated

**Found by** an independent test, by a model.

**Symptom.** After a failure on one shard, the same `--retire-old=NAME` failed on the others with `no definition is named`.

**Cause.** The names were looked up among the versions that are still served.

**Fix.** The name of a retired version is valid too.

**Cost.** None.

**Test.** `deployment_cannot_be_repeated.py`.
