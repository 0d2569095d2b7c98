-- After a restore, another writer can give a row the version number of a lost edit. So a write that was pending
-- may match a version only if the backup, a replay or an earlier write of its own device has put it there.

-- The statements, and the other relations that their guards read.
CREATE OR REPLACE FUNCTION muster.list_guarded_relations(statements jsonb) RETURNS TABLE (table_id oid, relation jsonb) LANGUAGE sql STABLE AS $$
    SELECT to_regclass(own ->> 'table'), own FROM jsonb_array_elements(statements) AS statement,
        LATERAL (SELECT statement UNION ALL SELECT jsonb_array_elements(statement -> 'guarded_relations')) AS relations (own)
$$;

-- Whether a guard takes column `name` of `relation` for a version. Only a name tells a bound on a version from one on a quantity.
CREATE OR REPLACE FUNCTION muster.is_guarded_version(relation jsonb, name text, is_incremented boolean) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN name ~* 'version|revision|(^|_)rev($|_)' THEN relation -> 'compared' ? name ELSE is_incremented AND relation -> 'equated' ? name END
$$;

-- By the id of each table of the mutation, the integer columns that some guard takes for a version.
CREATE OR REPLACE FUNCTION muster.list_version_columns(mutation_id bigint) RETURNS jsonb LANGUAGE sql STABLE SET jit = off AS $$
    WITH others AS MATERIALIZED (
        SELECT own.* FROM muster.mutations, muster.list_guarded_relations(statements) AS own JOIN pg_class AS c ON c.oid = table_id
        WHERE relkind IN ('r', 'p')
          AND table_id IN (SELECT table_id FROM muster.mutations, muster.list_guarded_relations(statements) WHERE id = mutation_id)),
    columns AS (
        SELECT DISTINCT table_id, attname FROM others JOIN pg_attribute AS own ON attrelid = table_id
        WHERE attnum > 0 AND relation -> 'compared' ? attname AND muster.get_integer_limit(own) IS NOT NULL
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype IN ('p', 'f') AND attnum = ANY (conkey))
          AND muster.is_guarded_version(relation, attname, EXISTS (SELECT FROM others WHERE table_id = attrelid AND relation -> 'incremented' ? attname)))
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

-- Has the result of muster.run_mutation, for a write whose device saw the database at `known_at_us`, before a restore.
CREATE OR REPLACE FUNCTION muster.run_with_known_versions(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    backup_id CONSTANT uuid := '00000000-0000-0000-0000-000000000000';
    marked_at_us bigint := checks -> 'known_at_us';
    -- The backup also has the pushes that its server committed after its last clock mark.
    known_at_us bigint := greatest(marked_at_us, (
        SELECT muster.get_microseconds(max(marked_at)) FROM muster.push_marks
        WHERE xmin = own_xid AND muster.get_microseconds(started_at) <= marked_at_us));
    -- The writes of a transaction share the search of the catalogs.
    setting_name text := 'muster.version_columns_' || to_hex(mutation_id);
    version_columns jsonb := nullif(current_setting(setting_name, true), '');
    own record;
    known_targets jsonb[] := '{}';
    doubtful_targets jsonb[] := '{}';
    no_row_reason text;
    table_name text;
BEGIN
    IF version_columns IS NULL THEN
        version_columns := set_config(setting_name, muster.list_version_columns(mutation_id)::text, true);
    END IF;
    -- After a mere crash, any other writer's edit of another column would put the version in doubt.
    IF version_columns <> '{}' AND checks ? 'known_epoch' AND NOT muster.is_restore_declared(known_at_us)
        AND muster.find_known_time((checks ->> 'known_epoch')::bigint, (checks ->> 'known_lsn')::numeric, true) IS NULL
    THEN
        version_columns := '{}';
    END IF;
    FOR own IN
        SELECT target || jsonb_build_object('name', name, 'version', old.version, 'is_written', relation ? 'action',
                                            'is_guarded', muster.is_guarded_version(relation, name, true)) AS target,
               name, row_id, row_xid, value_hashes -> name AS hash, muster.find_version_time(row_xid, old.table_id) AS written_by_us
        FROM muster.list_guarded_relations((SELECT statements FROM muster.mutations WHERE id = mutation_id)) AS relations,
             muster.list_primary_keys(relation, arguments[argument_offset + 1:], version_columns -> relations.table_id::text) AS key,
             jsonb_build_object('table', relation -> 'table', 'key', key) AS target,
             muster.read_target(target, (relation -> 'needs_lock' = 'true') IS TRUE) AS old,
             jsonb_array_elements_text(version_columns -> relations.table_id::text) AS name
    LOOP
        IF own.written_by_us <= known_at_us THEN
            INSERT INTO muster.backlog_versions VALUES (own.row_id, own.name, backup_id, own.hash, own.written_by_us)
            ON CONFLICT (row_id, column_name, device_id) DO UPDATE SET value_hash = own.hash, written_by_us = own.written_by_us;
        END IF;
        IF own.row_xid IS NULL OR EXISTS (
            SELECT FROM muster.backlog_versions WHERE (row_id, column_name, value_hash) = (own.row_id, own.name, own.hash)
            AND device_id IN (device, backup_id) AND written_by_us <= known_at_us
            UNION ALL SELECT FROM muster.replayed_rows
            WHERE row_id = own.row_id AND value_hashes -> own.name = own.hash AND known_at_us BETWEEN written_by_us AND recorded_at_us
            -- A replay's function or trigger has inserted the row.
            UNION ALL SELECT FROM muster.replayed_transactions WHERE id = (SELECT muster.extend_xid(own.row_xid)) AND xmin = own_xid
            AND NOT EXISTS (SELECT FROM muster.replayed_rows WHERE row_id = own.row_id)
            UNION ALL SELECT FROM muster.backlog_transactions WHERE device_id = device AND id = own.row_xid::text::bigint AND xmin = own.row_xid)
        THEN
            known_targets := known_targets || own.target;
        ELSE
            doubtful_targets := doubtful_targets || own.target;
        END IF;
    END LOOP;
    -- The block gives the write an xid of its own, which covers the rows whose keys are unknown.
    BEGIN
        no_row_reason := muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device);
        IF no_row_reason IS NOT NULL THEN
            RETURN no_row_reason;
        ELSIF doubtful_targets = '{}' THEN
            INSERT INTO muster.backlog_transactions VALUES (device, 0);
            UPDATE muster.backlog_transactions SET id = xmin::text::bigint WHERE (device_id, id) = (device, 0);
        END IF;
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        RAISE;
    END;
    SELECT target ->> 'table' INTO table_name FROM unnest(doubtful_targets) AS target WHERE target -> 'is_guarded' = 'true'
    AND (target -> 'is_written' = 'false' OR (muster.read_target(target, false)).version IS DISTINCT FROM target ->> 'version');
    IF FOUND THEN
        RAISE 'this write is older than a restore of the database, after which another edit of % may have got its version', table_name
        USING ERRCODE = 'MU003';
    END IF;
    INSERT INTO muster.backlog_versions
    SELECT DISTINCT row_id, target ->> 'name', device, value_hashes -> (target ->> 'name'), 0
    FROM unnest(known_targets) AS target, muster.read_target(target, false) WHERE target -> 'is_written' = 'true'
    ON CONFLICT (row_id, column_name, device_id) DO UPDATE SET value_hash = excluded.value_hash;
    RETURN NULL;
END $$;
