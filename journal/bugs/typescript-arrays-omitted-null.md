# Generated TypeScript array types omitted NULL elements

Found by the independent test of the clients, by a model, by reading.

**How it showed.** `related_ids` was `ReadonlyArray<bigint>`, although a row can have `[1n, null]`.

**Cause.** The generator used only the column's nullability.

**Fix.** An element type includes `null`, as in Kotlin.

**Cost.** Code that reads elements must handle `null` to compile.

**Tests.** `generated.ts is the output of muster generate`.
