# An older replay undid a later write whose own replay changed no row

**Found by** the independent test of the operator's tools, by a model. Three confirmed writes were undone with no
report.

**Cause.** A replay recorded only the rows that it changed, and did not know which it had first changed.

**Fix.** A write whose arguments do not determine its rows records its counts per table and a hash of the keys. The node
signs them into the receipt's proof, which devices treat as opaque, so the protocol is unchanged. A replay with another
effect is `superseded`. For a receipt of 5416902, a replay that finds its row already present or absent protects that
state.

**Tried.** Counts alone accept a replay that changes as many other rows, hence the hash. A column of `write_streams`
would have sent a backlog's effects through the stream quadratically.

**Cost.** One row in `muster.write_effects` per such write, kept for 8 days, and one statement per checkpoint that has
such a verdict. A bulk update is also rejected if a lost write of the office had changed its set of rows. A statement
under a policy's role and a function are compared only by their counts.

**Test.** `replay_without_effect_is_overwritten_by_older_replay.py`, `replay_effects.rs` and `replay_histories.rs`.
