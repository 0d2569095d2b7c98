-- Device mutations. In the benchmark they are 50%, 40% and 10% of the writes, and no two devices
-- write the same row.

-- name: create_note
INSERT INTO notes (id, job_id, author_id, created_at, body)
VALUES (:note_id, :job_id, :auth_technician_id, :created_at, :body);

-- name: set_job_status
-- Rejected if the job was reassigned.
UPDATE jobs SET status = :status
WHERE id = :job_id AND assignee_id = :auth_technician_id;

-- name: set_stock_quantity
UPDATE depot_stock SET quantity = :quantity, is_low = :quantity < reorder_level
WHERE id = :stock_id AND depot_id = :auth_depot_id;
