# A pending row showed old values, or a mixture that never existed

**Found by** the independent tests of offline use and of recorded histories, by models.

**Symptom.** `quantity - 5` brought a part into `low_stock`. After the office changed the part, that list showed the old bin and quantity beside
a `current` list with the new ones. A row that stayed for its write showed its old title with a quantity computed from the new one.

**Cause.** An admitted row was built from the write's image, and newer copies only proved that it matched. A retained row took unwritten
fields from the last result and written ones from the image, whichever was older.

**Fix.** After the decision to show a row, `display/values.rs` ranks every copy of its root and partners by position: other memberships, images
and the last result. The newest value of each column wins. If a copy differs from a newer one in a shown column, it and all older ones are dropped, and
their other columns become unknown. The row is stored with its positions, so it does not go back when the newer list closes.

| Option for a row whose newest copy fails the condition | Outcome |
|---|---|
| It leaves | The edited row vanishes before its verdict |
| It keeps the last values that matched | Two `current` lists disagree |
| It shows the newest values | Chosen. The fleet's checker accepted only values that matched at some position. It now also accepts such a row if all its root's values are from one position |

My first version stored only the newest position. After a restart, a value that a write had computed from a dropped copy came back (overlay seed 31032642).

**Cost.** Each checkpoint that changes a table decides again its pending rows that are no members. The stored retained rows gain a suffix, which
earlier stores lack and need not have. One test expected an unknown partner where the device now shows the right one.

**Tests.** `newest_copies.rs` in `crates/overlay/tests/display`, `current_list_shows_old_image.py` and `retained_row_mixed_values.py`.

**An old joined value was not marked.** An outside run saw a `current` join show a pending insert with a title from a large set, 1.1 s after the title had changed. A set trails the
lists, so the device has no newer copy, and the result may await confirmation, but nothing said which value was in doubt. A joined value of a pending row is now listed as predicted
unless some copy of that column is at least as new as the query. The row's newest ordinal would not do: a count at the query's position has the partner's key and none of its values.
Making the value unknown would blank the site of most jobs that are claimed offline. The test is
`joined_value_of_a_pending_row_is_predicted_while_its_only_copy_is_older_than_the_join`.
