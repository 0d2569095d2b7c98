# One rule for writes from a lost history

## The problem

Version 0.3.0 protected a restore with about 1,900 lines that recognized versions by name, generated keys by source text, and
changed rows by searches with size limits. Each guess had a counterexample. A version named `edit_count` was overwritten, a function
approved a revision that it only read, and a table of over 8 MB hid a row. Fourteen known issues came from these checks.

## The decision

A write from a lost history applies only if every row version that it reads or changes is older than it. PostgreSQL already records
what a `SERIALIZABLE` transaction reads, in its predicate locks. A `STABLE` function in the same statement still has the snapshot from
before the write, and reads the `xmin` of those rows. [The manual](../docs/restores.md) has the outcomes.

| Option | Why not |
|---|---|
| More names and higher limits | The list of counterexamples does not end. |
| Keep applying increments and other columns of a changed row | After a vacuum, an updated row and another row with the same key are equal. `-- after restore: apply` lets the author say so. |
| Keep giving replayed rows their first keys | It needs the source text of defaults and triggers to know which column a sequence fills, and it never worked for functions with random keys. |
| Run the writes whose guard suffices without a trace | Their rows would count as newer, so annotating `create_note` would lose every `edit_note` after it. |
| One global lock in place of retries after serialization failures | It limits a shard to one commit at a time. Not measured. |
| Record deleted keys from the change stream | It missed what no node saw. The trigger records only the table, so one deletion holds all replayed inserts of natural keys there. |

## Wicklow

`WICKLOW_DEVICE_COUNT=200 WICKLOW_HOURS=1 python3 testing/reproducers/wicklow_lost_day_comes_back.py` loses 11,564 writes of 200 real
devices on 740,000 rows. Dispatchers then work, and all devices return at once. Each row is one run of one seed, with a debug build, on
a machine that others were loading, so the times only show that nothing became slower by a multiple. The day loses no dispatcher's write.

| | Hours | Uncontested writes that came back | All writes | Time |
|---|---|---|---|---|
| The rule, with 11 of 12 mutations annotated | 1 | 11,299 of 11,299 | 98.8% | 27 s |
| The same | 8 | 10,264 of 10,264 | 93.8% | 20 s |
| The rule without annotations | 1 | 11,078 of 11,299, or 98.0% | 95.8% | 35 s |
| 0.3.0 | 1 | 11,299 of 11,299 | 98.7% | 28 s |

## What failed, and wrong guesses

- **`ON CONFLICT` takes no predicate lock.** Muster reads the conflicting row first for its own statements. For a function, the
  statistics show an index fetch without a lock. Treating that, and a second change of one row, as a read of the whole table reported
  uncontested writes whenever any row of the table was newer. The scan now looks for the rows that the write has changed.
- **An annotated update must not make a newer row older.** Otherwise an increment on the office's row lets the next edit match the office's
  version. Its versions are recorded only if it met no newer row, or in tables into which it only inserted.
- **A replayed row can take a lost row's key from a counter.** The first version recorded a new row only if the mutation's own `INSERT`
  gave its keys, which reported every later write to a row that a function had inserted. Comparing keys with the arguments would take a counter
  of 1 for the tenant 1. A counter must read and change some state, and the statistics show whether a write did.
- **Earlier is not seen.** With two restores of one backup, a replay from the first history is earlier than a write of the second, which never
  saw it. Receipts now have their epoch, and another device's replay counts only if it is from that epoch.
- **A dump without a loss.** Once every pending write was checked, the checked-in dump of 0.1.0 reported all of them, because its rows had no
  age. So would a planned dump for a device that was offline across a restart. A dump without a later restore now counts as older.
- **"No restore takes less than a second."** A pending write trusted the commits of the second after the backup's last mark. A test's
  restore was faster in one run of ten, and the write charged another invoice. Only the device's last commit extends that time now.
- **A parameter of a table's row type** kept `pg_restore --clean` of an older dump from dropping `muster.mutations`.
- **A small table is read whole.** The planner scans it, and a cached plan ignores `enable_seqscan`, so these writes are planned anew.

`restore_histories.py` finds writes of 0.3.0 that changed what they had not seen, and none now.

## The age of a transaction

At first a version was older if its xid preceded a mark *or* its commit time was early enough. Each half let a write overwrite a newer
version: a transaction that is open or prepared at a mark commits later, and a replication origin commits with the publisher's time.
Now the commit time decides, the xid stands in only where there is none, and a transaction of an origin needs both. The other option,
an upper bound at the declaration's xid, misses prepared transactions and writes before the declaration. A transaction of an origin
that was prepared at a mark still counted as older, and a replay overwrote it. Each clock mark now has the oldest running xid, which such a
transaction must precede. [Five more ways](bugs/replay-was-applied-on-a-later-write.md) in which a newer version counted as older were found later.
