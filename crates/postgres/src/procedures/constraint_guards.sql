-- A constraint, a view, a rule or a policy can compare a stored argument with a version, without a condition in the mutation. The system
-- catalogs say which columns each of them reads, so a write is in doubt (hidden_dependencies.sql) after a rejected write of those.
-- Without `ROWS 1` and `OFFSET 0`, the planner would scan pg_attribute for each statement.

-- What this file and skipped_rows.sql need of the deployed statements.
CREATE OR REPLACE FUNCTION muster.read_outlines() RETURNS jsonb LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_agg(DISTINCT to_jsonb(outline)), '[]') FROM muster.mutations, jsonb_to_recordset(statements) AS outline (
            "table" text, action text, updated jsonb, incremented jsonb, written_arguments jsonb, assigned_parameters jsonb,
            inserted_arguments jsonb, inserted_constants jsonb, compared_columns jsonb, skippable_columns jsonb));
END $$;

-- Evaluated once per plan, as muster.cache_state is.
CREATE OR REPLACE FUNCTION muster.cache_outlines(mutations regclass) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.read_outlines();
END $$;

-- Each deployment replaces this function, and so its plan.
CREATE OR REPLACE FUNCTION muster.get_cached_outlines() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN muster.cache_outlines('muster.mutations');
END $$;

-- The columns in which `statement` may store the argument with `number`, which may be a version. Unless it `is_bare`, the
-- value is computed, and can also depend on the row.
CREATE OR REPLACE FUNCTION muster.list_argument_columns(statement jsonb)
RETURNS TABLE (table_id oid, column_number smallint, number integer, is_bare boolean) LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    RETURN QUERY
    SELECT attrelid, attnum, written::integer, (statement -> 'inserted_arguments' -> key = written) IS TRUE
    FROM jsonb_array_elements(statement -> 'written_arguments') AS numbers (written), jsonb_each(statement -> 'assigned_parameters'),
         muster.list_column_origins(to_regclass(statement ->> 'table'), key) AS origin,
         LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = origin.table_id AND attname = origin_name::name OFFSET 0) AS attribute
    -- An argument can also come through a source of the statement, or through `excluded`.
    WHERE value @> written OR NOT statement -> 'inserted_arguments' ? key AND NOT statement -> 'inserted_constants' ? key
        AND NOT statement -> 'incremented' ? key AND (statement ->> 'action' = 'Insert' AND statement -> 'updated' ? key
            OR NOT jsonb_path_query_array(statement, '$.assigned_parameters.*[*]') @> written);
END $$;

-- Whether the column is a reference or the whole primary key.
CREATE OR REPLACE FUNCTION muster.is_identifier(table_id oid, column_number smallint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND column_number = ANY (conkey)
                   AND (contype = 'f' OR contype = 'p' AND cardinality(conkey) = 1));
END $$;

-- Whether a deployed mutation updates the column.
CREATE OR REPLACE FUNCTION muster.has_updating_mutation(table_id oid, column_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM jsonb_array_elements(muster.get_cached_outlines()) AS member
                   WHERE member -> 'updated' ? column_name AND to_regclass(member ->> 'table') = table_id);
END $$;

-- Whether a deployed mutation or a trigger can update the column.
CREATE OR REPLACE FUNCTION muster.can_change_column(table_id oid, column_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN muster.has_triggers(table_id, muster.get_events('{"action": "Update"}')) OR muster.has_updating_mutation(table_id, column_name);
END $$;

-- Whether the pg_node_tree `tree` has a column with the number and the type of `attribute`.
CREATE OR REPLACE FUNCTION muster.may_read_column(tree text, attribute pg_attribute) RETURNS boolean LANGUAGE sql STABLE
RETURN strpos(tree, format(':varattno %s :vartype %s ', (attribute).attnum, (attribute).atttypid)) > 0;

-- The columns of tables with which the views, rules and policies that `statement` reaches may compute, apart from identifiers.
-- A view without a subquery or an aggregate does not compute with a column that it only selects.
CREATE OR REPLACE FUNCTION muster.list_computed_columns(statement jsonb, binding jsonb)
RETURNS TABLE (table_id oid, column_number smallint) LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    RETURN QUERY
    SELECT DISTINCT origin_column.attrelid, origin_column.attnum FROM muster.list_reached_tables(statement, binding) AS reached, LATERAL (
        SELECT rule.tableoid, rule.oid, CASE WHEN ev_type = '1' AND regexp_count(ev_action::text, '\{(QUERY|AGGREF) ') = 1
            THEN regexp_replace(ev_action::text, '\{TARGETENTRY :expr \{VAR [^}]*\}|:joinaliasvars \((\{VAR [^}]*\} ?)*\)', '', 'g')
            ELSE concat(ev_qual, ev_action) END
        FROM pg_rewrite AS rule WHERE ev_class = reached.table_id AND (ev_type = '1' OR events <> 0)
        UNION ALL
        SELECT policy.tableoid, policy.oid, concat(polqual, polwithcheck) FROM pg_policy AS policy
        WHERE polrelid = reached.table_id AND statement -> 'role' <> 'null') AS code (class_id, id, tree)
    JOIN pg_depend ON (classid, objid, refclassid) = (class_id, id, 'pg_class'::regclass)
    JOIN pg_attribute AS input ON (input.attrelid, input.attnum) = (refobjid, refobjsubid) AND muster.may_read_column(tree, input),
         muster.list_column_origins(input.attrelid, input.attname) AS origin
    JOIN pg_attribute AS origin_column ON origin_column.attrelid = origin.table_id AND origin_column.attname = origin_name::name
    WHERE NOT muster.is_identifier(origin_column.attrelid, origin_column.attnum);
END $$;

-- The columns that the mutation may compare with an argument that it, or an earlier write, has stored. A guard has:
--   table_id, column_number  the column, or NULL for any column of the table
--   row_statement            if not NULL, it reads only the target of this statement
--   trial_number             if not NULL, it is a guard only if the trials of this argument show one (trigger_guards.sql)
--   rejection_codes          if not NULL, only a rejection whose code starts with one of these counts
--   counts_hidden_writers    a function or a trigger of a rejected write counts as a write of the column
--   is_active                otherwise it protects no row, unless the mutation is called in a transaction
CREATE OR REPLACE FUNCTION muster.list_constraint_guards(mutation_id bigint)
RETURNS TABLE (table_id oid, column_number smallint, row_statement jsonb, trial_number integer, rejection_codes text[],
               counts_hidden_writers boolean, is_active boolean) LANGUAGE plpgsql STABLE ROWS 1 SET plan_cache_mode = force_generic_plan AS $$
#variable_conflict use_column
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    statement jsonb;
    binding jsonb;
    statement_number bigint;
    stored record;
    -- The numbers of the statements that can replace a stored value.
    replacing_numbers bigint[];
    has_replacing_statement boolean;
    -- The numbers of the arguments of the present statement that an expression gets beside a column.
    checked_numbers integer[];
BEGIN
    IF mutation.applies_after_restore THEN
        RETURN;
    END IF;
    replacing_numbers := ARRAY(
        SELECT number FROM jsonb_array_elements(mutation.statements) WITH ORDINALITY AS s (member, number)
        WHERE member ->> 'action' IN ('Delete', 'Call') OR ((member -> 'updated') <@ (member -> 'incremented')) IS NOT TRUE);
    FOR statement, binding, statement_number IN
        SELECT * FROM ROWS FROM (jsonb_array_elements(mutation.statements), jsonb_array_elements(mutation.bindings)) WITH ORDINALITY
    LOOP
        has_replacing_statement := statement_number <> ANY (replacing_numbers);
        checked_numbers := ARRAY(SELECT jsonb_array_elements(statement -> 'mixed_arguments')::integer);
        FOR stored IN
            WITH assigned AS MATERIALIZED (SELECT * FROM muster.list_argument_columns(statement))
            SELECT columns.*, attribute FROM (
                TABLE assigned
                UNION
                SELECT adrelid, adnum, number, false FROM assigned JOIN pg_attribute AS input ON (attrelid, attnum) = (table_id, column_number)
                JOIN pg_attrdef ON adrelid = table_id AND muster.may_read_column(adbin::text, input)
            ) AS columns JOIN pg_attribute AS attribute ON (attrelid, attnum) = (table_id, column_number)
        LOOP
            -- An expression of the argument alone is no guard. A partition or a foreign table can have constraints that its catalogs lack.
            IF NOT muster.is_plain_table(stored.table_id)
                OR NOT stored.is_bare AND EXISTS (SELECT FROM pg_type WHERE oid = (stored.attribute).atttypid AND typtype = 'd')
                OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = stored.table_id AND contype = 'c'
                           AND conkey && ARRAY[0::smallint, stored.column_number] AND (conkey <> ARRAY[stored.column_number] OR NOT stored.is_bare))
                OR EXISTS (
                    SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = stored.table_id
                                 UNION ALL SELECT unnest(ARRAY[indexprs::text, indpred::text]) FROM pg_index WHERE indrelid = stored.table_id) AS expressions (tree)
                    JOIN pg_attribute AS other ON attrelid = stored.table_id AND attnum <> stored.column_number
                    WHERE muster.may_read_column(tree, stored.attribute) AND muster.may_read_column(tree, other))
            THEN
                checked_numbers := checked_numbers || stored.number;
            END IF;
            -- A key compares the argument with other rows, so it can protect what another statement, or an insert's trigger, replaces.
            -- No trial shows that: the key refuses only the values that those rows have.
            RETURN QUERY
            SELECT indrelid, attnum, NULL::jsonb, NULL::integer, CASE WHEN is_row_id THEN '{23505}'::text[] END,
                   has_replacing_statement AND NOT is_row_id, has_replacing_statement OR statement ->> 'action' = 'Insert'
                       AND statement -> 'has_conflict_clause' = 'false' AND muster.has_triggers(indrelid, muster.get_events(statement), true)
            FROM pg_index, LATERAL (SELECT stored.is_bare AND indisprimary AND indnkeyatts = 1) AS kind (is_row_id), LATERAL (
                SELECT array_agg(attnum) FROM pg_attribute AS key WHERE attrelid = indrelid AND attnum > 0
                  AND (attnum = ANY (indkey[0 : indnkeyatts - 1]) OR muster.may_read_column(concat(indexprs, indpred), key))
            ) AS indexed (numbers), unnest(numbers) AS attnum
            WHERE indrelid = stored.table_id AND (indisunique OR indisexclusion) AND stored.column_number = ANY (numbers)
              AND NOT (stored.is_bare AND muster.is_reference(stored.attribute));
            -- A foreign key compares it with the referenced column, which is no version if it is a constant part of the primary key.
            RETURN QUERY
            SELECT attrelid, attnum, NULL::jsonb, NULL::integer, NULL::text[], true,
                   replacing_numbers <> '{}' OR muster.has_triggers(conrelid, muster.get_events(statement), true)
            FROM pg_constraint JOIN pg_attribute ON (attrelid, attnum) = (confrelid, confkey[array_position(conkey, stored.column_number)])
            WHERE conrelid = stored.table_id AND contype = 'f' AND (muster.has_updating_mutation(attrelid, attname) OR NOT EXISTS (
                SELECT FROM pg_index WHERE indrelid = attrelid AND indisprimary AND attnum = ANY (indkey[0 : indnkeyatts - 1])));
        END LOOP;
        -- Such an expression may fail for only a few values, so no trial counts after a data exception or a violation.
        IF checked_numbers <> '{}' THEN
            RETURN QUERY
            SELECT table_id, NULL::smallint, CASE WHEN statement -> 'relation_count' = '1' THEN statement END, number,
                   CASE WHEN number IS NULL THEN '{22, 23}'::text[] END, number IS NOT NULL, true
            FROM muster.list_reached_tables(statement, binding), (SELECT unnest(checked_numbers) UNION SELECT NULL) AS numbers (number);
        END IF;
        -- A view, a rule or a policy can compare a column in which a mutation stores an argument with a version. That is a column
        -- of another table, or one that can change, and an application cannot count in a boolean, a uuid or a time.
        IF statement -> 'role' <> 'null' OR EXISTS (
            SELECT FROM jsonb_array_elements(binding -> 'tables') AS bound JOIN pg_class ON oid = to_regclass(bound ->> 'identity') WHERE relhasrules)
        THEN
            RETURN QUERY
            WITH computed AS MATERIALIZED (SELECT * FROM muster.list_computed_columns(statement, binding)),
            filled AS MATERIALIZED (
                SELECT table_id, column_number FROM jsonb_array_elements(muster.get_cached_outlines()) AS member, muster.list_argument_columns(member)
                WHERE (SELECT count(*) > 1 FROM computed) AND member -> 'written_arguments' <> '[]' AND to_regclass(member ->> 'table') = ANY (ARRAY(
                    SELECT origin.table_id FROM computed, muster.list_column_origins(computed.table_id, '*') AS origin))
                INTERSECT TABLE computed)
            SELECT table_id, column_number, NULL::jsonb, NULL::integer, NULL::text[], true, true
            FROM computed JOIN pg_attribute ON (attrelid, attnum) = (table_id, column_number)
            WHERE atttypid <> ALL ('{boolean, uuid, time, timestamp, timestamptz}'::regtype[]) AND EXISTS (
                SELECT FROM filled WHERE filled.table_id <> attrelid OR filled.column_number <> attnum AND muster.can_change_column(attrelid, attname));
        END IF;
        -- The device lists a write of a compared column only until it has a verdict, unless that is a rejection.
        CONTINUE WHEN statement -> 'compared_columns' = '[]' OR NOT muster.has_skipping_statement();
        RETURN QUERY
        SELECT attrelid, attnum, CASE WHEN is_target THEN statement END, NULL::integer, '{skipped}'::text[], false, true
        FROM muster.list_compared_columns(jsonb_build_array(statement))
        JOIN muster.list_skippable_columns(muster.get_cached_outlines()) USING (table_id, column_name)
        JOIN LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = table_id AND attname = column_name::name OFFSET 0) AS attribute ON true;
    END LOOP;
END $$;

-- Whether one of `rejections` would have written the column of one of muster.list_constraint_guards. The write `is_in_doubt`
-- then, or only if a trial of one of `trial_numbers` shows a guard. Both are NULL if there is no such rejection.
CREATE OR REPLACE FUNCTION muster.find_constraint_doubt(
    mutation_id bigint, write_arguments text[], rejections jsonb, OUT is_in_doubt boolean, OUT trial_numbers jsonb)
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    WITH rejected AS MATERIALIZED (SELECT * FROM muster.list_rejected_calls(rejections)),
    forms AS MATERIALIZED (
        SELECT statement, to_regclass(statement ->> 'table')::oid AS id, muster.has_triggers(to_regclass(statement ->> 'table'), events) AS has_trigger,
               muster.calls_writing_function(statement) OR muster.has_triggers(to_regclass(statement ->> 'table'), events, true) AS is_hidden_writer
        FROM (SELECT DISTINCT statement FROM rejected) AS statements, muster.get_events(statement) AS events)
    SELECT bool_or(trial_number IS NULL), jsonb_agg(DISTINCT trial_number) FILTER (WHERE trial_number IS NOT NULL) INTO is_in_doubt, trial_numbers
    FROM muster.list_constraint_guards(mutation_id) AS guard LEFT JOIN pg_attribute ON (attrelid, attnum) = (guard.table_id, column_number)
    WHERE is_active AND EXISTS (
        SELECT FROM forms WHERE statement IS NULL OR counts_hidden_writers AND is_hidden_writer
        OR id IN (SELECT origin.table_id FROM muster.list_column_origins(guard.table_id, '*') AS origin)
            AND (attname IS NULL OR statement ->> 'action' = 'Insert' OR counts_hidden_writers AND has_trigger
                 OR (statement -> 'written' || (statement -> 'skippable_columns')) ? attname)
            AND EXISTS (SELECT FROM rejected WHERE rejected.statement = forms.statement AND (code ^@ ANY (rejection_codes)) IS NOT FALSE
                        AND NOT muster.has_other_key(rejected.statement, arguments, row_statement, write_arguments)));
END $$;

-- Whether a key has refused one of `rejections` that may update the same row as the mutation. A trigger may store an argument
-- under that key, as in a history table, and the trials would miss the values that it refuses.
CREATE OR REPLACE FUNCTION muster.has_key_violation_in_row(mutation_id bigint, write_arguments text[], rejections jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    rejections := jsonb_path_query_array(rejections, '$[*] ? (@.code == "23505" || @.code == "23P01")');
    IF rejections = '[]' THEN
        RETURN false;
    END IF;
    RETURN EXISTS (
        SELECT FROM muster.list_rejected_calls(rejections), muster.find_mutation(mutation_id), jsonb_array_elements(statements) AS later_statement
        WHERE statement -> 'updated' <> '[]' AND later_statement -> 'updated' <> '[]' AND statement -> 'table' = later_statement -> 'table'
          AND NOT muster.has_other_key(statement, arguments, later_statement, write_arguments));
END $$;
