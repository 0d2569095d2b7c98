-- Half notes, 40% status changes and 10% stock changes; no two devices write the same row.
SELECT device_index::bigint, depot_id::bigint,
       CASE WHEN n % 2 = 0 THEN 'create_note' WHEN n % 10 = 9 THEN 'set_stock_quantity'
            ELSE 'set_job_status' END,
       jsonb_build_object(
           'technician_id', technician_id, 'depot_id', depot_id,
           'note_id', 800000 + device_index * $1::integer + n, 'created_at', 1800000000 + n,
           'body', 'Note ' || md5(n::text) || md5(device_index::text),
           'job_id', technician_id + 4000 * (n / 2 % 250),
           'status', (ARRAY['open', 'scheduled', 'in_progress', 'blocked'])[1 + n % 7 % 4],
           'stock_id', depot_id + 40 * (device_index % 100 * 50 + n / 10 % 50), 'quantity', n % 200)
FROM simulation.devices, generate_series(0, $1::integer - 1) AS n
ORDER BY device_index, n
