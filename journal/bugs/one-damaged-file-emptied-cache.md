# One damaged file emptied the cache of an offline device

**Found by** an independent test, by a model. No release has it.

**How it showed.** Reading one damaged file deleted all downloaded ones, including one that a pending write named.

**Cause.** Any damage causes a salvage, which copied no downloaded file.

**Fix.** It copies them. If that fails, as on a full disk, it is repeated with only those that a write names.

**Cost.** A salvage can copy the whole cache, and the device does nothing else meanwhile.

**Test.** `one_damaged_file_empties_offline_cache.py`
