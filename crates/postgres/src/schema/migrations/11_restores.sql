-- What a write did ---------------------------------------------------------------------------------

-- For each write whose arguments do not determine the rows that it changes. Receipts carry `effect`.
CREATE TABLE muster.write_effects (
    subject     text COLLATE "C" NOT NULL,
    device_id   uuid NOT NULL,
    stream_id   uuid NOT NULL,
    sequence    bigint NOT NULL,
    effect      jsonb NOT NULL,
    recorded_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (subject, device_id, stream_id, sequence)
);
CREATE INDEX ON muster.write_effects (subject, device_id, recorded_at);

-- A record says nothing about the backup of a write that is later than the record.
ALTER TABLE muster.replayed_rows
ADD recorded_at_us bigint NOT NULL DEFAULT muster.get_microseconds(clock_timestamp());
UPDATE muster.replayed_rows
SET recorded_at_us = coalesce((SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores), 0);

-- When a replay last changed the number without a guard on its old value.
ALTER TABLE muster.replayed_assignments ADD unguarded_at_us bigint;

-- The transactions and subtransactions of applied replays. `own_xid` is the row's xmin until a dump is loaded.
CREATE TABLE muster.replayed_transactions (
    id            bigint PRIMARY KEY,
    device_id     uuid NOT NULL,
    decided_at_us bigint NOT NULL,
    own_xid       xid,
    top_level_id  bigint
);
CREATE INDEX ON muster.replayed_transactions (top_level_id);

-- The version that a device's pending write has left in a row, on top of one that the device knew. The nil device
-- stands for the backup, which had that version by `written_by_us`. A later time than the restore's marks a doubtful one.
CREATE TABLE muster.backlog_versions (
    row_id        bytea,
    column_name   text COLLATE "C",
    device_id     uuid,
    value_hash    jsonb,
    written_by_us bigint NOT NULL,
    PRIMARY KEY (row_id, column_name, device_id)
);

-- The subtransactions of writes that were pending at a restore. `own_xid` is the row's xmin until a dump is loaded.
CREATE TABLE muster.backlog_transactions (
    device_id uuid NOT NULL,
    id        bigint NOT NULL,
    own_xid   xid
);
CREATE INDEX ON muster.backlog_transactions (device_id, id);
ALTER TABLE muster.backlog_transactions REPLICA IDENTITY FULL;

-- The rows that were deleted after a restore. `key` is NULL for a deletion whose rows the change stream did not give.
CREATE TABLE muster.later_deletions (
    row_id        bytea PRIMARY KEY,
    table_name    text COLLATE "C" NOT NULL,
    key           jsonb,
    deleted_at_us bigint NOT NULL
);
CREATE INDEX ON muster.later_deletions (table_name, deleted_at_us);

-- Generated keys -----------------------------------------------------------------------------------

-- The sequence had issued the values up to `last_value` by `marked_at`. The last row of an epoch
-- that a restore has ended tells the keys of the backup from those that were issued again.
CREATE TABLE muster.sequence_marks (
    sequence_name text COLLATE "C" NOT NULL,
    epoch         bigint NOT NULL,
    last_value    bigint NOT NULL,
    marked_at     timestamptz NOT NULL,
    PRIMARY KEY (sequence_name, epoch)
);

-- The rows that are known to have had their generated keys at `existed_at_us`, or, if a replay has
-- given them their first keys, in the lost part of `epoch`.
CREATE TABLE muster.replayed_keys (
    key_id        bytea PRIMARY KEY,
    existed_at_us bigint NOT NULL,
    epoch         bigint
);

-- The epochs of other shards after which a restore came, before rows moved here. `key_ranges` has, by sequence, the
-- first and the last value that may have been issued twice.
CREATE TABLE muster.moved_epochs (
    epoch       bigint PRIMARY KEY,
    known_at_us bigint NOT NULL,
    key_ranges  jsonb NOT NULL
);

-- The writes up to `last_sequence` were pending when their device left `epoch`, after which a restore
-- has come. A device of an earlier version reports that epoch only until its next checkpoint.
CREATE TABLE muster.backlog_epochs (
    subject       text COLLATE "C" NOT NULL,
    device_id     uuid NOT NULL,
    stream_id     uuid NOT NULL,
    last_sequence bigint NOT NULL,
    epoch         bigint NOT NULL,
    PRIMARY KEY (subject, device_id, stream_id, last_sequence)
);

-- Reading a sequence takes a lock, so their number is bounded. Without a mark, more keys are in doubt.
CREATE FUNCTION muster.mark_sequences(current_epoch bigint) RETURNS void LANGUAGE sql AS $$
    WITH sequences AS MATERIALIZED (
        SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) AS name
        FROM pg_sequence JOIN pg_class ON oid = seqrelid
        WHERE relpersistence = 'p' AND relnamespace <> 'muster'::regnamespace AND seqincrement > 0
          AND has_sequence_privilege(seqrelid, 'SELECT, USAGE')
        ORDER BY relnamespace IN (SELECT to_regnamespace(quote_ident(schema_name)) FROM muster.tables) DESC, oid LIMIT 1000)
    INSERT INTO muster.sequence_marks
    SELECT name, current_epoch, value, clock_timestamp() FROM sequences, pg_sequence_last_value(oid) AS value
    WHERE value IS NOT NULL AND NOT EXISTS (
        SELECT FROM muster.sequence_marks WHERE (sequence_name, epoch, last_value) = (name, current_epoch, value))
    ON CONFLICT (sequence_name, epoch) DO UPDATE SET last_value = excluded.last_value, marked_at = excluded.marked_at
$$;

-- Guards the functions that have the privileges of the tables' owner.
CREATE FUNCTION muster.check_node_role() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT has_table_privilege(coalesce(nullif(current_setting('role'), 'none'), session_user), 'muster.rejections', 'INSERT')
        AND NOT has_table_privilege(session_user, 'muster.rejections', 'INSERT')
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the role of a node may call this function';
    END IF;
END $$;

-- The end of a backup ------------------------------------------------------------------------------

-- Its one row is not current in a loaded dump. A load into a new cluster can repeat the table's OID,
-- pg_upgrade changes the system's identifier, and pg_repack changes the row's xid.
CREATE TABLE muster.accepted_load (
    table_id  oid PRIMARY KEY,
    system_id bigint NOT NULL,
    own_xid   xid NOT NULL DEFAULT pg_current_xact_id()::xid
);

CREATE FUNCTION muster.is_load_accepted() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM muster.accepted_load WHERE table_id = tableoid
                   AND (xmin = own_xid OR system_id = (SELECT system_identifier FROM pg_control_system())))
$$;

-- Deployments and declarations call it: an operator runs them when a dump is loaded completely.
CREATE FUNCTION muster.accept_load() RETURNS void LANGUAGE sql AS $$
    DELETE FROM muster.accepted_load WHERE NOT muster.is_load_accepted();
    INSERT INTO muster.accepted_load SELECT 'muster.accepted_load'::regclass, system_identifier
    FROM pg_control_system() WHERE NOT muster.is_load_accepted();
$$;
SELECT muster.accept_load();

-- The epochs that ended in a clean shutdown, or whose end a node has found in their successor. The last mark
-- of any other may be that of a backup.
CREATE TABLE muster.complete_epochs (epoch bigint PRIMARY KEY);

-- `epochs_id` is the OID of muster.epochs, which a loaded dump changes.
ALTER TABLE muster.clock_marks ADD start_lsn pg_lsn, ADD marked_lsn pg_lsn, ADD epochs_id oid;

-- The end of the WAL from before the server's start. muster.epochs is unlogged, so an epoch that it still
-- has is complete. If an earlier start had the recovery, the last mark stands for its end: a position that
-- is too low only puts more keys in doubt.
CREATE FUNCTION muster.get_start_lsn() RETURNS pg_lsn LANGUAGE sql AS $$
    SELECT coalesce(pg_last_wal_replay_lsn(), (
        SELECT CASE WHEN epoch NOT IN (SELECT epoch FROM muster.epochs) THEN marked_lsn END FROM muster.clock_marks
        WHERE NOT is_start AND marked_at < pg_postmaster_start_time() ORDER BY marked_at DESC LIMIT 1), checkpoint_lsn)
    FROM pg_control_checkpoint()
$$;

-- An epoch is 2^52 plus the Unix microseconds of its creation, so a database that has lost one still
-- knows when it began. Those of earlier versions are random, and lower.
CREATE FUNCTION muster.get_epoch_time(epoch bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN CASE WHEN epoch >> 52 = 1 THEN epoch - (1::bigint << 52) END;

-- A complete load creates the event triggers last, also in parallel. If they are missing or older
-- than the rows, nothing shows that the load has ended.
CREATE OR REPLACE FUNCTION muster.get_epoch() RETURNS bigint LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ids oid[] := (SELECT ARRAY[oid, 'muster.epochs'::regclass::oid]
                  FROM pg_database WHERE datname = current_database());
    is_accepted boolean := muster.is_load_accepted();
BEGIN
    IF NOT (is_accepted AND EXISTS (SELECT FROM muster.epochs WHERE object_ids = ids)) AND (
        EXISTS (SELECT FROM pg_stat_activity WHERE datid = ids[1] AND application_name = 'pg_restore')
        OR NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = 'muster.write_streams'::regclass))
    THEN
        RAISE cannot_connect_now USING MESSAGE =
            'a dump is still being loaded; if it has ended without the publication, run muster deploy';
    END IF;
    IF NOT is_accepted THEN
        IF NOT EXISTS (SELECT FROM muster.accepted_load AS own, pg_event_trigger AS last
                       WHERE evtname = 'muster_repair' AND age(last.xmin) <= age(own.xmin))
        THEN
            RAISE cannot_connect_now USING MESSAGE =
                'a dump is still being loaded; if it has ended, run muster restore, or muster deploy on a copy';
        END IF;
        PERFORM muster.accept_load();
    END IF;
    PERFORM set_config('muster.epochs_id', ids[2]::text, false);
    INSERT INTO muster.epochs (started_at, object_ids, epoch)
    VALUES (pg_postmaster_start_time(), ids, (1::bigint << 52) + muster.get_microseconds(clock_timestamp()))
    ON CONFLICT DO NOTHING;
    RETURN (SELECT epoch FROM muster.epochs
            WHERE started_at = pg_postmaster_start_time() AND object_ids = ids);
END $$;

-- Like muster.clock_marks, but written by each push, so that no backup has a push without its mark.
CREATE TABLE muster.push_marks (
    started_at timestamptz NOT NULL,
    process_id integer NOT NULL,
    marked_at  timestamptz NOT NULL,
    next_xid   bigint NOT NULL,
    own_xid    xid NOT NULL,
    -- An open snapshot keeps every version of a row, and each push would visit them all.
    period     bigint NOT NULL DEFAULT extract(epoch FROM now())::bigint / 4,
    PRIMARY KEY (started_at, process_id, period)
) WITH (fillfactor = 10);

-- The exception block is a subtransaction, whose xid is above those of the push's mutations.
CREATE FUNCTION muster.mark_push() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
    location tid;
BEGIN
    INSERT INTO muster.push_marks VALUES (pg_postmaster_start_time(), pg_backend_pid(), clock_timestamp(), 0, '0')
    ON CONFLICT (started_at, process_id, period) DO UPDATE SET marked_at = excluded.marked_at
    RETURNING ctid INTO location;
    UPDATE muster.push_marks
    SET own_xid = xmin, next_xid = pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - age(xmin)
    WHERE ctid = location;
EXCEPTION WHEN lock_not_available THEN
    NULL;  -- The next clock mark covers the push.
END $$;

-- The rows of a loaded dump have xids below `next_xid`.
CREATE TABLE muster.load_marks (
    table_id oid PRIMARY KEY,
    next_xid bigint NOT NULL,
    own_xid  xid NOT NULL DEFAULT pg_current_xact_id()::xid
);

-- A dump creates a table's primary key, its entry in the publication and the event triggers after the
-- table's rows. Maintenance gives each of them a later xid, so the earliest is recorded, and only once.
CREATE FUNCTION muster.mark_load() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    load_age integer := (SELECT min(age(xmin)) FROM muster.clock_marks WHERE NOT xmin = own_xid);
BEGIN
    IF load_age IS NULL OR EXISTS (SELECT FROM muster.load_marks WHERE xmin = own_xid) THEN
        RETURN;
    END IF;
    DELETE FROM muster.load_marks WHERE NOT xmin = own_xid;
    INSERT INTO muster.load_marks
    SELECT own.oid, pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - max(age(later_xid)) + 1
    FROM pg_class AS own, LATERAL (
        SELECT xmin FROM pg_constraint WHERE conrelid = own.oid AND contype = 'p'
        UNION ALL SELECT xmin FROM pg_publication_rel WHERE prrelid = own.oid
        UNION ALL SELECT xmin FROM pg_event_trigger WHERE evtname = 'muster_ddl' AND age(xmin) <= load_age
    ) AS later (later_xid)
    WHERE own.oid >= 16384 AND relkind = 'r' GROUP BY own.oid
    ON CONFLICT DO NOTHING;
END $$;

-- At the first deployment, the rows that are older than every primary key are those of a dump without
-- the muster schema, which has no device's write.
INSERT INTO muster.load_marks
SELECT own.oid, pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - load_age + 1
FROM pg_class AS own, (SELECT max(age(xmin)) FROM pg_constraint WHERE conrelid >= 16384 AND contype = 'p') AS keys (load_age)
WHERE own.oid >= 16384 AND relkind = 'r' AND load_age > age(pg_current_xact_id()::xid) AND NOT EXISTS (SELECT FROM muster.catalogs);

CREATE OR REPLACE FUNCTION muster.mark_clock() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    is_first boolean := NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = current_epoch);
    lock_timeout text := current_setting('lock_timeout');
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
        WHERE redo_lsn = checkpoint_lsn AND pg_last_wal_replay_lsn() IS NULL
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
    BEGIN
        PERFORM set_config('lock_timeout', '10ms', true);
        PERFORM muster.mark_sequences(current_epoch);
        PERFORM set_config('lock_timeout', lock_timeout, true);
    EXCEPTION WHEN OTHERS THEN
        NULL;  -- A sequence is being altered or dropped. Its older mark is still true.
    END;
    DELETE FROM muster.push_marks WHERE ctid IN (
        SELECT ctid FROM muster.push_marks
        WHERE marked_at < now() - CASE started_at WHEN pg_postmaster_start_time() THEN '1 minute'::interval ELSE '30 days' END
        FOR UPDATE SKIP LOCKED);
    PERFORM muster.advance_mark(current_epoch);
END $$;

CREATE FUNCTION muster.advance_mark(current_epoch bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE muster.clock_marks
    SET next_xid = pg_current_xact_id()::text::bigint, marked_at = clock_timestamp(), own_xid = DEFAULT,
        start_lsn = coalesce(start_lsn, muster.get_start_lsn()), epochs_id = 'muster.epochs'::regclass,
        marked_lsn = pg_current_wal_insert_lsn()
    WHERE epoch = current_epoch AND NOT is_start
$$;

CREATE OR REPLACE FUNCTION muster.declare_restore() RETURNS void LANGUAGE sql AS $$
    SELECT muster.accept_load();
    SELECT muster.mark_clock();
    INSERT INTO muster.restores VALUES (clock_timestamp());
    -- Another shard may have taken a device over since the backup.
    UPDATE muster.shard_devices SET is_owned = false WHERE is_owned;
$$;

CREATE FUNCTION muster.is_restore_declared(lost_after_us bigint) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM muster.restores WHERE muster.get_microseconds(declared_at) > lost_after_us)
$$;

-- The epochs of which a node has released more than this database has. Each lasted until `known_at_us` or later.
CREATE TABLE muster.detected_restores (
    epoch       bigint PRIMARY KEY,
    known_at_us bigint NOT NULL
);

-- A node has served `epoch` after `earlier_epoch`, with no restore between them.
CREATE TABLE muster.earlier_epochs (
    epoch         bigint,
    earlier_epoch bigint,
    PRIMARY KEY (epoch, earlier_epoch)
);

-- A node calls it before it serves an epoch, so every epoch that a device knows has a mark. The arguments
-- are what the node has released, or 0. A loaded dump has other LSNs, and shows by itself.
-- `earlier_epochs` led to `known_epoch`, newest first. Returns whether the present epoch continues them.
CREATE FUNCTION muster.detect_restore(
    known_epoch bigint, known_lsn pg_lsn, known_marked_lsn pg_lsn, known_marked_at_us bigint, earlier_epochs bigint[])
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    served_epochs bigint[] := array_remove(known_epoch || earlier_epochs, 0);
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
           epoch IS NULL OR marked_lsn < known_marked_lsn OR pg_last_wal_replay_lsn() < known_lsn AND clock_marks.xmin = own_xid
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
    INSERT INTO muster.earlier_epochs
    SELECT served_epochs[index], unnest(served_epochs[index + 1:]) FROM generate_subscripts(served_epochs, 1) AS index
    ON CONFLICT DO NOTHING;
    RETURN false;
END $$;

-- The revocations that a node remembers and a restore has lost. Every node enforces them until the declaration.
CREATE TABLE muster.lost_revocations (
    subject       text COLLATE "C" NOT NULL,
    device_id     uuid,
    revoked_at_us bigint NOT NULL,
    UNIQUE NULLS NOT DISTINCT (subject, device_id, revoked_at_us)
);
ALTER TABLE muster.lost_revocations REPLICA IDENTITY FULL;

-- A node tells a lost revocation from an undone one by the marks, so each commits with a later mark.
CREATE FUNCTION muster.mark_revocation() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- No node follows a dump that is not accepted.
    IF muster.is_load_accepted() THEN
        PERFORM muster.mark_clock();
        PERFORM muster.advance_mark(muster.get_epoch());
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER mark_revocation AFTER INSERT OR UPDATE ON muster.revocations
EXECUTE FUNCTION muster.mark_revocation();

-- Policies -----------------------------------------------------------------------------------------

-- The conditions of a table's policies as a deployment read them. A catalog has only their hash, and
-- a loaded dump can print them differently.
CREATE TABLE muster.policy_texts (
    hash        text PRIMARY KEY,
    schema_name text NOT NULL,
    table_name  text NOT NULL,
    conditions  text[] NOT NULL
);

CREATE FUNCTION muster.record_policy_texts() RETURNS void LANGUAGE sql SET search_path = pg_catalog AS $$
    INSERT INTO muster.policy_texts
    SELECT md5(own::text), own.* FROM (
        SELECT schema_name, table_name, array_agg(pg_get_expr(polqual, polrelid) ORDER BY polname)
        FROM muster.tables JOIN pg_namespace AS n ON nspname = schema_name::name
        JOIN pg_class AS c ON (relnamespace, relname) = (n.oid, table_name::name) JOIN pg_policy ON polrelid = c.oid
        WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL GROUP BY schema_name, table_name) AS own
    ON CONFLICT DO NOTHING
$$;
SELECT muster.record_policy_texts();

-- Shards -------------------------------------------------------------------------------------------

-- Each assignment of a key has a higher generation than the other shards have for it. A shard that a
-- restore has taken back to before a move lists the key with a lower one, and does not serve it.
ALTER TABLE muster.shard_keys ADD generation bigint NOT NULL DEFAULT 0;

-- `last_key` outlasts a release.
ALTER TABLE muster.shard_devices ADD last_key text COLLATE "C", ADD acquired_at timestamptz;

-- The shard that decided each range of a stream before a takeover, and so has its effects.
-- `database_id` is NULL if that is unknown, or if the rows of `shard_key` have moved since.
CREATE TABLE muster.stream_origins (
    subject        text COLLATE "C" NOT NULL,
    device_id      uuid NOT NULL,
    stream_id      uuid NOT NULL,
    first_sequence bigint NOT NULL,
    last_sequence  bigint NOT NULL,
    database_id    uuid,
    shard_key      text COLLATE "C",
    generation     bigint,  -- of the assignment that has moved the rows
    PRIMARY KEY (subject, device_id, stream_id, first_sequence, last_sequence)
);

CREATE FUNCTION muster.export_verdicts(device_subject text, device uuid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object(
        'database_id', (SELECT id FROM muster.database_ids WHERE is_own),
        'shard_key', (SELECT coalesce(last_key, shard_key) FROM muster.shard_devices
                      WHERE (subject, device_id) = (device_subject, device)),
        'streams', ARRAY(SELECT s FROM muster.write_streams AS s WHERE (subject, device_id) = (device_subject, device)),
        'rejections', ARRAY(SELECT r FROM muster.rejections AS r WHERE (subject, device_id) = (device_subject, device)),
        'effects', ARRAY(SELECT e FROM muster.write_effects AS e WHERE (subject, device_id) = (device_subject, device)),
        'claim_sets', ARRAY(SELECT c FROM muster.claim_sets AS c WHERE (subject, device_id) = (device_subject, device)),
        'waits', ARRAY(SELECT w FROM muster.waiting_writes AS w WHERE (subject, device_id) = (device_subject, device)),
        'origins', ARRAY(SELECT o FROM muster.stream_origins AS o WHERE (subject, device_id) = (device_subject, device)))::text
$$;

CREATE OR REPLACE FUNCTION muster.release_device(
    device_subject text, device uuid, new_ballot bigint, OUT highest_ballot bigint, OUT verdicts text)
LANGUAGE plpgsql AS $$
BEGIN
    -- It fails while a dump is being loaded, whose missing streams would count as lost.
    PERFORM muster.get_epoch();
    INSERT INTO muster.shard_devices AS d VALUES (device_subject, device, new_ballot)
    ON CONFLICT (subject, device_id) DO UPDATE
    SET ballot = greatest(d.ballot, new_ballot), is_owned = d.is_owned AND d.ballot > new_ballot,
        shard_key = CASE WHEN d.ballot > new_ballot THEN d.shard_key END, last_key = coalesce(d.last_key, d.shard_key)
    RETURNING d.ballot INTO highest_ballot;
    verdicts := muster.export_verdicts(device_subject, device);
    DELETE FROM muster.waits WHERE (subject, device_id) = (device_subject, device) AND highest_ballot = new_ballot;
END $$;

-- `verdicts` has those of every shard, and the sequences of this one as they were before the import.
-- A shard that is behind a range that it decided has lost those writes in a restore. They cannot be
-- replayed, because the stream has continued elsewhere, so they are rejected and thereby reported.
CREATE FUNCTION muster.import_origins(device_subject text, device uuid, verdicts text[]) RETURNS void LANGUAGE sql AS $$
    INSERT INTO muster.stream_origins AS old
    SELECT DISTINCT ON (stream_id, first_sequence, last_sequence) new.*
    FROM unnest(verdicts) AS shard, jsonb_populate_recordset(NULL::muster.stream_origins, shard::jsonb -> 'origins') AS new
    ORDER BY stream_id, first_sequence, last_sequence, database_id NULLS FIRST
    ON CONFLICT (subject, device_id, stream_id, first_sequence, last_sequence) DO UPDATE
    SET database_id = NULL, generation = excluded.generation
    WHERE excluded.database_id IS NULL AND old.database_id IS NOT NULL;

    -- What no range covers was decided by the first shard that reached it. That is unknown for a shard
    -- without the device's key, from which an earlier version has moved the device or its rows.
    INSERT INTO muster.stream_origins
    SELECT device_subject, device, stream_id,
           coalesce(lag(sequence) OVER (PARTITION BY stream_id ORDER BY sequence), covered_sequence) + 1, sequence,
           CASE WHEN count(DISTINCT coalesce(content ->> 'database_id', '')) = 1 AND count(content ->> 'shard_key') > 0
                THEN min(content ->> 'database_id')::uuid END,
           min(content ->> 'shard_key')
    FROM unnest(verdicts::jsonb[]) AS content,
         jsonb_to_recordset(content -> 'streams') AS own (stream_id uuid, sequence bigint),
         LATERAL (SELECT coalesce(max(last_sequence), 0) FROM muster.stream_origins AS o
                  WHERE (subject, device_id, o.stream_id) = (device_subject, device, own.stream_id)) AS c (covered_sequence)
    WHERE sequence > covered_sequence GROUP BY stream_id, sequence, covered_sequence;

    INSERT INTO muster.rejections (subject, device_id, stream_id, sequence, code, reason)
    SELECT subject, device_id, stream_id, generate_series(greatest(first_sequence, present_sequence + 1), last_sequence),
           'lost', 'a shard lost this write in a restore, after the device had changed to another shard'
    FROM muster.stream_origins AS o, LATERAL (
        SELECT max(coalesce(own.sequence, 0)) FROM unnest(verdicts::jsonb[]) AS content
        LEFT JOIN jsonb_to_recordset(content -> 'streams') AS own (stream_id uuid, sequence bigint) ON own.stream_id = o.stream_id
        WHERE (content ->> 'database_id')::uuid = coalesce(o.database_id, (
            -- The rows have moved, but a restore has made this shard serve the key as it was before that.
            SELECT id FROM muster.database_ids, muster.shard_keys AS k JOIN muster.shard_devices AS d USING (shard_key)
            WHERE is_own AND (d.subject, d.device_id, shard_key) = (device_subject, device, o.shard_key)
              AND k.generation < o.generation))) AS p (present_sequence)
    WHERE (subject, device_id) = (device_subject, device) AND present_sequence < last_sequence
    ON CONFLICT DO NOTHING;

    INSERT INTO muster.claim_sets
    SELECT new.* FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.claim_sets, shard::jsonb -> 'claim_sets') AS new
    ON CONFLICT DO NOTHING;

    INSERT INTO muster.waits
    SELECT new.* FROM unnest(verdicts) AS shard, jsonb_populate_recordset(NULL::muster.waits, shard::jsonb -> 'waits') AS new
    ON CONFLICT DO NOTHING;

    INSERT INTO muster.write_effects
    SELECT new.* FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.write_effects, shard::jsonb -> 'effects') AS new
    ON CONFLICT DO NOTHING;
$$;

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
    END IF;
    RETURN highest_ballot;
END $$;

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT'
          AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format(
            'GRANT SELECT ON muster.accepted_load, muster.sequence_marks, muster.push_marks, muster.load_marks,
                 muster.replayed_keys, muster.policy_texts, muster.detected_restores, muster.earlier_epochs,
                 muster.complete_epochs, muster.moved_epochs TO %1$s;
             GRANT SELECT, INSERT, UPDATE ON muster.replayed_transactions, muster.later_deletions TO %1$s;
             GRANT SELECT, INSERT ON muster.lost_revocations TO %1$s;
             GRANT SELECT, INSERT, UPDATE, DELETE
             ON muster.write_effects, muster.stream_origins, muster.waits, muster.backlog_epochs, muster.backlog_transactions,
                 muster.backlog_versions TO %1$s', node_role);
    END LOOP;
END $$;
