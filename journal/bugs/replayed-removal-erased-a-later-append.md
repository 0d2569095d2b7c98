# A replayed removal erased a later append

Found by the independent test of the core, by a model.

**How it showed.** An older `array_remove` was replayed after another device's later append of that element, and erased it silently.

**Cause.** Both counted as increments, which may be replayed in any order.

**Fix.** In a replay, an array of a statement with `array_remove` counts as replaced.

**Cost.** Such a replay is also `superseded` if the later write concerned another element. A removal that finds nothing
leaves no difference from which its element could be recorded.

**Test.** `replayed_removal_erases_later_append.py`.
