-- The 30 live queries of one device: 20 per technician and 10 per depot. Each selects every column,
-- has LIMIT 50 and ends its order with id. auth_technician_id and auth_depot_id are token claims.

-- name: my_open_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'open'
ORDER BY priority, due_at, id LIMIT 50;

-- name: my_open_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'open'
ORDER BY due_at, id LIMIT 50;

-- name: my_open_jobs_by_due_time_descending
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'open'
ORDER BY due_at DESC, id DESC LIMIT 50;

-- name: my_scheduled_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'scheduled'
ORDER BY priority, due_at, id LIMIT 50;

-- name: my_scheduled_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'scheduled'
ORDER BY due_at, id LIMIT 50;

-- name: my_scheduled_jobs_by_due_time_descending
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'scheduled'
ORDER BY due_at DESC, id DESC LIMIT 50;

-- name: my_in_progress_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'in_progress'
ORDER BY priority, due_at, id LIMIT 50;

-- name: my_in_progress_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'in_progress'
ORDER BY due_at, id LIMIT 50;

-- name: my_in_progress_jobs_by_due_time_descending
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'in_progress'
ORDER BY due_at DESC, id DESC LIMIT 50;

-- name: my_blocked_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'blocked'
ORDER BY priority, due_at, id LIMIT 50;

-- name: my_blocked_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'blocked'
ORDER BY due_at, id LIMIT 50;

-- name: my_blocked_jobs_by_due_time_descending
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'blocked'
ORDER BY due_at DESC, id DESC LIMIT 50;

-- name: my_closed_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'closed'
ORDER BY priority, due_at, id LIMIT 50;

-- name: my_closed_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'closed'
ORDER BY due_at, id LIMIT 50;

-- name: my_closed_jobs_by_due_time_descending
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id AND status = 'closed'
ORDER BY due_at DESC, id DESC LIMIT 50;

-- name: my_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id
ORDER BY priority, due_at, id LIMIT 50;

-- name: my_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id
ORDER BY due_at, id LIMIT 50;

-- name: my_jobs_by_due_time_descending
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE assignee_id = :auth_technician_id
ORDER BY due_at DESC, id DESC LIMIT 50;

-- name: my_oldest_notes
SELECT id, job_id, author_id, created_at, body
FROM notes WHERE author_id = :auth_technician_id
ORDER BY created_at, id LIMIT 50;

-- name: my_newest_notes
SELECT id, job_id, author_id, created_at, body
FROM notes WHERE author_id = :auth_technician_id
ORDER BY created_at DESC, id DESC LIMIT 50;

-- name: depot_open_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE depot_id = :auth_depot_id AND status = 'open'
ORDER BY priority, due_at, id LIMIT 50;

-- name: depot_scheduled_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE depot_id = :auth_depot_id AND status = 'scheduled'
ORDER BY priority, due_at, id LIMIT 50;

-- name: depot_in_progress_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE depot_id = :auth_depot_id AND status = 'in_progress'
ORDER BY priority, due_at, id LIMIT 50;

-- name: depot_blocked_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE depot_id = :auth_depot_id AND status = 'blocked'
ORDER BY priority, due_at, id LIMIT 50;

-- name: depot_closed_jobs_by_priority
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE depot_id = :auth_depot_id AND status = 'closed'
ORDER BY priority, due_at, id LIMIT 50;

-- name: depot_open_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE depot_id = :auth_depot_id AND status = 'open'
ORDER BY due_at, id LIMIT 50;

-- name: depot_scheduled_jobs_by_due_time
SELECT id, depot_id, assignee_id, status, priority, due_at, title
FROM jobs WHERE depot_id = :auth_depot_id AND status = 'scheduled'
ORDER BY due_at, id LIMIT 50;

-- name: depot_low_stock_by_quantity
SELECT id, depot_id, part_id, quantity, reorder_level, is_low
FROM depot_stock WHERE depot_id = :auth_depot_id AND is_low
ORDER BY quantity, id LIMIT 50;

-- name: depot_low_stock_by_part
SELECT id, depot_id, part_id, quantity, reorder_level, is_low
FROM depot_stock WHERE depot_id = :auth_depot_id AND is_low
ORDER BY part_id, id LIMIT 50;

-- name: depot_stock_by_quantity_descending
SELECT id, depot_id, part_id, quantity, reorder_level, is_low
FROM depot_stock WHERE depot_id = :auth_depot_id
ORDER BY quantity DESC, id DESC LIMIT 50;
