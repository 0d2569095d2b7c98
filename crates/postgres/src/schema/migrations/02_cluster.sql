-- Nodes -------------------------------------------------------------------------------------------

-- Each node renews its row twice a second. No guarantee depends on these four tables.
CREATE UNLOGGED TABLE muster.nodes (
    url           text PRIMARY KEY,
    renewed_at    timestamptz NOT NULL,
    is_ready      boolean NOT NULL,
    session_count bigint NOT NULL,
    status        jsonb NOT NULL
);

CREATE VIEW muster.live_nodes AS
SELECT * FROM muster.nodes WHERE renewed_at > now() - interval '3 seconds';

-- The views that a subject's first and second node hold even while its device is not connected.
CREATE UNLOGGED TABLE muster.view_hints (
    subject    text COLLATE "C" NOT NULL,
    is_second  boolean NOT NULL,
    url        text NOT NULL,
    views      bytea NOT NULL,
    is_loaded  boolean NOT NULL,
    written_at timestamptz NOT NULL,
    PRIMARY KEY (subject, is_second)
);
CREATE INDEX ON muster.view_hints (url, is_second) WHERE NOT is_loaded;

-- An operator's question to every node, and the nodes' answers.
CREATE UNLOGGED TABLE muster.node_requests (
    id         uuid PRIMARY KEY,
    created_at timestamptz NOT NULL DEFAULT now(),
    content    text NOT NULL
);

CREATE UNLOGGED TABLE muster.node_replies (
    request_id uuid NOT NULL REFERENCES muster.node_requests ON DELETE CASCADE,
    url        text NOT NULL,
    content    text,  -- NULL while the node works on it
    PRIMARY KEY (request_id, url)
);

-- The replication slots that nodes offer to relay. Reading this table reveals no secret, but a role
-- that can write to it can read and forge the change stream of the nodes that use relays.
CREATE UNLOGGED TABLE muster.relays (
    slot_name   text PRIMARY KEY,
    address     text NOT NULL,
    certificate bytea NOT NULL,
    token_hash  bytea NOT NULL,  -- authenticates the slot's node to other relays
    offered_at  timestamptz NOT NULL
);

CREATE VIEW muster.live_relays AS
SELECT * FROM muster.relays
WHERE slot_name IN (
    SELECT slot_name FROM pg_replication_slots WHERE active AND database = current_database());

-- Access and upgrades -----------------------------------------------------------------------------

CREATE TABLE muster.revocations (
    subject    text COLLATE "C" NOT NULL,
    device_id  uuid,  -- NULL for every device of the subject
    revoked_at timestamptz NOT NULL DEFAULT now(),
    UNIQUE NULLS NOT DISTINCT (subject, device_id)
);

-- A store is served only if the database of its first connection is listed. The other rows are
-- the other shards, and the databases that an operator declares this one to continue.
CREATE TABLE muster.database_ids (
    id     uuid PRIMARY KEY,
    is_own boolean NOT NULL DEFAULT false
);
CREATE UNIQUE INDEX ON muster.database_ids (is_own) WHERE is_own;
INSERT INTO muster.database_ids VALUES (gen_random_uuid(), true);

-- A catalog is retired while this equals its deployment, so deploying it again reinstates it.
ALTER TABLE muster.catalogs ADD retired_deployment bigint;

CREATE TABLE muster.definition_usage (
    id           bytea PRIMARY KEY,
    last_used_at timestamptz NOT NULL
);

-- Shards ------------------------------------------------------------------------------------------

-- The values of the shard claim that this shard serves. No other shard lists them.
CREATE TABLE muster.shard_keys (
    shard_key text COLLATE "C" PRIMARY KEY,
    is_fenced boolean NOT NULL DEFAULT false
);

-- At most one shard owns a device, and only that shard advances the device's write streams. A shard
-- takes a device over by calling release_device on every other shard and then acquire_device on
-- itself, with one ballot. Of two concurrent attempts, the one with the lower ballot fails or is
-- released by the other.
CREATE TABLE muster.shard_devices (
    subject   text COLLATE "C" NOT NULL,
    device_id uuid NOT NULL,
    ballot    bigint NOT NULL,
    is_owned  boolean NOT NULL DEFAULT false,
    shard_key text COLLATE "C",
    PRIMARY KEY (subject, device_id)
);

-- The first assignment of a shard key makes this a trigger of muster.write_streams. Its row lock
-- makes release_device wait for the pushes in progress.
CREATE FUNCTION muster.check_device_owner() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM muster.shard_devices
    WHERE (subject, device_id) = (NEW.subject, NEW.device_id) AND is_owned FOR SHARE;
    IF NOT FOUND THEN
        RAISE 'this shard does not own the device' USING ERRCODE = '55000';
    END IF;
    RETURN NEW;
END $$;

-- Returns the highest ballot seen. If it is the caller's, `verdicts` has the device's final rows.
CREATE FUNCTION muster.release_device(
    device_subject text, device uuid, new_ballot bigint, OUT highest_ballot bigint, OUT verdicts text)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO muster.shard_devices AS d VALUES (device_subject, device, new_ballot)
    ON CONFLICT (subject, device_id) DO UPDATE
    SET ballot = greatest(d.ballot, new_ballot), is_owned = d.is_owned AND d.ballot > new_ballot,
        shard_key = CASE WHEN d.ballot > new_ballot THEN d.shard_key END
    RETURNING d.ballot INTO highest_ballot;
    verdicts := jsonb_build_object(
        'streams', ARRAY(SELECT s FROM muster.write_streams AS s
                         WHERE (subject, device_id) = (device_subject, device)),
        'rejections', ARRAY(SELECT r FROM muster.rejections AS r
                            WHERE (subject, device_id) = (device_subject, device)));
END $$;

-- Returns the highest ballot seen, or NULL if this shard does not serve `key`. If it is the
-- caller's, this shard owns the device and has every other shard's `verdicts`.
CREATE FUNCTION muster.acquire_device(
    device_subject text, device uuid, new_ballot bigint, key text, verdicts text[])
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    highest_ballot bigint;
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
        UPDATE muster.shard_devices SET is_owned = true, shard_key = key
        WHERE (subject, device_id) = (device_subject, device);
        PERFORM muster.import_verdicts(verdicts);
    END IF;
    RETURN highest_ballot;
END $$;

CREATE FUNCTION muster.import_verdicts(verdicts text[]) RETURNS void LANGUAGE sql AS $$
    INSERT INTO muster.write_streams AS old
    SELECT DISTINCT ON (subject, device_id, stream_id) new.*
    FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.write_streams, shard::jsonb -> 'streams') AS new
    ORDER BY subject, device_id, stream_id, sequence DESC
    ON CONFLICT (subject, device_id, stream_id) DO UPDATE
    SET sequence = excluded.sequence, updated_at = excluded.updated_at
    WHERE old.sequence < excluded.sequence;

    INSERT INTO muster.rejections
    SELECT new.*
    FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.rejections, shard::jsonb -> 'rejections') AS new
    ON CONFLICT DO NOTHING;
$$;
