# A STABLE trigger raised a version

An independent test of 0.4.0, by a model, found it.

**How it showed.** a STABLE trigger raises another row's version through a VOLATILE function, and the edit after a rejection overwrites.

**Cause.** Muster takes STABLE as proof that a trigger writes no other row.

**Fix.** Only `-- no version:` exempts a trigger.

**Cost.** An application that relied on `STABLE` needs the declaration.

**Test.** `stable_trigger_raises_version_overwrites.py`
