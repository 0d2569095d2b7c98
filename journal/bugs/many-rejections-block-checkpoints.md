# A device with many rejections got no checkpoint

**Found by:** a lead from reading the code, by a model.

**Symptom:** With more rejections than `view_row_count_max`, a device never settled after its node restarted.

**Cause:** The view of a device's rejections had the row limit of an application's query, and no checkpoint is sent without that view.

**Fix:** The views of verdicts have no row limit, as they have no size limit.

**Cost:** None was measured.

**Tests:** `many_rejections_block_checkpoints.py`.
