-- After a restore, another writer can give a row the version number of a lost edit. So a write that was pending
-- may match a version only if the backup, a replay or an earlier write of its own device has put it there.

-- The statements, and the other relations that their guards read.
CREATE OR REPLACE FUNCTION muster.list_guarded_relations(statements jsonb) RETURNS TABLE (table_id oid, relation jsonb) LANGUAGE sql STABLE AS $$
    SELECT to_regclass(own ->> 'table'), own FROM jsonb_array_elements(statements) AS statement,
        LATERAL (SELECT statement UNION ALL SELECT jsonb_array_elements(statement -> 'guarded_relations')) AS relations (own)
$$;

CREATE OR REPLACE FUNCTION muster.is_version_name(name text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN name ~* 'version|revision|(^|_)rev($|_)';

-- Whether a guard takes column `name` of `relation` for a version. Only a name tells a bound on a version from one on a quantity.
CREATE OR REPLACE FUNCTION muster.is_guarded_version(relation jsonb, name text, is_incremented boolean) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN muster.is_version_name(name) THEN relation -> 'compared' ? name ELSE is_incremented AND relation -> 'equated' ? name END
$$;

-- By the id of each table, the integer columns that some guard takes for a version.
CREATE OR REPLACE FUNCTION muster.list_version_columns() RETURNS jsonb LANGUAGE sql STABLE SET jit = off AS $$
    WITH others AS MATERIALIZED (
        SELECT own.* FROM muster.mutations, muster.list_guarded_relations(statements) AS own JOIN pg_class AS c ON c.oid = table_id
        WHERE relkind IN ('r', 'p')),
    calls AS MATERIALIZED (
        SELECT code, muster.filter_by_schema(muster.list_named_relations(code, '{r, p}'), code) AS table_ids FROM muster.append_called_code((
            SELECT string_agg(DISTINCT own ->> 'sql', ' ') FROM muster.mutations, jsonb_array_elements(statements) AS own
            WHERE own ->> 'action' = 'Call')) AS code WHERE code IS NOT NULL),
    columns AS (
        SELECT DISTINCT table_id, attname FROM others JOIN pg_attribute AS own ON attrelid = table_id
        WHERE attnum > 0 AND CASE WHEN relation -> 'compared' ? attname THEN muster.get_integer_limit(own) END IS NOT NULL
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype IN ('p', 'f') AND attnum = ANY (conkey))
          AND muster.is_guarded_version(relation, attname, EXISTS (SELECT FROM others WHERE table_id = attrelid AND relation -> 'incremented' ? attname))
        -- Only its name shows that a function may take a column for a version.
        UNION SELECT attrelid, attname FROM calls JOIN pg_attribute AS own ON attrelid = ANY (table_ids)
        WHERE attnum > 0 AND CASE WHEN muster.is_version_name(attname) THEN muster.has_word(code, attname) AND muster.get_integer_limit(own) IS NOT NULL END
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype IN ('p', 'f') AND attnum = ANY (conkey)))
    SELECT coalesce(jsonb_object_agg(table_id, names), '{}') FROM (SELECT table_id, jsonb_agg(attname) AS names FROM columns GROUP BY 1) AS own
$$;

CREATE OR REPLACE FUNCTION muster.format_equalities(relation jsonb, arguments text[]) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT muster.format_condition(muster.create_key(jsonb_build_object('key', relation -> 'exact_equalities'), arguments))
$$;

-- The key of the row of `relation`. If the arguments do not give that, those of the rows that meet its equalities and
-- joins, provided that an equality is on `version_names`.
CREATE OR REPLACE FUNCTION muster.list_primary_keys(relation jsonb, arguments text[], version_names jsonb)
RETURNS SETOF jsonb LANGUAGE plpgsql STRICT AS $$
DECLARE
    own_key jsonb := muster.create_key(relation, arguments);
    version_name name := (SELECT min(name) FROM jsonb_array_elements_text(version_names) AS name WHERE relation -> 'exact_equalities' ? name);
BEGIN
    IF own_key <> '{}' AND own_key = jsonb_strip_nulls(own_key) THEN
        RETURN NEXT own_key;
    ELSIF version_name IS NOT NULL THEN
        RETURN QUERY SELECT primary_key FROM muster.list_key_rows((relation ->> 'table')::regclass, version_name, concat(
            muster.format_equalities(relation, arguments),
            (SELECT string_agg(format(' AND %I IN (SELECT %I FROM %s WHERE %s)', own ->> 'column', own ->> 'other_column',
                                      own ->> 'table', muster.format_equalities(own, arguments)), '')
             FROM jsonb_array_elements(relation -> 'joins') AS own WHERE to_regclass(own ->> 'table') IS NOT NULL))) WHERE primary_key <> '{}';
    END IF;
EXCEPTION WHEN undefined_column OR undefined_function OR data_exception THEN
    NULL;  -- The outline took another relation's column for this one's, or no row can have the value.
END $$;

-- Runs after a replay. If a lost edit is missing, a number that the replay has changed in `targets` differs from its
-- first result, unless the guard has equated the old value with an argument, or the new value is an argument.
CREATE OR REPLACE FUNCTION muster.record_unguarded_changes(mutation_id bigint, arguments text[], targets jsonb, device uuid)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE muster.replayed_assignments SET unguarded_at_us = muster.get_microseconds(clock_timestamp())
    FROM jsonb_to_recordset(targets) AS target ("table" text, old jsonb, new jsonb)
    WHERE (row_id, device_id) = ((target.old ->> 'row_id')::bytea, device)
      AND jsonb_typeof(target.new -> 'content' -> column_name) = 'number'
      AND target.old -> 'content' -> column_name <> target.new -> 'content' -> column_name AND NOT EXISTS (
        SELECT FROM muster.mutations, muster.list_guarded_relations(statements),
             jsonb_path_query(statements, '$[*].names.parameter_uses[*]') AS usage
        WHERE id = mutation_id AND (usage ->> 'column' = column_name) IS NOT FALSE AND CASE arguments[(usage -> 'number')::integer]
            WHEN target.old -> 'content' ->> column_name THEN CASE relation ->> 'action'
                WHEN 'Call' THEN muster.may_guard_version(jsonb_build_array(relation), NULL, column_name)
                ELSE table_id = to_regclass(target.table) AND relation -> 'equated' ? column_name END
            WHEN target.new -> 'content' ->> column_name THEN table_id = to_regclass(target.table)
                AND (relation -> 'equated' ? column_name
                     OR usage ->> 'column' = column_name AND NOT is_increment AND relation -> 'updated' ? column_name) END);
END $$;

-- For each of the version columns `names`, returns `target` with that `name`, and with whether the value
-- in its `old` state `is_known` to be the one that `device` means by that number.
CREATE OR REPLACE FUNCTION muster.classify_versions(target jsonb, names jsonb, known_at_us bigint, device uuid)
RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE
    backup_id CONSTANT uuid := '00000000-0000-0000-0000-000000000000';
    own record;
BEGIN
    FOR own IN
        SELECT name, row_id, row_xid, value_hashes -> name AS hash, muster.find_version_time(row_xid, table_id) AS written_by_us
        FROM jsonb_to_record(target -> 'old') AS state (row_id bytea, row_xid xid, value_hashes jsonb, table_id oid),
             jsonb_array_elements_text(names) AS name
    LOOP
        IF own.written_by_us <= known_at_us THEN
            INSERT INTO muster.backlog_versions VALUES (own.row_id, own.name, backup_id, own.hash, own.written_by_us)
            ON CONFLICT (row_id, column_name, device_id) DO UPDATE SET value_hash = own.hash, written_by_us = own.written_by_us;
        END IF;
        RETURN NEXT target || jsonb_build_object('name', own.name, 'is_known', own.row_xid IS NULL OR EXISTS (
            SELECT FROM muster.backlog_versions WHERE (row_id, column_name, value_hash) = (own.row_id, own.name, own.hash)
            AND device_id IN (device, backup_id) AND written_by_us <= known_at_us
            UNION ALL SELECT FROM muster.replayed_rows
            WHERE row_id = own.row_id AND value_hashes -> own.name = own.hash AND known_at_us BETWEEN written_by_us AND recorded_at_us
            AND NOT EXISTS (SELECT FROM muster.replayed_assignments WHERE (row_id, column_name) = (own.row_id, own.name)
                            AND device_id <> device AND unguarded_at_us > known_at_us)
            -- A replay's function or trigger has inserted the row.
            UNION ALL SELECT FROM muster.replayed_transactions WHERE id = (SELECT muster.extend_xid(own.row_xid)) AND xmin = own_xid
            AND NOT EXISTS (SELECT FROM muster.replayed_rows WHERE row_id = own.row_id)
            UNION ALL SELECT FROM muster.backlog_transactions WHERE device_id = device AND id = own.row_xid::text::bigint AND xmin = own_xid
            AND NOT EXISTS (SELECT FROM muster.backlog_versions
                            WHERE (row_id, column_name, device_id) = (own.row_id, own.name, device) AND written_by_us > known_at_us)));
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION muster.get_root_id(table_id oid) RETURNS oid LANGUAGE sql STABLE
RETURN coalesce(pg_partition_root(table_id)::oid, table_id);

-- Whether `statements` may compare the version `name` of the rows of `table_id` that they change. A function may
-- if it uses the column other than to increment, insert or return it.
CREATE OR REPLACE FUNCTION muster.may_guard_version(statements jsonb, table_id oid, name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM jsonb_array_elements(statements) AS own WHERE CASE own ->> 'action'
        WHEN 'Call' THEN muster.has_word(
            regexp_replace(regexp_replace(muster.append_called_code(own ->> 'sql'), '\mreturning\M[^;)]*|\minsert\s+into\M[^;(]*\([^()]*\)', '', 'gi'),
                           '\m(\w+)\s*=\s*(coalesce\s*\(\s*)?(\w+\.)?\1(\s*,\s*0\s*\))?\s*\+\s*1\M', '', 'gi'), name)
        ELSE to_regclass(own ->> 'table') = table_id AND muster.is_guarded_version(own, name, true) END);
END $$;

-- Runs a pending write, and returns its `no_row_reason` and the input of muster.find_other_changes for the tables of
-- `version_columns`. The search omits a table with too many changed rows, and one that the role cannot read.
CREATE OR REPLACE FUNCTION muster.attempt_pending_write(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid, targets jsonb, version_columns jsonb)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    row_count_max CONSTANT integer := 100;
    scan_size_max CONSTANT bigint := 8 << 20;
    guard_scan_size_max CONSTANT bigint := 128 << 20;
    statements jsonb := (SELECT own.statements FROM muster.mutations AS own WHERE id = mutation_id);
    old_counters jsonb;
    no_row_reason text;
    counts jsonb;
    needs_guarded_row boolean;
BEGIN
    IF version_columns <> '{}' AND current_setting('track_counts')::boolean THEN
        old_counters := muster.read_table_counters(ARRAY(
            SELECT coalesce(relid::oid, id::oid) FROM jsonb_object_keys(version_columns) AS id LEFT JOIN pg_partition_tree(id::oid) ON true));
    END IF;
    no_row_reason := muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device);
    IF no_row_reason IS NOT NULL OR old_counters IS NULL THEN
        RETURN jsonb_build_object('no_row_reason', no_row_reason, 'counts', '{}'::jsonb);
    END IF;
    targets := to_jsonb(ARRAY(
        SELECT target || jsonb_build_object('new', muster.read_target(target, false)) FROM jsonb_array_elements(targets) AS target));
    counts := muster.count_other_changes(old_counters, targets);
    -- No target is the row that the write's own guard has matched.
    needs_guarded_row := EXISTS (
        SELECT FROM jsonb_object_keys(counts) AS id, muster.get_root_id(id::oid) AS root, jsonb_array_elements_text(version_columns -> root::text) AS name
        WHERE muster.may_guard_version(statements, root, name) AND NOT EXISTS (
            SELECT FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb, is_guarded boolean)
            WHERE is_guarded AND old ->> 'table_id' = id AND old -> 'version' <> new -> 'version'));
    RETURN (
        WITH tables AS (
            SELECT key, value, root, value::bigint <= row_count_max AND has_table_privilege(root, 'SELECT') AND NOT row_security_active(root) AS is_searched
            FROM jsonb_each(counts), muster.get_root_id(key::oid) AS root)
        SELECT jsonb_build_object(
            'targets', targets, 'counts', coalesce(jsonb_object_agg(key, value) FILTER (WHERE is_searched), '{}'),
            'needs_guarded_row', needs_guarded_row, 'scan_size_max', CASE WHEN needs_guarded_row THEN guard_scan_size_max ELSE scan_size_max END,
            'insert_counts', muster.count_other_inserts(old_counters, targets),
            'searches', ARRAY(
                SELECT jsonb_build_object('table', key, 'columns', columns)
                FROM tables JOIN jsonb_array_elements(statements) AS own (statement) ON to_regclass(statement ->> 'table') = root, LATERAL (
                    SELECT muster.create_selection(statement, arguments[argument_offset + 1:])
                    UNION ALL SELECT jsonb_strip_nulls(muster.list_unique_keys(statement, arguments[argument_offset + 1:]))) AS search (columns)
                WHERE columns <> '{}'))
        FROM tables);
END $$;

-- Runs in the subtransaction of an applied pending write, and records its xid and those of its `insert_counts`.
CREATE OR REPLACE FUNCTION muster.record_backlog_transactions(device uuid, insert_counts jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    first_xid xid;
    last_xid xid;
BEGIN
    INSERT INTO muster.backlog_transactions VALUES (device, 0) RETURNING xmin INTO first_xid;
    UPDATE muster.backlog_transactions SET id = first_xid::text::bigint, own_xid = first_xid WHERE (device_id, id) = (device, 0);
    IF insert_counts IS NOT NULL THEN
        BEGIN
            INSERT INTO muster.backlog_transactions VALUES (device, 0) RETURNING xmin INTO last_xid;
            RAISE USING ERRCODE = 'MU000';
        EXCEPTION WHEN SQLSTATE 'MU000' THEN
            INSERT INTO muster.backlog_transactions SELECT device, id::text::bigint, first_xid
            FROM unnest(muster.list_own_xids(first_xid, last_xid, insert_counts)) AS id WHERE NOT id = first_xid;
        END;
    END IF;
END $$;

-- Has the result of muster.run_mutation, for a write whose device saw the database at `known_at_us`, before a restore.
CREATE OR REPLACE FUNCTION muster.run_with_known_versions(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    known_at_us bigint := checks -> 'known_at_us';
    -- The writes of a transaction share the search of the catalogs.
    version_columns jsonb := nullif(current_setting('muster.version_columns', true), '');
    statements jsonb;
    own_arguments text[];
    targets jsonb[];
    attempt jsonb;
    table_name text;
BEGIN
    IF version_columns IS NULL THEN
        version_columns := set_config('muster.version_columns', muster.list_version_columns()::text, true);
    END IF;
    -- After a mere crash, any other writer's edit of another column would put the version in doubt.
    IF version_columns <> '{}' AND checks ? 'known_epoch' AND NOT muster.is_restore_declared(known_at_us)
        AND muster.find_known_time(checks, true) IS NULL
    THEN
        version_columns := '{}';
    END IF;
    SELECT own.statements, arguments[argument_offset + 1 : argument_offset + cardinality(parameter_names)]
    INTO statements, own_arguments FROM muster.mutations AS own WHERE id = mutation_id;
    targets := ARRAY(
        SELECT target || jsonb_build_object('is_written', relation ? 'action', 'is_guarded', muster.is_guarded_version(relation, target ->> 'name', true))
            -- muster.count_other_changes counts one change per statement.
            || jsonb_build_object('statement', CASE target -> 'name' WHEN version_columns -> table_id::text -> 0 THEN
                   jsonb_build_object('action', relation -> 'action', 'is_required', relation -> 'is_required') END)
        FROM muster.list_guarded_relations(statements),
             muster.list_primary_keys(relation, own_arguments, version_columns -> table_id::text) AS key,
             jsonb_build_object('table', relation -> 'table', 'key', key) AS own,
             to_jsonb(muster.read_target(own, (relation -> 'needs_lock' = 'true') IS TRUE)) AS state,
             muster.classify_versions(own || jsonb_build_object('old', state), version_columns -> table_id::text, known_at_us, device) AS target);
    -- The block gives the write an xid of its own, which covers the rows whose keys are unknown.
    BEGIN
        -- One statement, so that the search has the snapshot from before the write.
        SELECT muster.find_other_changes(muster.attempt_pending_write(
            mutation_id, arguments, argument_offset, checks, device, to_jsonb(targets), version_columns)) INTO attempt;
        IF attempt ->> 'no_row_reason' IS NOT NULL THEN
            RETURN attempt ->> 'no_row_reason';
        END IF;
        PERFORM muster.record_backlog_transactions(device, nullif(attempt -> 'insert_counts', 'null'));
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        RAISE;
    END;
    targets := targets || ARRAY(
        SELECT target || jsonb_build_object('is_guarded', attempt -> 'needs_guarded_row' = 'true'
            AND muster.may_guard_version(statements, table_id, target ->> 'name') AND (NOT statements @> '[{"action": "Call"}]' OR EXISTS (
                -- A function's guard needs the old or the next number in an argument.
                SELECT FROM unnest(own_arguments) AS argument, generate_series(0, 1) AS step
                WHERE muster.has_word(argument, ((target #>> ARRAY['old', 'content', target ->> 'name'])::numeric + step)::text))))
        FROM jsonb_array_elements(attempt -> 'found') AS own, CAST((own ->> 'table')::regclass AS oid) AS table_id,
             muster.classify_versions(own, version_columns -> table_id::text, known_at_us, device) AS target);
    SELECT target ->> 'table' INTO table_name FROM unnest(targets) AS target WHERE target @> '{"is_known": false, "is_guarded": true}'
    AND (target -> 'is_written' = 'false' OR (muster.read_target(target, false)).version IS DISTINCT FROM target #>> '{old,version}');
    IF FOUND AND NOT checks ? 'is_current' THEN
        RAISE 'this write is older than a restore of the database, after which another edit of % may have got its version', table_name
        USING ERRCODE = 'MU003';
    END IF;
    -- The present time keeps a version in doubt, although its row now has this write's xid.
    INSERT INTO muster.backlog_versions
    SELECT DISTINCT ON (1, 2) row_id, target ->> 'name', device, value_hashes -> (target ->> 'name'),
           CASE target -> 'is_known' WHEN 'true' THEN 0 ELSE greatest(muster.get_microseconds(now()), known_at_us + 1) END
    FROM unnest(targets) AS target, muster.read_target(target, false) WHERE version IS DISTINCT FROM target #>> '{old,version}'
    ORDER BY 1, 2, 5 DESC
    ON CONFLICT (row_id, column_name, device_id) DO UPDATE SET value_hash = excluded.value_hash, written_by_us = excluded.written_by_us;
    RETURN NULL;
END $$;
