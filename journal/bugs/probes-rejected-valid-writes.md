# Probes rejected, blocked and slowed valid writes

Found by an independent test, by a model, in the first fix of [the silent skips](silent-skips-permitted-overwrites.md). No release has this. [The design's record](../replaced-rows.md#telling-a-skip-from-a-total) has the causes and the fixes.

**Open.** A counter at its limit is rejected if the arguments happen to look like counted versions. `counter_at_limit_rejects_write.py` is expected to fail.

**Tests.** `probe_rejects_valid_write_cases.py`, `shared_total_rejects_backlog.py`, `extension_key_blocks_probed_write.py`, `unseen_rows_slow_backlog.py` and `probe_misses_hidden_skip_cases.py`
