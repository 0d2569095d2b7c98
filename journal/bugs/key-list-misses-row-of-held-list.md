# A write by a list of keys missed a row of a held list

**Found by** an independent test, by a model.

**How it showed.** A held list shows a row whose edit was rejected. A later `-- rows: all` update does not show on that row, although one by its single key does.

**Cause.** A write ignores every copy from before a rejection, and a list of keys is applied only to rows with an image.

**Fix.** Such a row gets an image with only its key, if that suffices for the statement's condition.

**Test.** `key_list_misses_row_of_held_list.py`.
