# What the checks accept

These exemptions follow from the display rules, and have not been shown to follow from the promises.

| Check | Accepts |
|---|---|
| The checker | A reassigned row that other rows have also pushed out of a used-up window. A missing row that a write brings in, without a flag, if another writer has changed it. |
| The promise check | A written row that is missing when a derived query's parent is reopened, if the write followed its closing; this can hide a violation of P3 (`fault-tests.md`). A row with a pending write that leaves when any write to its job is rejected. A list and its count that disagree after a write was made while one was behind. |
| The overlay's judge | Unless the device knows every row: any marked row while a write to a table of its joins or subqueries is pending, without a twin that returns the row. `Prediction` accepts unknown partners, and a result that awaits confirmation, in a query with hashed keys. |
| The simulation's judge | Any marked row of a join while a write to one of its other tables is pending, so it cannot see a reassigned row that stays. A twin that changes a large set, or whose write is decided at once. A flicker of a row that some older state of the database lacks. |
