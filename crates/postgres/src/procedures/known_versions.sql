-- After a restore, another writer can give a row the version number of a lost edit. So a write that was pending
-- may match a version only if the backup, a replay or an earlier write of its own device has put it there.

-- By table of the mutation, the integer columns that some guard equates with an argument, and that count the row's edits.
CREATE OR REPLACE FUNCTION muster.list_version_columns(mutation_id bigint) RETURNS jsonb LANGUAGE sql STABLE SET jit = off AS $$
    WITH others AS (
        SELECT other ->> 'table' AS table_name, other FROM muster.mutations, jsonb_array_elements(statements) AS other
        WHERE other -> 'table' IN (SELECT own -> 'table' FROM muster.mutations, jsonb_array_elements(statements) AS own WHERE id = mutation_id)),
    columns AS (
        SELECT table_name, attname FROM others JOIN pg_attribute AS own ON attrelid = to_regclass(table_name)
        WHERE attnum > 0 AND muster.get_integer_limit(own) IS NOT NULL
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype IN ('p', 'f') AND attnum = ANY (conkey))
        GROUP BY 1, 2
        HAVING bool_or(other -> 'equated' ? attname) AND (bool_or(other -> 'incremented' ? attname) OR attname ~* 'version|revision|(^|_)rev($|_)'))
    SELECT coalesce(jsonb_object_agg(table_name, names), '{}') FROM (SELECT table_name, jsonb_agg(attname) AS names FROM columns GROUP BY 1) AS own
$$;

-- The key of the row that `statement` writes. If its arguments do not give that, those of the rows that meet its
-- equalities, provided that one of them is on `version_names`.
CREATE OR REPLACE FUNCTION muster.list_primary_keys(statement jsonb, arguments text[], version_names jsonb)
RETURNS SETOF jsonb LANGUAGE plpgsql STRICT AS $$
DECLARE
    own_key jsonb := muster.create_key(statement, arguments);
    version_name name := (SELECT min(name) FROM jsonb_array_elements_text(version_names) AS name WHERE statement -> 'exact_equalities' ? name);
BEGIN
    IF own_key <> '{}' AND own_key = jsonb_strip_nulls(own_key) THEN
        RETURN NEXT own_key;
    ELSIF version_name IS NOT NULL THEN
        RETURN QUERY SELECT primary_key FROM muster.list_key_rows((statement ->> 'table')::regclass, version_name, muster.format_condition(
            muster.create_key(jsonb_build_object('key', statement -> 'exact_equalities'), arguments))) WHERE primary_key <> '{}';
    END IF;
END $$;

-- Has the result of muster.run_mutation, for a write whose device saw the database at `known_at_us`, before a restore.
CREATE OR REPLACE FUNCTION muster.run_with_known_versions(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    known_at_us bigint := checks -> 'known_at_us';
    -- The writes of a transaction share the search of the catalogs.
    setting_name text := 'muster.version_columns_' || to_hex(mutation_id);
    version_columns jsonb := nullif(current_setting(setting_name, true), '');
    targets jsonb;
    doubtful_targets jsonb[] := '{}';
    no_row_reason text;
    table_name text;
BEGIN
    IF version_columns IS NULL THEN
        version_columns := set_config(setting_name, muster.list_version_columns(mutation_id)::text, true);
    END IF;
    IF version_columns <> '{}' THEN
        targets := muster.record_targets(to_jsonb(ARRAY(
            SELECT jsonb_build_object('table', own -> 'table', 'key', key, 'statement', own - 'uses')
            FROM muster.mutations, jsonb_array_elements(statements) AS own,
                 muster.list_primary_keys(own, arguments[argument_offset + 1:], version_columns -> (own ->> 'table')) AS key
            WHERE id = mutation_id)), known_at_us);
        doubtful_targets := ARRAY(
            SELECT target || jsonb_build_object('is_guarded', target #> '{statement,equated}' ? name)
            FROM jsonb_array_elements(targets) AS target, jsonb_array_elements_text(version_columns -> (target ->> 'table')) AS name
            WHERE target #>> '{old,version}' IS NOT NULL AND NOT EXISTS (
                SELECT FROM muster.replayed_rows WHERE row_id = (target #>> '{old,row_id}')::bytea
                AND value_hashes -> name = target #> '{old,value_hashes}' -> name AND known_at_us BETWEEN written_by_us AND recorded_at_us
            ) AND NOT EXISTS (
                SELECT FROM muster.backlog_transactions
                WHERE device_id = device AND id = (target #>> '{old,row_xid}')::bigint AND xmin::text::bigint = id));
    END IF;
    -- The block gives the write an xid of its own.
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
    SELECT target ->> 'table' INTO table_name FROM unnest(doubtful_targets) AS target
    WHERE target -> 'is_guarded' = 'true' AND (muster.read_target(target, false)).version IS DISTINCT FROM target #>> '{old,version}';
    IF FOUND THEN
        RAISE 'this write is older than a restore of the database, after which another edit of % may have got its version', table_name
        USING ERRCODE = 'MU003';
    END IF;
    RETURN NULL;
END $$;
