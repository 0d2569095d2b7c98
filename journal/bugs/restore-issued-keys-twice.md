# A write changed another row through a key that Muster could not recognize

**Found by** a model's review of the manual's limits. The key came from a saved draft, from a sequence that only another program
uses, or stood in a column without a foreign key. Nothing was reported.

**Cause.** The restored sequence issued the lost row's key again. The earlier fixes only tried to recognize each use of such a key.

**Fix.** `muster restore` advances the sequences of keys, so a lost key names its replayed row or none. A sequence that a column
owns, or that has one of Hibernate's names, also counts as that column's source before the declaration. For counters, the
declaration records the newest rows of the backup, so a later edit no longer puts their keys in doubt.

| Option for the step | Why not |
|---|---|
| The last value that a node has seen | The manual stops the nodes until after the declaration, and the last second would be missing. |
| A constant | A second restore of one backup would issue the keys that followed the first. The step now grows with the backup's age. |
| Every sequence, by the whole step | `lpad` truncates a longer number, `smallint` overflows, and a reserved or another shard's range would be entered. |
| `ALTER SEQUENCE`, which is transactional | It waits for every open transaction that has used the sequence. |

An independent review, by a model, found that my first version broke inserts: it advanced sequences whose names a function computes, and went past
the partitions or the `CHECK` of a subpartition, a referencing table or an owning column. Those sequences now stay as they are
(`declaration_advances_sequence_of_padded_number.py` and `declaration_advances_key_beyond_partitions.py`).

**Open, with a proof.** A key that is issued before the declaration. Take two histories with one backup, in which the office inserts
order 8 after the restore and a device then writes the number 8. In the first, the lost history had an order 8, which the device's
draft or column means. In the second it had none, and the device means the new row, or a quantity. If no query showed the lost row,
the database, the nodes and the store are equal in both. The write must be rejected in the first and applied in the second. Only
advancing the sequence before that insert separates them, and no part of Muster need run before it.

**Cost.** A gap in the keys after each declaration. The step is an estimate: a history that used more keys needs `--skip-keys`.
The declaration scans each table with a counter once, which was not timed.

**Tests.** The tests of keys, counters and declarations in `replay_limits.rs`. The older tests of reissued keys now set the sequences
back after the declaration, so that they still reach the checks.
`key_that_another_program_takes_before_the_declaration_does_not_name_another_row` is expected to fail. So is
`increment_of_the_last_row_of_a_counter_comes_back_after_an_edit_before_the_declaration`: after a vacuum, an update of the backup's last row
leaves the same table as an insert that got the key of a lost row, where the increment must be rejected.
