-- Reads the rows that a mutation writes. A target is a JSON object with the name of its `table`, the
-- text of each column of its `key`, and the `statement` that names it, if one does.

CREATE OR REPLACE FUNCTION muster.list_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
LANGUAGE sql STABLE AS $$
    SELECT coalesce(jsonb_agg(
        jsonb_build_object('table', statement -> 'table', 'key', key, 'statement', statement - 'uses')
        ORDER BY number), '[]')
    FROM muster.mutations, ROWS FROM (jsonb_array_elements(statements), jsonb_array_elements(keys))
         WITH ORDINALITY AS s (statement, key, number)
    WHERE id = mutation_id AND key <> '{}'
$$;

-- The condition that each column in `columns` has its value.
CREATE OR REPLACE FUNCTION muster.format_condition(columns jsonb) RETURNS text LANGUAGE sql IMMUTABLE
RETURN (SELECT coalesce(string_agg(format('%I = %L', key, value), ' AND '), 'true') FROM jsonb_each_text(columns));

CREATE OR REPLACE FUNCTION muster.get_row_id(root regclass, columns jsonb, OUT row_id bytea)
LANGUAGE plpgsql SET timezone = 'UTC' SET extra_float_digits = 1 SET intervalstyle = 'postgres' AS $$
BEGIN
    -- The column's type gives each key one text.
    EXECUTE (SELECT format('SELECT sha256(convert_to(concat(%L, jsonb_build_array(%s)), ''UTF8''))',
                           (pg_identify_object('pg_class'::regclass, root, 0)).identity,
                           string_agg(format('%L::%s', value, format_type(atttypid, atttypmod)), ', ' ORDER BY key))
             FROM jsonb_each_text(columns) JOIN pg_attribute ON attrelid = root AND attname = key::name)
    INTO row_id;
END $$;

CREATE OR REPLACE FUNCTION muster.hash_values(content jsonb) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(name, hashtextextended(value::text COLLATE "C", 0)) FROM jsonb_each(content) AS c (name, value));
END $$;

-- Everything but `row_id` is NULL if the row does not exist. `version` changes with each update.
CREATE OR REPLACE FUNCTION muster.read_target(
    target jsonb, needs_lock boolean, OUT row_id bytea, OUT content jsonb, OUT value_hashes jsonb,
    OUT row_xid xid, OUT table_id oid, OUT version text)
LANGUAGE plpgsql SET timezone = 'UTC' SET extra_float_digits = 1 SET intervalstyle = 'postgres' AS $$
DECLARE
    root regclass := target ->> 'table';
BEGIN
    row_id := muster.get_row_id(root, target -> 'key');
    EXECUTE format('SELECT to_jsonb(target.*), xmin, tableoid, concat(tableoid, ctid) FROM %s AS target WHERE %s %s',
                   root, muster.format_condition(target -> 'key'),
                   CASE WHEN needs_lock AND target -> 'statement' -> 'needs_lock' IS DISTINCT FROM 'false'
                        THEN 'FOR NO KEY UPDATE' END)
    INTO content, row_xid, table_id, version;
    value_hashes := muster.hash_values(content);
END $$;

-- Per table, its file, the number of rows that this session has updated or deleted in it, and that of its inserts.
CREATE OR REPLACE FUNCTION muster.read_table_counters(table_ids oid[]) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(oid, ARRAY[
                relfilenode::bigint, pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid),
                pg_stat_get_xact_tuples_inserted(oid)]) FROM pg_class WHERE oid = ANY (table_ids));
END $$;

CREATE OR REPLACE FUNCTION muster.read_change_counters() RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE configuration_limit_exceeded USING MESSAGE = 'a replay needs track_counts = on';
    END IF;
    RETURN muster.read_table_counters(ARRAY(
        SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace));
END $$;

-- Per table, the updates and deletes since `old_counters` beyond those that `targets` are known to
-- have had. They come from triggers, cascades, functions and statements without a key.
CREATE OR REPLACE FUNCTION muster.count_other_changes(old_counters jsonb, targets jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    counters jsonb := muster.read_table_counters(ARRAY(SELECT jsonb_object_keys(old_counters))::oid[]);
BEGIN
    IF EXISTS (SELECT FROM jsonb_each(old_counters) WHERE value -> 0 IS DISTINCT FROM counters -> key -> 0) THEN
        RAISE 'the database lost this write in a restore, and applying it again would empty or rewrite a table'
        USING ERRCODE = 'MU003';
    END IF;
    RETURN (
        SELECT coalesce(jsonb_object_agg(table_id, row_count), '{}') FROM (
            SELECT table_id, sum(row_count) AS row_count FROM (
                SELECT key, (counters -> key -> 1)::bigint - (value -> 1)::bigint FROM jsonb_each(old_counters)
                UNION ALL
                SELECT coalesce(old ->> 'table_id', new ->> 'table_id'), -greatest(
                    count(*) FILTER (WHERE statement ->> 'action' <> 'Insert' AND statement -> 'is_required' = 'true'),
                    (old -> 'version' NOT IN ('null', new -> 'version'))::integer)
                FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb, statement jsonb) GROUP BY old, new
            ) AS changes (table_id, row_count) GROUP BY table_id) AS sums
        WHERE row_count > 0);
END $$;

-- Per table, the inserts since `old_counters` beyond those of `targets`.
CREATE OR REPLACE FUNCTION muster.count_other_inserts(old_counters jsonb, targets jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT jsonb_object_agg(key, row_count) FROM (
            SELECT key, (value -> 2)::bigint - (old_counters -> key -> 2)::bigint - (
                SELECT count(DISTINCT new) FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb)
                WHERE old -> 'version' = 'null' AND new ->> 'table_id' = key) AS row_count
            FROM jsonb_each(muster.read_table_counters(ARRAY(SELECT jsonb_object_keys(old_counters))::oid[]))
            WHERE value -> 2 <> old_counters -> key -> 2 OFFSET 0) AS own
        WHERE row_count > 0);
END $$;

-- A search is a JSON object with a `table` and the values of some of its `columns`. These find the
-- rows of the tables in `counts` that a foreign key links to a row of `table_id`, in either direction.
CREATE OR REPLACE FUNCTION muster.list_linked_searches(table_id regclass, content jsonb, counts jsonb)
RETURNS jsonb[] LANGUAGE sql STABLE RETURN ARRAY(
    SELECT jsonb_build_object('table', other_id, 'columns', jsonb_object_agg(other.attname, content -> own.attname))
    FROM pg_constraint AS c,
         LATERAL (VALUES (conrelid, conkey, confrelid, confkey), (confrelid, confkey, conrelid, conkey))
             AS link (own_id, own_numbers, other_id, other_numbers),
         unnest(own_numbers, other_numbers) AS pair (own_number, other_number),
         pg_attribute AS own, pg_attribute AS other
    WHERE contype = 'f' AND own_id = table_id AND counts ? other_id::text AND content <> 'null'
      AND (own.attrelid, own.attnum, other.attrelid, other.attnum) = (own_id, own_number, other_id, other_number)
    GROUP BY c.oid, other_id, other_numbers);

-- The rows of `search` that this transaction may have changed since the caller's snapshot: their xmax
-- is a transaction that the snapshot may not include, or a recent MultiXact. A row without a primary
-- key is identified by its location, so its update counts as a deletion.
CREATE OR REPLACE FUNCTION muster.list_candidates(search jsonb) RETURNS TABLE (target jsonb, content jsonb, version text)
LANGUAGE plpgsql STABLE SET extra_float_digits = 1 AS $$
DECLARE
    table_id regclass := (search ->> 'table')::oid;
BEGIN
    RETURN QUERY EXECUTE format(
        'SELECT jsonb_build_object(''table'', %L, ''key'', jsonb_build_object(%s), ''row_xid'', xmin), to_jsonb(t.*), concat(tableoid, ctid)
         FROM %s AS t WHERE tableoid = %s AND %s AND %s AND xmax <> 0 AND (age(xmax) <= $1 OR mxid_age(xmax) BETWEEN 1 AND 100000)',
        coalesce(pg_partition_root(table_id), table_id),
        coalesce((SELECT string_agg(format('%L, t.%1$I::text', attname), ', ')
                  FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                  WHERE conrelid = coalesce(pg_partition_root(table_id), table_id) AND contype = 'p'),
                 '''tableoid'', tableoid, ''ctid'', ctid'),
        -- The privileges on a partitioned table do not cover a direct read of its partition.
        coalesce(pg_partition_root(table_id)::text, 'ONLY ' || table_id), table_id::oid,
        coalesce(pg_get_partition_constraintdef(table_id), 'true'), muster.format_condition(search -> 'columns'))
    USING age(pg_snapshot_xmin(pg_current_snapshot())::xid);
END $$;

-- A visible row whose transaction is still running is this transaction's. `row_xid` must be recent.
CREATE OR REPLACE FUNCTION muster.is_own_version(row_xid xid) RETURNS boolean LANGUAGE sql STRICT
RETURN pg_xact_status((pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - age(row_xid))::text::xid8)
    = 'in progress';

-- Adds the rows that the `counts` of an attempt stand for as `found`, with their `old` states, and subtracts them.
-- It runs the attempt's `searches`,
-- follows foreign keys from the changed rows, and then scans the tables whose counts remain, up to `scan_size_max` bytes each.
-- Being STABLE, it reads the rows as they were before the attempt, while muster.read_target reads the present ones.
CREATE OR REPLACE FUNCTION muster.find_other_changes(attempt jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    counts jsonb := attempt -> 'counts';
    versions text[] := ARRAY(SELECT value #>> '{old,version}' FROM jsonb_array_elements(attempt -> 'targets'));
    -- A stack, so the scans run last.
    searches jsonb[] := ARRAY(SELECT jsonb_build_object('table', key) FROM jsonb_each(counts)
                              WHERE (pg_relation_size(key::oid) > (attempt ->> 'scan_size_max')::bigint) IS NOT TRUE);
    search_count integer;
    search jsonb;
    searched_id text;
    candidate record;
    present record;
    changed jsonb[] := '{}';
BEGIN
    searches := searches || ARRAY(
        SELECT DISTINCT unnest(muster.list_linked_searches((own ->> 'table')::regclass, own -> state -> 'content', counts))
        FROM jsonb_array_elements(attempt -> 'targets') AS own, unnest('{old,new}'::text[]) AS state
        WHERE counts <> '{}') || ARRAY(SELECT jsonb_array_elements(attempt -> 'searches'));
    search_count := cardinality(searches);
    WHILE search_count > 0 LOOP
        searched_id := searches[search_count] ->> 'table';
        search_count := search_count - 1;
        CONTINUE WHEN NOT counts ? searched_id;
        FOR candidate IN SELECT * FROM muster.list_candidates(searches[search_count + 1]) LOOP
            CONTINUE WHEN candidate.version = ANY (versions);
            present := muster.read_target(candidate.target, false);
            CONTINUE WHEN present.version = candidate.version;
            CONTINUE WHEN NOT muster.is_own_version(present.row_xid);
            changed := changed || (candidate.target - 'row_xid' || jsonb_build_object('old', jsonb_build_object(
                'row_id', present.row_id, 'content', candidate.content, 'value_hashes', muster.hash_values(candidate.content),
                'row_xid', candidate.target -> 'row_xid', 'table_id', searched_id, 'version', candidate.version)));
            versions := versions || candidate.version;
            counts := jsonb_strip_nulls(
                counts || jsonb_build_object(searched_id, nullif((counts -> searched_id)::bigint - 1, 0)));
            FOREACH search IN ARRAY
                muster.list_linked_searches((candidate.target ->> 'table')::regclass, candidate.content, counts)
            LOOP
                search_count := search_count + 1;
                searches[search_count] := search;
            END LOOP;
            EXIT WHEN NOT counts ? searched_id;
        END LOOP;
    END LOOP;
    RETURN attempt || jsonb_build_object('counts', counts, 'found', coalesce(attempt -> 'found', '[]') || to_jsonb(changed));
END $$;

