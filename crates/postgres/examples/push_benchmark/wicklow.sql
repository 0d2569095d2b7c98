-- Each technician works through their assigned jobs, maintenance first. One job in 20 is a colleague's, so its
-- start, tasks and close are rejected. Parts follow a Zipf distribution. With the setting `benchmark.is_skewed`, its
-- exponent is 2 instead of 1, and a third of the devices take their parts from one depot.
WITH visits AS (
    SELECT d.*, j.id AS job_id, j.title, j.priority,
           row_number() OVER (PARTITION BY d.device_index ORDER BY j.kind <> 'maintenance', j.id) AS visit
    FROM simulation.devices AS d
    CROSS JOIN LATERAL (
        SELECT * FROM jobs WHERE status = 'assigned' AND technician_id = d.technician_id
        UNION ALL
        SELECT * FROM jobs WHERE status = 'assigned' AND technician_id = d.technician_id + 1
                             AND region_id = d.region_id AND job_number % 20 = 0
    ) AS j
), stock AS (
    SELECT depot_id, array_agg(part_id ORDER BY part_id) AS part_ids FROM depot_stock GROUP BY 1
), steps AS (
    SELECT v.device_index, v.technician_id, v.depot_id, v.region_id, v.visit, step.*
    FROM visits AS v CROSS JOIN (SELECT current_setting('benchmark.is_skewed', true) IS NOT NULL) AS skew (is_skewed)
    JOIN stock ON stock.depot_id = CASE WHEN is_skewed AND v.device_index % 3 = 0 THEN (SELECT min(id) FROM depots) ELSE v.depot_id END,
         concat(v.device_index, v.job_id) AS seed, abs(hashtext(seed) / 2) AS hash,
    LATERAL (
        SELECT 0, 'stop_timer', jsonb_build_object('time_entry_id', id) FROM time_entries AS t
        WHERE visit = 1 AND t.technician_id = v.technician_id AND ended_at IS NULL
        UNION ALL SELECT 1, 'start_job', jsonb_build_object('job_id', job_id)
        UNION ALL SELECT 2, 'start_timer', jsonb_build_object(
            'time_entry_id', md5(seed)::uuid, 'job_id', job_id, 'activity', 'work')
        UNION ALL SELECT 10 + step_number, 'complete_task',
            jsonb_build_object('task_id', id, 'reading', 12.5)
        FROM job_tasks AS t WHERE t.job_id = v.job_id AND completed_at IS NULL
        UNION ALL SELECT 100 + n, 'create_note', jsonb_build_object(
            'note_id', md5(seed || n)::uuid, 'job_id', job_id, 'body', title || md5(seed),
            'photo_keys', '[]'::jsonb, 'is_customer_visible', false)
        FROM generate_series(1, 1 + hash % 2) AS n
        UNION ALL SELECT 110, 'edit_note', jsonb_build_object(
            'note_id', md5(seed || 1)::uuid, 'body', title, 'photo_keys', '["a"]'::jsonb,
            'expected_revision', 1)
        WHERE hash % 3 = 0
        UNION ALL SELECT 120 + n, 'log_part', jsonb_build_object(
            'usage_id', md5(seed || n)::uuid, 'job_id', job_id, 'quantity', 1, 'depot_id', stock.depot_id, 'part_id',
            part_ids[floor(CASE WHEN is_skewed THEN least(1 / (1 - quantile), cardinality(part_ids)) ELSE cardinality(part_ids) ^ quantile END)])
        FROM generate_series(1, hash / 7 % 3) AS n, LATERAL (SELECT abs(hashtext(seed || n) % 1000) / 1000.0) AS draw (quantile)
        UNION ALL SELECT 130, 'create_follow_up_job', jsonb_build_object(
            'job_id', md5(seed)::uuid, 'parent_job_id', job_id, 'priority', 3, 'title', title,
            'due_at', NULL, 'task_id', md5(seed)::uuid, 'task_label', title)
        WHERE hash % 5 = 0
        UNION ALL SELECT 140, 'stop_timer', jsonb_build_object('time_entry_id', md5(seed)::uuid)
        UNION ALL SELECT 150, 'close_job', jsonb_build_object(
            'job_id', job_id, 'outcome', 'completed', 'resolution', title)
    ) AS step (position, mutation, arguments)
    WHERE visit <= $1::integer / 5 + 1
)
SELECT device_index::bigint, depot_id::bigint, mutation,
       jsonb_build_object('technician_id', technician_id, 'depot_id', depot_id,
                          'region_id', region_id, 'occurred_at', '2027-01-06T12:00:00Z') || arguments
FROM steps ORDER BY device_index, visit, position
