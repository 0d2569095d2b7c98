# Unused large sets used up the open file limit

Found by an independent test, by a model.

**How it showed.** With a limit of 400 files, every set from the 363rd on failed, although only one was subscribed.

**Cause.** Each loaded set keeps its base open, and only disk and memory led to evictions.

**Fix.** Sets get an eighth of the open file limit, which connections no longer use. Unused sets beyond it are unloaded.

**Cost.** A node whose file limit bounds its connections accepts an eighth fewer.

**Test.** `idle_sets_exhaust_file_descriptors.py`.
