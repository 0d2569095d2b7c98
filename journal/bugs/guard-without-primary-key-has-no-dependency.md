# A guard without the primary key had no dependency, or too many

**Found by:** the independent tests of offline use and of pushes, by a model.

**Symptom:** With a guard by a `UNIQUE` column, the edit after a rejected one overwrote another writer. Signing out had the same effect, and so had two tables of one name. With increments,
1,500 edits listed each other until a push exceeded the frame limit.

**Cause:** A statement without a key counted only as a writer of the rows in its images, which signing out erases, and depended on every increment of the column and on nothing else. Tables were keyed without their schema.

**Fix:** Two statements have the same row unless their keys, equalities or images prove otherwise (`row_selectors.rs`). `column_logs.rs` lists at most 64 writers, defers the write until older ones have
verdicts, and then lists at most 128 rejected ones, to which the server adds the device's later rejections. Dependencies count towards the size of a push. On the server, a rejected insert stands for each row with one of its unique keys.

Storing the dependencies before the images are erased was dropped: it cannot reach a store that has already signed out. A first version took every row among the images for a match, but they also hold the candidates that failed the filter. It also let the last guarded edit stand for earlier ones after
a write had changed the column that had kept their rows apart.

**Cost:** A rejection can take independent writes with it if they name rows by different keys and the device lacks the rows. A long backlog without primary keys needs a round trip per 512 writes.

**Tests:** `version_guard_by_unique_column_overwrites.py`, `backlog_exceeds_frame.py`, `sign_out_drops_write_dependency.py`, `same_table_name_dependency.py`, `guarded_backlogs_match_model.py`.
