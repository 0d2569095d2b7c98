-- Each technician works through their assigned jobs, maintenance first. One job in 20 is a colleague's, so its
-- start, tasks and close are rejected. Parts follow a Zipf distribution.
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
    FROM visits AS v JOIN stock USING (depot_id),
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
            'usage_id', md5(seed || n)::uuid, 'job_id', job_id, 'quantity', 1, 'part_id',
            part_ids[floor(cardinality(part_ids) ^ (abs(hashtext(seed || n) % 1000) / 1000.0))])
        FROM generate_series(1, hash / 7 % 3) AS n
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
       arguments || jsonb_build_object('technician_id', technician_id, 'depot_id', depot_id,
                                       'region_id', region_id, 'occurred_at', '2027-01-06T12:00:00Z')
FROM steps ORDER BY device_index, visit, position
