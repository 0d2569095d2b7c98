# Two changes of an enum broke generated code

**Found by** the independent test of the clients, by a model. Both were regressions.

| Change | Symptom | Cause | Fix |
|---|---|---|---|
| The type is replaced by one with another name | An installed application's getter was `Unknown` for good | [A getter checks its column's type](getter-reads-another-column.md), for an enum by its name | All enums are one family, and the label decides |
| `A` is added beside `A+` | After `muster generate`, `Grade.A` wrote the other label | Of two colliding labels, the one without a sign kept the short identifier | Neither keeps it, so the old code does not compile |

**Cost.** Such a label has an identifier like `AX41`.

**Tests.** `getter_is_unknown_after_enum_is_replaced.py` and `added_enum_label_takes_existing_identifier.py`.
