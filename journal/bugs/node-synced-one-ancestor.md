# Node.js synced only one ancestor of a new store

**Found by** an independent tester, a model, by reading.

**How it showed.** With a `directory` of which several levels were new, no fsync covered the upper names. A power loss could then remove the store with its saved writes.

**Fix.** Each opening syncs every ancestor that it can.

**Cost.** One fsync of an unchanged directory per level.

**Test.** `node_syncs_new_directories.py` records the calls, and cuts no power.
