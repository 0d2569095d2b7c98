-- Decides whether a pending write is from a lost history: whether the database lacks a commit that its device has seen.

-- The last mark from before the first restore, for a write whose own time is unknown.
CREATE OR REPLACE FUNCTION muster.find_backup_time() RETURNS timestamptz LANGUAGE sql AS $$
    SELECT max(marked_at) FROM muster.clock_marks
    WHERE NOT is_start AND (marked_at < (SELECT min(declared_at) FROM muster.restores)) IS NOT FALSE AND epoch <> muster.get_epoch()
$$;

-- The last time that is known to precede the restore of a backup which has the history up to `marked_at_us`. The lost
-- server also ran until its later pushes and until `committed_at_us`.
CREATE OR REPLACE FUNCTION muster.find_backup_end(marked_at_us bigint, committed_at_us bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
    -- A server that gets a dump or a moved key, or that is promoted, may have started before the mark.
    next_epoch_us bigint := (
        SELECT min(coalesce(muster.get_epoch_time(epoch), 0)) FROM muster.clock_marks WHERE muster.get_microseconds(marked_at) > marked_at_us);
BEGIN
    RETURN greatest(marked_at_us, (
        SELECT muster.get_microseconds(max(greatest(marked_at, muster.find_commit_time(xmin)))) FROM muster.push_marks
        WHERE xmin = own_xid AND muster.get_microseconds(started_at) <= marked_at_us AND muster.get_microseconds(marked_at) < next_epoch_us),
        least(coalesce(committed_at_us, marked_at_us), muster.get_microseconds(pg_postmaster_start_time()), next_epoch_us));
END $$;

-- For a device without a proof: whether a restore may have come since it saw `known_epoch` up to `known_lsn`, whose
-- last mark is at `marked_at_us`. A restore that is not declared shows in a loaded dump, a missing epoch, a later epoch
-- that begins before `known_lsn`, or a node's record. A recovery that no node has checked counts as a restore.
CREATE OR REPLACE FUNCTION muster.may_lack_position(known_epoch bigint, known_lsn numeric, marked_at_us bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    last_mark record;
BEGIN
    SELECT *, xmin INTO last_mark FROM muster.clock_marks
    WHERE NOT is_start AND muster.get_microseconds(marked_at) <= marked_at_us ORDER BY marked_at DESC LIMIT 1;
    RETURN (last_mark.epochs_id <> 'muster.epochs'::regclass OR NOT last_mark.xmin = last_mark.own_xid
        OR known_lsn IS NULL AND last_mark.epoch <> known_epoch
        OR muster.get_epoch_time(known_epoch) IS NOT NULL AND NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = known_epoch)
        OR EXISTS (SELECT FROM muster.detected_restores WHERE epoch = known_epoch)
        OR known_lsn > least(muster.get_start_lsn(), (
            SELECT min(start_lsn) FROM muster.clock_marks WHERE muster.get_microseconds(marked_at) > marked_at_us)) - '0/0'
        OR last_mark.marked_lsn IS NOT NULL AND (known_lsn > last_mark.marked_lsn - '0/0') IS NOT FALSE
           AND known_epoch NOT IN (TABLE muster.complete_epochs UNION ALL SELECT epoch FROM muster.epochs)
        OR muster.is_restore_declared(marked_at_us)) IS TRUE;
END $$;

-- NULL if the database has all that the device of a write with these `checks` has seen. Otherwise a time that
-- precedes the restore, so that each row version from before it is one of the device's history.
CREATE OR REPLACE FUNCTION muster.find_known_time(checks jsonb)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    known_epoch bigint := checks -> 'known_epoch';
    moved_at_us bigint := (SELECT known_at_us FROM muster.moved_epochs WHERE epoch = known_epoch);
    marked_at_us bigint := coalesce(
        (SELECT muster.get_microseconds(marked_at) FROM muster.clock_marks WHERE epoch = known_epoch AND NOT is_start),
        muster.get_epoch_time(known_epoch), muster.get_microseconds(muster.find_backup_time()), 0);
    is_lost boolean := (
        SELECT CASE WHEN bool_or(NOT is_kept) THEN true WHEN count(is_kept) = count(*) AND count(*) > 0 THEN false END
        FROM jsonb_to_recordset(checks -> 'known_commits') AS commits (epoch bigint, lsn numeric, xid bigint, time_us bigint),
             muster.has_commit(epoch, '0/0'::pg_lsn + lsn, xid, time_us) AS is_kept);
BEGIN
    IF moved_at_us IS NOT NULL THEN
        RETURN muster.find_backup_end(moved_at_us, NULL);
    -- Position::UNKNOWN, which may precede any restore.
    ELSIF known_epoch = 1 THEN
        is_lost := EXISTS (TABLE muster.restores) OR EXISTS (TABLE muster.detected_restores);
    ELSIF is_lost IS NULL THEN
        is_lost := muster.may_lack_position(known_epoch, (checks ->> 'known_lsn')::numeric, marked_at_us);
    END IF;
    RETURN CASE WHEN is_lost THEN muster.find_backup_end(marked_at_us, (checks #>> '{known_commits,0,time_us}')::bigint) END;
END $$;

-- The rows of muster.moved_epochs that another shard needs when rows move there: the epochs that a restore of the last 30 days has ended.
CREATE OR REPLACE FUNCTION muster.list_restored_epochs() RETURNS TABLE (epoch bigint, known_at_us bigint) LANGUAGE sql AS $$
    SELECT epoch, muster.get_microseconds(marked_at) FROM muster.clock_marks
    WHERE NOT is_start AND EXISTS (SELECT FROM muster.restores WHERE declared_at > greatest(marked_at, now() - interval '30 days'))
      AND epoch NOT IN (SELECT epoch FROM muster.epochs WHERE started_at = pg_postmaster_start_time()
                        AND 'muster.epochs'::regclass = ANY (object_ids))
    UNION ALL SELECT epoch, known_at_us FROM muster.moved_epochs
$$;
