
-- What the app's screens need beyond ../seed.sql. `npm run sql` appends it to a copy in sync/.

-- The triggers are created after the seed.
UPDATE assets SET search_text = create_search_text(serial_number, model)
WHERE id IN (SELECT pg_temp.list_own_ids(:depot_count::bigint * :asset_count));
