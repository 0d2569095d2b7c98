# Values, the row encoding and the evaluator

## Problem

A node and a device must reach PostgreSQL's verdict on every filter and order, and a row must have
the same bytes whether it came from a snapshot or from the change stream.

## Decisions

The alternatives in this list were rejected by reasoning; none was built or timed.

- **Numeric is an `i64` mantissa and a scale, with `num-bigint` beyond it.** An `i128` would give
  every `Value` 16-byte alignment. `bigdecimal` adds little, because the scale rules, NaN and the limits
  are PostgreSQL's own. Comparison, addition and encoding of small values do not allocate;
  multiplication, division and rounding always use big integers.
- **Rows are self-describing.** A tag byte per value lets patches, keys and digests work without
  types. Small integers and short text lengths are folded into the tag.
- **Sort keys are bytes**, so that every index is an ordered map of byte strings.
- **The calendar is our own**, 4714 BC to 5874897 being beyond the date crates' ranges.
- **jsonb is parsed through `RawValue`.** serde_json's `arbitrary_precision` feature would keep the
  digits too, but it changes number handling for every crate in the build. The cost is that each
  nesting level scans its text again, and each operator call parses the document.
- **zstd on both sides, wasm included.** One library, at the price of a C compiler for the wasm build.

## What the differential tests found

Each random expression runs in PostgreSQL twice, as a user writes it and as `to_sql` prints it. The
first form checks overload resolution, which a test of `to_sql` alone would have passed by construction.

| Finding | Cause | Fix |
|---|---|---|
| `to_sql` gave "collation mismatch between explicit collations" | A COLLATE on a function's arguments passes to its result, and met another in CASE or `coalesce` | Text results are printed with `COLLATE "default"` |
| `timestamp < date '5874897-12-31'` failed here only | PostgreSQL has a cross-type operator; casting the date overflows | Mixed comparisons are not resolvable |
| `nullif(date, timestamp)` had the wrong type | The same operator leaves the first argument a date | The same |
| The offset `+009` was 9 hours here and 9 minutes there | Three digits mean `hmm` | Refused |
| `2000-007-18` was accepted here only | A three-digit field is a day of the year | Refused |

Three failures were the tests' wrong assumptions:

- `CAST(ARRAY[a, b] AS t[])` casts each element as written, without finding a common type first.
  That is a rule for the compiler; the generator now keeps the array out of the cast's reach.
- Casting NaN to an integer has SQLSTATE 0A000, not class 22.
- The planner folds a strict call with a constant NULL before it evaluates a cast to an enum, so
  that cast's error disappears. The test allows that one case.

The tests also allow Muster an error where PostgreSQL versions disagree (infinite or overflowing
timestamp differences). After the fixes, seeds 1 to 12 passed on PostgreSQL 15 and 18, with the
collations `"C"` and eight ICU locales. The strings come from about 40 fragments, so this says nothing
about characters that recent Unicode versions added or moved.

## Speed

`cargo run --release -p muster-plan --example measure_rows`, a row of 8 values in 81 bytes, on a shared
32-core AMD EPYC with a load average of 20 to 30. The same binary varied by a factor of two between runs.

| Operation | Median of 5 | Worst |
|---|---|---|
| `encode_row` | 53 ns | 55 ns |
| `decode_row` | 185 ns | 198 ns |
| `split_row` | 46 ns | 64 ns |
| Sort key of an integer, a timestamp and a uuid | 16 ns | 16 ns |
| Sort key of 33 characters under ICU | 867 ns | 1,512 ns |

Three equality conjuncts took 131, 144 and 76 ns, and 74, 61 and 58 ns in alternating runs after three
changes, which were measured only together: inlining the scope and the comparison, reading a column
operand without the recursive call, and an integer case ahead of the general comparison.
