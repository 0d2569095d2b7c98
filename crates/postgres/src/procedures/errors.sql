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

-- For a write that has outlasted `lock_timeout`. If its code can catch that error, its outcome may be
-- the handler's, so the node repeats it without the timeout.
CREATE OR REPLACE FUNCTION muster.refuse_timeout_handlers(mutation_id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (
        SELECT FROM muster.mutations, muster.list_reachable_code(
            ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own), true)
        WHERE id = mutation_id AND object_name IS NOT NULL
          AND source ~* '\m(others|lock_not_available|object_not_in_prerequisite_state|55P03|55000|except|catch|eval)\M')
    THEN
        RAISE lock_not_available USING MESSAGE = 'a function of the write waits for a lock, or exceeds the time limit',
            CONSTRAINT = 'muster_wait', COLUMN = 'muster_lock_timeout';
    END IF;
END $$;

-- Whether `expression` calls nextval, also through functions.
CREATE OR REPLACE FUNCTION muster.calls_nextval(expression text) RETURNS boolean LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN EXISTS (
        WITH RECURSIVE code (source) AS (
            SELECT expression COLLATE "C"
            UNION SELECT muster.get_function_code(own) FROM code, muster.list_words(source) AS word
            JOIN pg_proc AS own ON proname = word AND oid >= 16384)
        SELECT FROM code WHERE source ~* '\mnextval\M');
END $$;

-- Whether the mutation supplied the values that violate a constraint. If it gave none of them, the
-- schema has changed under it, or the row violated the constraint before.
CREATE OR REPLACE FUNCTION muster.has_caused_violation(
    statements jsonb, schema_record jsonb, state text, context text, failed_schema text,
    failed_table text, failed_column text, failed_constraint text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    failed record;
    statement jsonb;
    numbers smallint[];
    is_validated boolean := true;
    violated record;
    -- If a trigger or a function wrote the row: the statement of PL/pgSQL that `context` quotes, or else its source.
    code text := muster.find_failed_source(context);
BEGIN
    SELECT c.oid, relkind, relnamespace INTO failed
    FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE nspname = failed_schema::name AND relname = failed_table::name;
    -- A row for which there is no partition violates no named constraint.
    IF state = '23514' AND failed_constraint = '' AND failed.relkind = 'p' THEN
        RETURN false;
    END IF;
    IF code IS NOT NULL THEN
        code := coalesce(substring(lower(regexp_replace(context, '\n[^\n]*PL/pgSQL.*', ''))
                                   FROM '^[^\n"\u00ab\u00bb]*["\u00ab\u00bb]\s*((?:insert|update|merge|with)\M.*)'), code);
    END IF;
    SELECT own INTO statement FROM jsonb_array_elements(statements) AS own
    WHERE code IS NULL AND own ->> 'action' <> 'Delete'
      AND to_regclass(own ->> 'table') IN (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid))
    ORDER BY own -> 'assigned' ? failed_column DESC LIMIT 1;
    IF state = '23505' THEN
        SELECT indkey INTO numbers FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
        WHERE indrelid = failed.oid AND relname = failed_constraint::name AND indexprs IS NULL;
    END IF;
    IF statement IS NULL AND state = '23502' THEN
        -- A domain's error names no table, and muster.has_failing_default has excluded the defaults.
        RETURN failed_table = '' OR muster.has_word(code, failed_column)
            -- The action SET NULL or SET DEFAULT of a foreign key.
            OR split_part(context, E'\n', 1) ~ 'UPDATE ONLY .* = (NULL|DEFAULT)' AND strpos(context, '"' || failed_column || '" = ') > 0
            -- An insert without a column list.
            OR code ~* '\minsert\s+into\s+[\w."]+(\s+as\s+[\w"]+)?[\s(]+(values|select|overriding|with|table)\M'
            AND schema_record -> 'required' -> (
                SELECT relname::text FROM pg_class WHERE oid = coalesce(pg_partition_root(failed.oid), failed.oid)) ? failed_column;
    ELSIF statement IS NULL OR state = '23505' AND statement ->> 'action' = 'Update' THEN
        -- A new value of a sequence repeats another only if the sequence is behind its table.
        IF state = '23505' AND EXISTS (
            SELECT FROM (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid)) AS tables (id),
                muster.list_drawn_values(id) AS drawn, pg_attribute AS own, pg_attribute AS indexed
            WHERE (own.attrelid, own.attnum) = (id, drawn.number) AND (indexed.attrelid, indexed.attname) = (failed.oid, own.attname)
              AND indexed.attnum = ANY (numbers))
        THEN
            RETURN false;
        ELSIF statement IS NULL THEN
            -- The row may be older than a constraint that is not validated.
            RETURN code IS NULL OR code !~ '^update\M' OR NOT EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = failed.oid AND conname = failed_constraint::name AND NOT convalidated
                AND NOT EXISTS (SELECT FROM pg_attribute
                                WHERE attrelid = conrelid AND attnum = ANY (conkey) AND muster.has_word(code, attname)));
        END IF;
    ELSIF state NOT IN ('23502', '23505') THEN
        SELECT conkey, convalidated INTO numbers, is_validated FROM pg_constraint
        WHERE conrelid = failed.oid AND conname = failed_constraint::name;
    END IF;
    SELECT array_agg(attname::text) AS names, bool_or(attgenerated <> '') AS is_generated,
           array_agg(attname::text) FILTER (WHERE attidentity <> '' OR muster.calls_nextval(pg_get_expr(adbin, adrelid))) AS serial_names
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
                -- An upsert may have inserted its row, so an update trigger counts only if it names the column.
                OR statement -> 'updated' <> '[]' AND tgtype & 16 <> 0 AND EXISTS (
                    SELECT FROM pg_attribute, muster.append_called_code(
                        substring(pg_get_triggerdef(pg_trigger.oid) FROM ' EXECUTE FUNCTION (.*)')) AS source
                    WHERE attrelid = failed.oid AND attname = ANY (violated.names) AND muster.has_word(source, attname)
                      AND (atthasdef OR state <> '23502'))))
    END;
END $$;

-- Whether a default of an inserted row fails with this error by itself, as one does that violates its
-- domain or draws from a sequence that has outgrown the column's type. `source` is that of the trigger
-- or function that has failed, if one has.
CREATE OR REPLACE FUNCTION muster.has_failing_default(statements jsonb, source text, state text, message text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    declaration text;
BEGIN
    FOR declaration IN
        SELECT concat_ws(' := ', format_type(atttypid, atttypmod),
                         coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), 'NULL'))
        FROM (
            SELECT to_regclass(own ->> 'table'), own ->> 'action' = 'Insert', own #> '{names,words}' ?| '{default,conflict}',
                   own -> 'assigned'
            FROM jsonb_array_elements(statements) AS own
            UNION ALL
            SELECT oid, own[2] IS NOT NULL, own[2] IS NULL, to_jsonb(regexp_split_to_array(lower(own[2]), '[\s",()]+'))
            FROM regexp_matches(source, '\minsert\s+into\s+(?:[\w"]+\.)?"?(\w+)"?\s*(\([^)]*\))?', 'gi') AS own
            JOIN pg_class ON relname IN (own[1], lower(own[1]))
        ) AS targets (id, is_insert, may_name_default, assigned)
        JOIN pg_attribute ON attrelid = id AND attnum > 0
        JOIN pg_type AS t ON t.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attgenerated = '' AND (may_name_default AND (atthasdef OR typdefaultbin IS NOT NULL)
                                     OR is_insert AND NOT assigned ? attname AND (atthasdef OR typtype = 'd')
                                     -- An insert without a column list may omit the last columns.
                                     OR assigned IS NULL AND typtype = 'd')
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
    statements jsonb;
    schema_record jsonb;
    label text;
    enum_name text;
BEGIN
    SELECT * INTO enum_name, label FROM muster.find_missing_label(message) WHERE state = '22P02';
    SELECT m.statements, content INTO statements, schema_record
    FROM muster.mutations AS m LEFT JOIN muster.schema_records ON hash = schema_hash WHERE id = mutation_id;
    RETURN CASE
        WHEN state = 'MU001' THEN 'many_rows'
        WHEN state = 'MU002' THEN 'claims_changed'
        WHEN state = 'MU003' THEN 'superseded'
        WHEN state = 'MU004' THEN 'dependency_rejected'
        WHEN CASE
            WHEN state IN ('42601', 'XX000') AND NOT muster.is_own_error(state, context)
                AND muster.has_unreadable_argument(state, message, arguments) THEN true
            -- These codes ask for another attempt, whoever raises them.
            WHEN class IN ('08', '40', '53', '57', '58', 'XX') OR state IN ('25006', '55006', '55P03', 'MU101')
                THEN false
            WHEN muster.is_own_error(state, context) THEN context !~ '^[^\n]*run_mutation\(bigint'
            WHEN state = '22003' AND EXISTS (
                SELECT FROM muster.list_drawn_values(NULL) WHERE abs(value::numeric) > CASE type_id
                    WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 END) THEN false
            WHEN class IN ('22', '23') AND failed_table = ''
                AND muster.has_failing_default(statements, muster.find_failed_source(context), state, message) THEN false
            WHEN state IN ('23502', '23503', '23505', '23514') THEN muster.has_caused_violation(
                statements, schema_record, state, context, failed_schema, failed_table, failed_column, failed_constraint)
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
            -- This code also reports exhausted transaction ids, MultiXacts and relation files.
            WHEN state = '54000' THEN failed_constraint <> ''
                OR message ~ 'index row|row is too big|too long|too large|array (size|dimensions)|jsonb'
                OR octet_length(array_to_string(arguments, '')) > 2000 AND message !~* 'multixact|members|4294967295'
                   AND (SELECT max(greatest(age(datfrozenxid), mxid_age(datminmxid))) FROM pg_database) < 2000000000
            -- Functions that parse their argument, or look it up as a name, report these classes too.
            WHEN state = '42601' AND message ~ 'tsquery|tsvector|jsonpath' THEN true
            WHEN state IN ('42602', '42622') OR state = '0A000' AND message ~ 'supported for type|XQuery' THEN true
            -- The argument may equal the name of a missing object by accident.
            WHEN state IN ('0A000', '3F000', '42601', '42704', '42883', '42P01') THEN EXISTS (
                SELECT FROM unnest(arguments) AS argument
                WHERE muster.has_quoted_name(message, argument) AND (state = '0A000' OR (
                    state = '42P01' AND schema_record -> 'required' ? lower(argument)
                    OR muster.has_word(muster.find_failed_source(context), argument)) IS NOT TRUE))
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

