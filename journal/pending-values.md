# The values of pending writes

## Problem

A trial of 0.3.0 as a field-service application found wrong values after plain offline edits. A total of 110 became 10 instead of 210, five
checklist items became two, `||` blanked a JSON form, and a `timestamp(0)` showed milliseconds that made the next guarded edit fail.

The first two had one cause. A part held only the value of `quantity * unit_price`. A write to one operand made it unknown, and the
aggregate skipped unknown inputs on purpose, "so a child that the device cannot compute hides no other". The result was not even marked
as awaiting confirmation. The existing random histories missed it: they open all queries of an application at once, so another list had the
operands, and their checker accepts any predicted value.

`offline_values_equal_postgres.py` therefore opens one query per device, and accepts an unknown value only where the query lists it. On 0.3.0,
34 of its first 35 queries differ from PostgreSQL.

## Which values a device gets

| Option | Outcome |
|---|---|
| Every column that an input reads, if its table is in `-- inputs:` | Rejected. `right(number, 4)` beside a sum would send the number, and `json_agg(cost * markup ORDER BY position)` the cost, because the annotation is there for another value |
| Parse the old members out of the confirmed document | Not built. It needs no bytes and would serve the plans of 0.3.0, but it guesses types from JSON, depends on output settings, and does nothing for `format` |
| Members for what the result shows, operands for what needed the annotation | Chosen |

A *member* is contained unchanged in a value that the device has anyway, so it needs no annotation. It costs a second copy of each member in the
entry; that was not measured. An *operand* is sent only for an input for which `muster check` has already said that a device "would
receive" its columns. The split stops at a subexpression of one column that is not arithmetic, which keeps the usual masks.
The price is that `sum((answers ->> 'hours')::numeric)` is unknown after `answers || :patch`, unless another query has the document.

Both are hidden fields of the part, so the overlay treats them like any field, and a device of 0.3.0 ignores them. The device derives each
field's formula from the plan. A formula in the catalog would have needed its own adaptation to widened columns.

## What is unknown

Each tuple and aggregate has one of three uncertainties, and a result has the greatest of its inputs. These parts were not obvious:

- An unknown group key makes *other* groups unknown. That would blank every total for a row whose key the server generates, so such a key
  counts as different from all others. A predicted key marks only its own group: marking all of them for each `now()` would make the mark useless.
- A written row whose membership is undecided was missing from totals too, such as a line for an order that no open query has. The overlay now
  hands such rows to the composition, where they only mark groups. A write to a joined row, such as a claim, passes the fields that its unseen rows share.
  That has a cost: an unknown total keeps a group that `HAVING` would drop. Of 240 generated queries, 58 instead of 49 showed an extra row or an
  outdated value while they awaited confirmation. A function call passes nothing: it would make every total unknown.
- An object omits an unknown member, because `null` there would claim SQL NULL. An array cannot omit one.

Wrong guesses:

- The overlay keeps a row's `Arc` if its visible columns are equal. A second edit of a child changed only hidden fields, so the list showed the
  old total. Comparing all fields of every row then broke the identity rule in 5 of the overlay's histories. Only rows of parts compare them.
- Making a total unknown removed its row under `WHERE total > 10`, because that condition was tested "with the partners that the device has" and
  read unknown as NULL. A tuple now keeps the former estimate for that test alone.
- `json_agg(row)` has its object inside a `CASE` on the row's key, which hid the members.

## Predictions that older devices can read

A device downloads the newest catalog, and fails on an enum variant that it does not know. It skips an unknown member of a struct.

| Option | Outcome |
|---|---|
| New functions in the assignments | A device of 0.3.0 cannot read the catalog |
| Delegated calls in the assignments | It can, but each `timestamp(3)` column would become unknown for it, every such mutation would get another id, and `muster check` would need to create a function for each |
| A second, optional form of the statement | Chosen. Ids, the access check and the server's procedures see the first form |

The second form comes from compiling the statement again, so keys, conflict clauses and filters get the modifiers without code of their own.
It also lists the columns of opaque types. 0.3.0 left them out, and so showed the old `inet` after a write.

## Exact evaluation

`exactness.rs` compiles 66 forms over 42 types and their pairs. About 1,800 expressions are not delegated, and each is compared with PostgreSQL
on 16 rows. It was written after the fix of `IS NULL` on row types, and found no other difference. Reading the binder found one: an
application's `lower(varchar)` is a better match than PostgreSQL's `lower(text)`.

The comparison of estimates found that Rust and PostgreSQL print another last digit for 3 of 17,100 random calls with floats. Floats in
JSON and text therefore stay estimates.

Not covered: an operator or a cast that an application defines for a domain, an enum or a pair of built-in types.

## Doubts that reach every total

The 240 generated queries above were not kept, so `generated_totals_cases.py` generates them again: 26 forms, 24 mutations, 8 offline writes per history.
Its rule is strict also while a result awaits confirmation. A value that is neither unknown nor predicted is PostgreSQL's, no row enters that
PostgreSQL lacks, and none leaves that it has. At first 63 of 240 histories failed.

| Cause | Fix | Failures after it |
|---|---|---|
| A shown row that may no longer match counted as present. A statement without a key, or a write to a hashed row, marked nothing. Marks ended at the first grouping, so a total of totals or of a `LIMIT` was wrong. An unknown `HAVING` admitted its group | The overlay reports each such doubt. Marks pass through every step. The last step alone decides which unproven rows are shown | 25 of 520 |
| A statement with a condition on another table counted as decided, although a device predicts it for no row | Its filter must be decidable | 3 of 780 |
| An upsert without an image counted as an insert | It marks the totals that its row may be in | 2, then 0 of 780 |

The steps keep every row that may be in the result, and `visibility.rs` leaves an unproven one where it was. The earlier design tested the condition on an
*estimate*, the total of the rows that the device has. That needs no history, but it dropped rows that an outer total then lacked, and an estimate falls
back to the confirmed value when a second write makes the first one's unknown. The estimates are deleted. Without a history, as at the first opening, a
second composition of the memberships alone decides.

That left two bugs with one cause: the store had decisions only on rows that were unproven already. If a write brought a group in or took it out, the query
closed, and another write or a rejection made the group unproven, the memberships alone decided, against the last result.

| Option | Outcome |
|---|---|
| Replay the parts at the last shown write, as a list does | Not built. A replay cannot show a write that has been rejected since |
| Store the keys that a write has added or removed | Not built. For a write made while the query was closed, that needs a second composition at each opening |
| Store a hash of every shown key, from the first write or checkpoint that may make them differ from the memberships' | Chosen. It replaces the stored decisions. It costs 8 bytes per shown row at each such step, and nothing for an edit that keeps the keys |

That at first overwrote the retained rows of a query's earlier version, which have the same key in the store. A version that is not shown yet now stores nothing.

A row that a part omits behind a rejection now counts as one that the result lacks, and not as undecided, so it keeps no emptied group.

Wrong guess: to mark a total as predicted for every undecided row. A row that rests on an old image is undecided or not depending on which older queries are open, so
totals changed when a query opened.

### Totals that became unknown at a restart

An outside check saw that in 4 of 22 offline days. 268 histories with redundant queries did not show it; it needs a query whose partner has a hashed key. A write moves a member to
a partner that fails the condition. The first decision proves that with another list, and stores the disproof. Every later one found the stored disproof first, which alone
leaves a root undecided, and never looked at the proof. A restart or any other query causes such a decision. The proof now counts (`removed_row_stays_decided`).

After that fix, 4 of 240 histories of 70 writes still changed a result. In each, a query that was closed at an *older position* opened or closed beside a statement without a key, or an
uncomputable value. Such a query gives the statement further targets, which are not stored. `restart_changes_targets_in_older_list.py` is the test of the later fix.
