-- A copy of a database within its cluster has the same rows, and the cluster has the times of the original's later commits.
-- Every transaction below `finished_xid` had ended by `marked_at`.
ALTER TABLE muster.clock_marks ADD database_oid oid, ADD finished_xid bigint;

CREATE OR REPLACE FUNCTION muster.advance_mark(current_epoch bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE muster.clock_marks
    SET next_xid = pg_current_xact_id()::text::bigint, marked_at = clock_timestamp(), own_xid = DEFAULT,
        start_lsn = coalesce(start_lsn, muster.get_start_lsn()), epochs_id = 'muster.epochs'::regclass,
        marked_lsn = pg_current_wal_insert_lsn(), database_oid = (SELECT oid FROM pg_database WHERE datname = current_database()),
        finished_xid = pg_snapshot_xmin(pg_current_snapshot())::text::bigint
    WHERE epoch = current_epoch AND NOT is_start
$$;

-- Whether this database has the commit of `commit_xid` that ended at `commit_lsn` in `commit_epoch`, or NULL if nothing
-- proves either answer. Another history can repeat a commit's LSN and xid, but not also its time. PostgreSQL has no
-- time for a commit of a loaded dump, or from before pg_upgrade, freezing or a start without track_commit_timestamp.
CREATE FUNCTION muster.has_commit(commit_epoch bigint, commit_lsn pg_lsn, commit_xid bigint, committed_at_us bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    mark record;
BEGIN
    SELECT *, xmin INTO mark FROM muster.clock_marks WHERE epoch = commit_epoch AND NOT is_start;
    IF NOT FOUND THEN
        -- A node marks each epoch before it serves it.
        RETURN CASE WHEN muster.get_epoch_time(commit_epoch) IS NOT NULL THEN false END;
    ELSIF NOT mark.xmin = mark.own_xid OR mark.epochs_id IS DISTINCT FROM 'muster.epochs'::regclass THEN
        RETURN NULL;  -- A dump has loaded the mark.
    ELSIF mark.marked_lsn >= commit_lsn THEN
        RETURN true;
    ELSIF commit_xid = 0 OR NOT current_setting('track_commit_timestamp')::boolean
        OR mark.database_oid IS DISTINCT FROM (SELECT oid FROM pg_database WHERE datname = current_database())
    THEN
        RETURN NULL;
    ELSIF muster.get_microseconds(pg_xact_commit_timestamp(commit_xid::text::xid)) = committed_at_us THEN
        RETURN true;
    END IF;
    -- PostgreSQL has the time of every commit since the mark's, if it has that one.
    RETURN CASE WHEN pg_snapshot_xmax(pg_current_snapshot())::text::bigint - mark.next_xid < 2147483648
                 AND pg_xact_commit_timestamp(mark.xmin) IS NOT NULL THEN false END;
END $$;

-- If a restore has lost that commit and is not declared, the time after which it must be declared. A restored cluster
-- can start, and get its declaration, while devices still follow the old one. A commit that was made while this
-- database went on in an earlier epoch is that of a copy.
CREATE FUNCTION muster.find_undeclared_loss(commit_epoch bigint, commit_lsn pg_lsn, commit_xid bigint, committed_at_us bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    next_epoch bigint;
    lost_after_us bigint;
BEGIN
    IF muster.has_commit(commit_epoch, commit_lsn, commit_xid, committed_at_us) IS NOT FALSE THEN
        RETURN NULL;
    END IF;
    next_epoch := (SELECT min(epoch) FROM muster.clock_marks WHERE epoch > commit_epoch);
    lost_after_us := least(committed_at_us, muster.get_epoch_time(next_epoch));
    RETURN CASE WHEN next_epoch IS NOT NULL AND NOT muster.is_restore_declared(lost_after_us) AND NOT EXISTS (
        SELECT FROM muster.clock_marks WHERE epoch < commit_epoch AND muster.get_microseconds(marked_at) > committed_at_us)
    THEN lost_after_us END;
END $$;

DROP TABLE muster.backlog_epochs;
DROP FUNCTION IF EXISTS muster.find_backup_end(bigint), muster.find_known_time(bigint, numeric, boolean);

-- The searches of source text that trials have replaced. The push functions are created again after the migrations.
DO $$
DECLARE
    routine text;
BEGIN
    FOREACH routine IN ARRAY ARRAY(
        SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = 'muster'::regnamespace AND proname = ANY ('{
            calls_nextval, find_claim_readers, find_failed_source, has_caused_violation, has_changed_input, has_failing_default,
            list_computed_tables, list_implied_functions, list_reachable_code, may_hide_types, may_read_claims,
            refuse_timeout_handlers}'))
    LOOP
        EXECUTE format('DROP FUNCTION IF EXISTS %s CASCADE', routine);
    END LOOP;
END $$;
