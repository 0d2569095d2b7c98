# A pending insert shows a default that a migration has changed

**Found by** reading. A catalog has each constant default as a literal, and the device shows it like an argument.

**Cause.** An offline device gets the same messages with and without the migration, so it cannot know the value. It could only mark every default as predicted.
The stored row is PostgreSQL's in either case.

**Failed attempt.** The compiler made each constant default a prediction, like `now()`. The script then passed. But a prediction removes no row and displaces
none, so lists became wrong without any migration. With five pending inserts:

| Query | Now | With the attempt |
|---|---|---|
| `ORDER BY priority, id LIMIT 3`, with `priority DEFAULT 1` | The right 3 rows | 8 rows, awaiting confirmation |
| `WHERE NOT is_archived ORDER BY id DESC LIMIT 3`, with `DEFAULT false` | The right 3 rows | 8 rows, awaiting confirmation |

That is worse than the bug, so it was taken back. It also missed a column that gets its first default.

**Fix.** The plan lists the assignments that are defaults, NULL included. A row has a second list of fields, which rest on one. It decides nothing, passes through
increments, derived queries and aggregates, and reaches the application among the predicted columns. The checkers that read rows directly still require the exact value.

**Cost.** Most pending inserts now have predicted columns. A catalog with such an insert gets a new id, and the mark needs that catalog. Lists follow the old default until the
confirmation, and a second row that copies the value is not marked.

**Test.** `changed_default_is_shown_as_known.py`. A shared SDK scenario now expects the mark.
