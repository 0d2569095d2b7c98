# A browser and Node.js salvaged no attachment

**Found by** the model that wrote [the native salvage](damaged-table-loses-unsent-files.md).

**How it showed.** After one damaged sector in a table of `store-attachments`, the unsent files were not uploaded.

**Cause.** Their SQLite has a fixed set of open files, with no spare database and no rename.

**Fix.** The set has `store-salvage`. A trailer commits the finished copy, whose stored bytes then overwrite the damaged file. That needs neither
a key nor space, and each opening repeats an interrupted one before it converts the store.

| Considered | Why not |
|---|---|
| Emptying the damaged file as the commit | A partial copy then looks like a damaged file beside an unfinished salvage. |
| Swapping the two files' roles | An earlier SDK would find an empty database. |

**Cost.** Each opening acquires 15 files in place of 12.

**Test.** `node_salvages_unsent_attachments.py`. In Chromium, `an unsent file survives damage to the table of chunks`.
