-- name: create_item
INSERT INTO items (id, owner_id, title) VALUES (:id, :auth_owner_id, :title);

-- name: increment_counter
UPDATE items SET counter = counter + 1 WHERE id = :id AND owner_id = :auth_owner_id;

-- name: set_values
UPDATE items
SET amount = :amount, seen_at = :seen_at, ratio = :ratio, photo = :photo, related_ids = :related_ids
WHERE id = :id AND owner_id = :auth_owner_id;

-- name: set_document
UPDATE items SET document = :document, ratio = :ratio WHERE id = :id AND owner_id = :auth_owner_id;

-- name: mark_item_seen
UPDATE items SET seen_at = now() WHERE id = :id AND owner_id = :auth_owner_id;

-- name: delete_reading
DELETE FROM readings WHERE id = :id AND owner_id = :auth_owner_id;

-- name: add_photo
INSERT INTO photos (id, owner_id, hash) VALUES (:id, :auth_owner_id, :hash);

-- name: create_items
INSERT INTO items (id, owner_id, title, counter)
SELECT id, :auth_owner_id, title, 0 FROM unnest(:ids::bigint[], :titles::text[]) AS item (id, title);

-- name: decrement_counter
-- else reject: not_your_item
SELECT 1 FROM items WHERE id = :id AND owner_id = :auth_owner_id;
-- else reject: counter_is_zero
UPDATE items SET counter = counter - 1 WHERE id = :id AND owner_id = :auth_owner_id AND counter > 0;

-- name: rename_item
UPDATE items SET title = :title, counter = counter + 1 WHERE id = :id AND owner_id = :auth_owner_id AND counter = :counter;
