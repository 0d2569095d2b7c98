-- Dispatcher statements: plain SQL on ordinary connections, and not part of the catalog.

-- name: dispatcher_reassign_job
UPDATE jobs SET assignee_id = :technician_id, depot_id = :technician_id / 100 WHERE id = :job_id;
