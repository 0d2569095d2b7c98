# Each new subscription parsed the arguments of every earlier one

Found by the table of documented limits, which a model wrote. Opening 1,000 searches, 140 of them with 64 kB of arguments, took over 100 s. A device keeps 10,000 closed ones.

## Cause

To give `1` and `"1"` one key, the device read, copied and parsed every open and stored key of the query.

## Fix

It does that once per query and opening, and keeps two hashes per key. It searches again only if another key has the same values. The whole case now takes about 20 s on a busy machine, in a debug build, against 133 s.

Tests: `documented_limit_cases.py`: `subscriptions`, which asserts no speed.
