# Seeding

A storm needs 31 million rows and the full fleet 300 million, once for the cluster and again for the checker.

## Decisions

- **Every value is a hash of the row's key**, not `random()`. The rows do not depend on the number of workers, so the cache key does not
  either, and a child row computes its parent's id without a join. A test compares the parallel load with one plain psql run.
- **`pg_dump` separates tables from indexes, constraints and triggers**, and `pg_restore --jobs` builds those after the load. Dropping and
  recreating them from catalog queries would repeat that logic. Only a seed that mentions `:worker_index` is loaded this way, because an ordinary one
  may rely on triggers or `ON CONFLICT`.
- **The cache holds a stopped data directory**, not a dump. The primary, each standby and the checker's database are file copies of it.
  `pg_resetwal` removes the recycled WAL of the load first.
- **Word lists are `name[]`.** PostgreSQL finds an element of a `text[]` by scanning it, and one of a fixed-width array by arithmetic. The difference was
  not measured.
- **Jobs are inserted in creation order.** In technician order, a technician's rows would share a few pages and hydration would look cheaper than it is.

## Measurements

Single runs, PostgreSQL 15, 32 workers on a 32-core machine that was running other work.

| Rows | Load | Indexes and constraints | Vacuum and stop | Total | Copy and start |
|---|---|---|---|---|---|
| 738,847 | 1 s | under 1 s | 2 s | 4 s | 0.3 s |
| 31,011,505 | 63 s | 41 s | 8 s | 112 s | 7 s |

At 31 million rows, heap bytes per row against the planning figures: parts 1,065 (1,025), assets 256 (283), sites 287 (317), jobs 266 (259), notes 230
(228), history 111 (101). On 100 sampled devices, every query but `my_running_timer` had rows. zstd level 3 compresses part descriptions to 33% and notes
to 31%; English prose was not measured for comparison. The free text is words drawn from a list of about 380, with numbers and codes, so it does not read as sentences.

300 million rows were not loaded. The load has no checkpoint to resume from, and each shard evaluates the whole id range and keeps its share.
