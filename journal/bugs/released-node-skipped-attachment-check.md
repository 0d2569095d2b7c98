# A node of 0.3.0 skipped the check of attachments

**Found by** an independent test, by a model.

**Symptom.** During a rolling upgrade, a user named another's file through such a node, and then downloaded it.

**Cause.** Only newer nodes check that right.

**Fix.** Once a catalog declares attachments, `muster.push` makes a write wait if it assigns such a column, or an argument can contain a hash.

**Cost.** Those writes wait for an upgraded node. Each call from a node of 0.3.0 parses the catalogs.

**Test.** `released_node_skips_attachment_check.py`.
