# The checker reports a ghost when a kept row takes a confirmed copy

**Open, in the checker. Found by** the checker, in one shard of T5 on c0d76979, which a model ran. The cause is from the device's log and the code; it was not reproduced.

**How it shows.** Two P2 violations on one device. Others had used up a part, so its row left `depot_stock_by_part_name`, and it stayed there for five pending `log_part` writes. The checker accepted that for 55 s.
Then a checkpoint brought all 500 verdicts to 14 other lists, and this one followed 4.5 s later. Meanwhile it was `stale` and awaited confirmation, and its row had the quantities that `parts_below_reorder_level` had just confirmed.
[That is the documented rule](../../docs/display-rules.md): a pending row shows the newest copy. The row left with the list's own checkpoint.

**Cause.** `is_one_image` accepts such a row if it equals an image at another position of the device. `Evidence::select_variant` reads images only where a write is still pending, so a position with every verdict has none.

**Fix.** None yet. `select_images` needs the keys that the result's own pending writes target, at a position without writes. That makes the checker accept more, so it needs a test in both directions, for which there was no time.

**Test.** None. It needs a list that lags behind another one past the last verdict, which took a saturated shard.
