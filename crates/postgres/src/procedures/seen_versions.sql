-- A device has *seen* a row version that was committed before the position of its write's basis, or that its own write has
-- inserted, or has made from a seen version. muster.device_commits has the transactions of those writes.
--
-- The `unchecked_ids` and `unseen_xids` of a function describe the present transaction, as that table does for others. `seen_at_us` is the
-- result of muster.find_seen_time.

-- The `unchecked_ids` and `unseen_xids` of the device's transaction that has made a committed version, or NULLs.
CREATE OR REPLACE FUNCTION muster.find_device_commit(device uuid, row_xid xid, committed_at timestamptz, OUT unchecked_ids oid[], OUT unseen_xids xid[])
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    SELECT last.unchecked_ids, last.unseen_xids INTO unchecked_ids, unseen_xids
    FROM (SELECT xmin AS present_xid, * FROM muster.device_commits WHERE device_id = device AND recorded_at <= committed_at ORDER BY recorded_at DESC LIMIT 1) AS last
    -- A subtransaction has the commit time of its transaction, whose xid precedes it.
    WHERE present_xid = own_xid AND muster.find_commit_time(own_xid) = committed_at AND age(own_xid) >= age(row_xid);
END $$;

-- `seen` or `unchecked` for a version that the device has made, unless it was from an unseen one. Otherwise NULL.
CREATE OR REPLACE FUNCTION muster.classify_own_version(row_xid xid, table_id oid, device uuid, unchecked_ids oid[], unseen_xids xid[]) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    committed_at timestamptz := muster.find_commit_time(row_xid);
    own_commit record;
BEGIN
    IF committed_at IS NOT NULL THEN
        own_commit := muster.find_device_commit(device, row_xid, committed_at);
        unchecked_ids := own_commit.unchecked_ids;
        unseen_xids := own_commit.unseen_xids;
    ELSIF NOT muster.is_running_xid(row_xid) THEN
        RETURN NULL;
    END IF;
    RETURN CASE WHEN row_xid <> ALL (unseen_xids) THEN CASE WHEN unchecked_ids && ARRAY[0, table_id] THEN 'unchecked' ELSE 'seen' END END;
END $$;

-- The `lost_write` of restore_rule.sql for which a seen version is an older one.
CREATE OR REPLACE FUNCTION muster.describe_seen_write(device uuid, seen_at_us bigint) RETURNS jsonb LANGUAGE sql
RETURN muster.describe_lost_write(jsonb_build_object('known_at_us', seen_at_us, 'has_seen_time', true), device);

-- Whether a version is seen although its commit time does not show that: a backup has it, or a replay has made it.
CREATE OR REPLACE FUNCTION muster.is_restored_version(row_xid xid, table_id oid, device uuid, seen_at_us bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    seen_write jsonb;
    backup record;
BEGIN
    -- Only a commit time that is missing, or is another server's, needs the marks.
    IF muster.get_microseconds(muster.find_commit_time(row_xid)) > seen_at_us THEN
        RETURN CASE WHEN EXISTS (SELECT FROM muster.recovered_versions WHERE id = (SELECT muster.extend_xid(row_xid)))
                    THEN muster.find_version_basis(row_xid, table_id, muster.describe_seen_write(device, seen_at_us), NULL, NULL, NULL) END IS NOT NULL;
    END IF;
    seen_write := muster.describe_seen_write(device, seen_at_us);
    backup := muster.find_backup_xids(table_id, muster.get_shared_time(seen_write));
    RETURN muster.find_version_basis(row_xid, table_id, seen_write, backup.marked_xid, backup.finished_xid, backup.loaded_xid) IS NOT NULL;
END $$;

-- `seen`, `unseen`, `unchecked` for the device's own version from an unknown one, or `undated` if the basis or a dump lacks the time.
CREATE OR REPLACE FUNCTION muster.classify_version(row_xid xid, table_id oid, device uuid, seen_at_us bigint, unchecked_ids oid[], unseen_xids xid[])
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    own_kind text;
BEGIN
    IF muster.is_committed_by(row_xid, seen_at_us, NULL, NULL) THEN
        RETURN 'seen';
    END IF;
    own_kind := muster.classify_own_version(row_xid, table_id, device, unchecked_ids, unseen_xids);
    RETURN CASE WHEN own_kind = 'seen' OR NOT muster.is_running_xid(row_xid) AND muster.is_restored_version(row_xid, table_id, device, seen_at_us) THEN 'seen'
                WHEN own_kind IS NOT NULL THEN own_kind
                WHEN seen_at_us = 0 OR muster.is_loaded_version(row_xid, table_id) THEN 'undated' ELSE 'unseen' END;
END $$;

-- `ids`, which has `new_ids` at its end unless it had them all.
CREATE OR REPLACE FUNCTION muster.add_ids(ids oid[], new_ids oid[]) RETURNS oid[] LANGUAGE sql IMMUTABLE
RETURN CASE WHEN ids @> new_ids THEN ids ELSE ids || new_ids END;

-- The relations whose rows a write of the application can change.
CREATE OR REPLACE FUNCTION muster.list_counted_tables() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN 'pg_largeobject'::regclass::oid || ARRAY(
        SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace);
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
-- `seen_at_us` is NULL without a basis. `counted_ids` is the result of muster.list_counted_tables if only the write's changes matter, and NULL
-- if its reads can too, and `argument_offset` is then 0. `has_skip` says that it has recorded a skip, and `has_unseen_row` that it may have compared the version of such a row.
-- It raises MU105 if it needs a trace, and MU106 if the earlier writes of its transaction must check their targets.
CREATE OR REPLACE FUNCTION muster.run_observed_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, state jsonb, own_subject text, device uuid, stream uuid, own_sequence bigint,
    basis jsonb, has_unshown_guard boolean, seen_at_us bigint, counted_ids oid[], checks_targets boolean,
    INOUT unchecked_ids oid[], INOUT unseen_xids xid[], OUT no_row_reason text, OUT has_skip boolean, OUT has_unseen_row boolean)
LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz;
    -- It has a trace for its doubt, which has these `newer_change_ids`.
    is_traced boolean;
    newer_change_ids oid[];
    doubt jsonb;
    -- The context of hidden_skips.sql.
    write jsonb;
    has_code_guard boolean := state -> 'guards' @> '[{"kind": "code"}]';
    fires_deferred_triggers boolean := state ? 'has_code' AND (checks ? 'is_call') IS NOT TRUE;
    reads_values boolean := state ?| '{undeclared_code,has_conditional_version}';
    conditions jsonb;
    searched_ids oid[];
    -- The result of muster.run_counted_mutation or muster.run_inspected_mutation.
    run jsonb;
    statements jsonb := state -> 'keyed_statements';
    targets jsonb;
    target_ids oid[];
    unseen_targets jsonb;
    target jsonb;
    statement jsonb;
    row_xid xid;
    row_table_id oid;
    kind text;
    present record;
    kept_names text[];
    -- Per element of `table_ids`, the rows inserted, updated and deleted.
    table_ids oid[];
    old_counts bigint[];
    position integer;
    accessed record;
    scanned_ids oid[];
    inserted_ids oid[];
    has_change boolean;
    -- It has deleted a row that may be unseen, so an inserted one may be a copy. PostgreSQL counts a move to another partition so too.
    may_copy_row boolean;
BEGIN
    IF mutation_id = 0 THEN
        statements := (SELECT deployed.statements FROM muster.find_mutation(mutation_id) AS deployed);
    END IF;
    targets := CASE WHEN seen_at_us IS NULL OR statements IS NULL THEN '[]'
                    WHEN state ? 'has_static_targets' AND state -> 'is_outdated' = 'false' THEN muster.lock_static_targets(mutation_id, arguments, argument_offset)
                    ELSE muster.lock_keyed_targets(statements, arguments[argument_offset + 1:]) END;
    FOR index IN 0 .. jsonb_array_length(targets) - 1 LOOP
        target := targets -> index;
        row_xid := target ->> 'row_xid';
        CONTINUE WHEN row_xid IS NULL;
        row_table_id := target ->> 'row_table_id';
        target_ids := target_ids || row_table_id;
        kind := muster.classify_version(row_xid, row_table_id, device, seen_at_us, unchecked_ids, unseen_xids);
        CONTINUE WHEN kind = 'seen';
        unseen_targets := coalesce(unseen_targets, '[]') || (target || jsonb_build_object(
            'is_running', muster.is_running_xid(row_xid), 'is_unchecked', kind = 'unchecked', 'changing_values', CASE WHEN reads_values
                THEN (muster.read_target(target, statements -> ((target -> 'number')::integer - 1), arguments)).changing_values END));
    END LOOP;
    IF counted_ids IS NULL THEN
        start_time := clock_timestamp();
        is_traced := checks ?& '{trace,doubt}';
        newer_change_ids := coalesce(checks #> '{trace,doubt_trace}', checks -> 'trace') ->> 'newer_change_ids';
        doubt := CASE WHEN is_traced IS NOT TRUE THEN checks -> 'doubt' END;
        conditions := coalesce(state -> 'conditions', '[]');
        write := jsonb_build_object(
            'subject', own_subject, 'device', device, 'stream_id', stream, 'sequence', own_sequence, 'basis', basis,
            'functions', CASE WHEN has_code_guard THEN coalesce(state -> 'undeclared_code', '[]') ELSE '[]' END,
            'guards', CASE WHEN has_unshown_guard THEN conditions ELSE '[]' END, 'shown_guards', CASE WHEN has_unshown_guard THEN '[]' ELSE conditions END,
            'scopes', CASE WHEN state -> 'undeclared_code' @> '[{"is_trigger": false}]' THEN '[]' ELSE state -> 'scopes' END);
        IF state ? 'may_skip' THEN
            PERFORM set_config('muster.has_skipped', 'off', true);
        END IF;
        IF write -> 'guards' <> '[]' AND jsonb_array_length(targets) < (state -> 'updating_count')::integer THEN
            searched_ids := muster.list_recorded_tables(ARRAY(SELECT DISTINCT (own ->> 'table_id')::oid FROM jsonb_array_elements(conditions) AS own), write, seen_at_us);
        END IF;
        IF unseen_targets IS NOT NULL AND (has_code_guard OR write -> 'guards' <> '[]') THEN
            searched_ids := searched_ids || muster.list_recorded_tables(
                ARRAY(SELECT (own ->> 'row_table_id')::oid FROM jsonb_array_elements(unseen_targets) AS own), write, seen_at_us);
        END IF;
        -- A certain doubt about all tables admits no unseen version.
        IF seen_at_us IS NOT NULL AND (has_code_guard OR searched_ids <> '{}') AND (checks #> '{doubt,is_possible}' = 'false' AND muster.is_in_scope(checks -> 'doubt', 0, true)) IS NOT TRUE THEN
            run := muster.run_inspected_mutation(
                mutation_id, arguments, checks, fires_deferred_triggers, targets, searched_ids, write, seen_at_us, unchecked_ids, unseen_xids);
        ELSIF doubt IS NOT NULL OR state ?| '{has_code,inexact_scopes}' THEN
            run := muster.run_counted_mutation(mutation_id, arguments, checks, device, fires_deferred_triggers);
        END IF;
    END IF;
    -- A statement can find the row that another transaction has inserted since the lock of its target.
    table_ids := CASE WHEN run IS NOT NULL THEN NULL WHEN state ? 'has_code' THEN counted_ids
                      WHEN jsonb_array_length(targets) > coalesce(cardinality(target_ids), 0) AND current_setting('track_counts') = 'on' THEN (state ->> 'updated_ids')::oid[] END;
    IF table_ids IS NOT NULL THEN
        old_counts := ARRAY(
            SELECT ARRAY[pg_stat_get_xact_tuples_inserted(id), pg_stat_get_xact_tuples_updated(id), pg_stat_get_xact_tuples_deleted(id)] FROM unnest(table_ids) AS id);
    END IF;
    no_row_reason := CASE WHEN run IS NULL THEN muster.run_with_triggers(mutation_id, arguments, argument_offset, checks, device, fires_deferred_triggers)
                          ELSE run ->> 'no_row_reason' END;
    IF no_row_reason IS NOT NULL THEN
        RETURN;
    END IF;
    has_unseen_row := unseen_targets IS NOT NULL OR run -> 'may_raise_version' = 'true';

    IF old_counts IS NOT NULL THEN
        FOREACH position IN ARRAY ARRAY(
            SELECT number::integer FROM unnest(table_ids) WITH ORDINALITY AS tables (id, number)
            WHERE pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id)
                > old_counts[number][2] + old_counts[number][3] + coalesce(cardinality(array_positions(target_ids, id)), 0))
        LOOP
            unchecked_ids := muster.add_ids(unchecked_ids, ARRAY[table_ids[position]]);
            may_copy_row := may_copy_row OR pg_stat_get_xact_tuples_deleted(table_ids[position]) > old_counts[position][3];
        END LOOP;
    ELSIF run IS NOT NULL THEN
        FOR accessed IN
            SELECT *, (SELECT count(*) FROM jsonb_array_elements(targets) AS own WHERE (own ->> 'table_id')::oid = table_id) AS target_count,
                   coalesce(cardinality(array_positions(target_ids, table_id)), 0) AS row_count
            FROM jsonb_to_recordset(run -> 'accesses') AS accesses (table_id oid, inserted bigint, updated bigint, deleted bigint, scans bigint, is_read boolean)
        LOOP
            -- Each statement with a key accounts for one scan of its table, and for a change of the row that it has locked.
            IF accessed.is_read AND (accessed.scans NOT BETWEEN 1 AND accessed.target_count
                    OR accessed.updated + accessed.deleted > accessed.row_count AND accessed.row_count < accessed.target_count)
                AND muster.is_in_scope(doubt, accessed.table_id, accessed.updated + accessed.deleted > 0)
            THEN
                RAISE USING ERRCODE = 'MU105';
            ELSIF accessed.table_id = ANY ((run ->> 'seen_ids')::oid[]) THEN
                NULL;
            ELSIF accessed.updated + accessed.deleted > accessed.row_count AND accessed.is_read AND (is_traced IS NOT TRUE OR checks #> '{doubt,is_possible}' = 'true') THEN
                unchecked_ids := muster.add_ids(unchecked_ids, ARRAY[accessed.table_id]);
                may_copy_row := may_copy_row OR accessed.deleted > 0;
            ELSIF accessed.inserted + accessed.updated + accessed.deleted = 0 AND accessed.scans > accessed.target_count AND state ? 'undeclared_code' THEN
                IF accessed.scans > accessed.target_count + muster.count_reference_checks(mutation_id, arguments, accessed.table_id) THEN
                    scanned_ids := scanned_ids || accessed.table_id;
                END IF;
            ELSIF is_traced AND accessed.deleted > 0 THEN
                may_copy_row := may_copy_row OR accessed.table_id = ANY (newer_change_ids);
            END IF;
            IF accessed.inserted > 0 THEN
                inserted_ids := inserted_ids || accessed.table_id;
            END IF;
            has_change := has_change OR accessed.inserted + accessed.updated + accessed.deleted > 0;
        END LOOP;
    ELSIF is_traced IS NOT TRUE AND coalesce(cardinality(target_ids), 0) < (state -> 'updating_count')::integer THEN
        unchecked_ids := muster.add_ids(unchecked_ids, (state ->> 'updated_ids')::oid[]);
    END IF;
    IF counted_ids IS NOT NULL AND unseen_targets IS NULL AND may_copy_row IS NOT TRUE THEN
        RETURN;
    ELSIF is_traced THEN
        unchecked_ids := muster.add_ids(unchecked_ids, newer_change_ids);
    END IF;

    FOR index IN 0 .. coalesce(jsonb_array_length(unseen_targets), 0) - 1 LOOP
        target := unseen_targets -> index;
        statement := statements -> ((target -> 'number')::integer - 1);
        present := muster.read_target(target, CASE WHEN reads_values THEN statement END, arguments);
        IF muster.is_in_scope(doubt, (target ->> 'row_table_id')::oid, present.row_tid IS DISTINCT FROM (target ->> 'row_tid')::tid)
            AND (doubt -> 'is_possible' = 'false' OR target -> 'is_unchecked' = 'false')
        THEN
            IF target @> '{"is_running": true, "is_unchecked": true}' AND NOT checks_targets THEN
                RAISE USING ERRCODE = 'MU106';
            END IF;
            PERFORM muster.reject_dependent_write((target ->> 'row_table_id')::oid);
        END IF;
        may_copy_row := may_copy_row OR present.row_xid IS NULL OR statement ->> 'action' = 'Delete';
        IF present.row_xid IS NULL AND statement ->> 'action' <> 'Delete' OR target -> 'is_unchecked' = 'true' THEN
            unchecked_ids := muster.add_ids(unchecked_ids, ARRAY[(target ->> 'row_table_id')::oid]);
        ELSIF present.row_tid <> (target ->> 'row_tid')::tid THEN
            unseen_xids := unseen_xids || present.row_xid;
        END IF;
        CONTINUE WHEN has_skip OR write IS NULL;
        kept_names := ARRAY(SELECT key FROM jsonb_each(nullif(target -> 'changing_values', 'null')) WHERE value = present.changing_values -> key);
        -- A trigger has kept a value that the row's last statement replaces, or the statement's own expression can have.
        IF state ? 'has_conditional_version' AND statement -> 'conditional' <> '[]' AND (target -> 'is_unchecked' = 'false' OR to_jsonb(kept_names) @> (statement -> 'conditional'))
            OR has_code_guard AND EXISTS (SELECT FROM unnest(kept_names) AS name WHERE statement -> 'stepped' ? name OR NOT statement -> 'conditional' ? name)
               AND NOT EXISTS (
                SELECT FROM jsonb_array_elements(targets) AS later
                WHERE later @> jsonb_build_object('table_id', target -> 'table_id', 'condition', target -> 'condition') AND later -> 'number' > target -> 'number')
        THEN
            PERFORM muster.record_skip(write, muster.describe_skip(mutation_id, arguments, (checks ->> 'call_ids')::bigint[]));
            has_skip := true;
        END IF;
    END LOOP;
    IF may_copy_row THEN
        unchecked_ids := muster.add_ids(unchecked_ids, CASE
            WHEN run IS NOT NULL THEN inserted_ids
            WHEN old_counts IS NULL THEN (state ->> 'updated_ids')::oid[]
            ELSE ARRAY(SELECT id FROM unnest(table_ids) WITH ORDINALITY AS tables (id, number) WHERE pg_stat_get_xact_tuples_inserted(id) > old_counts[number][1]) END);
    END IF;

    IF scanned_ids <> '{}' AND has_code_guard THEN
        PERFORM muster.record_possible_skips(write || jsonb_build_object('numbers', muster.list_numbers(arguments)), (
            SELECT jsonb_agg(jsonb_build_object(
                'table_id', id, 'functions', CASE WHEN has_change AND mutation_id <> 0 THEN state -> 'undeclared_code' ELSE '[]' END))
            FROM unnest(scanned_ids) AS id), start_time);
        has_skip := true;
    END IF;
    IF state ? 'inexact_scopes' THEN
        PERFORM muster.record_possible_skips(write, (
            SELECT jsonb_agg(DISTINCT scope - 'is_only_insert') FROM jsonb_array_elements(state -> 'inexact_scopes') AS scope
            WHERE NOT (mutation_id <> 0 AND scope -> 'is_only_insert' = 'true' AND (scope ->> 'table_id')::oid = ANY (coalesce(inserted_ids, '{}')))), start_time);
        has_skip := true;
    END IF;
    has_skip := has_skip OR state ? 'may_skip' AND current_setting('muster.has_skipped', true) = 'on';
END $$;

-- Records the present transaction. A later basis of the device is rarely older than `basis`, and only loses own versions if it is.
-- Unless `counted_ids` is NULL, the tables that it lacks are new, and count as unchecked.
CREATE OR REPLACE FUNCTION muster.record_device_commit(device uuid, unchecked_ids oid[], unseen_xids xid[], counted_ids oid[], basis jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    table_ids oid[] := CASE WHEN counted_ids IS NOT NULL THEN (muster.get_table_versions())[4] END;
BEGIN
    IF table_ids <> counted_ids THEN
        unchecked_ids := unchecked_ids || ARRAY(SELECT unnest(table_ids) EXCEPT SELECT unnest(counted_ids));
    END IF;
    INSERT INTO muster.device_commits VALUES (device, clock_timestamp(), unchecked_ids, unseen_xids) ON CONFLICT DO NOTHING;
    IF random() * 32 < 1 THEN
        DELETE FROM muster.device_commits WHERE device_id = device
          AND recorded_at < greatest(to_timestamp(muster.find_seen_time(basis) / 1e6) - interval '1 hour', now() - interval '30 days');
    END IF;
END $$;
