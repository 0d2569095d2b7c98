# Replacing everyday names

A review found names that say little or use a metaphor: `own` for about 3,000 lines of closure parameters and patterns, and
types such as `Lane`, `Census`, `Gate` and `Evidence`. They were replaced in one change, with no other branch open.

**Variables.** One word for every `own` would have said as little. A script parsed each file, and named each binding after its source:
the singular of the collection, the variant of the pattern, or the annotated type. It took a name only if the binding's scope did not use it,
so nothing is captured. About 750 bindings had no such source, and became `item` or `candidate`. About 30 remain where `own` is the opposite of
`other` or `parent`.

A text replacement changed the address "Mill Lane" in a test, and merged two deliberate faults with similar names. The compiler found the second.
To find the first kind, I compared every string literal before and after.

**What stays, and why.**

| Name | Reason |
|---|---|
| `ballot`, `muster.censuses` | Released migrations name these columns and tables. A second name in Rust would be worse. |
| `provoke_input_error`, `list_drawn_values` | 0.3.0 installed these functions, so a new name needs a migration that drops the old one. |
| `own` as an SQL alias | The derived names were misleading (`rejection_entry` for an array of arguments), and no compiler checks dynamic SQL. I reverted that part. |
| trial, twin, evidence | They are defined terms of the design, and name scripts and manual sections. |
