-- Synthetic data in the proportions of README.md. Every value is a hash of its row's key and :seed,
-- so the result does not depend on the number of workers.
--
--   rows, devices     the size of the whole fleet; device n (from 0) is technician n + 1
--   regions           default: one per 2,000 devices, and at least 2 and shard_count
--   depot_size_zipf   skew of the technicians per depot within a region; 0 is even
--   shard_index, shard_count    region r is on shard (r - 1) % shard_count; regions, depots,
--                               technicians and parts are on every shard
--   worker_index, worker_count  this session's share of the rows
--   reference_time    "now" in the data

\if :{?rows} \else \set rows 740000 \endif
\if :{?devices} \else \set devices 200 \endif
\if :{?shard_count} \else \set shard_count 1 \endif
\if :{?regions} \else
    SELECT greatest(2, :devices / 2000, :shard_count) AS regions \gset
\endif
\if :{?depot_size_zipf} \else \set depot_size_zipf 0 \endif
\if :{?seed} \else \set seed 0 \endif
\if :{?shard_index} \else \set shard_index 0 \endif
\if :{?worker_count} \else \set worker_count 1 \endif
\if :{?worker_index} \else \set worker_index 0 \endif
\if :{?reference_time} \else \set reference_time 2027-01-06T12:00:00Z \endif

SET timezone = 'UTC';
SET temp_buffers = '256MB';
\set now 'CAST(' :'reference_time' ' AS timestamptz)'

-- Sizes ----------------------------------------------------------------------------------------

-- A technician has about 444 rows of open and unassigned jobs, and a closed job about 9.65 rows.
-- A depot's full register is 2,500 sites, 20,000 assets and 189,700 history rows. The rows beyond
-- the minimum go first to closed jobs (up to 280 per technician), then to the register (from a
-- tenth to all of it), then to parts (up to a million), and then to history.
SELECT region_count, depots_per_region, depot_count, closed_job_count, part_count, site_count,
       8 * site_count AS asset_count,
       round(189700 * register_fraction * depot_count
             + greatest(0, spare_row_count - 190980 * depot_count - 995000))::bigint AS history_count,
       :worker_index = 0 AS is_first_worker, :seed::numeric % 1000000007 AS seed
FROM least(:regions, greatest(1, :devices / 2)) AS region_count,
     greatest(1, round(:devices / 50.0 / region_count)::int) AS depots_per_region,
     CAST(region_count * depots_per_region AS bigint) AS depot_count,
     CAST(:rows - 445.0 * :devices - 25220 * depot_count - 5000 AS numeric) AS optional_row_count,
     least(280, greatest(5, floor(optional_row_count / 9.65 / :devices)::int)) AS closed_job_count,
     CAST(optional_row_count - 9.65 * closed_job_count * :devices AS numeric) AS spare_row_count,
     least(1, greatest(0.01, 0.1 + spare_row_count / 212200 / depot_count)) AS register_fraction,
     CAST(2500 * register_fraction AS int) AS site_count,
     CAST(5000 + least(995000, greatest(0, spare_row_count - 190980 * depot_count)) AS int) AS part_count
\gset

-- Each depot has a contiguous range of technician ids: two, plus its share of the region's others.
CREATE TEMPORARY TABLE depot_ranges AS
SELECT id, region_id, last_id - size + 1 AS first_id, size
FROM (SELECT *, last_id - lag(last_id, 1, 0) OVER (ORDER BY id) AS size
      FROM (SELECT (region_id - 1) * :depots_per_region + rank AS id, region_id,
                   (base_id + 2 * rank + round((region_size - 2 * :depots_per_region)
                       * sum(weight) OVER (PARTITION BY region_id ORDER BY rank)
                       / sum(weight) OVER (PARTITION BY region_id)))::int AS last_id
            FROM generate_series(1, :region_count) AS region_id,
                 generate_series(1, :depots_per_region) AS rank,
                 power(rank::float8, -(:depot_size_zipf)) AS weight,
                 CAST(:devices * (region_id - 1) / :region_count AS int) AS base_id,
                 CAST(:devices * region_id / :region_count - base_id AS int) AS region_size
           ) AS cumulative) AS sized;
ANALYZE depot_ranges;

-- Generators -----------------------------------------------------------------------------------

-- An integer in [0, bound). Each column uses its own salt.
CREATE FUNCTION pg_temp.draw_integer(key bigint, salt bigint, bound bigint) RETURNS int IMMUTABLE
RETURN ((hashint8extended(key, salt + :seed * 4294967296) & 9223372036854775807) % bound)::int;

CREATE FUNCTION pg_temp.draw_chance(key bigint, salt int, percent numeric) RETURNS boolean IMMUTABLE
RETURN pg_temp.draw_integer(key, salt, 1000) < (percent * 10)::int;

-- Lists are name[], whose fixed-width elements are indexed in constant time.
CREATE FUNCTION pg_temp.draw_item(key bigint, salt bigint, items name[]) RETURNS text IMMUTABLE
RETURN items[1 + pg_temp.draw_integer(key, salt, cardinality(items))]::text;

CREATE FUNCTION pg_temp.draw_code(key bigint, salt bigint, length int) RETURNS text IMMUTABLE
RETURN upper(right(to_hex(hashint8extended(key, salt + :seed * 4294967296)), length));

CREATE FUNCTION pg_temp.draw_uuid(key bigint, salt int) RETURNS uuid IMMUTABLE
RETURN encode(int8send(hashint8extended(key, salt + :seed * 4294967296))
              || int8send(hashint8extended(key, -salt - :seed * 4294967296)), 'hex')::uuid;

CREATE FUNCTION pg_temp.draw_phone(key bigint, salt int) RETURNS text IMMUTABLE
RETURN '+353 20 91' || lpad(pg_temp.draw_integer(key, salt, 100000)::text, 5, '0');

-- This worker's contiguous share of 1 to total.
CREATE FUNCTION pg_temp.list_own_ids(total bigint) RETURNS SETOF bigint IMMUTABLE BEGIN ATOMIC
    SELECT generate_series(total * :worker_index / :worker_count + 1,
                           total * (:worker_index + 1) / :worker_count);
END;

CREATE FUNCTION pg_temp.is_own_region(region_id int) RETURNS boolean IMMUTABLE
RETURN (region_id - 1) % :shard_count = :shard_index;

-- Site and asset ids are contiguous per depot. A tenth of a depot's assets are at its first site.
CREATE FUNCTION pg_temp.get_asset_site(asset_id bigint) RETURNS bigint IMMUTABLE
RETURN (asset_id - 1) / :asset_count * :site_count
       + CASE WHEN (asset_id - 1) % :asset_count < :asset_count / 10 THEN 1
              ELSE 2 + (asset_id - 1) % :asset_count % (:site_count - 1) END;

-- The part in one of a depot's 4,000 stock rows.
CREATE FUNCTION pg_temp.get_stocked_part(depot_id int, stock_index int) RETURNS bigint IMMUTABLE
RETURN 1 + (pg_temp.draw_integer(depot_id, 1, :part_count) + stock_index * (:part_count / 4000))
           % :part_count;

CREATE FUNCTION pg_temp.split_list(list text) RETURNS name[] IMMUTABLE
RETURN regexp_split_to_array(list, ',\s*')::name[];

SELECT pg_temp.split_list($$Aoife, Seán, Siobhán, Ciarán, Niamh, Pádraig, Órla, Éamon, Gráinne,
    Oisín, Róisín, Tadhg, Áine, Dónal, Méabh, Cian, Emma, Jack, Sarah, Liam, Zoë, Łukasz, Agnieszka,
    José, Inês, João, Søren, Åsa, Chloé, François, Jürgen, Mihai, Ștefan, Priya, Arjun, Wei, Mei,
    Chidi, Amara, Yusuf, Çağla, Olena, Dmytro, Ieva, Žygimantas, Mary-Kate, Conor, Eoin$$) AS given_names,
  pg_temp.split_list($$Murphy, Kelly, O'Sullivan, Walsh, O'Brien, Byrne, Ryan, O'Connor, Ó Briain,
    Ní Dhomhnaill, Doyle, McCarthy, MacCarthy, Mac Giolla, Gallagher, Kennedy, Lynch, Murray, Quinn,
    Moore, McLoughlin, Carroll, Connolly, Daly, Dunne, Brennan, Burke, Collins, Farrell, FitzGerald,
    Fitzpatrick, de Búrca, De Courcy, van der Berg, d'Arcy, Nowak, Wiśniewski, Kovačević, Müller,
    García, Gonçalves, da Silva, Popescu, Öztürk, Nguyễn, Okafor, Patel, Chen, Kazlauskas, Éluard,
    Kavanagh, Nolan, Whelan, Keane, Hayes, Power, Flynn, Healy, Sheehan, Tierney$$) AS family_names,
  pg_temp.split_list($$Bally, Kil, Glen, Rath, Dun, Carrig, Knock, Clon, Drum, Lis, Ard, Inis, Tully,
    Derry, Castle, Port, Ash, Oak, Mill, Áth, Éden, New, Roundstone, Temple, Water, Fern$$) AS town_prefixes,
  pg_temp.split_list($$more, beg, town, ford, bridge, field, owen, garvan, keel, nure, duff, bane,
    cullen, managh, darragh, brack, avon, rush, glass, kerry, lea, mount, view, wood$$) AS town_suffixes,
  pg_temp.split_list($$Road, Street, Avenue, Lane, Quay, Square, Park, Drive, Terrace, Way$$) AS street_kinds,
  pg_temp.split_list($$Medical Centre, Hotel, Primary School, College, Apartments, Business Park,
    Creamery, Library, Leisure Centre, Café, Crèche, Nursing Home, Warehouse, Supermarket, Pharmacy,
    Brewery, Data Centre, Theatre, Town Hall, Laboratories, Foods, Printworks$$) AS site_kinds,
  pg_temp.split_list($$boiler, chiller, heat pump, air handler, fan coil, generator, lift, fire panel,
    water heater, booster set, cold room, extract fan, switchboard, UPS, dosing unit$$) AS categories,
  pg_temp.split_list($$Aldervane, Brennick, Corvalux, Dunmark, Eskerline, Fenwright, Galtee Thermal,
    Hallström, Irontide, Jouléa, Kestrane, Lumbeck, Marrowgate, Nörrvik, Ostrelle, Pellarin,
    Quillon Air, Rathmoor, Solvenna, Tervola$$) AS manufacturers,
  pg_temp.split_list($$bearing, belt, burner, cable, capacitor, circuit board, coil, compressor,
    contactor, coupling, damper, diaphragm, drain, electrode, expansion vessel, fan, filter, flue,
    fuse, gasket, gauge, heat exchanger, hose, igniter, impeller, inverter, isolator, manifold, motor,
    nozzle, O-ring, pressure switch, probe, pulley, pump, regulator, relay, seal, sensor, solenoid,
    strainer, thermostat, transformer, valve, actuator, battery, breaker, condenser$$) AS components,
  pg_temp.split_list($$blocked, burnt, corroded, cracked, damaged, dirty, faulty, intermittent,
    leaking, loose, misaligned, noisy, overheating, seized, sticking, tripping, vibrating, worn$$) AS faults,
  pg_temp.split_list($$Replace, Inspect, Clean, Test, Adjust, Calibrate, Check, Tighten, Lubricate,
    Reset, Flush, Measure, Isolate, Refit$$) AS actions,
  pg_temp.split_list($$Replaced, Inspected, Cleaned, Tested, Adjusted, Calibrated, Checked, Tightened,
    Repaired, Reset, Flushed, Found, Isolated, Refitted$$) AS past_actions,
  pg_temp.split_list($$plant room, roof, basement, kitchen, riser, loading bay, server room, car park,
    east wing, west wing, workshop, reception, store, corridor, laundry, yard$$) AS areas,
  pg_temp.split_list($$brass, copper, stainless, galvanised, nitrile, sealed, flanged, threaded,
    compact, heavy-duty, Économie, universal, inline, angled, pleated, modulating$$) AS variants,
  pg_temp.split_list($$gas, electrical, refrigeration, plumbing, controls, heights$$) AS skills,
  pg_temp.split_list($$asbestos, confined space, high voltage, fragile roof, dogs, lone working,
    hot surfaces, chemicals$$) AS hazards
\gset

SELECT regexp_split_to_array($$the the the the the the and and and to to to of of of a a in in is is
    for for with with on on at was not be by from after before when until if but or no all both each
    this that it has have will should must may can needs requires allows prevents supplied fitted
    rated tested approved suitable designed installed mounted removed ordered reported confirmed
    advised agreed recorded observed measured running stopped started failed passed holding dropping
    rising customer manager caretaker tenant security engineer contractor supplier office site unit
    system circuit panel cover housing bracket frame pipework ductwork wiring terminal connection
    supply return inlet outlet flow pressure temperature voltage current resistance speed load level
    noise vibration leak fault alarm code reading setting setpoint range limit tolerance capacity
    output efficiency service warranty certificate permit quote invoice visit access key badge gate
    door ladder stairs hatch floor ceiling wall water steam oil air glycol refrigerant condensate
    scale dust debris moisture frost corrosion wear damage spare kit replacement original standard
    optional maximum minimum nominal normal high low upper lower left right front rear main secondary
    internal external indoor outdoor manual automatic continuous temporary permanent safe urgent
    slight severe stable clear dry wet hot cold new old next last first second annual monthly weekly
    today tomorrow morning afternoon overnight Monday Tuesday Wednesday Thursday Friday hours minutes
    again also only still already approximately within between above below behind beside under
    during without against please call sign ask bring wear use keep allow avoid ensure monitor
    confirm arrange recommend complete available required recommended compatible resistant adjustable
    stainless steel aluminium ceramic rubber polymer coating thread flange diameter length width
    weight phase earth neutral insulation protection enclosure controller display firmware schedule
    zone cycle startup shutdown bypass overflow drainage ventilation combustion ignition lockout$$,
    '\s+')::name[] || :'components'::name[] || :'faults'::name[] || :'areas'::name[] AS words
\gset

-- Free text of about 6.5 bytes per word, in which one word in ten is a number or a code.
CREATE FUNCTION pg_temp.draw_text(key bigint, salt int, word_count int) RETURNS text IMMUTABLE
RETURN (SELECT string_agg(CASE pg_temp.draw_integer(key, -word_salt, 20)
                   WHEN 0 THEN pg_temp.draw_integer(key, word_salt, 2000)::text
                   WHEN 1 THEN pg_temp.draw_code(key, word_salt, 5)
                   WHEN 2 THEN pg_temp.draw_item(key, word_salt, :'words') || ','
                   ELSE pg_temp.draw_item(key, word_salt, :'words') END, ' ') || '.'
        FROM (SELECT generate_series(salt * 10000, salt * 10000 + word_count - 1)) AS words (word_salt));

CREATE FUNCTION pg_temp.draw_finding(key bigint, salt int) RETURNS text IMMUTABLE
RETURN pg_temp.draw_item(key, salt * 10000, :'past_actions') || ' '
       || pg_temp.draw_item(key, salt * 10000 + 1, :'faults') || ' '
       || pg_temp.draw_item(key, salt * 10000 + 2, :'components');

CREATE FUNCTION pg_temp.draw_town(key bigint, salt int) RETURNS text IMMUTABLE
RETURN pg_temp.draw_item(key, salt * 10000, :'town_prefixes')
       || pg_temp.draw_item(key, salt * 10000 + 1, :'town_suffixes');

-- One of 20,000 equipment models.
CREATE FUNCTION pg_temp.draw_model(key bigint, salt int) RETURNS text IMMUTABLE
RETURN pg_temp.draw_item(pg_temp.draw_integer(key, salt, 20000), 2, :'manufacturers') || ' '
       || pg_temp.draw_code(pg_temp.draw_integer(key, salt, 20000), 3, 6);

CREATE FUNCTION pg_temp.draw_kind(key bigint) RETURNS job_kind STABLE
RETURN ('{repair,repair,repair,repair,repair,maintenance,maintenance,inspection,inspection,installation}'
        ::job_kind[])[1 + pg_temp.draw_integer(key, 4, 10)];

CREATE FUNCTION pg_temp.draw_outcome(key bigint) RETURNS job_outcome STABLE
RETURN (enum_range(NULL::job_outcome))[greatest(1, pg_temp.draw_integer(key, 5, 20) - 15)];

-- Organisation ---------------------------------------------------------------------------------

\if :is_first_worker
INSERT INTO regions (id, name, time_zone)
SELECT id, pg_temp.draw_town(id, 10) || ' (region ' || id || ')', 'Europe/Dublin'
FROM generate_series(1, :region_count) AS id;

INSERT INTO depots (id, region_id, name, phone)
SELECT id, region_id, pg_temp.draw_town(id, 11) || ' depot', pg_temp.draw_phone(id, 12)
FROM depot_ranges ORDER BY id;

INSERT INTO technicians (id, depot_id, display_name, phone, skills, hourly_cost)
SELECT key, depot.id,
       pg_temp.draw_item(key, 13, :'given_names') || ' ' || pg_temp.draw_item(key, 14, :'family_names'),
       CASE WHEN pg_temp.draw_chance(key, 15, 95) THEN pg_temp.draw_phone(key, 16) END,
       ARRAY(SELECT skill::text FROM unnest(:'skills'::name[]) WITH ORDINALITY AS list (skill, index)
             WHERE index = 1 + key % 6 OR pg_temp.draw_chance(key * 8 + index, 17, 52)),
       28 + pg_temp.draw_integer(key, 18, 3000) / 100.0
FROM depot_ranges AS depot, generate_series(first_id, first_id + size - 1) AS key
ORDER BY key;

-- For load generators. No query of the application reads this schema.
CREATE SCHEMA simulation;
CREATE TABLE simulation.parameters AS SELECT :now AS reference_time;
CREATE TABLE simulation.devices AS
SELECT key - 1 AS device_index, key::bigint AS technician_id, id::int AS depot_id, region_id
FROM depot_ranges, generate_series(first_id, first_id + size - 1) AS key
WHERE pg_temp.is_own_region(region_id)
ORDER BY key;

-- Each shard has its own range of new job numbers and history ids.
SELECT setval(pg_get_serial_sequence(table_name, column_name),
              :history_count + 1024 * (:devices + 1) + :shard_index * 10000000000)
FROM (VALUES ('jobs', 'job_number'), ('service_history', 'id')) AS identities (table_name, column_name);
SELECT format('ALTER TABLE %I ALTER %I SET MAXVALUE %s', table_name, column_name, (:shard_index + 1) * 10000000000 - 1)
FROM (VALUES ('jobs', 'job_number'), ('service_history', 'id')) AS identities (table_name, column_name)
WHERE :shard_count > 1 \gexec
\endif

-- Sites, assets and parts ----------------------------------------------------------------------

\echo sites and assets
INSERT INTO sites (id, region_id, depot_id, latitude, longitude, is_active, name, address, postcode,
                   contact_phone, access_instructions, hazards)
SELECT key, region_id, depot.id,
       (51600000 + pg_temp.draw_integer(depot.id, 20, 3000000) + pg_temp.draw_integer(key, 21, 300000)) / 1e6,
       (-9800000 + pg_temp.draw_integer(depot.id, 22, 3300000) + pg_temp.draw_integer(key, 23, 400000)) / 1e6,
       (key - 1) % :site_count = 0 OR pg_temp.draw_chance(key, 24, 98),
       CASE WHEN pg_temp.draw_chance(key, 25, 50) THEN pg_temp.draw_town(key, 26)
            ELSE pg_temp.draw_item(key, 27, :'family_names') END || ' '
           || CASE WHEN (key - 1) % :site_count = 0 THEN 'General Hospital'
                   ELSE pg_temp.draw_item(key, 28, :'site_kinds') END,
       1 + pg_temp.draw_integer(key, 29, 240) || ' ' || pg_temp.draw_town(key, 30) || ' '
           || pg_temp.draw_item(key, 31, :'street_kinds') || ', ' || pg_temp.draw_town(key / 40, 32),
       pg_temp.draw_code(key / 200, 33, 3) || ' ' || pg_temp.draw_code(key, 34, 4),
       CASE WHEN pg_temp.draw_chance(key, 35, 90) THEN pg_temp.draw_phone(key, 36) END,
       CASE WHEN pg_temp.draw_chance(key, 37, 80) THEN 'Report to the ' || pg_temp.draw_item(key, 38, :'areas')
           || '; ' || pg_temp.draw_text(key, 39, 6 + pg_temp.draw_integer(key, 40, 24)) END,
       CASE WHEN pg_temp.draw_chance(key, 41, 30) THEN ARRAY[pg_temp.draw_item(key, 42, :'hazards')] ELSE '{}' END
FROM pg_temp.list_own_ids(:depot_count::bigint * :site_count) AS key
JOIN depot_ranges AS depot ON depot.id = 1 + (key - 1) / :site_count
WHERE pg_temp.is_own_region(region_id);

INSERT INTO assets (id, site_id, region_id, installed_on, warranty_ends_on, last_serviced_on,
                    is_retired, category, model, serial_number, location, attributes)
SELECT key, pg_temp.get_asset_site(key), region_id,
       CASE WHEN pg_temp.draw_chance(key, 50, 95) THEN :now::date - 400 - pg_temp.draw_integer(key, 51, 6000) END,
       CASE WHEN pg_temp.draw_chance(key, 50, 70) THEN :now::date + 1426 - pg_temp.draw_integer(key, 51, 6000) END,
       CASE WHEN pg_temp.draw_chance(key, 52, 92) THEN :now::date - 1 - pg_temp.draw_integer(key, 53, 399) END,
       pg_temp.draw_chance(key, 54, 2.5), pg_temp.draw_item(key, 55, :'categories'), pg_temp.draw_model(key, 56),
       CASE WHEN pg_temp.draw_chance(key, 57, 96) THEN 'SN-' || pg_temp.draw_code(key, 58, 12) END,
       CASE WHEN pg_temp.draw_chance(key, 59, 90)
            THEN 'Level ' || pg_temp.draw_integer(key, 60, 7) || ', ' || pg_temp.draw_item(key, 61, :'areas') END,
       jsonb_build_object(
           'voltage', ('{24,110,230,400}'::int[])[1 + pg_temp.draw_integer(key, 62, 4)],
           'power_kw', round(pg_temp.draw_integer(key, 63, 5000) / 10.0, 1),
           'batch', pg_temp.draw_code(key, 64, 8),
           pg_temp.draw_item(key, 55, '{flow_l_min,pressure_kpa,speed_rpm,capacity_l,current_ma}'),
           pg_temp.draw_integer(key, 65, 3000),
           'finish', pg_temp.draw_item(key, 66, :'variants'))
FROM pg_temp.list_own_ids(:depot_count::bigint * :asset_count) AS key
JOIN depot_ranges AS depot ON depot.id = 1 + (key - 1) / :asset_count
WHERE pg_temp.is_own_region(region_id);

\echo parts and stock
INSERT INTO parts (id, superseded_by_id, is_discontinued, sku, name, manufacturer, unit, list_price,
                   supplier_cost, compatible_models, description, specification)
SELECT key, CASE WHEN pg_temp.draw_chance(key, 70, 3) THEN 1 + pg_temp.draw_integer(key, 71, :part_count) END,
       pg_temp.draw_chance(key, 70, 6), pg_temp.draw_code(key, 72, 3) || '-' || lpad(key::text, 7, '0'),
       initcap(pg_temp.draw_item(key, 73, :'components')) || ', ' || pg_temp.draw_item(key, 74, :'variants')
           || ', ' || 4 + pg_temp.draw_integer(key, 75, 400) || ' mm',
       pg_temp.draw_item(key, 76, :'manufacturers'),
       pg_temp.draw_item(key, 77, '{each,each,each,each,each,each,each,metre,litre,kilogram}'),
       (50 + pg_temp.draw_integer(key, 78, 60000)) / 100.0,
       (50 + pg_temp.draw_integer(key, 78, 60000)) * (45 + pg_temp.draw_integer(key, 79, 35)) / 10000.0,
       ARRAY(SELECT pg_temp.draw_model(key * 16 + index, 80)
             FROM generate_series(0, pg_temp.draw_integer(key, 81, 11)) AS index),
       pg_temp.draw_text(key, 82, CASE WHEN pg_temp.draw_chance(key, 83, 0.1)
           THEN 1500 + pg_temp.draw_integer(key, 84, 2500) ELSE 40 + pg_temp.draw_integer(key, 84, 50) END),
       jsonb_build_object(
           'weight_g', 5 + pg_temp.draw_integer(key, 85, 20000),
           'dimensions_mm', jsonb_build_array(pg_temp.draw_integer(key, 86, 600),
               pg_temp.draw_integer(key, 87, 400), pg_temp.draw_integer(key, 88, 200)),
           'temperature_max_c', 40 + 5 * pg_temp.draw_integer(key, 89, 40),
           'material', pg_temp.draw_item(key, 90, :'variants'),
           'barcode', '20' || lpad(pg_temp.draw_integer(key, 91, 2000000000)::text, 11, '0'),
           'approval', 'TA ' || pg_temp.draw_code(key, 92, 8),
           'handling', pg_temp.draw_text(key, 93, 8))
FROM pg_temp.list_own_ids(:part_count) AS key;

INSERT INTO depot_stock (depot_id, part_id, last_counted_at, quantity_on_hand, reorder_level, bin_code)
SELECT depot.id, pg_temp.get_stocked_part(depot.id::int, (key % 4000)::int),
       CASE WHEN pg_temp.draw_chance(key, 100, 95)
            THEN :now - pg_temp.draw_integer(key, 101, 114 * 86400) * interval '1 s' END,
       CASE WHEN pg_temp.draw_chance(key, 102, 4) THEN pg_temp.draw_integer(key, 103, 6) - 1
            ELSE 5 + pg_temp.draw_integer(key, 104, 16) + pg_temp.draw_integer(key, 103, 80) END,
       5 + pg_temp.draw_integer(key, 104, 16),
       CASE WHEN pg_temp.draw_chance(key, 105, 97)
            THEN chr(65 + pg_temp.draw_integer(key, 106, 26)) || '-' || 100 + pg_temp.draw_integer(key, 107, 900) END
FROM pg_temp.list_own_ids(:depot_count::bigint * 4000) AS key
JOIN depot_ranges AS depot ON depot.id = 1 + (key - 1) / 4000
WHERE pg_temp.is_own_region(region_id);

-- Jobs -----------------------------------------------------------------------------------------

-- A job's key is 1024 * technician + number. Numbers from 0 are open (lognormal count, mean 60, at
-- most 300), from 300 closed (newest first), and from 600 unassigned in the technician's depot.
-- Sorting by creation time spreads a technician's rows over the heap, as in a live database.
\echo jobs
CREATE TEMPORARY TABLE seed_jobs AS
SELECT key, number, pg_temp.draw_uuid(key, 110) AS id, owner_id, depot_id, region_id, asset_id,
       pg_temp.draw_kind(key) AS kind, status, status = 'closed' AS is_closed,
       CASE WHEN status <> 'unassigned' THEN owner_id END AS technician_id,
       CASE WHEN status IN ('in_progress', 'on_hold', 'closed') THEN work_time END AS started_at,
       work_time,
       least(work_time, :now) - (3600 + pg_temp.draw_integer(key, 111, 14 * 86400)) * interval '1 s' AS created_at
FROM (SELECT owner_id, depot.id::int AS depot_id, region_id,
             least(300, round(exp(3.97 + 0.5 * sqrt(-2 * ln((1 + pg_temp.draw_integer(owner_id, 112, 100000)) / 1e5::float8))
                                            * cosd(pg_temp.draw_integer(owner_id, 113, 360)))))::int AS open_count
      FROM pg_temp.list_own_ids(:devices) AS owner_id
      JOIN depot_ranges AS depot ON owner_id BETWEEN first_id AND first_id + size - 1
      WHERE pg_temp.is_own_region(region_id)) AS owners,
     LATERAL (SELECT generate_series(0, open_count - 1)
              UNION ALL SELECT generate_series(300, 299 + :closed_job_count)
              UNION ALL SELECT generate_series(600, 609)) AS numbers (number),
     LATERAL (SELECT owner_id * 1024 + number AS key) AS keys,
     LATERAL (SELECT (depot_id - 1)::bigint * :asset_count + 1 + pg_temp.draw_integer(key, 114, :asset_count) AS asset_id,
                     CASE WHEN number >= 600 THEN 'unassigned' WHEN number >= 300 THEN 'closed'
                          WHEN number = 0 THEN 'in_progress' WHEN number IN (2, 3) THEN 'on_hold'
                          ELSE 'assigned' END::job_status AS status,
                     :now + interval '1 min' * CASE
                         WHEN number < 2 THEN number * 240 - 60 - pg_temp.draw_integer(key, 115, 120)
                         WHEN number < 4 THEN -1440 - pg_temp.draw_integer(key, 115, 2880)
                         WHEN number BETWEEN 300 AND 599
                             THEN -420 - (number - 300) * 460 - pg_temp.draw_integer(key, 115, 220)
                         ELSE 15 * pg_temp.draw_integer(key, 115, 30 * 96) - 1440 END AS work_time) AS details
ORDER BY created_at;
ANALYZE seed_jobs;

INSERT INTO jobs (id, job_number, site_id, asset_id, technician_id, created_by_id, parent_job_id,
                  scheduled_start, due_at, started_at, closed_at, created_at, updated_at, region_id,
                  depot_id, status, kind, outcome, priority, title, hold_reason, resolution, required_skills)
OVERRIDING SYSTEM VALUE
SELECT id, :history_count + key, pg_temp.get_asset_site(asset_id),
       CASE WHEN number = 0 OR pg_temp.draw_chance(key, 120, 88) THEN asset_id END, technician_id,
       CASE WHEN number % 23 = 4 THEN owner_id END,
       CASE WHEN number % 23 = 4 THEN pg_temp.draw_uuid(owner_id * 1024 + 299 + :closed_job_count, 110) END,
       CASE WHEN number < 2 OR (status IN ('assigned', 'closed') AND pg_temp.draw_chance(key, 121, 90)) THEN work_time END,
       CASE WHEN number < 4 OR pg_temp.draw_chance(key, 122, 90)
            THEN work_time + (pg_temp.draw_integer(key, 123, 24) - 1) * interval '1 h' END,
       started_at, CASE WHEN is_closed THEN work_time + interval '3 h' END, created_at,
       CASE WHEN is_closed THEN work_time + interval '3 h' ELSE coalesce(started_at, created_at) END,
       region_id, depot_id, status, kind, CASE WHEN is_closed THEN pg_temp.draw_outcome(key) END,
       ('{1,2,2,2,3,3,3,3,3,3,3,4,4,4,5,5}'::int[])[1 + pg_temp.draw_integer(key, 124, 16)],
       CASE kind WHEN 'repair' THEN initcap(pg_temp.draw_item(key, 125, :'faults'))
                 WHEN 'maintenance' THEN 'Service' WHEN 'inspection' THEN 'Inspect' ELSE 'Install' END
           || ' ' || pg_temp.draw_item(key, 126, :'components') || ' on '
           || pg_temp.draw_item(asset_id, 55, :'categories') || ', ' || pg_temp.draw_item(asset_id, 61, :'areas'),
       CASE WHEN status = 'on_hold' THEN 'Waiting for a ' || pg_temp.draw_item(key, 126, :'components') END,
       CASE WHEN is_closed THEN pg_temp.draw_finding(key, 127) || '; '
                                || pg_temp.draw_text(key, 128, 1 + pg_temp.draw_integer(key, 129, 6)) END,
       CASE WHEN pg_temp.draw_chance(key, 130, 20) THEN '{}'
            ELSE ARRAY[pg_temp.draw_item(key, 131, :'skills')] END
FROM seed_jobs;

\echo tasks, notes, part usage and time entries
INSERT INTO job_tasks (id, job_id, completed_at, completed_by_id, step_number, is_required, label, reading)
SELECT pg_temp.draw_uuid(task_key, 140), id,
       CASE WHEN is_complete THEN started_at + step * interval '4 min' END,
       CASE WHEN is_complete THEN technician_id END, step,
       step = task_count OR pg_temp.draw_chance(task_key, 141, 85),
       pg_temp.draw_item(task_key, 142, :'actions') || ' ' || pg_temp.draw_item(task_key, 143, :'components'),
       CASE WHEN is_complete AND pg_temp.draw_chance(task_key, 144, 30)
            THEN pg_temp.draw_integer(task_key, 145, 400000) / 1000.0 END
FROM seed_jobs,
     LATERAL (SELECT CASE WHEN kind = 'maintenance' THEN 12 ELSE 1 + pg_temp.draw_integer(key, 146, 3) END) AS counts (task_count),
     generate_series(1, task_count) AS step,
     LATERAL (SELECT key * 16 + step AS task_key,
                     is_closed OR (started_at IS NOT NULL AND step <= task_count / 2) AS is_complete) AS tasks;

INSERT INTO notes (id, job_id, author_id, created_at, edited_at, revision, is_customer_visible, body, photo_keys)
SELECT pg_temp.draw_uuid(key, 150), id,
       CASE WHEN started_at IS NOT NULL OR pg_temp.draw_chance(key, 151, 60) THEN owner_id END,
       coalesce(started_at, created_at) + interval '20 min',
       CASE WHEN pg_temp.draw_chance(key, 152, 10) THEN coalesce(started_at, created_at) + interval '45 min' END,
       CASE WHEN pg_temp.draw_chance(key, 152, 10) THEN 2 ELSE 1 END, pg_temp.draw_chance(key, 153, 25),
       pg_temp.draw_finding(key, 154) || '; ' || pg_temp.draw_text(key, 155, 2 + pg_temp.draw_integer(key, 156, 20)),
       CASE WHEN pg_temp.draw_chance(key, 157, 20) THEN ARRAY['photos/' || pg_temp.draw_uuid(key, 158) || '.jpg'] ELSE '{}' END
FROM seed_jobs;

INSERT INTO part_usage (id, job_id, part_id, technician_id, used_at, depot_id, quantity, unit_price)
SELECT pg_temp.draw_uuid(key * 4 + index, 160), id, part_id, technician_id,
       coalesce(started_at, created_at) + index * interval '25 min', depot_id,
       1 + pg_temp.draw_integer(key * 4 + index, 161, 4), (50 + pg_temp.draw_integer(part_id, 78, 60000)) / 100.0
FROM seed_jobs,
     generate_series(1, (started_at IS NOT NULL)::int
                        + pg_temp.draw_chance(key, 162, CASE WHEN is_closed THEN 20 ELSE 12 END)::int) AS index,
     LATERAL (SELECT pg_temp.get_stocked_part(depot_id, pg_temp.draw_integer(key * 4 + index, 163, 4000))) AS part (part_id)
WHERE technician_id IS NOT NULL;

INSERT INTO time_entries (id, job_id, technician_id, started_at, ended_at, activity)
SELECT pg_temp.draw_uuid(key * 4 + index, 170), id, technician_id, started_at + (index - 2) * interval '1 h',
       started_at + (index - 2) * interval '1 h' + (600 + pg_temp.draw_integer(key * 4 + index, 171, 3000)) * interval '1 s',
       ('{travel,work,waiting}'::text[])[index]
FROM seed_jobs, generate_series(1, 2 + (is_closed AND pg_temp.draw_chance(key, 172, 48))::int) AS index
WHERE started_at IS NOT NULL;

-- Four years of history. Ids are in date order, and the regions are interleaved.
\echo service history
INSERT INTO service_history (id, asset_id, job_number, technician_id, region_id, serviced_on, kind,
                             outcome, summary)
OVERRIDING SYSTEM VALUE
SELECT key, (depot.id - 1)::bigint * :asset_count + 1 + pg_temp.draw_integer(key, 180, :asset_count), key,
       first_id + pg_temp.draw_integer(key, 181, size), region_id,
       :now::date - 1461 + ((key - 1) * 1461 / :history_count)::int,
       pg_temp.draw_kind(key), pg_temp.draw_outcome(key),
       CASE WHEN pg_temp.draw_chance(key, 182, 90)
            THEN pg_temp.draw_finding(key, 183) || ', ' || pg_temp.draw_item(key, 184, :'words') END
FROM pg_temp.list_own_ids(:history_count) AS key
JOIN depot_ranges AS depot ON depot.id = 1 + pg_temp.draw_integer(key, 185, :depot_count)
WHERE pg_temp.is_own_region(region_id);
