# A deployment under another search_path blocked an old application's transaction

Found by an independent test, by a model. One call had been deployed again and the other had not, so the transaction waited for ever with 42883.

## Cause

A transaction had one path, and refused calls with different ones.

## Fix

Each call runs under its own path. The transaction still waits if one of those calls also needs its arguments converted for a changed column, because their types are resolved together.

Tests: `changed_search_path_blocks_old_transaction.py`.
