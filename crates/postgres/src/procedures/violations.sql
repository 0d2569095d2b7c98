-- Tells the violations that a write's values cause from those of a default, a sequence or a later constraint.

-- Whether code that omitted the NOT NULL column would have got its default, or would have failed at the deployment too.
CREATE OR REPLACE FUNCTION muster.is_known_requirement(schema_record jsonb, table_id oid, root_name text, column_name text)
RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_id AND attname = column_name::name AND atthasdef)
    OR muster.list_needed_columns(schema_record, root_name) ? column_name;

-- Whether the defaults of `column_names` satisfy the CHECK `constraint_name` of `table_id`, or without one, are not NULL.
-- It evaluates no volatile default, which could use up a sequence.
CREATE OR REPLACE FUNCTION muster.are_defaults_valid(table_id oid, column_names text[], constraint_name text, column_name text, OUT is_valid boolean)
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE (
        SELECT CASE WHEN bool_or(attidentity <> '' OR EXISTS (
            SELECT FROM muster.list_called_functions(concat(adbin, typdefaultbin)) WHERE provolatile = 'v')) THEN 'SELECT false'
        ELSE format('SELECT (%s) IS NOT FALSE FROM (SELECT %s) AS defaults',
            coalesce((SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE (conrelid, conname, contype) = (table_id, constraint_name::name, 'c')),
                     quote_ident(column_name) || ' IS NOT NULL'),
            string_agg(format('CAST(%s AS %s) AS %I', coalesce(pg_get_expr(adbin, 0), pg_get_expr(typdefaultbin, 0), 'NULL'),
                              format_type(atttypid, atttypmod), attname), ', ')) END
        FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = table_id AND attname = ANY (column_names::name[]))
    INTO is_valid;
EXCEPTION WHEN data_exception OR integrity_constraint_violation OR syntax_error_or_access_rule_violation OR raise_exception THEN
    is_valid := false;
END $$;

-- Whether the mutation supplied the values that violate a constraint. If it gave none of them, the
-- schema has changed under it, or the row violated the constraint before.
CREATE OR REPLACE FUNCTION muster.has_caused_violation(
    mutation_id bigint, arguments text[], schema_record jsonb, state text, failed_schema text,
    failed_table text, failed_column text, failed_constraint text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    statements jsonb := mutation.statements;
    has_code boolean := muster.get_cached_state(mutation_id) -> 'is_exclusive';
    failed record;
    statement jsonb;
    numbers smallint[];
    is_validated boolean := true;
    violated record;
BEGIN
    SELECT c.oid, relkind, (SELECT relname::text FROM pg_class WHERE oid = coalesce(pg_partition_root(c.oid), c.oid)) AS root_name
    INTO failed FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE nspname = failed_schema::name AND relname = failed_table::name;
    -- A row for which there is no partition violates no named constraint.
    IF state = '23514' AND failed_constraint = '' AND failed.relkind = 'p' THEN
        RETURN false;
    END IF;
    -- It is NULL if only a trigger, a function or a cascade can have written the row.
    SELECT own INTO statement FROM jsonb_array_elements(statements) AS own
    WHERE own ->> 'action' <> 'Delete'
      AND to_regclass(own ->> 'table') IN (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid))
    ORDER BY own -> 'assigned' ? failed_column DESC LIMIT 1;
    IF state = '23505' THEN
        SELECT (indkey::smallint[])[0 : indnkeyatts - 1] INTO numbers FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
        WHERE indrelid = failed.oid AND relname = failed_constraint::name AND indexprs IS NULL;
        -- A new value of a sequence repeats another only if the sequence is behind its table.
        IF has_code AND statement ->> 'action' IS DISTINCT FROM 'Insert' AND EXISTS (
            SELECT FROM (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid)) AS tables (id),
                muster.list_drawn_values(id) AS drawn, pg_attribute AS own, pg_attribute AS indexed
            WHERE (own.attrelid, own.attnum) = (id, drawn.number) AND (indexed.attrelid, indexed.attname) = (failed.oid, own.attname)
              AND indexed.attnum = ANY (numbers))
        THEN
            RETURN false;
        -- So does one that a function draws.
        ELSIF has_code AND muster.has_repeated_new_value(mutation_id, arguments, failed.oid) THEN
            RETURN false;
        END IF;
    ELSIF state <> '23502' THEN
        SELECT conkey, convalidated INTO numbers, is_validated FROM pg_constraint
        WHERE conrelid = failed.oid AND conname = failed_constraint::name;
    END IF;
    IF statement IS NULL THEN
        RETURN CASE
            -- A domain's error names no table, and muster.has_failing_default has excluded the defaults.
            WHEN failed_table = '' THEN true
            WHEN state = '23502' THEN muster.is_known_requirement(schema_record, failed.oid, failed.root_name, failed_column)
                OR muster.has_failing_argument(mutation_id, arguments, state, true)
            -- The row may be older than a constraint that is not validated.
            ELSE is_validated IS NOT FALSE OR muster.has_failing_argument(mutation_id, arguments, state, false) END;
    END IF;
    SELECT array_agg(attname::text) AS names, bool_or(attgenerated <> '') AS is_generated,
           array_agg(attname::text) FILTER (WHERE attidentity <> '' OR EXISTS (
               SELECT FROM muster.list_called_functions(adbin::text) WHERE oid = 'pg_catalog.nextval'::regproc)) AS serial_names
    INTO violated
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = failed.oid AND (attnum = ANY (numbers) OR attname = failed_column::name);
    RETURN CASE
        WHEN violated.names IS NULL OR violated.is_generated THEN true
        -- A sequence that is behind its table repeats values.
        WHEN state = '23505' AND statement ->> 'action' = 'Insert' AND violated.serial_names IS NOT NULL AND NOT EXISTS (
            SELECT FROM jsonb_array_elements(statements) AS own WHERE own -> 'table' = statement -> 'table'
            AND (own -> 'assigned' ?| violated.serial_names OR own -> 'updated' ?| violated.names))
            THEN false
        WHEN EXISTS (SELECT FROM jsonb_array_elements(statements) AS own
                     WHERE own -> 'table' = statement -> 'table' AND own -> 'assigned' ?| violated.names)
            THEN true
        -- The inserted row satisfies the constraint with its defaults, so the application's code has computed the values.
        WHEN has_code AND is_validated AND state IN ('23502', '23514') AND statement ->> 'action' = 'Insert'
         AND muster.are_defaults_valid(failed.oid, violated.names, failed_constraint, failed_column)
            THEN true
        WHEN statement ->> 'action' = 'Insert'
         AND NOT statement -> (CASE state WHEN '23502' THEN 'required' ELSE 'columns' END) ?& violated.names
            THEN has_code AND muster.has_failing_argument(mutation_id, arguments, state, state = '23502')
        WHEN state IN ('23503', '23505') THEN true
        WHEN NOT has_code THEN false
        -- The application's code may have computed the values from the mutation's. A row that it has only updated met the constraint before.
        WHEN is_validated AND (
            NOT statements @> jsonb_build_array(jsonb_build_object('action', 'Insert', 'table', statement -> 'table')) AND (
                state <> '23502' OR muster.is_known_requirement(schema_record, failed.oid, failed.root_name, failed_column))
            OR EXISTS (
                SELECT FROM pg_trigger WHERE tgrelid = failed.oid AND tgtype & 3 = 3 AND (
                    tgtype & CASE statement ->> 'action' WHEN 'Insert' THEN 4 ELSE 16 END <> 0
                    -- An upsert may have inserted its row, so an update trigger counts only if the defaults cannot be the cause.
                    OR statement -> 'updated' <> '[]' AND tgtype & 16 <> 0 AND CASE state
                        WHEN '23502' THEN (SELECT atthasdef FROM pg_attribute WHERE attrelid = failed.oid AND attname = failed_column::name)
                        ELSE (schema_record -> 'checks' ? failed_constraint) IS NOT FALSE END)))
            THEN true
        ELSE muster.has_failing_argument(mutation_id, arguments, state, state = '23502')
    END;
END $$;

-- Whether a default of an inserted row fails with this error by itself, as one does that violates its domain or draws from a
-- sequence that has outgrown the column's type. If the mutation `is_indirect`, that row may be in any table.
CREATE OR REPLACE FUNCTION muster.has_failing_default(
    statements jsonb, schema_record jsonb, is_indirect boolean, state text, message text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    declaration text;
BEGIN
    FOR declaration IN
        SELECT DISTINCT concat_ws(' := ', format_type(atttypid, atttypmod), coalesce(pg_get_expr(adbin, 0), pg_get_expr(typdefaultbin, 0), 'NULL'))
        FROM pg_attribute JOIN pg_class AS c ON c.oid = attrelid JOIN pg_type AS t ON t.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
        LATERAL (SELECT atthasdef OR typdefaultbin IS NOT NULL) AS d (has_default)
        WHERE attnum > 0 AND attgenerated = '' AND (has_default OR typtype = 'd') AND attrelid = ANY (ARRAY(
            SELECT to_regclass(own ->> 'table')::oid FROM jsonb_array_elements(statements) AS own
            UNION ALL SELECT oid FROM pg_class WHERE is_indirect AND oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition))
          AND (EXISTS (
                  SELECT FROM jsonb_array_elements(statements) AS own WHERE to_regclass(own ->> 'table') = attrelid AND (
                      (own #> '{names,words}' ? 'default' OR own -> 'has_conflict_clause' = 'true') AND has_default
                      OR own ->> 'action' = 'Insert' AND NOT own -> 'assigned' ? attname))
               -- A volatile default of another table could use up a sequence.
               OR is_indirect AND (has_default OR NOT muster.list_needed_columns(schema_record, relname) ? attname)
                  AND NOT EXISTS (SELECT FROM jsonb_array_elements(statements) AS own
                                  WHERE to_regclass(own ->> 'table') = attrelid AND own -> 'assigned' ? attname)
                  AND NOT EXISTS (SELECT FROM muster.list_called_functions(concat(adbin, typdefaultbin)) WHERE provolatile = 'v'))
    LOOP
        BEGIN
            -- A variable gets the assignment cast, and the error undoes the default's side effects.
            EXECUTE format('DO %L', format('DECLARE muster_value %s; BEGIN RAISE SQLSTATE ''MU100''; END', declaration));
        EXCEPTION WHEN OTHERS THEN
            IF (SQLSTATE, SQLERRM) = (state, message) THEN
                RETURN true;
            END IF;
        END;
    END LOOP;
    RETURN false;
END $$;

-- The columns of `table_id`, or of any table, whose sequences this write has drawn from, with the
-- last value. A node discards the values after each transaction.
CREATE OR REPLACE FUNCTION muster.list_drawn_values(table_id oid) RETURNS TABLE (number smallint, type_id oid, value bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence_id oid;
BEGIN
    FOR number, type_id, sequence_id IN
        SELECT attnum, atttypid, seqrelid FROM pg_sequence, LATERAL (
            SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef AS d ON (classid, objid) = (d.tableoid, d.oid)
            WHERE (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
            UNION SELECT refobjid, refobjsubid FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'i')
        ) AS uses (owner_id, owner_number) JOIN pg_attribute ON (attrelid, attnum) = (owner_id, owner_number)
        WHERE table_id IS NULL OR attrelid = table_id
    LOOP
        BEGIN
            value := currval(sequence_id);
            RETURN NEXT;
        EXCEPTION
        WHEN object_not_in_prerequisite_state THEN NULL;
        WHEN insufficient_privilege THEN value := NULL; RETURN NEXT;
        END;
    END LOOP;
END $$;
