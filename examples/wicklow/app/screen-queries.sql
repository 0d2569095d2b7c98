
-- The queries that the app's screens need beyond ../queries.sql, which the benchmarks keep fixed.
-- `npm run sql` appends them to a copy of that file in sync/.

-- name: my_held_jobs
SELECT id, hold_reason FROM jobs WHERE technician_id = :auth_technician_id AND status = 'on_hold';

-- name: my_open_job_progress
-- The columns of the top 50 that my_open_job_details lacks. Both refill that list offline.
SELECT id, started_at, hold_reason, updated_at
FROM jobs
WHERE technician_id = :auth_technician_id AND status IN ('assigned', 'in_progress', 'on_hold');

-- name: my_jobs_today
-- A derived query has the tablet's date, so it advances at midnight without a connection.
SELECT * FROM my_open_job_details
WHERE scheduled_start >= current_date AND scheduled_start < current_date + 1
ORDER BY scheduled_start, id;

-- name: my_job_tasks
-- Closed jobs count too, so that their checklists open offline.
SELECT id, job_id, step_number, label, is_required, reading, completed_at
FROM job_tasks
WHERE job_id IN (SELECT id FROM jobs
                 WHERE technician_id = :auth_technician_id
                   AND (status IN ('assigned', 'in_progress', 'on_hold') OR status = 'closed'))
ORDER BY job_id, step_number, id;

-- name: my_job_notes
SELECT id, job_id, author_id, body, photo_keys, is_customer_visible, revision, created_at, edited_at
FROM notes
WHERE job_id IN (SELECT id FROM jobs
                 WHERE technician_id = :auth_technician_id
                   AND (status IN ('assigned', 'in_progress', 'on_hold') OR status = 'closed'))
ORDER BY created_at DESC, id;

-- name: my_job_part_usage
SELECT id, job_id, part_id, technician_id, quantity, unit_price, used_at
FROM part_usage
WHERE job_id IN (SELECT id FROM jobs
                 WHERE technician_id = :auth_technician_id
                   AND (status IN ('assigned', 'in_progress', 'on_hold') OR status = 'closed'))
ORDER BY used_at, id;

-- name: my_job_images
SELECT id, job_id, author_id, taken_at, signer_name, hash
FROM job_images
WHERE job_id IN (SELECT id FROM jobs
                 WHERE technician_id = :auth_technician_id
                   AND (status IN ('assigned', 'in_progress', 'on_hold') OR status = 'closed'))
ORDER BY taken_at DESC, id;

-- name: all_region_assets
-- An open job can refer to a retired asset.
SELECT id, site_id, category, model, serial_number, location, is_retired, search_text
FROM assets
WHERE region_id = :auth_region_id;

-- name: all_assets_by_text
SELECT id, site_id, category, model, serial_number, location, is_retired
FROM all_region_assets
WHERE search_text LIKE :pattern
ORDER BY id
LIMIT :row_count;

-- name: whole_asset_history
SELECT id, job_number, serviced_on, kind, outcome, summary
FROM region_service_history
WHERE asset_id = :asset_id
ORDER BY serviced_on DESC, id DESC;

-- name: whole_depot_stock
-- A discontinued part that has run out stays, because a job lists it, and can return it offline.
SELECT s.part_id, s.depot_id, p.sku, p.name, p.unit, p.is_discontinued,
       s.quantity_on_hand, s.reorder_level, s.bin_code
FROM depot_stock AS s
JOIN parts AS p ON p.id = s.part_id
WHERE s.depot_id = :auth_depot_id
ORDER BY p.name, s.part_id;
