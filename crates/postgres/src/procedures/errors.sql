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

-- Whether a PL/pgSQL function's own RAISE or ASSERT is the innermost frame of `context`. No
-- translation of that line changes the keyword.
CREATE OR REPLACE FUNCTION muster.is_raised(context text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN split_part(context, E'\n', 1) ~ '^[^"]*PL/pgSQL.*\m(RAISE|ASSERT)\M';

-- Whether the mutation supplied the values that violate a constraint. If it gave none of them, the
-- schema has changed under it, or the row violated the constraint before.
CREATE OR REPLACE FUNCTION muster.has_caused_violation(
    statements jsonb, state text, context text, failed_schema text, failed_table text,
    failed_column text, failed_constraint text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    failed record;
    statement jsonb;
    numbers smallint[];
    is_validated boolean := true;
    violated record;
BEGIN
    SELECT c.oid, relkind, relnamespace INTO failed
    FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE nspname = failed_schema::name AND relname = failed_table::name;
    -- A row for which there is no partition violates no named constraint.
    IF state = '23514' AND failed_constraint = '' AND failed.relkind = 'p' THEN
        RETURN false;
    END IF;
    SELECT own INTO statement FROM jsonb_array_elements(statements) AS own
    WHERE own ->> 'action' <> 'Delete'
      AND to_regclass(own ->> 'table') IN (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid))
    ORDER BY own -> 'assigned' ? failed_column DESC LIMIT 1;
    IF statement IS NULL THEN
        -- A trigger wrote the row, and `context` quotes its statement.
        RETURN state <> '23502' OR context ~* format('".*\m%s\M.*"', regexp_replace(failed_column, '\W', '\\\&', 'g'));
    ELSIF state = '23505' THEN
        SELECT indkey INTO numbers FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
        WHERE indrelid = failed.oid AND relname = failed_constraint::name AND indexprs IS NULL;
    ELSIF state <> '23502' THEN
        SELECT conkey, convalidated INTO numbers, is_validated FROM pg_constraint
        WHERE conrelid = failed.oid AND conname = failed_constraint::name;
    END IF;
    SELECT array_agg(attname::text) AS names, bool_or(attgenerated <> '') AS is_generated,
           bool_or(attidentity <> '' OR pg_get_expr(adbin, adrelid) LIKE 'nextval(%') AS is_serial
    INTO violated
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = failed.oid AND (attnum = ANY (numbers) OR attname = failed_column::name);
    RETURN CASE
        WHEN violated.names IS NULL OR violated.is_generated THEN true
        WHEN EXISTS (SELECT FROM jsonb_array_elements(statements) AS own
                     WHERE own -> 'table' = statement -> 'table' AND own -> 'assigned' ?| violated.names)
            THEN true
        WHEN statement ->> 'action' = 'Insert'
         AND NOT statement -> (CASE state WHEN '23502' THEN 'required' ELSE 'columns' END) ?& violated.names
            THEN false
        -- A sequence that is behind its table repeats values.
        WHEN state = '23505' THEN violated.is_serial IS NOT TRUE
        WHEN state = '23503' THEN true
        -- A BEFORE ROW trigger may have computed the values from the mutation's.
        ELSE is_validated AND EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = failed.oid AND tgtype & 3 = 3
            AND tgtype & CASE statement ->> 'action' WHEN 'Insert' THEN 4 ELSE 16 END <> 0)
    END;
END $$;

-- Whether a default of an inserted row fails with this error by itself, as one does that violates its
-- domain or draws from a sequence that has outgrown the column's type.
CREATE OR REPLACE FUNCTION muster.has_failing_default(statements jsonb, state text, message text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    declaration text;
BEGIN
    FOR declaration IN
        SELECT concat_ws(' := ', format_type(atttypid, atttypmod),
                         coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), 'NULL'))
        FROM jsonb_array_elements(statements) AS statement
        JOIN pg_attribute ON attrelid = to_regclass(statement ->> 'table') AND attnum > 0
        JOIN pg_type AS t ON t.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE statement ->> 'action' = 'Insert' AND NOT statement -> 'assigned' ? attname
          AND attgenerated = '' AND (atthasdef OR typtype = 'd')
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
    statements jsonb := (SELECT m.statements FROM muster.mutations AS m WHERE id = mutation_id);
BEGIN
    RETURN CASE
        WHEN state = 'MU001' THEN 'many_rows'
        WHEN state = 'MU002' THEN 'claims_changed'
        WHEN state = 'MU003' THEN 'superseded'
        WHEN state = 'MU004' THEN 'dependency_rejected'
        WHEN CASE
            -- These codes ask for another attempt, whoever raises them.
            WHEN class IN ('08', '40', '53', '57', '58', 'XX') OR state IN ('25006', '55006', '55P03', 'MU101')
                THEN false
            WHEN muster.is_raised(context) THEN context !~ '^[^\n]*run_mutation\(bigint'
            WHEN class IN ('22', '23') AND failed_table = ''
                AND muster.has_failing_default(statements, state, message) THEN false
            WHEN state IN ('23502', '23503', '23505', '23514') THEN muster.has_caused_violation(
                statements, state, context, failed_schema, failed_table, failed_column, failed_constraint)
            -- A missing privilege has this code too.
            WHEN state = '42501' THEN message LIKE '%violates row-level security policy%'
            -- A procedure has tried to end the transaction, and a write is atomic.
            WHEN state = '2D000' THEN true
            -- sequence_generator_limit_exceeded
            WHEN state = '2200H' THEN false
            -- Each label was valid when the definition was compiled.
            WHEN state = '22P02' THEN message NOT LIKE 'invalid input value for enum%'
            -- This code also reports exhausted transaction ids, MultiXacts and relation files.
            WHEN state = '54000' THEN failed_constraint <> ''
                OR message ~ 'index row|row is too big|too long|too large|array (size|dimensions)|jsonb'
            -- Functions that parse their argument, or look it up as a name, report these classes too.
            WHEN state = '42601' AND message ~ 'tsquery|tsvector|jsonpath' THEN true
            WHEN state IN ('42602', '42622') OR state = '0A000' AND message ~ 'supported for type|XQuery' THEN true
            WHEN state IN ('0A000', '3F000', '42601', '42704', '42883', '42P01') THEN EXISTS (
                SELECT FROM unnest(arguments) AS argument
                WHERE argument <> '' AND strpos(lower(message), lower(format('"%s"', argument))) > 0)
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
RETURNS text LANGUAGE sql IMMUTABLE RETURN left(CASE
    WHEN muster.is_raised(context) THEN message
    WHEN state = '42501' AND message LIKE '%affected by row-level security%'
        THEN message || '; the role of the nodes needs BYPASSRLS'
    WHEN left(state, 2) IN ('21', '23', '40', '44', '53', '55', '57')
      OR state IN ('22001', '22012', '2200H', '42501', '42703', '42804', 'P0002', 'P0003') THEN message
    WHEN state IN ('22003', '22008', '22015') THEN 'a value is out of range'
    WHEN left(state, 2) = '22' OR is_rejected AND left(state, 2) IN ('0A', '20', '3F', '42') THEN 'a value is not valid'
    WHEN left(state, 2) = '42' THEN 'the mutation does not fit the schema of the database'
    WHEN state = '2D000' THEN 'a procedure of a mutation cannot commit or roll back'
    WHEN left(state, 2) = '54' THEN 'a limit of the database is exceeded'
    ELSE format('the database reported SQLSTATE %s', state)
END, 1000);

