-- Technicians 1 and 2 work at depot 3, and technician 3 at depot 4.
-- Job n has the id make_id(n), and the required tasks make_id(100 * n + 1) and make_id(100 * n + 2).

CREATE FUNCTION make_id(number bigint) RETURNS uuid LANGUAGE sql IMMUTABLE
RETURN CAST('00000000-0000-0000-0000-' || lpad(CAST(number AS text), 12, '0') AS uuid);

-- A job is due `number` hours after the start of 2027, so lists are in the order of the numbers.
CREATE PROCEDURE create_jobs(first integer, last integer, technician bigint, depot integer, state job_status)
LANGUAGE sql AS $$
    INSERT INTO jobs (id, site_id, asset_id, technician_id, due_at, region_id, depot_id, status, kind, title)
    SELECT make_id(n), depot, depot, technician, timestamptz '2027-01-01Z' + n * interval '1 hour',
           1, depot, state, 'repair', 'Job ' || n
    FROM generate_series(first, last) AS n;
    INSERT INTO job_tasks (id, job_id, step_number, label)
    SELECT make_id(100 * n + step), make_id(n), step, 'Step ' || step
    FROM generate_series(first, last) AS n, generate_series(1, 2) AS step;
$$;

INSERT INTO regions VALUES (1, 'East', 'UTC');
INSERT INTO depots VALUES (3, 1, 'Arklow', '0402'), (4, 1, 'Bray', '01');
INSERT INTO technicians (id, depot_id, display_name, hourly_cost)
VALUES (1, 3, 'Technician 1', 40), (2, 3, 'Technician 2', 40), (3, 4, 'Technician 3', 40);
INSERT INTO sites (id, region_id, depot_id, latitude, longitude, name, address, postcode)
VALUES (3, 1, 3, 52.8, -6.1, 'Site 3', '3 Main Street', 'Y14'), (4, 1, 4, 53.2, -6.1, 'Site 4', '4 Main Street', 'A98');
INSERT INTO assets (id, site_id, region_id, category, model) VALUES (3, 3, 1, 'boiler', 'B3'), (4, 4, 1, 'boiler', 'B4');
INSERT INTO parts (id, sku, name, manufacturer, unit, list_price, supplier_cost, description)
VALUES (1, 'V-1', 'Valve', 'Maker', 'each', 12.5, 7, 'A valve');
INSERT INTO depot_stock (depot_id, part_id, quantity_on_hand, reorder_level) VALUES (3, 1, 1000, 10), (4, 1, 1000, 10);

CALL create_jobs(1, 1, 1, 3, 'in_progress');
CALL create_jobs(2, 3, 1, 3, 'assigned');
CALL create_jobs(4, 4, NULL, 3, 'unassigned');
CALL create_jobs(5, 5, NULL, 4, 'unassigned');
CALL create_jobs(6, 6, 2, 3, 'assigned');
