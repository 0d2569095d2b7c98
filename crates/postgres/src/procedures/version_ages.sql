-- Whether a row version is older than a write from a lost history: the backup has it, or an earlier replay or an earlier write
-- of the same device has made it. restore_rule.sql describes `lost_write`.

-- Whether `row_xid` was assigned before `next_xid`. A frozen row keeps its xid through wraparounds,
-- so only the xids from `next_xid` to the present, with this transaction's own, count as later.
CREATE OR REPLACE FUNCTION muster.is_xid_before(row_xid xid, next_xid bigint) RETURNS boolean
LANGUAGE sql STABLE RETURN (row_xid::text::bigint - next_xid) & 4294967295
    > ((pg_snapshot_xmax(pg_current_snapshot())::text::bigint - next_xid) & 4294967295) + 1000000;

-- The age of a loaded dump for a write that is as old as `known_at_us`. If the dump has a restore since then, that is its last
-- mark. Otherwise it continues the write's own history, and counts as older.
CREATE OR REPLACE FUNCTION muster.find_dump_time(known_at_us bigint) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT coalesce(max(marked_at), 'epoch') FROM muster.clock_marks WHERE NOT xmin = own_xid AND (
            EXISTS (SELECT FROM muster.detected_restores AS detected WHERE detected.known_at_us >= find_dump_time.known_at_us)
            OR EXISTS (SELECT FROM muster.restores WHERE muster.get_microseconds(declared_at) BETWEEN known_at_us AND (
                SELECT min(muster.get_epoch_time(epoch)) FROM muster.clock_marks WHERE xmin = own_xid))));
END $$;

-- The transactions with an xid before `marked_xid` began by `known_at_us`, and those before `finished_xid` ended by then. The
-- versions of `table_id` with an xid before `loaded_xid` are those of a loaded dump that is as old.
CREATE OR REPLACE FUNCTION muster.find_backup_xids(
    table_id oid, known_at_us bigint, OUT marked_xid bigint, OUT finished_xid bigint, OUT loaded_xid bigint)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    SELECT max(next_xid) FILTER (WHERE NOT is_loaded), max(marks.finished_xid), max(next_xid) FILTER (WHERE is_loaded) FROM (
        SELECT marked_at, next_xid, clock_marks.finished_xid, false AS is_loaded FROM muster.clock_marks WHERE xmin = own_xid
        UNION ALL SELECT marked_at, next_xid, NULL, false FROM muster.push_marks WHERE xmin = own_xid
        UNION ALL SELECT muster.find_dump_time(known_at_us), next_xid, NULL, true FROM muster.load_marks
        WHERE load_marks.table_id = find_backup_xids.table_id AND xmin = own_xid) AS marks
    WHERE muster.get_microseconds(marked_at) <= known_at_us AND pg_snapshot_xmax(pg_current_snapshot())::text::bigint - next_xid < 2147483648
    INTO marked_xid, finished_xid, loaded_xid;
END $$;

-- Whether the version is from the load of a dump.
CREATE OR REPLACE FUNCTION muster.is_loaded_version(row_xid xid, own_table_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM muster.load_marks WHERE table_id = own_table_id AND xmin = own_xid AND muster.is_xid_before(row_xid, next_xid));
END $$;

-- The 64-bit form of a recent xid.
CREATE OR REPLACE FUNCTION muster.extend_xid(id xid) RETURNS bigint LANGUAGE sql STRICT
RETURN pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - age(id);

-- Whether the xid of a visible row version is this transaction's.
CREATE OR REPLACE FUNCTION muster.is_running_xid(id xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN age(id) BETWEEN -1000000 AND age(pg_current_xact_id()::xid)
                THEN pg_xact_status(muster.extend_xid(id)::text::xid8) = 'in progress' ELSE false END;
END $$;

-- The basis of a version that rests on no replay of another device.
CREATE OR REPLACE FUNCTION muster.get_empty_basis() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 9223372036854775807;

CREATE OR REPLACE FUNCTION muster.describe_lost_write(checks jsonb, device uuid) RETURNS jsonb LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    -- A device has no time for the writes that version 0.1.0 confirmed.
    decided_us bigint := nullif((checks -> 'latest_us')::bigint, 0);
    earliest_us bigint := coalesce(checks -> 'earliest_us', checks -> 'known_at_us');
    -- A replay can have been decided in a later history than that of its position. Without the epoch, it has seen no other replay.
    own_epoch bigint := checks ->> CASE WHEN checks ? 'latest_us' THEN 'first_epoch' ELSE 'known_epoch' END;
BEGIN
    RETURN jsonb_build_object(
        'device', device, 'decided_us', decided_us, 'earliest_us', earliest_us, 'has_seen_time', checks ? 'has_seen_time',
        'start_us', greatest(coalesce(muster.get_epoch_time(own_epoch), muster.get_empty_basis()), (
            SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores WHERE muster.get_microseconds(declared_at) < earliest_us)),
        'declared_xid', (
            SELECT min(muster.extend_xid(restores.xmin)) FROM muster.restores
            WHERE epoch <> own_epoch AND muster.find_commit_time(restores.xmin) IS NOT NULL AND (
                epoch IN (SELECT epoch FROM muster.epochs WHERE started_at = pg_postmaster_start_time() AND 'muster.epochs'::regclass = ANY (object_ids))
                OR muster.extend_xid(restores.xmin) >= (SELECT max(next_xid) FROM muster.clock_marks AS marks WHERE marks.epoch = own_epoch AND marks.xmin = own_xid))),
        'branched_at_us', (
            SELECT min(branched_at_us) FROM muster.lost_branches
            WHERE CASE WHEN own_epoch IS NULL THEN muster.get_epoch_time(first_epoch) < coalesce(decided_us, earliest_us)
                                                   AND NOT checks ?| '{has_seen_time,is_current}'
                       ELSE own_epoch BETWEEN first_epoch AND last_epoch AND own_epoch NOT IN (SELECT epoch FROM muster.clock_marks) END),
        'known_at_us', CASE WHEN checks ? 'latest_us' THEN coalesce(decided_us, muster.get_microseconds(muster.find_backup_time()), 0)
                            ELSE earliest_us END);
END $$;

-- The time up to which the history of `lost_write` has the commits of this database.
CREATE OR REPLACE FUNCTION muster.get_shared_time(lost_write jsonb) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN least((lost_write ->> 'known_at_us')::bigint, (lost_write ->> 'branched_at_us')::bigint);

CREATE OR REPLACE FUNCTION muster.find_commit_time(id xid) RETURNS timestamptz LANGUAGE sql
RETURN CASE WHEN current_setting('track_commit_timestamp')::boolean THEN pg_xact_commit_timestamp(id) END;

-- Whether the transaction `row_xid` committed by `known_at_us`. Its commit time decides, because an open or prepared transaction
-- can commit long after it got its xid. `marked_xid` stands in for the times that PostgreSQL lacks: those of frozen rows, and from
-- before track_commit_timestamp was on. A replication origin supplies another server's time, so its transactions must also
-- precede `finished_xid`.
CREATE OR REPLACE FUNCTION muster.is_committed_by(row_xid xid, known_at_us bigint, marked_xid bigint, finished_xid bigint) RETURNS boolean
LANGUAGE sql RETURN CASE WHEN muster.find_commit_time(row_xid) IS NULL THEN muster.is_xid_before(row_xid, marked_xid)
    ELSE muster.get_microseconds(muster.find_commit_time(row_xid)) <= known_at_us
        AND ((pg_xact_commit_timestamp_origin(row_xid)).roident = 0 OR muster.is_xid_before(row_xid, finished_xid)) END;

-- Whether the backup of `lost_write` has the version. A dump does not say which of its rows a device had shown.
CREATE OR REPLACE FUNCTION muster.is_backup_version(row_xid xid, lost_write jsonb, marked_xid bigint, finished_xid bigint, loaded_xid bigint) RETURNS boolean
LANGUAGE sql RETURN muster.is_xid_before(row_xid, loaded_xid) AND lost_write @> '{"branched_at_us": null, "has_seen_time": false}'
    OR muster.is_committed_by(row_xid, muster.get_shared_time(lost_write), marked_xid, finished_xid)
       AND (muster.is_xid_before(row_xid, (lost_write ->> 'declared_xid')::bigint) IS NOT FALSE OR muster.find_commit_time(row_xid) IS NULL);

-- NULL if the version is newer than `lost_write`. Otherwise its basis: the first decision of the earliest replay of another device
-- that made it, or on which it rests. The three xids are the results of muster.find_backup_xids.
CREATE OR REPLACE FUNCTION muster.find_version_basis(
    row_xid xid, table_id oid, lost_write jsonb, marked_xid bigint, finished_xid bigint, loaded_xid bigint)
RETURNS bigint LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF muster.is_backup_version(row_xid, lost_write, marked_xid, finished_xid, loaded_xid)
        OR lost_write ? 'doubt' AND muster.classify_own_version(row_xid, table_id, (lost_write ->> 'device')::uuid, NULL, NULL)
           IN ('seen', CASE WHEN lost_write #> '{doubt,is_possible}' = 'true' THEN 'unchecked' END)
        OR muster.get_microseconds(muster.find_commit_time(row_xid)) > (lost_write #>> '{doubt,skipped_at_us}')::bigint
    THEN
        RETURN muster.get_empty_basis();
    END IF;
    RETURN (
        SELECT min(own_basis_us) FROM muster.recovered_versions, muster.find_commit_time(row_xid) AS committed_at, LATERAL (
            SELECT CASE WHEN device_id = (lost_write ->> 'device')::uuid THEN basis_us
                        WHEN decided_at_us < (lost_write -> 'earliest_us')::bigint THEN least(basis_us, decided_at_us) END) AS basis (own_basis_us)
        WHERE id = (SELECT muster.extend_xid(row_xid)) AND table_id = ANY (table_ids) AND own_basis_us >= (lost_write -> 'start_us')::bigint
          AND (is_seen OR lost_write -> 'has_seen_time' = 'false')
          -- A subtransaction has the commit time of its transaction, but two transactions can commit in one microsecond.
          AND (xmin = row_xid OR muster.find_commit_time(xmin) = committed_at AND NOT EXISTS (
              SELECT FROM unnest(concurrent_xids) AS other_xid WHERE muster.find_commit_time(other_xid) = committed_at)));
END $$;

-- Records that the versions which this transaction has made in `table_ids` are as old as `lost_write`, and rest on `basis_us`. Its
-- subtransactions are among the running xids from its own to a new one. Each other such xid belongs to a transaction that is running.
CREATE OR REPLACE FUNCTION muster.record_versions(lost_write jsonb, table_ids oid[], basis_us bigint) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    last_xid xid;
    concurrent_xids xid[];
BEGIN
    IF table_ids = '{}' THEN
        RETURN;
    END IF;
    BEGIN
        INSERT INTO muster.recovered_versions (id, device_id, table_ids) VALUES (0, (lost_write ->> 'device')::uuid, '{}')
        RETURNING xmin INTO last_xid;
        RAISE USING ERRCODE = 'MU100';
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        NULL;
    END;
    PERFORM pg_stat_clear_snapshot();
    concurrent_xids := ARRAY(SELECT backend_xid FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL AND pid <> pg_backend_pid());
    -- A transaction is prepared before it leaves its session.
    concurrent_xids := concurrent_xids || ARRAY(SELECT transaction FROM pg_prepared_xact());
    INSERT INTO muster.recovered_versions (id, device_id, decided_at_us, table_ids, basis_us, concurrent_xids, is_seen)
    SELECT id, (lost_write ->> 'device')::uuid, (lost_write ->> 'decided_us')::bigint, table_ids, basis_us, concurrent_xids,
           lost_write -> 'has_seen_time' = 'true' OR lost_write -> 'decided_us' <> 'null'
    FROM generate_series(pg_current_xact_id()::text::bigint + 1, muster.extend_xid(last_xid)) AS id
    WHERE pg_xact_status(id::text::xid8) = 'in progress' AND id::text::xid8::xid <> ALL (concurrent_xids);
END $$;
