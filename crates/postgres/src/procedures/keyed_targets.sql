-- Reads the rows that a write's statements name by their keys, for seen_versions.sql. A *target* is a JSON object with the `table_id`,
-- the `condition` and the `number` of muster.list_keyed_targets and, if the row exists, the `row_table_id`, `row_xid` and `row_tid` of its version.

-- The type that the mutation's function gives the argument with `number`, which `statement` uses.
CREATE OR REPLACE FUNCTION muster.find_argument_type(statement jsonb, number jsonb) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    parameter_use jsonb := jsonb_path_query_first(statement, '$.names.parameter_uses[*] ? (@.number == $number)', jsonb_build_object('number', number));
BEGIN
    RETURN parameter_use ->> 'type' || (parameter_use ->> 'dimensions');
END $$;

-- Whether muster.lock_static_targets can fail for `statement` only where the mutation's function would.
CREATE OR REPLACE FUNCTION muster.is_static_target(statement jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_class AS own
        WHERE oid = to_regclass(statement ->> 'table') AND relkind = 'r' AND NOT relhassubclass AND NOT relrowsecurity
          AND has_table_privilege(oid, 'SELECT') AND has_table_privilege(oid, 'UPDATE') AND true = ALL (
              SELECT column_type = argument_type OR ARRAY[column_type, argument_type] <@ '{smallint, integer, bigint}'
                  OR ARRAY[column_type, argument_type] <@ '{text, varchar}'
              FROM jsonb_each(nullif(statement -> 'key', 'null')), to_regtype(muster.find_argument_type(statement, value)) AS argument_type,
                   LATERAL (SELECT (SELECT atttypid::regtype FROM pg_attribute WHERE attrelid = own.oid AND attname = key::name) OFFSET 0) AS c (column_type)));
END $$;

-- The members `updated_ids`, `updating_count`, `keyed_statements`, `has_static_targets` and `rejects_without_changes` of a state.
CREATE OR REPLACE FUNCTION muster.describe_updates(statements jsonb, has_code boolean) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_build_object(
            'updated_ids', CASE WHEN has_code THEN '{0}' ELSE ARRAY(
                SELECT DISTINCT table_id FROM jsonb_array_elements(statements) AS own, muster.list_column_origins(to_regclass(own ->> 'table'), '*')
                -- An insert can put back what a deletion has read.
                WHERE own -> 'updated' <> '[]' OR own ->> 'action' = 'Insert'
                    AND statements @> jsonb_build_array(jsonb_build_object('action', 'Delete', 'table', own -> 'table'))) END::text,
            'updating_count', count(*) FILTER (WHERE is_updating),
            'keyed_statements', CASE WHEN bool_or(is_updating AND NOT has_unknown_targets) THEN jsonb_agg(part) END,
            'rejects_without_changes', nullif(count(*) = 1 AND statements #> '{0,key_count}' = 'null', false),
            'has_static_targets', nullif(bool_and(muster.is_static_target(statement)) FILTER (WHERE is_updating AND NOT has_unknown_targets), false))
        FROM jsonb_array_elements(statements) AS statement, jsonb_to_record(statement) AS part (
                 "table" text, action text, key jsonb, has_unknown_targets boolean, updated jsonb, stored_arguments jsonb, stepped jsonb, conditional jsonb),
             LATERAL (SELECT action = 'Delete' OR updated <> '[]') AS kinds (is_updating));
END $$;

-- The updates, upserts and deletions of `statements` whose arguments give the whole key, with the `condition` for that row.
CREATE OR REPLACE FUNCTION muster.list_keyed_targets(statements jsonb, arguments text[]) RETURNS TABLE (table_id oid, condition text, number bigint)
LANGUAGE plpgsql STABLE ROWS 1 SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    SELECT to_regclass(statement ->> 'table')::oid, string_agg(format('%I = %L', key, arguments[value::integer]), ' AND '), index
    FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (statement, index), jsonb_each_text(nullif(statement -> 'key', 'null'))
    WHERE (statement ->> 'action' = 'Delete' OR statement -> 'updated' <> '[]') AND statement -> 'has_unknown_targets' = 'false'
    GROUP BY index, statement ->> 'table' HAVING bool_and(arguments[value::integer] IS NOT NULL) ORDER BY index;
END $$;

-- Locks the targets, and returns them. It returns none if one cannot be read.
CREATE OR REPLACE FUNCTION muster.lock_keyed_targets(statements jsonb, arguments text[]) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    target record;
    version record;
    targets jsonb := '[]';
BEGIN
    FOR target IN SELECT * FROM muster.list_keyed_targets(statements, arguments) LOOP
        EXECUTE format('SELECT tableoid AS row_table_id, xmin AS row_xid, ctid AS row_tid FROM %s WHERE %s FOR NO KEY UPDATE',
                       target.table_id::regclass, target.condition) INTO version;
        targets := targets || (to_jsonb(target) || to_jsonb(version));
    END LOOP;
    RETURN targets;
EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation OR check_violation OR feature_not_supported THEN
    RETURN '[]';
END $$;

-- The version of a target's row, and the texts of those columns that `statement` would change by an argument or an increment, or may change.
CREATE OR REPLACE FUNCTION muster.read_target(target jsonb, statement jsonb, arguments text[], OUT row_xid xid, OUT row_tid tid, OUT changing_values jsonb)
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT xmin, ctid, jsonb_strip_nulls(''{}''::jsonb%s) FROM %s WHERE %s', (
            SELECT string_agg(format(' || jsonb_build_object(%L, CASE WHEN %s THEN quote_nullable(%I) END)', attname,
                CASE WHEN number IS NULL THEN 'true'
                     ELSE format('%I::text IS DISTINCT FROM %L::%s::text', attname, arguments[number], format_type(atttypid, atttypmod)) END, attname), '')
            FROM pg_attribute, CAST(statement -> 'stored_arguments' ->> attname AS integer) AS number
            WHERE attrelid = (target ->> 'table_id')::oid AND statement -> 'updated' ? attname AND (number IS NOT NULL OR statement -> 'stepped' ? attname
                OR statement -> 'conditional' ? attname)),
        (target ->> 'table_id')::oid::regclass, target ->> 'condition')
    INTO row_xid, row_tid, changing_values;
EXCEPTION WHEN data_exception OR check_violation OR not_null_violation OR insufficient_privilege THEN
    EXECUTE format('SELECT xmin, ctid FROM %s WHERE %s', (target ->> 'table_id')::oid::regclass, target ->> 'condition') INTO row_xid, row_tid;
END $$;

-- An expression for the result of muster.lock_keyed_targets, with the types that the mutation's function gives its `arguments`.
CREATE OR REPLACE FUNCTION muster.create_target_lock_sql(statements jsonb) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT coalesce(string_agg(format($sql$CASE WHEN num_nulls(%s) > 0 THEN '[]' ELSE jsonb_build_array(
                jsonb_build_object('table_id', %L::regclass::oid, 'condition', format(%L, %1$s), 'number', %4$s) || coalesce((
                    SELECT jsonb_build_object('row_table_id', tableoid, 'row_xid', xmin, 'row_tid', ctid)
                    FROM %2$s AS muster_target WHERE %5$s FOR NO KEY UPDATE), '{}')) END$sql$,
            argument_list, statement ->> 'table', condition_format, number, condition), ' || ' ORDER BY number), '''[]''')
        FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (statement, number), LATERAL (
            SELECT string_agg(argument, ', '), string_agg(replace(quote_ident(key), '%', '%%') || ' = %L', ' AND '),
                   string_agg(format('muster_target.%I = %s::%s', key, argument, argument_type), ' AND ')
            FROM jsonb_each(nullif(statement -> 'key', 'null')), format('muster_arguments[muster_offset + %s]', value) AS argument,
                 muster.find_argument_type(statement, value) AS argument_type
            HAVING bool_and(argument_type IS NOT NULL)) AS keys (argument_list, condition_format, condition)
        WHERE (statement ->> 'action' = 'Delete' OR statement -> 'updated' <> '[]') AND statement -> 'has_unknown_targets' = 'false');
END $$;

-- muster.lock_static_targets has the result of muster.lock_keyed_targets for a state with `has_static_targets` that is not outdated.
-- It keeps its plans. It also needs no subtransaction, whose lock would make a MultiXact of the row's update.
DO $$
BEGIN
    EXECUTE format(
        'CREATE OR REPLACE FUNCTION muster.lock_static_targets(mutation_id bigint, muster_arguments text[], muster_offset integer)
         RETURNS jsonb LANGUAGE plpgsql AS %L',
        concat(E'#variable_conflict use_column\nBEGIN ', (
            SELECT muster.create_dispatch_sql(array_agg(id ORDER BY id), array_agg(muster.create_target_lock_sql(statements) ORDER BY id))
            FROM muster.mutations), ' RETURN ''[]''; END'));
END $$;
