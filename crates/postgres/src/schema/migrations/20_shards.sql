-- Takeovers ----------------------------------------------------------------------------------------

-- This shard has taken the device from the shard `database_id`. The nodes of that shard read its rows, because a
-- restore can make it own the device again.
CREATE TABLE muster.takeovers (
    database_id uuid NOT NULL,
    subject     text COLLATE "C" NOT NULL,
    device_id   uuid NOT NULL,
    ballot      bigint NOT NULL,
    recorded_at timestamptz NOT NULL DEFAULT clock_timestamp(),
    PRIMARY KEY (subject, device_id, database_id)
);
CREATE INDEX ON muster.takeovers (database_id, recorded_at);

INSERT INTO muster.takeovers
SELECT id, subject, device_id, ballot FROM muster.shard_devices, muster.database_ids WHERE acquired_at IS NOT NULL AND NOT is_own
AND EXISTS (SELECT FROM muster.stream_origins AS own WHERE (own.subject, own.device_id) = (shard_devices.subject, shard_devices.device_id)
            AND (database_id = id) IS NOT FALSE);

CREATE OR REPLACE FUNCTION muster.acquire_device(
    device_subject text, device uuid, new_ballot bigint, key text, verdicts text[])
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    highest_ballot bigint;
    own_verdicts text;
BEGIN
    -- Fencing takes this lock exclusively, so it sees every device that was acquired for the key.
    PERFORM pg_advisory_xact_lock_shared('muster.shard_keys'::regclass::oid::integer, 0);
    IF NOT EXISTS (SELECT FROM muster.shard_keys WHERE shard_key = key AND NOT is_fenced) THEN
        RETURN NULL;
    END IF;
    INSERT INTO muster.shard_devices AS d VALUES (device_subject, device, new_ballot)
    ON CONFLICT (subject, device_id) DO UPDATE SET ballot = greatest(d.ballot, new_ballot)
    RETURNING d.ballot INTO highest_ballot;
    IF highest_ballot = new_ballot THEN
        -- The writes from before the database was split belong to the device's first key.
        UPDATE muster.shard_devices SET last_key = key
        WHERE (subject, device_id) = (device_subject, device) AND coalesce(last_key, shard_key) IS NULL
          AND NOT EXISTS (SELECT FROM unnest(verdicts) AS shard WHERE shard::jsonb -> 'streams' <> '[]');
        own_verdicts := muster.export_verdicts(device_subject, device);
        UPDATE muster.shard_devices SET is_owned = true, shard_key = key, last_key = key, acquired_at = now()
        WHERE (subject, device_id) = (device_subject, device);
        PERFORM muster.import_verdicts(verdicts);
        PERFORM muster.import_origins(device_subject, device, verdicts || own_verdicts);
        INSERT INTO muster.takeovers
        SELECT DISTINCT (content ->> 'database_id')::uuid, device_subject, device, new_ballot
        FROM unnest(verdicts::jsonb[]) AS content WHERE content ->> 'shard_key' IS NOT NULL
        ON CONFLICT (subject, device_id, database_id) DO UPDATE SET ballot = excluded.ballot, recorded_at = DEFAULT;
    END IF;
    RETURN highest_ballot;
END $$;

-- Moves of keys ------------------------------------------------------------------------------------

-- The text of shards.toml at the last deployment that had one.
CREATE TABLE muster.shard_layouts (
    is_current boolean PRIMARY KEY DEFAULT true CHECK (is_current),
    content    text NOT NULL
);

-- A key that leaves this shard. It is `switched` once its rows are frozen, and `finished` once `target_id` has all
-- its devices. The row stays until the key's rows are deleted here.
CREATE TABLE muster.key_moves (
    id        bigint PRIMARY KEY,
    shard_key text COLLATE "C" NOT NULL UNIQUE,
    target_id uuid NOT NULL,
    layout    text NOT NULL,
    state     text NOT NULL DEFAULT 'copying' CHECK (state IN ('copying', 'switched', 'finished', 'cancelled')),
    -- That of the last changes, which the target must have.
    round_id  bigint
);

-- The primary keys of the rows that have changed since the target last got them.
CREATE TABLE muster.moved_rows (
    move_id     bigint NOT NULL,
    table_index integer NOT NULL,
    key         text[] NOT NULL
);
ALTER TABLE muster.moved_rows REPLICA IDENTITY FULL;

-- The devices that this shard owned at the switch.
CREATE TABLE muster.moved_devices (
    move_id     bigint REFERENCES muster.key_moves ON DELETE CASCADE,
    subject     text COLLATE "C",
    device_id   uuid,
    ballot      bigint NOT NULL,
    acquired_at timestamptz,
    PRIMARY KEY (move_id, subject, device_id)
);

-- A key that comes to this shard. It has the tables before `table_index`, and that one up to the primary key `last_key`.
CREATE TABLE muster.key_copies (
    shard_key   text COLLATE "C" PRIMARY KEY,
    move_id     bigint NOT NULL,
    layout      text NOT NULL,
    table_index integer NOT NULL DEFAULT 0,
    last_key    text[],
    round_id    bigint
);

-- The trigger of a move calls it for each changed row, and records the row if the result is true. `was_member` and
-- `is_member` say whether its versions have the key, and are NULL if they reach none, as after the deletion of a parent.
CREATE FUNCTION muster.check_move(move_id bigint, was_member boolean, is_member boolean, is_shared boolean, is_parent_update boolean)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    has_key boolean := (was_member OR is_member) IS TRUE AND NOT is_shared;
    own muster.key_moves;
BEGIN
    -- The switch takes it exclusively.
    IF has_key THEN
        PERFORM pg_advisory_xact_lock_shared(move_id);
    END IF;
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        -- This fails if the snapshot is older than the triggers or the switch.
        SELECT * INTO own FROM muster.key_moves WHERE id = move_id FOR SHARE;
    ELSIF (was_member OR is_member) IS FALSE THEN
        RETURN false;
    ELSE
        SELECT * INTO own FROM muster.key_moves WHERE id = move_id;
    END IF;
    IF NOT FOUND THEN
        RAISE serialization_failure USING MESSAGE = 'the move of a shard key began during this transaction';
    ELSIF own.state = 'copying' AND is_parent_update AND (was_member IS TRUE) <> (is_member IS TRUE) THEN
        RAISE object_in_use USING CONSTRAINT = 'muster_wait', MESSAGE = format(
            'the shard key %s is moving, so a row through which other rows reach their key cannot get or lose it', own.shard_key);
    ELSIF own.state IN ('switched', 'finished') AND has_key AND (current_setting('session_replication_role') = 'replica'
        AND current_setting('muster.deleted_key', true) = own.shard_key) IS NOT TRUE
    THEN
        RAISE object_in_use USING CONSTRAINT = 'muster_wait', MESSAGE = format('the shard key %s has moved to another shard', own.shard_key),
            HINT = 'Write to the shard that has the key in muster.shard_keys, with is_fenced = false.';
    END IF;
    RETURN own.state = 'copying' AND NOT is_shared AND (was_member OR is_member) IS NOT FALSE;
END $$;

-- The fleet ----------------------------------------------------------------------------------------

-- The last connection of each device. No guarantee depends on it.
CREATE TABLE muster.devices (
    subject          text COLLATE "C" NOT NULL,
    device_id        uuid NOT NULL,
    shard_key        text COLLATE "C",
    node_url         text NOT NULL,
    session_id       bigint NOT NULL,
    is_connected     boolean NOT NULL,
    last_contact_at  timestamptz NOT NULL,
    recorded_at      timestamptz NOT NULL,
    protocol_version integer NOT NULL,
    catalog_id       text,
    lag_ms           bigint NOT NULL,
    -- By stream id, the last write that the device is known to have.
    last_sequences   jsonb NOT NULL,
    PRIMARY KEY (subject, device_id)
) WITH (fillfactor = 70);

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT, INSERT, UPDATE ON muster.takeovers, muster.devices TO %1$s;
                        GRANT SELECT ON muster.key_copies TO %1$s', node_role);
    END LOOP;
END $$;
