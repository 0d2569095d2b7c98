-- At the default :rows, 4,000 technicians in 40 depots, with 1,000,000 jobs, 800,000 notes and
-- 200,000 stock rows. :rows scales the number of depots, which is at least enough for :devices.
-- Device n is technician n in depot n / 100. Depot d is on shard d % :shard_count.

\if :{?rows} \else \set rows 2000000 \endif
\if :{?devices} \else \set devices 1000 \endif
\if :{?seed} \else \set seed 0 \endif
\if :{?shard_count} \else \set shard_count 1 \endif
\if :{?shard_index} \else \set shard_index 0 \endif
\if :{?worker_count} \else \set worker_count 1 \endif
\if :{?worker_index} \else \set worker_index 0 \endif

SELECT depot_count, 100 * depot_count AS technician_count, :worker_index = 0 AS is_first_worker,
       :seed::numeric % 1000000007 AS seed
FROM greatest(:rows / 50000, (:devices + 99) / 100) AS depot_count
\gset

-- An integer in [0, bound) that does not depend on the number of workers.
CREATE FUNCTION pg_temp.draw_integer(key int, salt int, bound int) RETURNS int IMMUTABLE
RETURN ((hashint4extended(key, salt + :seed * 4294967296) & 9223372036854775807) % bound)::int;

-- This worker's contiguous share of 0 to total - 1.
CREATE FUNCTION pg_temp.list_own_ids(total bigint) RETURNS SETOF int IMMUTABLE BEGIN ATOMIC
    SELECT generate_series(total * :worker_index / :worker_count,
                           total * (:worker_index + 1) / :worker_count - 1)::int;
END;

INSERT INTO jobs (id, depot_id, assignee_id, status, priority, due_at, title)
SELECT id, id % :technician_count / 100, id % :technician_count,
       (ARRAY['open', 'scheduled', 'in_progress', 'blocked', 'closed'])[1 + pg_temp.draw_integer(id, 1, 5)],
       pg_temp.draw_integer(id, 2, 5), 1800000000 + pg_temp.draw_integer(id, 3, 7776000),
       'Job ' || md5(id::text)
FROM pg_temp.list_own_ids(250 * :technician_count) AS id
WHERE id % :technician_count / 100 % :shard_count = :shard_index;

INSERT INTO depot_stock (id, depot_id, part_id, quantity, reorder_level, is_low)
SELECT id, id % :depot_count, id / :depot_count, quantity, 20, quantity < 20
FROM pg_temp.list_own_ids(5000 * :depot_count) AS id, pg_temp.draw_integer(id, 4, 200) AS quantity
WHERE id % :depot_count % :shard_count = :shard_index;

INSERT INTO notes (id, job_id, author_id, created_at, body)
SELECT id, id, id % :technician_count, 1790000000 + pg_temp.draw_integer(id, 5, 7776000),
       'Note ' || md5(id::text) || md5((-id)::text)
FROM pg_temp.list_own_ids(200 * :technician_count) AS id
WHERE id % :technician_count / 100 % :shard_count = :shard_index;

\if :is_first_worker
-- For load generators. No query of the application reads this schema.
CREATE SCHEMA simulation;
CREATE TABLE simulation.devices AS
SELECT id AS device_index, id AS technician_id, id / 100 AS depot_id
FROM generate_series(0, :devices - 1) AS id
WHERE id / 100 % :shard_count = :shard_index;
\endif
