-- A *guard* is a way in which a mutation may compare a version, so that it can be in doubt (divergences.sql). It is a JSON object with:
--   kind          `code` for undeclared code, `condition` for a comparison with an argument in a statement, or `constraint` for a
--                 constraint, a view, a policy or a condition that compares a stored argument
--   table_id      the table that it reads, unless that can be any
--   column_name   the column, unless that can be any
--   key           if it reads only a statement's row, the result of muster.describe_key
--   codes         if present, only a rejection with one of these counts
--   is_target     it is a condition on the rows that the statement changes
--   is_version    the result of muster.has_version_form
-- Without `ROWS 1` and `OFFSET 0`, the planner would scan pg_attribute for each statement.

-- What this file and skipped_rows.sql need of the deployed statements.
CREATE OR REPLACE FUNCTION muster.read_outlines() RETURNS jsonb LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_agg(DISTINCT to_jsonb(outline) || jsonb_build_object('applies_after_restore', applies_after_restore)), '[]')
        FROM muster.mutations, jsonb_to_recordset(statements) AS outline (
            mixed_arguments jsonb, paired_columns jsonb,
            "table" text, action text, updated jsonb, incremented jsonb, written_arguments jsonb, assigned_parameters jsonb,
            stored_arguments jsonb, inserted_constants jsonb, compared_columns jsonb, has_unknown_targets boolean, list_arguments jsonb));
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

-- Whether a deployed mutation may have a guard of the kind `code`.
CREATE OR REPLACE FUNCTION muster.has_hidden_guard(mutations regclass) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM muster.mutations, ROWS FROM (jsonb_array_elements(statements), jsonb_array_elements(bindings)) AS parts (statement, binding)
        WHERE (NOT applies_after_restore OR statement ->> 'action' = 'Call') AND EXISTS (SELECT FROM muster.list_undeclared_code(ARRAY(
            SELECT jsonb_array_elements(coalesce(binding -> 'observers', '[{"obstacle": "it calls a procedure"}]'))
            UNION SELECT muster.describe_observer(routine) FROM pg_trigger JOIN pg_proc AS routine ON routine.oid = tgfoid
            WHERE tgrelid = to_regclass(statement ->> 'table') AND NOT tgisinternal AND pronamespace <> 'muster'::regnamespace), versionless_functions)));
END $$;

-- It is cached as muster.get_cached_outlines is. An outdated result leaves own versions unchecked, which counts them as unseen.
CREATE OR REPLACE FUNCTION muster.has_cached_hidden_guard() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN muster.has_hidden_guard('muster.mutations');
END $$;

-- Whether a table of `scopes` has a rule, which is code that nobody can declare.
CREATE OR REPLACE FUNCTION muster.reaches_rule(scopes jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM jsonb_to_recordset(scopes) AS scope (table_id oid), LATERAL (SELECT FROM pg_rewrite WHERE ev_class = table_id AND ev_type <> '1' OFFSET 0) AS rules);
END $$;

-- The columns in which `statement` may store the argument with `number`, which may be a version. Unless it `is_bare`, the
-- value is computed, and can also depend on the row.
CREATE OR REPLACE FUNCTION muster.list_argument_columns(statement jsonb)
RETURNS TABLE (table_id oid, column_number smallint, number integer, is_bare boolean) LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    RETURN QUERY
    SELECT attrelid, attnum, written::integer, (statement -> 'stored_arguments' -> key = written) IS TRUE
    FROM jsonb_array_elements(statement -> 'written_arguments') AS numbers (written), jsonb_each(statement -> 'assigned_parameters'),
         muster.list_column_origins(to_regclass(statement ->> 'table'), key) AS origin,
         LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = origin.table_id AND attname = origin_name::name OFFSET 0) AS attribute
    -- An argument can also come through a source of the statement, or through `excluded`.
    WHERE value @> written OR NOT statement -> 'stored_arguments' ? key AND NOT statement -> 'inserted_constants' ? key
        AND NOT statement -> 'incremented' ? key AND (statement ->> 'action' = 'Insert' AND statement -> 'updated' ? key
            OR NOT jsonb_path_query_array(statement, '$.assigned_parameters.*[*]') @> written);
END $$;

-- The tables whose deployed updates probably have a guard of the kind `constraint`. Reading those guards would take milliseconds per mutation.
CREATE OR REPLACE FUNCTION muster.list_guarded_tables(mutations regclass) RETURNS oid[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT DISTINCT origin.table_id FROM jsonb_array_elements(muster.get_cached_outlines()) AS outline, muster.list_column_origins(CASE
            WHEN outline -> 'applies_after_restore' = 'true' OR outline -> 'updated' = '[]' THEN NULL
            WHEN outline -> 'mixed_arguments' <> '[]' OR outline -> 'paired_columns' <> '[]' OR EXISTS (
                SELECT FROM muster.list_argument_columns(outline) AS stored,
                     LATERAL (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (stored.table_id, column_number) OFFSET 0) AS attribute
                WHERE outline -> 'updated' ? attname AND (
                    EXISTS (SELECT FROM pg_constraint WHERE conrelid = stored.table_id AND contype = 'c' AND column_number = ANY (conkey) AND (cardinality(conkey) > 1 OR NOT is_bare))
                    OR EXISTS (SELECT FROM pg_index WHERE indrelid = stored.table_id AND (indisunique OR indisexclusion) AND (column_number = ANY (indkey) OR 0 = ANY (indkey)))))
            THEN to_regclass(outline ->> 'table') END, '*') AS origin
        WHERE origin.table_id IS NOT NULL ORDER BY 1);
END $$;

-- It is cached as muster.has_cached_hidden_guard is. A missing table leaves its own versions unchecked.
CREATE OR REPLACE FUNCTION muster.list_cached_guarded_tables() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN muster.list_guarded_tables('muster.mutations');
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
         muster.list_column_origins(input.attrelid, input.attname) AS origin,
         LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = origin.table_id AND attname = origin_name::name OFFSET 0) AS origin_column
    WHERE NOT muster.is_identifier(origin_column.attrelid, origin_column.attnum);
END $$;

-- Whether `statement` names its rows, and replaces other values while it or a trigger can raise the column that it compares. Otherwise the
-- column chooses the rows, or is a bound, as in `SET best = :score WHERE best < :score`.
CREATE OR REPLACE FUNCTION muster.has_version_form(statement jsonb, column_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (statement -> 'has_unknown_targets' = 'false' OR statement -> 'list_arguments' <> '[]') AND statement -> 'updated' <> jsonb_build_array(column_name)
        AND (statement -> 'updated' ? column_name OR statement ->> 'action' = 'Delete'
             OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement)));
END $$;

-- The guards of the kind `constraint`.
CREATE OR REPLACE FUNCTION muster.list_constraint_guards(mutation_id bigint)
RETURNS TABLE (table_id oid, column_number smallint, key jsonb, codes text[]) LANGUAGE plpgsql STABLE ROWS 1 SET plan_cache_mode = force_generic_plan AS $$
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
    -- An expression of the present statement may get an argument beside any column.
    reads_any_column boolean;
    row_key jsonb;
BEGIN
    replacing_numbers := ARRAY(
        SELECT number FROM jsonb_array_elements(mutation.statements) WITH ORDINALITY AS s (member, number)
        WHERE member ->> 'action' IN ('Delete', 'Call') OR ((member -> 'updated') <@ (member -> 'incremented')) IS NOT TRUE);
    FOR statement, binding, statement_number IN
        SELECT * FROM ROWS FROM (jsonb_array_elements(mutation.statements), jsonb_array_elements(mutation.bindings)) WITH ORDINALITY
    LOOP
        has_replacing_statement := statement_number <> ANY (replacing_numbers);
        reads_any_column := statement -> 'mixed_arguments' <> '[]';
        row_key := CASE WHEN statement -> 'relation_count' = '1' THEN muster.describe_key(statement) END;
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
                -- A policy or another statement can test a difference.
                OR NOT stored.is_bare AND statement -> 'conditional' ? (stored.attribute).attname AND (statement -> 'role' <> 'null' OR EXISTS (
                    SELECT FROM jsonb_array_elements(mutation.statements) AS other
                    WHERE other -> 'sql' <> statement -> 'sql' AND other #> '{names,words}' ? (stored.attribute).attname))
                OR NOT stored.is_bare AND EXISTS (SELECT FROM pg_type WHERE oid = (stored.attribute).atttypid AND typtype = 'd')
                OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = stored.table_id AND contype = 'c'
                           AND (0 = ANY (conkey) OR stored.column_number = ANY (conkey) AND (NOT stored.is_bare OR EXISTS (
                               SELECT FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey) AND statement -> 'conditional' ? attname))))
                OR EXISTS (
                    SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = stored.table_id
                                 UNION ALL SELECT unnest(ARRAY[indexprs::text, indpred::text]) FROM pg_index WHERE indrelid = stored.table_id) AS expressions (tree)
                    JOIN pg_attribute AS other ON attrelid = stored.table_id AND attnum <> stored.column_number
                    WHERE muster.may_read_column(tree, stored.attribute) AND muster.may_read_column(tree, other))
            THEN
                reads_any_column := true;
            END IF;
            -- A check compares it with the values that the row keeps.
            RETURN QUERY
            SELECT conrelid, attnum, muster.describe_key(statement), NULL::text[] FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
            WHERE conrelid = stored.table_id AND contype = 'c' AND stored.column_number = ANY (conkey) AND statement -> 'updated' <> '[]'
              AND NOT statement -> 'stored_arguments' ? attname;
            -- A key compares the argument with other rows, so it can protect what another statement replaces.
            RETURN QUERY
            SELECT indrelid, attnum, NULL::jsonb, CASE WHEN is_row_id THEN '{23505}'::text[] END
            FROM pg_index, LATERAL (SELECT stored.is_bare AND indisprimary AND indnkeyatts = 1) AS kind (is_row_id), LATERAL (
                SELECT array_agg(attnum) FROM pg_attribute AS key WHERE attrelid = indrelid AND attnum > 0
                  AND (attnum = ANY (indkey[0 : indnkeyatts - 1]) OR muster.may_read_column(concat(indexprs, indpred), key))
            ) AS indexed (numbers), unnest(numbers) AS attnum
            WHERE indrelid = stored.table_id AND (indisunique OR indisexclusion) AND stored.column_number = ANY (numbers)
              AND NOT (stored.is_bare AND muster.is_reference(stored.attribute)) AND has_replacing_statement;
            -- A foreign key compares it with the referenced column, which is no version if it is a constant part of the primary key.
            RETURN QUERY
            SELECT attrelid, attnum, NULL::jsonb, NULL::text[]
            FROM pg_constraint JOIN pg_attribute ON (attrelid, attnum) = (confrelid, confkey[array_position(conkey, stored.column_number)])
            WHERE conrelid = stored.table_id AND contype = 'f' AND replacing_numbers <> '{}' AND (muster.has_updating_mutation(attrelid, attname) OR NOT EXISTS (
                SELECT FROM pg_index WHERE indrelid = attrelid AND indisprimary AND attnum = ANY (indkey[0 : indnkeyatts - 1])));
        END LOOP;
        IF reads_any_column THEN
            RETURN QUERY SELECT table_id, NULL::smallint, row_key, NULL::text[] FROM muster.list_reached_tables(statement, binding);
        END IF;
        -- A policy's subquery can compare an argument with any column that it reads.
        IF statement -> 'role' <> 'null' AND statement -> 'written_arguments' <> '[]' THEN
            RETURN QUERY
            SELECT refobjid, refobjsubid::smallint, NULL::jsonb, NULL::text[]
            FROM pg_policy AS policy JOIN pg_depend ON (classid, objid, refclassid) = (policy.tableoid, policy.oid, 'pg_class'::regclass)
            WHERE polrelid = to_regclass(statement ->> 'table') AND refobjsubid > 0 AND muster.count_table_uses(concat(polqual, polwithcheck), refobjid) > 0
              AND NOT muster.is_identifier(refobjid, refobjsubid::smallint);
        END IF;
        -- A condition on two columns can compare a version with an argument that any write has stored. A version is no key or reference.
        RETURN QUERY
        SELECT attrelid, attnum, CASE WHEN paired -> 'is_target' = 'true' AND muster.is_plain_table(to_regclass(paired ->> 'table')) THEN muster.describe_key(statement) END,
               NULL::text[]
        FROM jsonb_array_elements(statement -> 'paired_columns') AS paired, muster.list_column_origins(to_regclass(paired ->> 'table'), paired ->> 'name') AS origin,
             LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = origin.table_id AND attname = origin_name::name OFFSET 0) AS attribute
        WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND attnum = ANY (conkey) AND contype IN ('p', 'f'))
          AND muster.can_change_column(attrelid, origin_name);
        -- A view, a rule or a policy can compare a column in which a mutation stores an argument with a version. That is a column
        -- of another table, or one that can change, and an application cannot count in a boolean or a uuid.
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
            SELECT table_id, column_number, NULL::jsonb, NULL::text[]
            FROM computed JOIN pg_attribute ON (attrelid, attnum) = (table_id, column_number)
            WHERE atttypid <> ALL ('{boolean, uuid}'::regtype[]) AND EXISTS (
                SELECT FROM filled WHERE filled.table_id <> attrelid OR filled.column_number <> attnum AND muster.can_change_column(attrelid, attname));
        END IF;
    END LOOP;
END $$;

-- The rows of muster.list_compared_columns that can be versions. The key of a changed row is none, and nor is a uuid that references a row.
CREATE OR REPLACE FUNCTION muster.list_guarded_columns(statement jsonb) RETURNS TABLE (table_id oid, column_name text, is_target boolean)
LANGUAGE plpgsql STABLE ROWS 1 SET plan_cache_mode = force_generic_plan AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY
    SELECT * FROM muster.list_compared_columns(jsonb_build_array(statement), false)
    WHERE coalesce(column_name, '*') = '*' OR EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = table_id AND attname = column_name::name AND NOT EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = attrelid AND attnum = ANY (conkey)
              AND (contype = 'p' AND is_target AND statement ->> 'action' <> 'Insert' OR contype IN ('p', 'f') AND atttypid = 'uuid'::regtype)));
END $$;

-- The guards of a mutation with the `undeclared_code` and the `scopes` of its state. `-- after restore: apply` declares that it has
-- none, apart from the functions that it calls.
CREATE OR REPLACE FUNCTION muster.list_guards(mutation_id bigint, undeclared_code jsonb, scopes jsonb) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
BEGIN
    IF undeclared_code @> '[{"is_trigger": false}]' OR NOT mutation.applies_after_restore AND (undeclared_code IS NOT NULL OR muster.reaches_rule(scopes)) THEN
        RETURN NEXT '{"kind": "code"}';
    END IF;
    IF mutation.applies_after_restore THEN
        RETURN;
    END IF;
    RETURN QUERY
    SELECT jsonb_strip_nulls(jsonb_build_object('kind', 'constraint', 'table_id', table_id, 'key', key, 'codes', codes,
        'column_name', (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (table_id, column_number))))
    FROM muster.list_constraint_guards(mutation_id);
    RETURN QUERY
    SELECT jsonb_strip_nulls(jsonb_build_object(
        'kind', 'condition', 'table_id', table_id, 'column_name', column_name, 'key', CASE WHEN is_target THEN muster.describe_key(statement) END,
        'is_target', is_target AND statement ->> 'action' <> 'Guard', 'is_version', is_target AND muster.has_version_form(statement, column_name)))
    FROM jsonb_array_elements(mutation.statements) AS statement, muster.list_guarded_columns(statement);
END $$;
