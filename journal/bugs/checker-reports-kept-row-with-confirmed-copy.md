# The checker reported a ghost when a kept row took another list's copy

**In the checker. Found by** the checker, in one shard of T5 on c0d76979 and in `late_verdicts.toml` on two cores, which a model ran.

**How it showed.** P2 violations about a row that had left a list, and stayed there for its pending writes. [It shows the device's newest copy](../../docs/display-rules.md#old-copies), as it did in both cases:

- In T5, a checkpoint brought all 500 verdicts to 14 other lists, and this one followed 4.5 s later. Meanwhile its row had the quantities that another list had just confirmed.
- A job was rescheduled twice. The two other lists with the changed columns were behind the second change, so the row kept the values of the first.

**Cause.** `is_one_image` accepts such a row if it equals an image at another position of the device. The checker read no image at a position that has every verdict, and none at the position of a list that is behind.

**Fix.** It reads the images of the result's own written rows at every position, and adds the positions of older lists that follow the row's departure.

**Tests.** `kept_row_takes_the_copy_of_a_list_that_has_every_verdict` and `kept_row_has_the_copy_of_a_list_that_is_behind`. Each also has a value that no list had, which is still a ghost.
