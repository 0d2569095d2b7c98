# An opening without the key and the key file deleted the WAL

The review of the encryption, by a model, found it.

**How it showed.** The opening failed, and `STORE-wal` was gone, with whatever was only there.

**Cause.** SQLite takes a WAL with an unknown header for empty, and deletes it when the connection closes.

**Fix.** While SQLite has not recognized a file that the repair has not rebuilt, the connection has `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE`.
Refusing each file without a plain header would have ended the repair of headers.

**Cost.** None.

**Test.** `an_opening_without_the_key_and_the_key_file_changes_nothing`
