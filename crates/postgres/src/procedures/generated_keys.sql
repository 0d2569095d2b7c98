-- A restore can issue the key of a lost row to another one, so no older write may use a generated key
-- that is in doubt. `checks` says what the write's device had seen, as checks.sql describes.

-- The rows that meet `condition`. `key_id` identifies a row together with its `value` of `key_column`.
CREATE OR REPLACE FUNCTION muster.list_key_rows(root regclass, key_column name, condition text)
RETURNS TABLE (key_id bytea, primary_key jsonb, value text, content jsonb, row_xid xid, table_id oid)
LANGUAGE plpgsql SET timezone = 'UTC' SET extra_float_digits = 1 SET intervalstyle = 'postgres' AS $$
BEGIN
    RETURN QUERY EXECUTE format(
        'SELECT sha256(convert_to(jsonb_build_array($1, $2, t.%1$I::text, %2$s)::text, ''UTF8'')), %2$s, t.%1$I::text,
                to_jsonb(t.*), xmin, tableoid FROM %3$s AS t WHERE %4$s',
        key_column, (SELECT format('jsonb_build_object(%s)', string_agg(format('%L, t.%1$I::text', attname), ', '))
                     FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                     WHERE conrelid = root AND contype = 'p'), root, condition)
    USING muster.format_relation(root), key_column;
END $$;

-- Records that the rows with `columns` that this transaction has inserted have the `key_column` that
-- older writes mean. Returns their primary keys.
CREATE OR REPLACE FUNCTION muster.record_key(root regclass, key_column name, columns jsonb, known_at_us bigint, known_epoch bigint)
RETURNS SETOF jsonb LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
BEGIN
    PERFORM muster.check_node_role();
    RETURN QUERY
    WITH own AS (SELECT * FROM muster.list_key_rows(root, key_column, muster.format_condition(columns))
                 WHERE CASE WHEN age(row_xid) BETWEEN -1000000 AND 0 THEN muster.is_own_version(row_xid) END),
    insertion AS (INSERT INTO muster.replayed_keys SELECT key_id, known_at_us, known_epoch FROM own ON CONFLICT DO NOTHING)
    SELECT primary_key FROM own;
EXCEPTION WHEN insufficient_privilege THEN
    NULL;  -- The key stays in doubt.
END $$;

-- Those of `key_values` that may have been issued since the device saw the database. A value has a
-- result for each row with it that may be another than the device saw, with the `columns` that find that
-- row, and one whose `columns` are NULL if no row has it.
CREATE OR REPLACE FUNCTION muster.list_doubtful_keys(root regclass, key_column name, key_values text[], checks jsonb)
RETURNS TABLE (key_value text, columns jsonb)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off ROWS 1 AS $$
DECLARE
    known_at_us bigint := checks -> 'known_at_us';
    known_epoch bigint := checks -> 'known_epoch';
    source record;
    present record;
    version_time_us bigint;
    is_known boolean;
    moved_ranges jsonb := (SELECT key_ranges FROM muster.moved_epochs WHERE epoch = known_epoch);
    moved_range jsonb;
BEGIN
    PERFORM muster.check_node_role();
    SELECT own.*, coalesce(seqincrement > 0, true) AS is_ascending, seqmin, seqcycle, (
        SELECT last_value FROM muster.sequence_marks
        WHERE sequence_name = muster.format_relation(sequence_id) AND muster.get_microseconds(marked_at) <= known_at_us
        ORDER BY marked_at DESC LIMIT 1) AS marked_value
    INTO source FROM muster.list_generated_keys(root) AS own LEFT JOIN pg_sequence ON seqrelid = sequence_id
    WHERE column_name = key_column;
    moved_range := CASE WHEN source.is_direct AND NOT source.seqcycle THEN moved_ranges -> muster.format_relation(source.sequence_id) END;
    FOREACH key_value IN ARRAY key_values LOOP
        BEGIN
            IF moved_range IS NOT NULL THEN
                CONTINUE WHEN key_value::numeric NOT BETWEEN (moved_range -> 0)::numeric AND (moved_range -> 1)::numeric;
            ELSIF source.is_direct AND source.is_ascending AND NOT source.seqcycle THEN
                CONTINUE WHEN key_value::numeric <= source.marked_value OR key_value::numeric < source.seqmin;
            END IF;
            columns := NULL;
            FOR present IN SELECT * FROM muster.list_key_rows(root, key_column, format('%I = %L', key_column, key_value)) LOOP
                columns := present.primary_key || jsonb_build_object(key_column, present.value);
                -- A writer has chosen a key that the sequence has not reached.
                IF source.is_direct AND source.is_ascending AND NOT source.seqcycle AND moved_range IS NULL THEN
                    CONTINUE WHEN (key_value::numeric <= pg_sequence_last_value(source.sequence_id)) IS NOT TRUE;
                END IF;
                -- After two restores, devices can have seen different lost rows with one key.
                SELECT existed_at_us <= known_at_us AND (epoch IS NULL OR epoch = known_epoch OR epoch IN (
                    SELECT earlier_epoch FROM muster.earlier_epochs AS own WHERE own.epoch = known_epoch)) IS NOT FALSE
                INTO is_known FROM muster.replayed_keys WHERE key_id = present.key_id;
                CONTINUE WHEN is_known;
                version_time_us := muster.find_version_time(present.row_xid, present.table_id);
                IF version_time_us <= known_at_us THEN
                    -- The write is about to replace the version that proves it.
                    INSERT INTO muster.replayed_keys VALUES (present.key_id, version_time_us) ON CONFLICT DO NOTHING;
                    CONTINUE;
                END IF;
                IF present.primary_key <> '{}' THEN
                    CONTINUE WHEN EXISTS (
                        SELECT FROM muster.read_target(jsonb_build_object('table', root, 'key', present.primary_key), false) AS own
                        JOIN muster.replayed_rows AS old USING (row_id)
                        WHERE old.value_hashes -> key_column = own.value_hashes -> key_column AND written_by_us BETWEEN 1 AND known_at_us);
                END IF;
                IF source.base_column IS NOT NULL THEN
                    CONTINUE WHEN source.base_column IN (SELECT column_name FROM muster.list_generated_keys(root) WHERE base_column IS NULL)
                        AND NOT EXISTS (SELECT FROM muster.list_doubtful_keys(root, source.base_column, ARRAY[present.content ->> source.base_column], checks));
                -- A counter has no mark, but the backup may have a row with a later key.
                ELSIF source.is_integer AND source.is_ascending AND moved_ranges IS NULL
                    AND NOT (source.is_direct AND source.marked_value IS NOT NULL)
                THEN
                    EXECUTE format(
                        'SELECT true FROM (SELECT xmin, tableoid FROM %1$s WHERE %2$I > %3$L AND %4$s ORDER BY %2$I LIMIT 100) AS later
                         WHERE muster.find_version_time(xmin, tableoid) <= $1 LIMIT 1', root, key_column, key_value,
                        CASE WHEN source.is_direct THEN format('%I <= %s', key_column, coalesce(pg_sequence_last_value(source.sequence_id), 0))
                        ELSE muster.format_condition((SELECT jsonb_object_agg(name, present.content -> name)
                                                      FROM unnest(source.scope_columns) AS name)) END)
                    INTO is_known USING known_at_us;
                    CONTINUE WHEN is_known;
                END IF;
                RETURN NEXT;
            END LOOP;
            IF columns IS NULL THEN
                RETURN NEXT;
            END IF;
        EXCEPTION
        WHEN data_exception THEN
            NULL;  -- The column cannot hold the value.
        WHEN insufficient_privilege THEN
            columns := jsonb_build_object(key_column, key_value);
            RETURN NEXT;
        END;
    END LOOP;
END $$;

-- Whether the use of a parameter has a column of a table, as opposed to none, or one of a view or a subquery.
CREATE OR REPLACE FUNCTION muster.has_table_column(usage jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT bool_and(relkind IN ('r', 'p')) IS TRUE FROM jsonb_array_elements_text(usage -> 'tables') AS name
            JOIN pg_class AS own ON own.oid = to_regclass(name) JOIN pg_attribute ON attrelid = own.oid AND attname = (usage ->> 'column')::name);
END $$;

-- The generated keys for which each argument may stand. It `is_certain` to stand for those of its
-- column and of the columns that this references, or else for those of the table in its name, as in
-- `invoice_id`. One that a function or an expression gets may stand for any key within their reach.
-- The planner expects a million rows, and `work_mem` limits the hash tables that each call allocates for them.
CREATE OR REPLACE FUNCTION muster.list_key_arguments(mutation_id bigint)
RETURNS TABLE (number integer, table_id oid, key_column name, is_integer boolean, is_array boolean, is_certain boolean, is_inserted boolean)
LANGUAGE plpgsql STABLE SET jit = off SET work_mem = '64kB' ROWS 4 AS $$
#variable_conflict use_column
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    reachable_ids oid[];
BEGIN
    IF EXISTS (SELECT FROM jsonb_path_query(mutation.statements, '$[*].names.parameter_uses[*]') AS usage WHERE NOT muster.has_table_column(usage)) THEN
        reachable_ids := muster.list_reachable_tables(muster.read_reachable_code(mutation.statements));
    END IF;
    RETURN QUERY
    WITH RECURSIVE uses AS MATERIALIZED (
        SELECT (usage -> 'number')::integer AS number, usage, own
        FROM jsonb_array_elements(mutation.statements) AS own, jsonb_array_elements(own #> '{names,parameter_uses}') AS usage WHERE usage ? 'number'),
    columns (number, table_id, column_number, is_referenced) AS (
        SELECT number, attrelid, attnum, false FROM uses, jsonb_array_elements_text(usage -> 'tables') AS name, LATERAL (
            SELECT * FROM pg_attribute WHERE attrelid = to_regclass(name) AND attname = (usage ->> 'column')::name OFFSET 0) AS own_column
        UNION
        SELECT number, confrelid, confkey[array_position(conkey, column_number)], true FROM columns, LATERAL (
            SELECT * FROM pg_constraint WHERE conrelid = table_id AND contype = 'f' AND conparentid = 0
            AND column_number = ANY (conkey) OFFSET 0) AS link),
    candidates (number, table_id, names, is_certain) AS MATERIALIZED (
        SELECT number, table_id, ARRAY(SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (table_id, column_number)), true FROM columns
        UNION
        SELECT number, id, ARRAY['id', stem || '_id']::name[], true
        FROM uses, substring(coalesce(usage ->> 'column', mutation.parameter_names[number]) FROM '^(\w+)_ids?$') AS stem,
             unnest(muster.list_named_relations(concat_ws(' ', stem, stem || 's', stem || 'es', rtrim(stem, 'y') || 'ies'), '{r, p}')) AS id
        WHERE pg_table_is_visible(id) AND number NOT IN (SELECT number FROM columns WHERE is_referenced)
        UNION
        SELECT number, id, NULL, false FROM uses, (
            SELECT unnest(reachable_ids)
            UNION SELECT confrelid FROM pg_constraint WHERE conrelid = ANY (reachable_ids) AND contype = 'f' AND conparentid = 0) AS own (id)
        WHERE NOT muster.has_table_column(usage) AND usage ->> 'type' !~ '^(uuid|time|date|bool|bytea|interval)'),
    keys AS MATERIALIZED (SELECT * FROM (SELECT DISTINCT table_id FROM candidates) AS own, muster.list_generated_keys(table_id))
    SELECT number, table_id, column_name, is_integer, bool_or(usage ->> 'dimensions' = '[]'), bool_or(is_certain AND scope_columns = '{}'),
           bool_or(to_regclass(own ->> 'table') = table_id AND own -> 'inserted' -> column_name::text = to_jsonb(number)) IS TRUE
    FROM candidates JOIN keys USING (table_id) JOIN uses USING (number)
    WHERE (column_name = ANY (names)) IS NOT FALSE GROUP BY 1, 2, 3, 4;
END $$;

-- A text that changes when a row with `condition` is updated, deleted, locked or newly referenced, or
-- when a row in `table_ids` that references it changes. NULL if this transaction may have locked the row already.
CREATE OR REPLACE FUNCTION muster.read_row_usage(root regclass, condition text, table_ids oid[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    usage text;
    link record;
BEGIN
    EXECUTE format(
        'SELECT concat(string_agg(concat(tableoid, ctid, xmax), '' '' ORDER BY tableoid, ctid)) FROM %s WHERE %s HAVING bool_or(CASE
             WHEN xmax = 0 THEN false WHEN age(xmax) BETWEEN -1000000 AND 0 THEN muster.is_own_version(xmax)
             ELSE mxid_age(xmax) BETWEEN 1 AND 100000 END) IS NOT TRUE', root, condition) INTO usage;
    FOR link IN
        SELECT conrelid, string_agg(quote_ident(own.attname), ', ') AS own_names, string_agg(quote_ident(other.attname), ', ') AS other_names
        FROM pg_constraint AS c, unnest(conkey, confkey) AS pair (own_number, other_number), pg_attribute AS own, pg_attribute AS other
        WHERE contype = 'f' AND confrelid = root AND conrelid = ANY (table_ids)
          AND (own.attrelid, own.attnum, other.attrelid, other.attnum) = (conrelid, own_number, confrelid, other_number)
        GROUP BY c.oid, conrelid ORDER BY c.oid
    LOOP
        usage := usage || ',' || muster.read_row_usage(
            link.conrelid, format('(%s) IN (SELECT %s FROM %s WHERE %s)', link.own_names, link.other_names, root, condition),
            array_remove(table_ids, link.conrelid));
    END LOOP;
    RETURN usage;
END $$;

CREATE OR REPLACE FUNCTION muster.read_key_usage(mutation_id bigint, root regclass, columns jsonb) RETURNS text
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
BEGIN
    PERFORM muster.check_node_role();
    RETURN (SELECT md5(muster.read_row_usage(root, muster.format_condition(columns), muster.list_reachable_tables(muster.read_reachable_code(statements))))
            FROM muster.mutations WHERE id = mutation_id);
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION muster.reject_doubtful_key(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'this write is older than a restore of the database, after which its key in % may belong to another row',
        table_id USING ERRCODE = 'MU003';
END $$;

-- Rejects a mutation with an argument that is certain to be a key in doubt. Returns the other doubtful
-- keys, for muster.check_key_usage.
CREATE OR REPLACE FUNCTION muster.check_key_arguments(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb)
RETURNS jsonb LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    -- The writes of a transaction share the search of the catalogs.
    setting_name text := 'muster.key_arguments_' || to_hex(mutation_id);
    key_arguments jsonb := nullif(current_setting(setting_name, true), '');
    doubtful record;
    doubtful_keys jsonb[] := '{}';
BEGIN
    IF key_arguments IS NULL THEN
        key_arguments := set_config(setting_name, to_jsonb(ARRAY(SELECT own FROM muster.list_key_arguments(mutation_id) AS own))::text, true);
    END IF;
    FOR doubtful IN
        SELECT table_id, key_column, is_certain, is_inserted, key_value, columns FROM (
            SELECT table_id, key_column, is_certain, is_inserted, array_agg(DISTINCT value) AS key_values
            FROM jsonb_to_recordset(key_arguments) AS own (
                     number integer, table_id oid, key_column name, is_integer boolean, is_array boolean, is_certain boolean, is_inserted boolean),
                 LATERAL (SELECT arguments[argument_offset + number]) AS a (argument), LATERAL (
                     SELECT unnest(match) FROM regexp_matches(argument, '(-?(\d+))', 'g') AS match WHERE is_integer AND NOT is_certain
                     UNION ALL SELECT (regexp_matches(argument, '-?\d+', 'g'))[1] WHERE is_integer AND is_certain
                     UNION ALL SELECT unnest(CASE WHEN is_array THEN argument::text[] ELSE ARRAY[argument] END) WHERE NOT is_integer
                     UNION ALL SELECT (regexp_matches(argument, '"([^"]*)"', 'g'))[1] WHERE NOT is_integer AND NOT is_certain) AS v (value)
            WHERE value IS NOT NULL GROUP BY 1, 2, 3, 4) AS own, muster.list_doubtful_keys(table_id, key_column, key_values, checks)
    LOOP
        IF doubtful.is_certain AND doubtful.columns IS NOT NULL THEN
            PERFORM muster.reject_doubtful_key(doubtful.table_id);
        END IF;
        CONTINUE WHEN doubtful.columns IS NULL AND NOT doubtful.is_certain AND NOT doubtful.is_inserted;
        doubtful_keys := doubtful_keys || (to_jsonb(doubtful) || jsonb_build_object(
            'usage', muster.read_key_usage(mutation_id, doubtful.table_id, doubtful.columns)));
    END LOOP;
    RETURN to_jsonb(doubtful_keys);
END $$;

-- Runs after the mutation, and rejects it if it has used a row of `doubtful_keys`. A number that only
-- equals a key, such as a quantity, leaves that row untouched.
CREATE OR REPLACE FUNCTION muster.check_key_usage(mutation_id bigint, doubtful_keys jsonb, checks jsonb)
RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
    own record;
BEGIN
    FOR own IN
        SELECT * FROM jsonb_to_recordset(doubtful_keys)
            AS keys (table_id oid, key_column name, is_inserted boolean, key_value text, columns jsonb, usage text)
        ORDER BY is_inserted DESC
    LOOP
        IF own.columns IS NOT NULL THEN
            -- The check of a foreign key locks the row that it references. The push restores the modes.
            SET CONSTRAINTS ALL IMMEDIATE;
            CONTINUE WHEN own.usage = muster.read_key_usage(mutation_id, own.table_id, own.columns);
        ELSIF own.is_inserted THEN
            PERFORM muster.record_key(own.table_id, own.key_column, jsonb_build_object(own.key_column, own.key_value), 0, NULL);
            CONTINUE;
        ELSE
            -- Another writer may have got the key while the mutation ran.
            CONTINUE WHEN NOT EXISTS (
                SELECT FROM muster.list_doubtful_keys(own.table_id, own.key_column, ARRAY[own.key_value], checks) WHERE columns IS NOT NULL);
        END IF;
        PERFORM muster.reject_doubtful_key(own.table_id);
    END LOOP;
END $$;
