-- name: items
SELECT id, title, counter FROM items WHERE owner_id = :auth_owner_id ORDER BY counter, id;

-- name: item_count
-- keys: items
SELECT count(*) AS item_count FROM items WHERE owner_id = :auth_owner_id;

-- name: item_values
SELECT id, serial_number, amount, seen_at, ratio, photo, related_ids
FROM items
WHERE owner_id = :auth_owner_id AND id = :id;

-- name: all_readings
SELECT id, asset_id, recorded_on, amount, summary FROM readings WHERE owner_id = :auth_owner_id;

-- name: readings_of_asset
SELECT id FROM all_readings WHERE asset_id = :asset_id ORDER BY id;

-- name: item_documents
SELECT id, document, ratio FROM items WHERE owner_id = :auth_owner_id ORDER BY id;

-- name: last_seen_items
SELECT id, seen_at FROM items
WHERE owner_id = :auth_owner_id AND seen_at IS NOT NULL
ORDER BY seen_at DESC LIMIT 1;

-- name: first_readings
SELECT id FROM all_readings ORDER BY id LIMIT 2;

-- name: reading_summaries
SELECT id, summary FROM readings WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 5000;

-- name: my_photos
SELECT id, hash FROM photos WHERE owner_id = :auth_owner_id ORDER BY id;
