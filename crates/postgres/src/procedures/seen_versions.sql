-- A device has *seen* a row version that was committed before the position of its write's basis, or that its own write has
-- inserted, or has made from a seen version. muster.device_commits has the transactions of those writes.
--
-- `own_changes` describes the present transaction as that table does, with `unchecked_ids` and `unseen_xids`.

-- Whether the version is one that `seen_write`'s own device has made, and has seen. `seen_write` is a result of muster.describe_lost_write.
CREATE OR REPLACE FUNCTION muster.is_own_seen_version(row_xid xid, table_id oid, seen_write jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    committed_at timestamptz := muster.find_commit_time(row_xid);
    own record;
BEGIN
    IF committed_at IS NULL THEN
        SELECT muster.is_running_xid(row_xid) AS is_own, (seen_write #>> '{own_changes,unchecked_ids}')::oid[] AS unchecked_ids,
               (seen_write #>> '{own_changes,unseen_xids}')::xid[] AS unseen_xids INTO own;
    ELSE
        -- A subtransaction has the commit time of its transaction, whose xid precedes it.
        SELECT muster.find_commit_time(xmin) = committed_at AND age(xmin) >= age(row_xid) AS is_own, unchecked_ids, unseen_xids INTO own
        FROM muster.device_commits WHERE device_id = (seen_write ->> 'device')::uuid AND recorded_at <= committed_at ORDER BY recorded_at DESC LIMIT 1;
    END IF;
    RETURN (own.is_own AND row_xid <> ALL (own.unseen_xids)
        AND (seen_write -> 'accepts_unchecked' = 'true' OR NOT own.unchecked_ids && ARRAY[0, table_id])) IS TRUE;
END $$;

-- Whether the version is seen. `seen_write` is as above.
CREATE OR REPLACE FUNCTION muster.is_seen_version(row_xid xid, table_id oid, seen_write jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    backup record;
BEGIN
    IF muster.is_committed_by(row_xid, (seen_write ->> 'known_at_us')::bigint, NULL, NULL) OR muster.is_own_seen_version(row_xid, table_id, seen_write) THEN
        RETURN true;
    END IF;
    -- Only a commit time that is missing, or is another server's, needs the marks.
    IF muster.get_microseconds(muster.find_commit_time(row_xid)) > (seen_write ->> 'known_at_us')::bigint THEN
        RETURN muster.find_version_basis(row_xid, table_id, seen_write - 'own_changes', NULL, NULL, NULL) IS NOT NULL;
    END IF;
    backup := muster.find_backup_xids(table_id, muster.get_shared_time(seen_write));
    RETURN muster.find_version_basis(row_xid, table_id, seen_write - 'own_changes', backup.marked_xid, backup.finished_xid, backup.loaded_xid) IS NOT NULL;
END $$;

-- The members `updated_ids`, `updating_count` and `keyed_statements` of a state.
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
            'keyed_statements', CASE WHEN bool_or(is_updating AND NOT has_unknown_targets) THEN jsonb_agg(part) END)
        FROM jsonb_to_recordset(statements) AS part (
                 "table" text, action text, key jsonb, has_unknown_targets boolean, updated jsonb, stored_arguments jsonb, stepped jsonb, conditional jsonb),
             LATERAL (SELECT action = 'Delete' OR updated <> '[]') AS kinds (is_updating));
END $$;

-- Locks the rows of muster.list_keyed_targets. The result has for each the `table_id`, the `condition`, the `number` of its statement and,
-- if the row exists, the `row_table_id` and the `row_xid` of its version.
CREATE OR REPLACE FUNCTION muster.lock_keyed_targets(statements jsonb, arguments text[]) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    target record;
    row_table_id oid;
    row_xid xid;
    targets jsonb := '[]';
BEGIN
    FOR target IN SELECT * FROM muster.list_keyed_targets(statements, arguments) LOOP
        EXECUTE format('SELECT tableoid, xmin FROM %s WHERE %s FOR NO KEY UPDATE', target.table_id::regclass, target.condition) INTO row_table_id, row_xid;
        targets := targets || (to_jsonb(target) || jsonb_build_object('row_table_id', row_table_id, 'row_xid', row_xid));
    END LOOP;
    RETURN targets;
EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation OR check_violation OR feature_not_supported THEN
    RETURN '[]';
END $$;

-- The version of a target's row, and the texts of those columns that `statement` would change by an argument or an increment.
CREATE OR REPLACE FUNCTION muster.read_target(target jsonb, statement jsonb, arguments text[], OUT row_xid xid, OUT row_tid tid, OUT changing_values jsonb)
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT xmin, ctid, jsonb_strip_nulls(''{}''::jsonb%s) FROM %s WHERE %s', (
            SELECT string_agg(format(' || jsonb_build_object(%L, CASE WHEN %s THEN quote_nullable(%I) END)', attname,
                CASE WHEN number IS NULL THEN 'true'
                     ELSE format('%I::text IS DISTINCT FROM %L::%s::text', attname, arguments[number], format_type(atttypid, atttypmod)) END, attname), '')
            FROM pg_attribute, CAST(statement -> 'stored_arguments' ->> attname AS integer) AS number
            WHERE attrelid = (target ->> 'table_id')::oid AND statement -> 'updated' ? attname AND (number IS NOT NULL OR statement -> 'stepped' ? attname)),
        (target ->> 'table_id')::oid::regclass, target ->> 'condition')
    INTO row_xid, row_tid, changing_values;
EXCEPTION WHEN data_exception OR check_violation OR not_null_violation OR insufficient_privilege THEN
    EXECUTE format('SELECT xmin, ctid FROM %s WHERE %s', (target ->> 'table_id')::oid::regclass, target ->> 'condition') INTO row_xid, row_tid;
END $$;

-- How many scans of the table the foreign keys of the mutation's own inserts certainly make.
CREATE OR REPLACE FUNCTION muster.count_reference_checks(mutation_id bigint, arguments text[], table_id oid) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT count(*) FROM muster.find_mutation(mutation_id), jsonb_array_elements(statements) AS statement, LATERAL (
            SELECT conrelid, conkey FROM pg_constraint WHERE conrelid = to_regclass(statement ->> 'table') AND confrelid = table_id OFFSET 0) AS foreign_keys
        WHERE statement @> '{"action": "Insert", "row_count": null, "has_conflict_clause": false}' AND NOT EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey) AND NOT attnotnull
              AND arguments[(statement -> 'stored_arguments' ->> attname)::integer] IS NULL));
END $$;

-- Has the result of muster.run_mutation, for a write with `state` that is in doubt, can skip a row, or precedes one that can be in doubt.
-- `seen_write` is NULL without a basis. `write` has the `subject`, `device`, `stream_id` and `sequence`. `has_skip` says that it has
-- recorded a skip. It raises MU105 if it needs a trace, and MU106 if the earlier writes of its transaction must check their targets.
CREATE OR REPLACE FUNCTION muster.run_observed_mutation(
    mutation_id bigint, arguments text[], checks jsonb, state jsonb, seen_write jsonb, write jsonb,
    INOUT own_changes jsonb, OUT no_row_reason text, OUT has_skip boolean)
LANGUAGE plpgsql AS $$
DECLARE
    device uuid := write ->> 'device';
    start_time timestamptz := clock_timestamp();
    is_traced boolean := checks ? 'trace';
    doubt jsonb := CASE WHEN NOT is_traced THEN checks -> 'doubt' END;
    statements jsonb := coalesce(state -> 'keyed_statements', (SELECT deployed.statements FROM muster.find_mutation(mutation_id) AS deployed WHERE mutation_id = 0));
    targets jsonb := CASE WHEN seen_write IS NULL OR statements IS NULL THEN '[]' ELSE muster.lock_keyed_targets(statements, arguments) END;
    node_role text := current_setting('role');
    unseen_targets jsonb := '[]';
    target jsonb;
    statement jsonb;
    row_xid xid;
    row_table_id oid;
    present record;
    old_counters jsonb;
    accessed record;
    unchecked_ids oid[] := own_changes ->> 'unchecked_ids';
    unseen_xids xid[] := own_changes ->> 'unseen_xids';
    scanned_ids oid[] := '{}';
    inserted_ids oid[] := '{}';
    has_change boolean := false;
    -- It has deleted a row that may be unseen, so an inserted one may be a copy. PostgreSQL counts a move to another partition so too.
    may_copy_row boolean := false;
BEGIN
    has_skip := false;
    PERFORM set_config('muster.has_skipped', 'off', true) WHERE state ? 'may_skip';
    seen_write := seen_write || jsonb_build_object('own_changes', own_changes);
    FOR index IN 0 .. jsonb_array_length(targets) - 1 LOOP
        target := targets -> index;
        row_xid := target ->> 'row_xid';
        row_table_id := target ->> 'row_table_id';
        CONTINUE WHEN row_xid IS NULL OR muster.is_seen_version(row_xid, row_table_id, seen_write);
        statement := CASE WHEN state ? 'undeclared_code' THEN statements -> ((target -> 'number')::integer - 1) END;
        unseen_targets := unseen_targets || (target || jsonb_build_object(
            'old', muster.read_target(target, statement, arguments), 'is_running', muster.is_running_xid(row_xid),
            'is_unchecked', muster.is_own_seen_version(row_xid, row_table_id, seen_write || '{"accepts_unchecked": true}')));
    END LOOP;
    IF doubt IS NOT NULL OR state ?| '{has_code,inexact_scopes}' THEN
        old_counters := muster.read_access_counters();
    END IF;
    no_row_reason := muster.run_checked_mutation(mutation_id, arguments, 0, checks, device);
    IF no_row_reason IS NOT NULL THEN
        RETURN;
    ELSIF state ? 'has_code' THEN
        SET CONSTRAINTS ALL IMMEDIATE;
        PERFORM set_config('role', node_role, true);
    END IF;

    FOR accessed IN
        SELECT table_id, sum(inserted) AS inserted, sum(updated) AS updated, sum(deleted) AS deleted, sum(scans + fetched) > 0 AS is_read, sum(scans) AS scans,
               (SELECT count(*) FROM jsonb_array_elements(targets) AS own WHERE (own ->> 'table_id')::oid = table_id) AS target_count,
               (SELECT count(*) FROM jsonb_array_elements(targets) AS own WHERE (own ->> 'row_table_id')::oid = table_id) AS row_count
        FROM muster.list_accesses(old_counters) WHERE old_counters IS NOT NULL GROUP BY table_id
    LOOP
        -- Each statement with a key accounts for one scan of its table.
        IF accessed.is_read AND accessed.scans NOT BETWEEN 1 AND accessed.target_count
            AND muster.is_in_scope(doubt, accessed.table_id, accessed.updated + accessed.deleted > 0)
        THEN
            RAISE USING ERRCODE = 'MU105';
        ELSIF accessed.updated + accessed.deleted > accessed.row_count AND accessed.is_read AND (NOT is_traced OR checks #> '{doubt,is_possible}' = 'true') THEN
            unchecked_ids := unchecked_ids || accessed.table_id;
            may_copy_row := may_copy_row OR accessed.deleted > 0;
        ELSIF accessed.inserted + accessed.updated + accessed.deleted = 0 AND accessed.scans > accessed.target_count AND state ? 'undeclared_code' THEN
            IF accessed.scans > accessed.target_count + muster.count_reference_checks(mutation_id, arguments, accessed.table_id) THEN
                scanned_ids := scanned_ids || accessed.table_id;
            END IF;
        ELSIF is_traced AND accessed.deleted > 0 THEN
            may_copy_row := may_copy_row OR accessed.table_id = ANY ((checks #>> '{trace,newer_change_ids}')::oid[]);
        END IF;
        IF accessed.inserted > 0 THEN
            inserted_ids := inserted_ids || accessed.table_id;
        END IF;
        has_change := has_change OR accessed.inserted + accessed.updated + accessed.deleted > 0;
    END LOOP;
    IF is_traced THEN
        unchecked_ids := unchecked_ids || (checks #>> '{trace,newer_change_ids}')::oid[];
    ELSIF old_counters IS NULL AND jsonb_array_length(targets) < (state -> 'updating_count')::integer THEN
        unchecked_ids := unchecked_ids || (state ->> 'updated_ids')::oid[];
    END IF;

    FOR index IN 0 .. jsonb_array_length(unseen_targets) - 1 LOOP
        target := unseen_targets -> index;
        statement := statements -> ((target -> 'number')::integer - 1);
        present := muster.read_target(target, CASE WHEN state ? 'undeclared_code' THEN statement END, arguments);
        IF muster.is_in_scope(doubt, (target ->> 'row_table_id')::oid, present.row_tid IS DISTINCT FROM (target #>> '{old,row_tid}')::tid)
            AND (doubt -> 'is_possible' = 'false' OR target -> 'is_unchecked' = 'false')
        THEN
            IF target @> '{"is_running": true, "is_unchecked": true}' AND NOT own_changes ? 'checks_targets' THEN
                RAISE USING ERRCODE = 'MU106';
            END IF;
            PERFORM muster.reject_dependent_write((target ->> 'row_table_id')::oid);
        END IF;
        may_copy_row := may_copy_row OR present.row_xid IS NULL OR statement ->> 'action' = 'Delete';
        IF present.row_xid IS NULL AND statement ->> 'action' <> 'Delete' OR target -> 'is_unchecked' = 'true' THEN
            unchecked_ids := unchecked_ids || (target ->> 'row_table_id')::oid;
        ELSIF present.row_tid <> (target #>> '{old,row_tid}')::tid THEN
            unseen_xids := unseen_xids || present.row_xid;
        END IF;
        -- A trigger has kept a value that the row's last statement replaces, or the statement's own expression can have.
        IF NOT has_skip AND target -> 'is_unchecked' = 'false' AND (
            state ? 'has_conditional_version' AND statement -> 'conditional' <> '[]'
            OR state -> 'guards' @> '[{"kind": "code"}]' AND NOT EXISTS (
                SELECT FROM jsonb_array_elements(targets) AS later
                WHERE later @> jsonb_build_object('table_id', target -> 'table_id', 'condition', target -> 'condition') AND later -> 'number' > target -> 'number'
            ) AND EXISTS (
                SELECT FROM jsonb_each(nullif(target #> '{old,changing_values}', 'null')) WHERE value = present.changing_values -> key))
        THEN
            PERFORM muster.record_skip(write, muster.describe_skip(mutation_id, arguments, (checks ->> 'call_ids')::bigint[]));
            has_skip := true;
        END IF;
    END LOOP;
    IF may_copy_row THEN
        unchecked_ids := unchecked_ids || CASE WHEN old_counters IS NULL THEN (state ->> 'updated_ids')::oid[] ELSE inserted_ids END;
    END IF;

    IF scanned_ids <> '{}' AND state -> 'guards' @> '[{"kind": "code"}]' THEN
        PERFORM muster.record_possible_skips(write, (
            SELECT jsonb_agg(jsonb_build_object(
                'table_id', id, 'functions', CASE WHEN has_change AND mutation_id <> 0 THEN state -> 'undeclared_code' ELSE '[]' END))
            FROM unnest(scanned_ids) AS id), start_time);
        has_skip := true;
    END IF;
    IF state ? 'inexact_scopes' THEN
        PERFORM muster.record_possible_skips(write, (
            SELECT jsonb_agg(DISTINCT scope - 'is_only_insert') FROM jsonb_array_elements(state -> 'inexact_scopes') AS scope
            WHERE NOT (mutation_id <> 0 AND scope -> 'is_only_insert' = 'true' AND (scope ->> 'table_id')::oid = ANY (inserted_ids))), start_time);
        has_skip := true;
    END IF;
    has_skip := has_skip OR state ? 'may_skip' AND current_setting('muster.has_skipped', true) = 'on';
    own_changes := own_changes || jsonb_build_object(
        'unchecked_ids', CASE WHEN cardinality(unchecked_ids) > 8 THEN ARRAY(SELECT DISTINCT unnest(unchecked_ids)) ELSE unchecked_ids END::text,
        'unseen_xids', unseen_xids::text);
END $$;

-- Records the present transaction. A later basis of the device is rarely older than `basis`, and only loses own versions if it is.
CREATE OR REPLACE FUNCTION muster.record_device_commit(device uuid, own_changes jsonb, basis jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO muster.device_commits VALUES (device, clock_timestamp(), (own_changes ->> 'unchecked_ids')::oid[], (own_changes ->> 'unseen_xids')::xid[])
    ON CONFLICT DO NOTHING;
    IF random() * 32 < 1 THEN
        DELETE FROM muster.device_commits WHERE device_id = device
          AND recorded_at < greatest(to_timestamp(muster.find_seen_time(basis) / 1e6) - interval '1 hour', now() - interval '30 days');
    END IF;
END $$;
