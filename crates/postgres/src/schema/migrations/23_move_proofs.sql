-- The rows that the move `move_id` has brought to this shard, as they were on its source. The source deletes no others.
CREATE TABLE muster.row_proofs (
    move_id  bigint NOT NULL,
    -- A hash of the table's name and the primary key.
    row_id   bigint NOT NULL,
    row_xid  bigint NOT NULL,
    digest   bigint NOT NULL
);
CREATE INDEX ON muster.row_proofs (row_id);
ALTER TABLE muster.row_proofs REPLICA IDENTITY FULL;

ALTER TABLE muster.key_moves
    -- Every table has its triggers.
    ADD is_captured boolean NOT NULL DEFAULT false,
    -- By table, the columns of a proof's digest.
    ADD digest_columns jsonb NOT NULL DEFAULT '{}',
    -- That of the key on the target, once the move is finished.
    ADD generation bigint NOT NULL DEFAULT 0;

-- The shard refused the key's rows before the copy, and does so again if the move is cancelled.
ALTER TABLE muster.key_copies ADD was_purged boolean NOT NULL DEFAULT false;

-- The shard's last restore at the time when no other shard had a later assignment of the key.
ALTER TABLE muster.shard_keys ADD checked_restore_us bigint;

-- The epochs of the shards from which rows have come.
CREATE TABLE muster.source_epochs (epoch bigint PRIMARY KEY, database_id uuid NOT NULL);

DROP FUNCTION muster.check_move(bigint, boolean, boolean, boolean, boolean);

-- The trigger of a move calls it for each changed row, and records the row if the result is true. `was_member` and
-- `is_member` say whether its versions have the key, and are NULL if they reach none, as after the deletion of a parent.
-- `changes_children` says that the row's children may have got or lost the key otherwise than by an update of its key.
CREATE OR REPLACE FUNCTION muster.check_move(move_id bigint, was_member boolean, is_member boolean, is_shared boolean,
    is_parent_update boolean, changes_children boolean DEFAULT false)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    has_key boolean := (was_member OR is_member) IS TRUE AND NOT is_shared;
    -- Under a deferred foreign key, the parent can follow.
    may_have_key boolean := has_key OR is_member IS NULL AND NOT is_shared;
    has_old_snapshot boolean := current_setting('transaction_isolation') IN ('repeatable read', 'serializable');
    own muster.key_moves;
BEGIN
    changes_children := changes_children OR is_parent_update AND (was_member IS TRUE) <> (is_member IS TRUE);
    IF NOT has_old_snapshot AND NOT changes_children AND (was_member OR is_member) IS FALSE THEN
        RETURN false;
    ELSIF may_have_key THEN
        -- The switch takes it exclusively.
        PERFORM pg_advisory_xact_lock_shared(move_id);
    END IF;
    SELECT * INTO own FROM muster.key_moves WHERE id = move_id;
    IF has_old_snapshot AND (may_have_key OR NOT own.is_captured) THEN
        -- This fails if the snapshot is older than the triggers or the switch.
        SELECT * INTO own FROM muster.key_moves WHERE id = move_id FOR SHARE;
    END IF;
    IF own.id IS NULL THEN
        RAISE serialization_failure USING MESSAGE = 'the move of a shard key began during this transaction';
    ELSIF changes_children AND (own.state = 'copying' OR is_shared AND own.state <> 'cancelled') THEN
        RAISE object_in_use USING CONSTRAINT = CASE own.state WHEN 'finished' THEN 'muster_moved_key' ELSE 'muster_wait' END, MESSAGE = format(
            'the shard key %s is moving or not purged, so a row through which other rows reach their key cannot get or lose it', own.shard_key);
    ELSIF own.state IN ('switched', 'finished') AND has_key AND NOT muster.is_moving_key(own.shard_key) THEN
        -- Until the move is finished, it can be cancelled.
        RAISE object_in_use USING CONSTRAINT = CASE own.state WHEN 'finished' THEN 'muster_moved_key' ELSE 'muster_wait' END,
            MESSAGE = format('the shard key %s has moved to another shard', own.shard_key),
            HINT = 'Write to the shard that has the key in muster.shard_keys, with is_fenced = false.';
    END IF;
    RETURN own.state = 'copying' AND NOT is_shared AND (was_member OR is_member) IS NOT FALSE;
END $$;

-- Whether the transaction is that of a command which copies or deletes the rows of `key`.
CREATE FUNCTION muster.is_moving_key(key text) RETURNS boolean LANGUAGE sql STABLE
RETURN (current_setting('session_replication_role') = 'replica' AND current_setting('muster.deleted_key', true) = key) IS TRUE;

-- A trigger calls it for a changed row of `key` on a shard that the key is coming to, or has left.
CREATE FUNCTION muster.require_key(key text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM muster.shard_keys WHERE shard_key = key) THEN
        RAISE object_in_use USING CONSTRAINT = 'muster_moved_key', MESSAGE = format('another shard has the shard key %s', key),
            HINT = 'Write to the shard that has the key in muster.shard_keys, with is_fenced = false.';
    END IF;
END $$;

-- The keys whose rows a restore or a copy has left here, while another shard has them. A fence suspends the refusal
-- of their writes until the next assignment, so that an operator can copy rows.
CREATE TABLE muster.outdated_keys (
    shard_key  text COLLATE "C" PRIMARY KEY,
    is_refused boolean NOT NULL DEFAULT true
);

-- The keys that this shard has listed since a restore, and that another shard may have. A view would keep
-- `pg_restore --clean` of an earlier dump from dropping its tables.
CREATE FUNCTION muster.list_unchecked_keys() RETURNS TABLE (shard_key text) LANGUAGE sql STABLE AS $$
    SELECT shard_key FROM muster.shard_keys
    WHERE NOT is_fenced AND checked_restore_us IS DISTINCT FROM (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores)
$$;

-- The operator may delete outdated rows.
CREATE FUNCTION muster.list_refused_keys(is_deletion boolean) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(
        SELECT shard_key FROM (SELECT * FROM muster.list_unchecked_keys() UNION ALL SELECT shard_key FROM muster.outdated_keys WHERE is_refused AND NOT is_deletion) AS keys
        WHERE NOT muster.is_moving_key(shard_key));
END $$;

-- A trigger calls it while a changed row has one of `refused_keys`. It waits 2 s in all for a running node's check.
CREATE FUNCTION muster.wait_for_key_check(refused_keys text[], attempt integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT * FROM muster.list_unchecked_keys()) THEN
        -- The check may have ended since the trigger read the keys.
        IF refused_keys <@ muster.list_refused_keys(false) THEN
            RAISE object_in_use USING CONSTRAINT = 'muster_moved_key', MESSAGE = 'another shard has the shard key of the row',
                HINT = 'Write to the shard that has the key in muster.shard_keys, with is_fenced = false.';
        END IF;
        RETURN;
    ELSIF attempt > 40 OR NOT EXISTS (TABLE muster.live_nodes) THEN
        RAISE object_in_use USING CONSTRAINT = 'muster_wait', MESSAGE = 'this shard is restored, and another may have the shard key of the row',
            HINT = 'Start a node of this shard, which asks the others, or run muster shards assign.';
    END IF;
    PERFORM pg_sleep(0.05);
END $$;

-- A node has asked every other shard about the key `key` of `key_generation`, after the restore at `restored_at_us`.
CREATE FUNCTION muster.record_key_check(key text, key_generation bigint, restored_at_us bigint, is_outdated boolean)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM muster.check_node_role();
    UPDATE muster.shard_keys SET checked_restore_us = restored_at_us, is_fenced = is_fenced OR is_outdated
    WHERE (shard_key, generation) = (key, key_generation);
    IF FOUND AND is_outdated THEN
        INSERT INTO muster.outdated_keys VALUES (key) ON CONFLICT (shard_key) DO UPDATE SET is_refused = true;
    END IF;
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
        EXECUTE format('GRANT SELECT ON muster.source_epochs, muster.outdated_keys TO %s', node_role);
    END LOOP;
END $$;
