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

-- name: item_totals
-- inputs: items
SELECT title, sum(counter) AS total FROM items WHERE owner_id = :auth_owner_id GROUP BY title;

-- name: new_item_total
SELECT title, total FROM item_totals WHERE title = 'new';

-- name: recent_readings
SELECT id FROM all_readings WHERE recorded_on BETWEEN current_date - 2 AND current_date + 2;

-- name: device_time
SELECT now() AS instant, localtimestamp AS local_time FROM items_by_id LIMIT 1;

-- name: items_by_id
SELECT id, title FROM items WHERE owner_id = :auth_owner_id ORDER BY id;

-- name: item_page
SELECT id, title, counter FROM items
WHERE owner_id = :auth_owner_id AND title LIKE :pattern
ORDER BY id LIMIT :row_count;
