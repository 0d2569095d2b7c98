-- The mutation has `-- after restore: apply`.
ALTER TABLE muster.mutations ADD applies_after_restore boolean NOT NULL DEFAULT false;

-- The versions that subtransaction `id` has made in `table_ids` are those of a write from a lost history, which was
-- first decided at `decided_at_us`, or was pending. A hash index keeps concurrent writes from reading each other's page.
CREATE TABLE muster.recovered_versions (
    id              bigint NOT NULL,
    device_id       uuid NOT NULL,
    decided_at_us   bigint,
    table_ids       oid[] NOT NULL,
    -- The first decision of the earliest replay of another device on which the versions rest, or the greatest bigint.
    basis_us        bigint,
    -- False if only the time of a restore has bounded the versions that they replace, which the device may never have shown.
    is_seen         boolean NOT NULL DEFAULT true,
    -- The other running transactions, to one of which `id` may belong instead.
    concurrent_xids xid[],
    recorded_at     timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON muster.recovered_versions USING hash (id);
ALTER TABLE muster.recovered_versions REPLICA IDENTITY FULL;

-- The lost epochs from `first_epoch` to `last_epoch` continued a backup from `branched_at_us`. This database has later commits
-- than that backup, which the writes of those epochs never had before them.
CREATE TABLE muster.lost_branches (
    first_epoch    bigint PRIMARY KEY,
    last_epoch     bigint NOT NULL,
    branched_at_us bigint NOT NULL
);

-- A node keeps the branches that restores have begun, as triples in `known_branches`, and calls this before it serves an epoch.
-- `restored_epoch` is the last one that it has served, if a restore has ended that. Returns the four newest branches.
CREATE FUNCTION muster.exchange_branches(known_branches bigint[], restored_epoch bigint) RETURNS SETOF muster.lost_branches
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
BEGIN
    PERFORM muster.check_node_role();
    RETURN QUERY
    WITH known (first_epoch, last_epoch, branched_at_us, is_kept) AS (
        SELECT known_branches[index], known_branches[index + 1], known_branches[index + 2],
               known_branches[index] IN (SELECT epoch FROM muster.clock_marks)
        FROM generate_series(1, cardinality(known_branches), 3) AS index WHERE known_branches[index] <> 0),
    insertion AS (
        INSERT INTO muster.lost_branches AS old SELECT first_epoch, last_epoch, branched_at_us FROM known
        WHERE NOT is_kept AND EXISTS (
            SELECT FROM muster.clock_marks WHERE epoch <= last_epoch AND muster.get_microseconds(marked_at) > branched_at_us)
        ON CONFLICT (first_epoch) DO UPDATE
        SET last_epoch = greatest(old.last_epoch, excluded.last_epoch), branched_at_us = least(old.branched_at_us, excluded.branched_at_us))
    SELECT first_epoch, CASE WHEN is_kept THEN greatest(last_epoch, current_epoch) ELSE last_epoch END, branched_at_us FROM known
    UNION
    SELECT min(epoch) FILTER (WHERE epoch > restored_epoch), current_epoch,
           coalesce(muster.get_microseconds(max(marked_at) FILTER (WHERE epoch <= restored_epoch)), 0)
    FROM muster.clock_marks HAVING current_epoch > restored_epoch
    ORDER BY 1 DESC LIMIT 4;
END $$;

-- The sequences that `muster restore` has advanced to `last_value`, by the whole requested count.
CREATE TABLE muster.advanced_sequences (
    id             oid PRIMARY KEY,
    last_value     bigint NOT NULL,
    advanced_at_us bigint NOT NULL
);

-- The tables that have lost a key since a declaration. The id outlasts a change of the name, and the name a dump.
-- `device_id` is that of a write from a lost history.
CREATE TABLE muster.deletions (
    table_id      oid NOT NULL,
    table_name    text COLLATE "C" NOT NULL,
    device_id     uuid,
    deleted_at_us bigint NOT NULL
);
CREATE INDEX ON muster.deletions (table_id, deleted_at_us);
CREATE INDEX ON muster.deletions (table_name, deleted_at_us);
ALTER TABLE muster.deletions REPLICA IDENTITY FULL;

-- One row per table and declaration is enough. Without a unique index, no writer waits for another.
CREATE FUNCTION muster.record_deletion() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('muster.is_lost_write', true) = 'on'
        OR TG_OP = 'DELETE' AND current_setting('track_counts')::boolean AND pg_stat_get_xact_tuples_deleted(TG_RELID) = 0
           AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = TG_RELID)
    THEN
        RETURN NULL;
    END IF;
    INSERT INTO muster.deletions
    SELECT TG_RELID, (pg_identify_object('pg_class'::regclass, TG_RELID, 0)).identity, NULL, muster.get_microseconds(clock_timestamp())
    WHERE NOT EXISTS (
        SELECT FROM muster.deletions WHERE table_id = TG_RELID AND device_id IS NULL
        AND deleted_at_us > (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores));
    RETURN NULL;
END $$;

-- A dump of version 0.1.0 has no clock marks. Its rows are those that are older than every primary key.
INSERT INTO muster.load_marks
SELECT oid, pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - load_age + 1
FROM pg_class, (SELECT max(age(xmin)) FROM pg_constraint WHERE conrelid >= 16384 AND contype = 'p') AS keys (load_age)
WHERE oid >= 16384 AND relkind = 'r' AND load_age > age(pg_current_xact_id()::xid) AND NOT EXISTS (SELECT FROM muster.clock_marks)
ON CONFLICT DO NOTHING;

-- Aurora does not say whether its start had a recovery. The result is then `fallback`.
CREATE FUNCTION muster.read_replay_lsn(fallback pg_lsn DEFAULT NULL) RETURNS pg_lsn LANGUAGE plpgsql AS $$
BEGIN
    RETURN pg_catalog.pg_last_wal_replay_lsn();
EXCEPTION WHEN feature_not_supported THEN
    RETURN fallback;
END $$;

CREATE OR REPLACE FUNCTION muster.get_start_lsn() RETURNS pg_lsn LANGUAGE sql AS $$
    SELECT coalesce(muster.read_replay_lsn(), (
        SELECT CASE WHEN epoch NOT IN (SELECT epoch FROM muster.epochs) THEN marked_lsn END FROM muster.clock_marks
        WHERE NOT is_start AND marked_at < pg_postmaster_start_time() ORDER BY marked_at DESC LIMIT 1), checkpoint_lsn)
    FROM pg_control_checkpoint()
$$;

-- It no longer marks the sequences.
CREATE OR REPLACE FUNCTION muster.mark_clock() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    is_first boolean := NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = current_epoch);
BEGIN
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

-- The checks that the rule replaces.
DROP TABLE muster.replayed_rows, muster.replayed_assignments, muster.replayed_transactions, muster.replayed_keys,
    muster.backlog_versions, muster.backlog_transactions, muster.later_deletions, muster.sequence_marks CASCADE;
DROP FUNCTION muster.mark_sequences;
ALTER TABLE muster.moved_epochs DROP key_ranges;

DO $$
DECLARE
    routine text;
BEGIN
    FOREACH routine IN ARRAY ARRAY(
        SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = 'muster'::regnamespace AND proname = ANY ('{
            add_random_key, are_keys_free, attempt_pending_write, attempt_replay, can_supply_key, check_effect, check_key_arguments,
            check_key_usage, check_replay, classify_versions, count_other_changes, count_other_inserts, export_doubtful_keys,
            filter_own_xids, find_base_column, find_first_ranges, find_increments, find_other_changes, find_version_time,
            format_equalities, get_root_id, get_row_id, has_natural_key, has_table_column, hash_values, import_doubtful_keys,
            is_guarded_version, is_own_version, is_version_name, list_candidates, list_changed_numbers, list_deleted_targets,
            list_doubtful_keys, list_generated_keys, list_guarded_relations, list_key_arguments, list_key_rows,
            list_linked_searches, list_own_xids, list_primary_keys, list_reachable_tables, list_version_columns, list_written_columns, lock_sequence,
            may_guard_version, probe_increments, probe_ranges, read_change_counters, read_key_source, read_key_usage,
            read_row_usage, read_sequences, read_table_counters, read_target, record_backlog_transactions, record_backup_keys,
            record_deletions, record_existence, record_inserted_row, record_key, record_targets, record_transactions,
            record_unguarded_changes, reject_doubtful_key, resume_sequence, rewind_sequence, run_replay, run_with_first_keys,
            run_with_known_versions, run_with_ranges}'))
    LOOP
        EXECUTE format('DROP FUNCTION IF EXISTS %s CASCADE', routine);
    END LOOP;
END $$;

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT, INSERT ON muster.recovered_versions, muster.deletions TO %1$s;
                        GRANT SELECT ON muster.advanced_sequences, muster.lost_branches TO %1$s', node_role);
    END LOOP;
END $$;

-- A node calls it before it serves an epoch, so every epoch that a device knows has a mark. The arguments are what the
-- node has released, or 0. Only a node of 0.3.0 passes `earlier_epochs`, and reads the result.
CREATE OR REPLACE FUNCTION muster.detect_restore(
    known_epoch bigint, known_lsn pg_lsn, known_marked_lsn pg_lsn, known_marked_at_us bigint, earlier_epochs bigint[] DEFAULT NULL)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    known_at_us bigint;
    is_lost boolean;
    is_loaded boolean;
BEGIN
    PERFORM muster.check_node_role();
    PERFORM muster.mark_clock();
    IF known_epoch IN (0, current_epoch) THEN
        RETURN true;
    ELSIF muster.get_epoch_time(known_epoch) IS NOT NULL AND current_epoch < known_epoch THEN
        RETURN false;  -- This server was already running, so the node has followed a copy of it.
    END IF;
    -- A restored cluster can start, and get its declaration, while nodes still follow the old one.
    SELECT greatest(least(known_marked_at_us, (SELECT min(muster.get_epoch_time(epoch)) FROM muster.clock_marks WHERE epoch > known_epoch)),
                    muster.get_microseconds(marked_at), muster.get_epoch_time(known_epoch)),
           epoch IS NULL OR marked_lsn < known_marked_lsn OR muster.read_replay_lsn() < known_lsn AND clock_marks.xmin = own_xid
    INTO known_at_us, is_lost FROM (SELECT) AS one LEFT JOIN muster.clock_marks ON epoch = known_epoch AND NOT is_start;
    is_loaded := (SELECT xmin = own_xid FROM muster.clock_marks WHERE epoch <> current_epoch ORDER BY marked_at DESC LIMIT 1) IS FALSE;
    IF is_lost AND NOT is_loaded THEN
        INSERT INTO muster.detected_restores AS old VALUES (known_epoch, known_at_us)
        ON CONFLICT (epoch) DO UPDATE SET known_at_us = greatest(old.known_at_us, excluded.known_at_us);
    END IF;
    IF NOT (is_loaded OR muster.is_restore_declared(known_at_us) OR known_epoch IN (SELECT epoch FROM muster.detected_restores)) THEN
        -- The node's file is not synced, so it can lack the last minute. An older one proves nothing.
        INSERT INTO muster.complete_epochs SELECT known_epoch
        WHERE greatest(known_marked_at_us, muster.get_epoch_time(known_epoch)) > known_at_us - 60000000 ON CONFLICT DO NOTHING;
        RETURN true;
    END IF;
    RETURN false;
END $$;
DROP TABLE muster.earlier_epochs;
