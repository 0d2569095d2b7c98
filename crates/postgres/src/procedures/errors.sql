-- Whether an error is a verdict on its mutation or a condition of the database, and what the device
-- may be told about it. Muster's own verdicts have the class MU.

-- Returns the reason if `row_count` is 0, and raises it otherwise.
CREATE OR REPLACE FUNCTION muster.report_row_count(mutation text, statement integer, row_count bigint)
RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF row_count = 0 THEN
        RETURN format('statement %s of %s affected 0 rows instead of 1', statement, mutation);
    END IF;
    RAISE 'statement % of % affected more than 1 row', statement, mutation USING ERRCODE = 'MU001';
END $$;

CREATE OR REPLACE FUNCTION muster.report_key_count(mutation text, statement integer, row_count bigint, key_count bigint)
RETURNS text LANGUAGE sql RETURN format('statement %s of %s affected %s rows for a list of %s keys', statement, mutation, row_count, key_count);

-- Whether the mutation supplied the values that violate a constraint. If it gave none of them, the
-- schema has changed under it, or the row violated the constraint before.
CREATE OR REPLACE FUNCTION muster.has_caused_violation(
    mutation_id bigint, arguments text[], schema_record jsonb, state text, context text, failed_schema text,
    failed_table text, failed_column text, failed_constraint text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    mutation muster.mutations := (SELECT deployed FROM muster.mutations AS deployed WHERE id = mutation_id);
    statements jsonb := mutation.statements;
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
    -- It is NULL if a trigger, a function or a cascade has written the row.
    SELECT own INTO statement FROM jsonb_array_elements(statements) AS own
    WHERE NOT muster.is_in_application_code(context) AND own ->> 'action' <> 'Delete'
      AND to_regclass(own ->> 'table') IN (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid))
    ORDER BY own -> 'assigned' ? failed_column DESC LIMIT 1;
    IF state = '23505' THEN
        SELECT indkey INTO numbers FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
        WHERE indrelid = failed.oid AND relname = failed_constraint::name AND indexprs IS NULL;
        -- A new value of a sequence repeats another only if the sequence is behind its table.
        IF statement ->> 'action' IS DISTINCT FROM 'Insert' AND EXISTS (
            SELECT FROM (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid)) AS tables (id),
                muster.list_drawn_values(id) AS drawn, pg_attribute AS own, pg_attribute AS indexed
            WHERE (own.attrelid, own.attnum) = (id, drawn.number) AND (indexed.attrelid, indexed.attname) = (failed.oid, own.attname)
              AND indexed.attnum = ANY (numbers))
        THEN
            RETURN false;
        -- So does one that a function draws, and the next attempt then has another key.
        ELSIF muster.get_cached_state(mutation_id) -> 'is_exclusive' = 'true' AND NOT muster.has_repeatable_error(mutation_id, arguments) THEN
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
            -- Code that omitted the column would have got its default, or would have failed at the deployment too.
            WHEN state = '23502' THEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = failed.oid AND attname = failed_column::name AND atthasdef)
                OR muster.list_needed_columns(schema_record, failed.root_name) ? failed_column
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
        WHEN statement ->> 'action' = 'Insert'
         AND NOT statement -> (CASE state WHEN '23502' THEN 'required' ELSE 'columns' END) ?& violated.names
            THEN false
        WHEN state IN ('23503', '23505') THEN true
        -- A BEFORE ROW trigger may have computed the values from the mutation's.
        ELSE is_validated AND EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = failed.oid AND tgtype & 3 = 3 AND (
                tgtype & CASE statement ->> 'action' WHEN 'Insert' THEN 4 ELSE 16 END <> 0
                -- An upsert may have inserted its row, so an update trigger counts only if the defaults cannot be the cause.
                OR statement -> 'updated' <> '[]' AND tgtype & 16 <> 0 AND CASE state
                    WHEN '23502' THEN (SELECT atthasdef FROM pg_attribute WHERE attrelid = failed.oid AND attname = failed_column::name)
                    ELSE (schema_record -> 'checks' ? failed_constraint) IS NOT FALSE END))
    END;
END $$;

-- Whether a default of an inserted row fails with this error by itself, as one does that violates its domain or draws from a
-- sequence that has outgrown the column's type. If the error `is_indirect`, that row may be in any table.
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
                      own #> '{names,words}' ?| '{default,conflict}' AND has_default OR own ->> 'action' = 'Insert' AND NOT own -> 'assigned' ? attname))
               -- A volatile default of another table could use up a sequence.
               OR is_indirect AND (has_default OR NOT muster.list_needed_columns(schema_record, relname) ? attname)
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

-- The code to record for a failed mutation, or NULL if it must wait. In doubt it waits: an operator
-- or the user can still end a wait, and nobody can undo a rejection.
CREATE OR REPLACE FUNCTION muster.classify_error(
    mutation_id bigint, state text, message text, context text, failed_schema text,
    failed_table text, failed_column text, failed_constraint text, arguments text[])
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    class text := left(state, 2);
    mutation muster.mutations := (SELECT deployed FROM muster.mutations AS deployed WHERE id = mutation_id);
    statements jsonb := mutation.statements;
    schema_record jsonb := (SELECT content FROM muster.schema_records WHERE hash = mutation.schema_hash);
    label text;
    enum_name text;
BEGIN
    SELECT * INTO enum_name, label FROM muster.find_missing_label(message) WHERE state = '22P02';
    RETURN CASE
        WHEN state = 'MU001' THEN 'many_rows'
        WHEN state = 'MU002' THEN 'claims_changed'
        WHEN state = 'MU003' THEN 'superseded'
        WHEN state = 'MU004' THEN 'dependency_rejected'
        WHEN CASE
            -- These are also the codes of a broken function, a damaged table, and exhausted transaction ids.
            WHEN state IN ('54000', '54001', 'XX000') AND NOT muster.is_own_error(state, context) THEN
                state = '54000' AND failed_constraint <> '' OR state = 'XX000' AND muster.has_unreadable_argument(state, message, arguments)
                OR muster.has_failing_argument(mutation_id, arguments, state, false)
            WHEN state = '42601' AND NOT muster.is_own_error(state, context) AND muster.has_unreadable_argument(state, message, arguments) THEN true
            -- These codes ask for another attempt, whoever raises them.
            WHEN class IN ('08', '40', '53', '57', '58', 'XX') OR state IN ('25006', '55006', '55P03', 'MU101')
                THEN false
            WHEN muster.is_own_error(state, context) THEN context !~ '^[^\n]*run_mutation\(bigint'
            -- The write's DDL has met that of another transaction.
            WHEN failed_schema = 'pg_catalog' AND failed_table <> '' THEN false
            -- The message names a role, a time zone or a setting's value, which the write has not supplied.
            WHEN state = '22023' AND muster.list_quoted_names(message) <> '{}' THEN EXISTS (
                SELECT FROM unnest(muster.list_quoted_names(message)) AS name, unnest(arguments) AS argument WHERE strpos(lower(argument), name) > 0)
            WHEN state = '22003' AND EXISTS (
                SELECT FROM muster.list_drawn_values(NULL) WHERE abs(value::numeric) > CASE type_id
                    WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 END) THEN false
            WHEN class IN ('22', '23') AND failed_table = ''
                AND muster.has_failing_default(statements, schema_record, muster.is_in_application_code(context), state, message) THEN false
            WHEN state IN ('23502', '23503', '23505', '23514') THEN muster.has_caused_violation(
                mutation_id, arguments, schema_record, state, context, failed_schema, failed_table, failed_column, failed_constraint)
            -- A missing privilege has this code too, and its message does not quote the table's name.
            WHEN state = '42501' THEN message LIKE '%violates row-level security policy%'
                OR statements #> '{0,role}' <> 'null' AND message !~ '^(permission denied|query would be affected)' AND EXISTS (
                    SELECT FROM pg_class WHERE relrowsecurity AND muster.has_quoted_name(message, relname))
            -- A procedure has tried to end the transaction, and a write is atomic.
            WHEN state = '2D000' THEN true
            -- sequence_generator_limit_exceeded
            WHEN state = '2200H' THEN false
            -- The write has supplied a label that did not exist at the deployment either.
            WHEN label IS NOT NULL THEN NOT statements #> '{0,names,labels}' ? label
                AND NOT coalesce(schema_record -> 'labels' -> enum_name, jsonb_path_query_array(schema_record, '$.labels.*[*]')) ? label
                AND EXISTS (SELECT FROM unnest(arguments) AS argument
                            WHERE strpos(lower(argument), lower(label)) > 0 OR strpos(argument, trim('"' FROM to_json(label)::text)) > 0)
            -- Functions that parse their argument, or look it up as a name, report these classes too.
            WHEN state = '42601' AND message ~ 'tsquery|tsvector|jsonpath' THEN true
            WHEN state IN ('42602', '42622') OR state = '0A000' AND message ~ 'supported for type|XQuery' THEN true
            -- The argument may equal the name of a missing object by accident.
            WHEN state IN ('0A000', '3F000', '42601', '42704', '42883', '42P01') THEN EXISTS (
                SELECT FROM unnest(arguments) AS argument
                WHERE muster.has_quoted_name(message, argument) AND (state = '42P01' AND schema_record -> 'required' ? lower(argument)) IS NOT TRUE)
                AND (state = '0A000' OR muster.has_other_error_without(mutation_id, arguments, message))
            -- CASE without a branch (20), cardinality (21), data (22), constraints (23, 44), PL/pgSQL (P0)
            -- and extensions' classes.
            ELSE class NOT IN (
                '03', '09', '0A', '0B', '0F', '0L', '0P', '0Z', '10', '24', '25', '26', '27', '28',
                '2B', '2D', '2F', '34', '38', '39', '3B', '3D', '3F', '42', '54', '55', '72', 'F0', 'HV')
        END THEN state
    END;
END $$;

-- The reason for the device. PostgreSQL's messages are kept only for the codes whose texts name
-- objects and never quote a value.
CREATE OR REPLACE FUNCTION muster.describe_error(state text, message text, context text, is_rejected boolean)
RETURNS text LANGUAGE sql RETURN left(CASE
    WHEN muster.is_own_error(state, context) THEN message
    WHEN state = '42501' AND message LIKE '%affected by row-level security%'
        THEN message || '; the role of the nodes needs BYPASSRLS'
    WHEN left(state, 2) IN ('21', '23', '40', '44', '53', '55', '57')
      OR state IN ('22001', '22012', '2200H', '42501', '42703', '42804', 'P0002', 'P0003') THEN message
    WHEN state IN ('22003', '22008', '22015') THEN 'a value is out of range'
    WHEN left(state, 2) = '22' OR is_rejected AND left(state, 2) IN ('0A', '20', '3F', '42', 'XX') THEN 'a value is not valid'
    WHEN left(state, 2) = '42' THEN 'the mutation does not fit the schema of the database'
    WHEN state = '2D000' THEN 'a procedure of a mutation cannot commit or roll back'
    WHEN left(state, 2) = '54' THEN 'a limit of the database is exceeded'
    ELSE format('the database reported SQLSTATE %s', state)
END, 1000);

