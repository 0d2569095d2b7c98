-- A commit counts as seen if its time precedes that of the device's position. Another server, or a clock that is set back, gives
-- later commits earlier times. This makes every position's time precede each commit since the last clock mark.
CREATE FUNCTION muster.limit_position_times() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    current_xid bigint := pg_current_xact_id()::text::bigint;
    last_xid bigint := greatest(current_xid, pg_snapshot_xmax(pg_current_snapshot())::text::bigint);
    marked_xid bigint := (
        SELECT current_xid + age(pg_current_xact_id()::xid) - age(xmin) FROM muster.clock_marks
        WHERE NOT is_start ORDER BY xmin = own_xid DESC, next_xid DESC LIMIT 1);
    earliest_at timestamptz := clock_timestamp();
BEGIN
    -- A node waits for this, so it reads a bounded number of times.
    IF last_xid - marked_xid NOT BETWEEN 0 AND 200000 THEN
        earliest_at := least(earliest_at, pg_postmaster_start_time());
    ELSIF current_setting('track_commit_timestamp')::boolean THEN
        -- A replication origin supplies its own time, which decides nothing by itself.
        SELECT least(earliest_at, min(timestamp) FILTER (WHERE roident = 0)) INTO earliest_at
        FROM (SELECT generate_series(marked_xid, last_xid) & 4294967295) AS ids (id), pg_xact_commit_timestamp_origin(greatest(id, 3)::text::xid);
    END IF;
    UPDATE muster.position_times SET marked_at = earliest_at - interval '1 microsecond' WHERE is_transient IN (false, true) AND marked_at >= earliest_at;
END $$;

CREATE OR REPLACE FUNCTION muster.mark_clock() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    is_first boolean := NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = current_epoch);
BEGIN
    IF is_first OR EXISTS (SELECT FROM muster.position_times WHERE is_transient IN (false, true) AND marked_at > (SELECT clock_timestamp())) THEN
        PERFORM muster.limit_position_times();
    END IF;
    IF is_first THEN
        INSERT INTO muster.complete_epochs
        SELECT epoch FROM muster.epochs WHERE started_at <> pg_postmaster_start_time() ORDER BY epoch ON CONFLICT DO NOTHING;
        -- A server that started without recovery still has its shutdown checkpoint, if that is its own
        -- redo point. The checkpoint after a recovery has the time of the start, not of the data.
        INSERT INTO muster.clock_marks
        SELECT current_epoch, true, checkpoint_time,
               (split_part(next_xid, ':', 1)::bigint << 32) + split_part(next_xid, ':', 2)::bigint
        FROM pg_control_checkpoint()
        WHERE redo_lsn = checkpoint_lsn AND muster.read_replay_lsn('0/0') IS NULL
        ON CONFLICT DO NOTHING;
        INSERT INTO muster.clock_marks
        VALUES (current_epoch, false, clock_timestamp(), pg_current_xact_id()::text::bigint)
        ON CONFLICT DO NOTHING;
    END IF;
    PERFORM FROM muster.clock_marks WHERE epoch = current_epoch AND NOT is_start
        AND (is_first OR marked_at < now() - interval '400 ms') FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM muster.mark_load();
    DELETE FROM muster.push_marks WHERE ctid IN (
        SELECT ctid FROM muster.push_marks
        WHERE marked_at < now() - CASE started_at WHEN pg_postmaster_start_time() THEN '1 minute'::interval ELSE '30 days' END
        FOR UPDATE SKIP LOCKED);
    PERFORM muster.advance_mark(current_epoch);
END $$;
