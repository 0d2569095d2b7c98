# Probes rejected, blocked and slowed valid writes

Found by an independent test, by a model, in the first fix of [the silent skips](silent-skips-permitted-overwrites.md). No release has this. [The design's record](../replaced-rows.md#telling-a-skip-from-a-total) has the causes and the fixes.

**Tests.** `probe_rejects_valid_write_cases.py`, `shared_total_rejects_backlog.py`, `extension_key_blocks_probed_write.py`, `unseen_rows_slow_backlog.py` and `probe_misses_hidden_skip_cases.py`
