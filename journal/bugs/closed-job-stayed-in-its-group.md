# A closed job stayed in a grouped list

**Found by** an independent test, by a model.

**How it showed.** After an update of its tasks without a key, a job that was closed or deleted stayed in a `GROUP BY j.id` list, with its title from before a pending edit. Under `GROUP BY j.id, j.title`, a renamed job was shown twice.

**Cause.** An emptied group stays if a statement's unknown rows may belong to it. Nothing said that they cannot belong to a job that has left.

**Fix.** A part reports each written row's primary key with the fields that its writes have changed, or all if it has left. An emptied group leaves if it is keyed by both. A first attempt dropped the unknown rows at the left join, which changed nothing and could not cover inner joins. A composite primary key is not covered.

**Cost.** While a part has unknown rows, a write that takes a row out also revisits the part's other replaced rows.

**Test.** `closed_parent_stays_for_keyless_child_write.py`.
