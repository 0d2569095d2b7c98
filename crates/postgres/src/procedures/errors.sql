-- Turns the error of a write into a rejection or a wait. Muster's own verdicts have the class MU.
--
-- The node classifies any other error by fields that PL/pgSQL cannot read, and repeats the write with `diagnoses`. That JSON object
-- has, by SQLSTATE, class or the empty key, a `test`, a `rejection_reason` and a `wait_reason`. An absent reason is the error's message.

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

-- What precedes the reason of a statement whose rejection has `code` in place of `no_row`. No name in a reason has this separator.
CREATE OR REPLACE FUNCTION muster.format_code(code text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN coalesce(code || chr(31), '');

-- The rejection for one of Muster's own verdicts, or NULL.
CREATE OR REPLACE FUNCTION muster.read_verdict(sqlstate text, message text) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN sqlstate = 'MU000' AND strpos(message, chr(31)) > 0
    THEN jsonb_build_object('code', split_part(message, chr(31), 1), 'reason', left(split_part(message, chr(31), 2), 1000))
    WHEN sqlstate IN ('MU000', 'MU001', 'MU002', 'MU003', 'MU004') THEN jsonb_build_object(
    'code', ('{no_row, many_rows, claims_changed, superseded, dependency_rejected}'::text[])[right(sqlstate, 1)::integer + 1],
    'reason', left(message, 1000), 'detail', CASE WHEN sqlstate <> 'MU000' THEN message END) END;

-- Whether the write has caused `failure`, by the `test` that the node's CauseTest describes.
CREATE OR REPLACE FUNCTION muster.has_caused_failure(failure jsonb, test text, mutation_id bigint, arguments text[])
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    state text := failure ->> 'sqlstate';
    has_code boolean;
    statements jsonb;
    schema_record jsonb;
BEGIN
    IF test IN ('always', 'never') THEN
        RETURN test = 'always';
    END IF;
    SELECT deployed.statements, content, muster.get_cached_state(mutation_id) -> 'is_exclusive' INTO statements, schema_record, has_code
    FROM muster.find_mutation(mutation_id) AS deployed LEFT JOIN muster.schema_records ON hash = schema_hash;
    IF test = 'label' THEN
        RETURN NOT muster.has_removed_label(failure ->> 'message', statements, schema_record);
    ELSIF test <> 'values' THEN
        RETURN muster.has_unknown_name(mutation_id, arguments, state, statements, schema_record)
            OR state IN ('42601', 'XX000') AND muster.has_unreadable_argument(state, failure ->> 'message', arguments)
            OR test = 'argument' AND muster.has_failing_argument(mutation_id, arguments, state, false);
    -- The write's DDL has met that of another transaction.
    ELSIF failure ->> 'schema' = 'pg_catalog' AND failure ->> 'table' <> '' THEN
        RETURN false;
    ELSIF state = '22003' AND has_code THEN
        PERFORM FROM muster.list_drawn_values(NULL)
        WHERE abs(value::numeric) > CASE type_id WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 END;
        IF FOUND THEN
            RETURN false;
        END IF;
    END IF;
    RETURN CASE
        WHEN failure ->> 'table' = '' AND muster.has_failing_default(statements, schema_record, has_code, state, failure ->> 'message') THEN false
        WHEN state IN ('23502', '23503', '23505', '23514') THEN muster.has_caused_violation(
            mutation_id, arguments, schema_record, state, failure ->> 'schema', failure ->> 'table', failure ->> 'column', failure ->> 'constraint')
        ELSE true END;
END $$;

-- Returns the rejection for `failure`, raises its wait, or returns NULL if the node must classify it. The most common errors need
-- no diagnosis: only RAISE has P0001, and the message of a violation quotes no value.
CREATE OR REPLACE FUNCTION muster.decide_failure(failure jsonb, diagnoses jsonb, mutation_id bigint, arguments text[])
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    state text := failure ->> 'sqlstate';
    message text := left(failure ->> 'message', 1000);
    detail text := left(concat_ws(E'\n', failure ->> 'message', nullif(failure ->> 'detail', '')), 4000);
    diagnosis jsonb := coalesce(diagnoses -> state, diagnoses -> left(state, 2), diagnoses -> '');
    test text := coalesce(diagnosis ->> 'test', CASE WHEN state = 'P0001' THEN 'always' WHEN left(state, 2) = '23' THEN 'values' ELSE 'never' END);
BEGIN
    -- A write of a row whose shard key another shard has can never succeed here.
    IF failure ->> 'constraint' = 'muster_moved_key' OR muster.has_caused_failure(failure, test, mutation_id, arguments) THEN
        RETURN jsonb_build_object('code', state, 'reason', coalesce(diagnosis ->> 'rejection_reason', message), 'detail', detail);
    ELSIF diagnosis IS NOT NULL THEN
        RAISE USING ERRCODE = state, MESSAGE = coalesce(diagnosis ->> 'wait_reason', message), DETAIL = detail, CONSTRAINT = 'muster_wait';
    END IF;
    RETURN NULL;
END $$;
