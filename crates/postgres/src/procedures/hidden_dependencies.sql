-- A device cannot list a dependency that runs through a function, a trigger, a rule or a cascade. It sends each write's
-- *basis* instead: which earlier writes had no verdict, and which position it showed. If one of those writes is rejected, and
-- hidden code may connect the two, the write is *in doubt*. It then runs under the rule of restore_rule.sql, so it is
-- applied only if it reads and changes no row version that its device had not seen.
--
-- A basis is a JSON object with:
--   first_index              the first write of the call that has it
--   first_sequence           the first undecided write of their stream, or 0 if an earlier stream had one
--   epoch, lsn               the oldest position from which their arguments may come
--   has_unshown_guard        they call a function, or compare an argument with a value that the device did not show
--   precedes_unshown_guard   they or a later pending write do

-- Whether a change of the table by `events`, which are bits of pg_trigger.tgtype, can run more than the checks of its keys.
-- With `is_volatile_only`, a trigger does not count if its function is declared STABLE or IMMUTABLE, and so writes no other row.
CREATE OR REPLACE FUNCTION muster.has_triggers(table_id oid, events integer, is_volatile_only boolean DEFAULT false) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
    -- pg_partition_tree would lock each partition.
    table_ids oid[] := ARRAY(
        WITH RECURSIVE members (id) AS (SELECT table_id UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id) TABLE members);
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = ANY (table_ids) AND relhasrules) OR EXISTS (
        SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
        WHERE tgrelid = ANY (table_ids) AND tgtype & events <> 0 AND NOT muster.is_checking_trigger(tgisinternal, proname)
          AND pronamespace <> 'muster'::regnamespace AND (provolatile = 'v' OR NOT is_volatile_only));
END $$;

-- Whether the statement with `binding` calls a function of the application that can read a table and takes an argument,
-- or a view that calls one.
CREATE OR REPLACE FUNCTION muster.calls_reading_function(statement jsonb, binding jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN statement ->> 'action' = 'Call' AND binding -> 'has_application_calls' IS DISTINCT FROM 'false' OR EXISTS (
        WITH RECURSIVE objects (class_id, id) AS (
            SELECT 'pg_class'::regclass::oid, to_regclass(own ->> 'identity')::oid FROM jsonb_array_elements(binding -> 'tables') AS own
            UNION SELECT refclassid, refobjid FROM objects JOIN pg_rewrite AS rule ON class_id = 'pg_class'::regclass AND ev_class = id
            JOIN pg_depend ON (classid, objid) = (rule.tableoid, rule.oid) WHERE ev_type = '1')
        SELECT FROM pg_proc AS routine WHERE provolatile <> 'i' AND pronargs > 0 AND NOT muster.is_native(routine) AND oid = ANY (ARRAY(
            SELECT id FROM objects WHERE class_id = 'pg_proc'::regclass
            UNION ALL
            SELECT CASE own ->> 'kind' WHEN 'function' THEN to_regprocedure(own ->> 'identity')::oid
                   WHEN 'operator' THEN (SELECT oprcode FROM pg_operator WHERE oid = to_regoperator(own ->> 'identity')) END
            FROM jsonb_array_elements(binding -> 'objects') AS own)));
END $$;

-- Whether the statement compares a column that can be a version with another column, in which any write may have stored an
-- argument. A version is no key or reference, and a mutation or a trigger can change it.
CREATE OR REPLACE FUNCTION muster.compares_stored_version(statement jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM jsonb_array_elements(statement -> 'paired_columns') AS paired,
                    muster.list_column_origins(to_regclass(paired ->> 'table'), paired ->> 'name')
        JOIN pg_attribute ON attrelid = table_id AND attname = origin_name::name
        WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND attnum = ANY (conkey) AND contype IN ('p', 'f'))
          AND muster.can_change_column(table_id, origin_name));
END $$;

-- The guards that the mutation's statements do not show, or NULL if it can have none:
--   has_function       a function gets the arguments, or a row may pass them to a comparison
--   trigger_arguments  the numbers of the arguments that a trigger, rule, policy or constraint gets in a written row. A
--                      mutation with `-- after restore: apply` has none: it declares that it compares no version.
--   records_versions   it updates a row by its key, and a trigger may raise that row's version
CREATE OR REPLACE FUNCTION muster.describe_hidden_guards(mutation_id bigint) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
BEGIN
    RETURN (
        SELECT nullif(jsonb_strip_nulls(jsonb_build_object(
            'has_function', nullif(bool_or(statement -> 'has_arguments' = 'true' AND muster.calls_reading_function(statement, binding)
                OR NOT mutation.applies_after_restore AND muster.compares_stored_version(statement)), false),
            'trigger_arguments', jsonb_agg(DISTINCT number) FILTER (WHERE number IS NOT NULL AND NOT mutation.applies_after_restore),
            'records_versions', nullif(bool_or(
                NOT mutation.applies_after_restore AND statement ->> 'action' = 'Update' AND statement -> 'has_unknown_targets' = 'false'
                AND muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement))), false))), '{}')
        FROM ROWS FROM (jsonb_array_elements(mutation.statements), jsonb_array_elements(mutation.bindings)) AS parts (statement, binding)
        LEFT JOIN jsonb_array_elements(statement -> 'written_arguments') AS number ON NOT EXISTS (
            -- A reference and the key of a new row are no versions.
            SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
            WHERE conrelid = to_regclass(statement ->> 'table') AND statement -> 'inserted_arguments' -> attname::text = number
              AND (contype = 'f' OR contype = 'p' AND cardinality(conkey) = 1)
        ) AND (statement -> 'role' <> 'null'
            OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement))
            OR EXISTS (SELECT FROM muster.list_called_functions(muster.list_table_expressions(statement)) AS routine
                       WHERE provolatile <> 'i' AND pronargs > 0 AND NOT muster.is_native(routine))));
END $$;

-- Whether the keys prove that a rejected `statement` and `later_statement` have different targets in one table.
CREATE OR REPLACE FUNCTION muster.has_other_key(statement jsonb, rejected_arguments text[], later_statement jsonb, arguments text[])
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF (later_statement -> 'table' = statement -> 'table' AND later_statement -> 'has_unknown_targets' = 'false' AND statement -> 'has_unknown_targets' = 'false') IS NOT TRUE THEN
        RETURN false;
    END IF;
    RETURN EXISTS (
        -- Equal values of other types can have different texts.
        SELECT FROM jsonb_each_text(muster.create_key(later_statement, arguments)) AS part
        JOIN pg_attribute ON attrelid = to_regclass(statement ->> 'table') AND attname = part.key::name LEFT JOIN pg_collation AS c ON c.oid = attcollation
        WHERE part.value <> muster.create_key(statement, rejected_arguments) ->> part.key AND collisdeterministic IS NOT FALSE
          AND atttypid = ANY ('{smallint, integer, bigint, uuid, text, varchar, date}'::regtype[]));
END $$;

-- Whether a rejected `statement` concerns only another row of the one table that `mutation` names.
CREATE OR REPLACE FUNCTION muster.is_other_row(statement jsonb, rejected_arguments text[], mutation_id bigint, arguments text[])
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (NOT muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement), true)
        AND (SELECT bool_and((later_statement -> 'relation_count' = '1' AND muster.has_other_key(statement, rejected_arguments, later_statement, arguments)) IS TRUE)
             FROM muster.find_mutation(mutation_id), jsonb_array_elements(statements) AS later_statement)) IS TRUE;
END $$;

-- Whether `statement` can run a function of the application that writes. An unknown one can.
CREATE OR REPLACE FUNCTION muster.calls_writing_function(statement jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN statement IS NULL OR statement ->> 'action' = 'Call' OR EXISTS (
        SELECT FROM pg_proc AS routine WHERE oid >= 16384 AND provolatile = 'v' AND NOT muster.is_native(routine)
        AND proname = ANY (ARRAY(SELECT jsonb_array_elements_text(statement -> 'calls'))::name[]));
END $$;

-- Those of `rejections` whose mutations can write more than their statements show, or NULL.
CREATE OR REPLACE FUNCTION muster.filter_hidden_writers(rejections jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        WITH names AS MATERIALIZED (
            SELECT jsonb_agg(rejection) AS members FROM jsonb_array_elements(muster.split_transactions(rejections)) AS rejection
            GROUP BY rejection -> 'mutation', ARRAY(SELECT jsonb_object_keys(nullif(rejection -> 'arguments', 'null'))))
        SELECT jsonb_agg(member) FROM (
            SELECT members FROM names WHERE EXISTS (
                SELECT FROM muster.list_rejected_calls(jsonb_build_array(members -> 0))
                WHERE muster.calls_writing_function(statement) OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement)))
            OFFSET 0) AS writers, jsonb_array_elements(members) AS member);
END $$;

-- Whether one of `rejections` may concern a row that the mutation reads.
CREATE OR REPLACE FUNCTION muster.may_share_row(mutation_id bigint, arguments text[], rejections jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM muster.list_rejected_calls(rejections) AS rejected
        WHERE muster.calls_writing_function(statement) OR NOT muster.is_other_row(statement, rejected.arguments, mutation_id, may_share_row.arguments));
END $$;

-- Whether a function's guard or a hidden change may connect the mutation with a rejected write. `guards` is the result of muster.describe_hidden_guards.
-- `hidden_writers` is that of muster.filter_hidden_writers, or NULL if the device showed each value that the mutation compares.
CREATE OR REPLACE FUNCTION muster.is_in_doubt(mutation_id bigint, arguments text[], guards jsonb, hidden_writers jsonb)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN (guards ? 'has_function' OR muster.may_share_row(mutation_id, arguments, hidden_writers)) IS TRUE;
END $$;

-- The time before which a device that showed the position of `basis` had every commit, in Unix microseconds.
CREATE OR REPLACE FUNCTION muster.find_seen_time(basis jsonb) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((
        SELECT muster.get_microseconds(marked_at) FROM muster.position_times
        WHERE epoch = (basis -> 'epoch')::bigint AND lsn <= '0/0'::pg_lsn + (basis -> 'lsn')::numeric ORDER BY lsn DESC LIMIT 1), 0);
END $$;

-- The `checks` of a write that follows a rejection, and whose device had shown every commit before `seen_at_us`. A write that is
-- not in doubt is traced, so that its versions count as seen for those that follow, unless it is from a lost history. The backup can
-- have versions that its device had not shown, so such a write in doubt gets the earlier of both times.
CREATE OR REPLACE FUNCTION muster.add_seen_time(checks jsonb, seen_at_us bigint, is_in_doubt boolean) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN checks || CASE
    WHEN NOT checks ? 'known_at_us' THEN jsonb_build_object(
        'known_at_us', seen_at_us, 'has_seen_time', true, CASE WHEN is_in_doubt THEN 'is_in_doubt' ELSE 'is_current' END, true)
    WHEN is_in_doubt THEN jsonb_build_object(
        'known_at_us', least(seen_at_us, (checks ->> 'known_at_us')::bigint), 'has_seen_time', true, 'is_in_doubt', true,
        'lost_at_us', checks -> 'known_at_us')
    ELSE '{}' END;

-- The rejections that the device may not have had when it made the writes of `basis`, or NULL.
CREATE OR REPLACE FUNCTION muster.list_unknown_rejections(basis jsonb, own_subject text, device uuid, stream uuid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_sequence bigint := basis -> 'first_sequence';
    seen_at_us bigint := CASE WHEN first_sequence = 0 THEN muster.find_seen_time(basis) END;
BEGIN
    RETURN (
        SELECT jsonb_agg(jsonb_build_object('code', code, 'mutation', mutation, 'arguments', arguments)) FROM (
            SELECT code, mutation, arguments FROM muster.rejections
            WHERE (subject, device_id, stream_id) = (own_subject, device, stream) AND sequence >= first_sequence
            UNION ALL
            SELECT code, mutation, arguments FROM muster.rejections
            WHERE first_sequence = 0 AND (subject, device_id) = (own_subject, device) AND stream_id <> stream
              AND (muster.get_microseconds(muster.find_commit_time(xmin)) <= seen_at_us) IS NOT TRUE) AS rejections);
END $$;

-- For each of `targets` whose version from before a write was one that `seen_write` had seen: its table, its basis, and the xid
-- that has replaced it. Being STABLE, it has the snapshot from before the write if the argument `no_row_reason` runs that.
CREATE OR REPLACE FUNCTION muster.list_seen_targets(INOUT no_row_reason text, targets jsonb, seen_write jsonb, OUT replaced_rows jsonb)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    target jsonb;
    replaced_row jsonb;
BEGIN
    replaced_rows := '[]';
    FOR target IN SELECT jsonb_array_elements(targets) WHERE no_row_reason IS NULL LOOP
        EXECUTE format(
            'SELECT jsonb_agg(jsonb_build_object(''id'', id, ''new_xid'', new_xid, ''basis_us'', basis_us))
             FROM (SELECT tableoid, xmin, xmax FROM ONLY %s WHERE %s) AS own (id, old_xid, new_xid),
                  muster.find_backup_xids($1, muster.get_shared_time($2)),
                  muster.find_version_basis(old_xid, $1, $2, marked_xid, finished_xid, loaded_xid) AS basis_us
             WHERE basis_us IS NOT NULL',
            (target ->> 'table')::regclass, muster.format_condition(target -> 'key'))
        INTO replaced_row USING (target ->> 'table')::regclass::oid, seen_write;
        replaced_rows := replaced_rows || coalesce(replaced_row, '[]');
    END LOOP;
EXCEPTION WHEN insufficient_privilege OR data_exception THEN
    NULL;
END $$;

-- Has the result of muster.run_mutation. If the write replaces a version that its device had seen, and no other of that table,
-- the new version counts as seen too. Otherwise a later write in doubt would be rejected for meeting it.
CREATE OR REPLACE FUNCTION muster.run_and_record_versions(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    targets jsonb := muster.list_targets(mutation_id, (
        SELECT jsonb_agg(muster.create_key(own, arguments[argument_offset + 1 : argument_offset + cardinality(parameter_names)]) ORDER BY number)
        FROM muster.find_mutation(mutation_id), jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number)));
    table_ids oid[] := ARRAY(SELECT DISTINCT to_regclass(own ->> 'table') FROM jsonb_array_elements(targets) AS own);
    old_counts jsonb := muster.count_session_changes(table_ids);
    seen_write jsonb := muster.describe_lost_write(jsonb_build_object('known_at_us', checks -> 'seen_at_us', 'has_seen_time', true), device);
    result record;
BEGIN
    SELECT muster.list_seen_targets(muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device), targets, seen_write)
    AS own INTO result;
    result := result.own;
    INSERT INTO muster.recovered_versions (id, device_id, table_ids, basis_us)
    SELECT muster.extend_xid(new_xid), device, array_agg(id), min(basis_us)
    FROM jsonb_to_recordset(result.replaced_rows) AS replaced (id oid, new_xid xid, basis_us bigint)
    JOIN muster.list_new_changes(old_counts, table_ids) USING (id)
    WHERE written = 1 AND age(new_xid) < age(pg_current_xact_id()::xid) GROUP BY 1;
    RETURN result.no_row_reason;
-- The handler gives the write an xid that no other write has.
EXCEPTION WHEN SQLSTATE 'MU100' THEN
    RAISE;
END $$;
