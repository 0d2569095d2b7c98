-- Runs a write from a lost history. It is applied only if every row version that it reads or changes is older
-- than it. Its trace (traces.sql) shows which those are.
--
-- A `lost_write` is a JSON object with:
--   device       the id of its device
--   known_at_us  the versions of the backup that existed by this time are older than it
--   earliest_us  so are those of other devices' replays that were first decided before this time
--   start_us     but not before this one: a restore between them may have kept its device from seeing those, also
--                where they only underlie an older version
--   branched_at_us  null, or the time after which its history lacks the commits of the backup
--   declared_xid null, or that of a later restore's declaration. No version after that is the backup's, whatever its clock says.
--   decided_us   when it was first decided, or null if it was pending
--   has_seen_time  its device had shown every commit before known_at_us, and only a version that it had shown is older
-- For a write in doubt, it also has the `doubt` of divergences.sql, and the `target_ids` of its statements without a key.

-- Whether a newer version rejects the write with `checks`. The others are traced only for the sake of the writes that follow them.
CREATE OR REPLACE FUNCTION muster.is_checked(checks jsonb, applies_after_restore boolean) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN checks ?| '{latest_us,known_at_us}' AND NOT applies_after_restore AND NOT checks ? 'is_current';

-- The `trace` of a write with `checks`. `seen_at_us` is that of seen_versions.sql.
CREATE OR REPLACE FUNCTION muster.create_trace(mutation_id bigint, arguments text[], checks jsonb, device uuid, seen_at_us bigint) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    doubt_trace jsonb;
BEGIN
    IF checks ? 'doubt' THEN
        doubt_trace := muster.trace_write(mutation_id, arguments, checks, device, muster.describe_seen_write(device, seen_at_us) || jsonb_build_object(
            'doubt', checks -> 'doubt', 'target_ids', ARRAY(
                SELECT to_regclass(own ->> 'table')::oid FROM muster.find_mutation(mutation_id), jsonb_array_elements(statements) AS own
                WHERE own ->> 'action' IN ('Update', 'Delete') AND own -> 'has_unknown_targets' = 'true')::text));
    END IF;
    IF NOT checks ?| '{latest_us,known_at_us}' THEN
        RETURN doubt_trace;
    END IF;
    RETURN CASE WHEN doubt_trace = '{}' THEN '{}' ELSE
        muster.trace_write(mutation_id, arguments, checks, device, muster.describe_lost_write(checks, device))
        || jsonb_strip_nulls(jsonb_build_object('doubt_trace', doubt_trace)) END;
END $$;

-- Has the result of muster.run_mutation, or raises MU003 or MU004. `checks` has the write's `trace`.
CREATE OR REPLACE FUNCTION muster.run_unless_superseded(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    is_checked boolean := muster.is_checked(checks, mutation.applies_after_restore);
    lost_write jsonb := CASE WHEN checks ?| '{latest_us,known_at_us}' THEN muster.describe_lost_write(checks, device) END;
    trace jsonb := checks -> 'trace';
    newer_ids oid[] := trace ->> 'newer_read_ids';
    doubt_trace jsonb := CASE WHEN checks ? 'doubt' THEN coalesce(trace -> 'doubt_trace', trace) END;
    is_validated boolean := checks ? 'doubt' OR (newer_ids <> '{}') IS NOT TRUE;
    old_counters jsonb;
    counts jsonb;
    result record;
    no_row_reason text;
    table_name text;
BEGIN
    arguments := arguments[argument_offset + 1:];
    -- The changes of a trial would count as the write's.
    IF checks ?| '{rejected_writes,recorded_arguments,recorded_claims}' THEN
        BEGIN
            no_row_reason := muster.run_new_mutation(mutation_id, arguments, 0, checks - 'effect', device);
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            IF no_row_reason IS NOT NULL THEN
                RETURN no_row_reason;
            END IF;
        END;
    END IF;
    IF is_checked AND newer_ids <> '{}' THEN
        RAISE 'this write is older than a restore of the database, and may read or change a row of % that is newer than it',
            newer_ids[1]::regclass USING ERRCODE = 'MU003';
    END IF;
    PERFORM muster.reject_dependent_write(id) FROM unnest((doubt_trace ->> 'newer_read_ids')::oid[]) AS id
    WHERE muster.is_in_scope(checks -> 'doubt', id, id = ANY ((doubt_trace ->> 'newer_change_ids')::oid[]));
    IF is_validated AND NOT muster.lock_changed_rows(trace -> 'versions') THEN
        PERFORM muster.repeat_trace();
    END IF;
    old_counters := muster.read_access_counters();
    result := muster.run_traced_statements(mutation_id, arguments, checks, device);
    IF result.no_row_reason IS NOT NULL THEN
        RETURN result.no_row_reason;
    END IF;
    counts := muster.sum_accesses(old_counters);
    IF is_validated AND (
        muster.has_new_neighbor(trace -> 'versions', (trace ->> 'snapshot')::pg_snapshot, muster.list_searched_indexes(mutation_id, arguments, old_counters))
        OR NOT muster.matches_trace(counts, trace) OR NOT muster.has_unchanged_rows(trace -> 'versions'))
    THEN
        PERFORM muster.repeat_trace();
    ELSIF lost_write IS NULL THEN
        RETURN NULL;
    ELSIF is_checked AND checks ? 'latest_us' THEN
        PERFORM muster.check_effect(checks -> 'effect', result.effect);
        table_name := muster.find_later_deletion(counts, lost_write);
        IF table_name IS NOT NULL THEN
            RAISE 'the database lost this write in a restore, and applying it again could undo a later deletion from %', table_name
            USING ERRCODE = 'MU003';
        END IF;
    END IF;
    PERFORM muster.record_write_deletions(counts, lost_write);
    -- An update of a newer version keeps values that the device has not seen.
    PERFORM muster.record_versions(lost_write || jsonb_build_object('has_seen_time', (doubt_trace ->> 'newer_read_ids' = '{}') IS TRUE), ARRAY(
        SELECT id FROM jsonb_to_recordset(counts) AS tables (id oid, inserted bigint, updated bigint)
        WHERE CASE WHEN inserted + updated > 0 AND (updated = 0 OR newer_ids = '{}' AND id <> ALL ((trace ->> 'rekeyed_ids')::oid[]))
                   THEN id < 16384 OR NOT muster.may_use_counter(id, trace -> 'tables', lost_write)
                        OR muster.has_given_keys(id, inserted, mutation.statements, arguments, lost_write) END),
        coalesce(CASE WHEN newer_ids = '{}' THEN (trace ->> 'basis_us')::bigint END, muster.get_empty_basis()));
    RETURN NULL;
END $$;
