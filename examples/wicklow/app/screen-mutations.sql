
-- What the app's screens need beyond ../mutations.sql. `npm run sql` appends it to a copy in sync/.

-- name: add_job_image
-- Adds a photo, or a signature if signer_name is not NULL. Rejected if the job does not exist or is
-- in another region.
-- after restore: apply
INSERT INTO job_images (id, job_id, author_id, taken_at, signer_name, hash)
SELECT :image_id, id, :auth_technician_id, :occurred_at, :signer_name, :hash
FROM jobs
WHERE id = :job_id AND region_id = :auth_region_id;

-- name: delete_job_image
-- Rejected if the image does not exist or has another author.
-- after restore: apply
-- else reject: entry_changed
DELETE FROM job_images WHERE id = :image_id AND author_id = :auth_technician_id;

-- name: add_follow_up_tasks
-- Adds the steps after the one of create_follow_up_job.
-- after restore: apply
-- else reject: job_reassigned
INSERT INTO job_tasks (id, job_id, step_number, label)
SELECT step.id, jobs.id, step.number + 1, step.label
FROM unnest(:task_ids::uuid[], :labels::text[]) WITH ORDINALITY AS step (id, label, number), jobs
WHERE jobs.id = :job_id AND jobs.technician_id = :auth_technician_id;

-- name: correct_reading
-- Rejected if the task was deleted or is not complete, or if its job was reassigned or is not
-- in_progress.
-- after restore: apply
UPDATE job_tasks
SET reading = :reading
WHERE id = :task_id AND completed_at IS NOT NULL
  AND job_id IN (SELECT id FROM jobs
                 WHERE technician_id = :auth_technician_id AND status = 'in_progress');

-- name: remove_part_usage
-- Reverses log_part. Rejected if the usage was deleted or changed, or is of another technician or depot.
-- after restore: apply
-- else reject: entry_changed
DELETE FROM part_usage
WHERE id = :usage_id AND technician_id = :auth_technician_id AND depot_id = :auth_depot_id
  AND part_id = :part_id AND quantity = :quantity;

-- else reject: no_stock_record
UPDATE depot_stock
SET quantity_on_hand = quantity_on_hand + :quantity
WHERE depot_id = :auth_depot_id AND part_id = :part_id;
