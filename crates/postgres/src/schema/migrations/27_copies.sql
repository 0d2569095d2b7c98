-- A shard that began as a copy of another has that one's history, and must not vouch for it: a restore of the original
-- can lose what the copy still has.

-- The streams that this shard had when it was copied from the shard `database_id`.
CREATE TABLE muster.inherited_streams (
    subject     text COLLATE "C" NOT NULL,
    device_id   uuid NOT NULL,
    stream_id   uuid NOT NULL,
    sequence    bigint NOT NULL,
    database_id uuid NOT NULL,
    PRIMARY KEY (subject, device_id, stream_id)
);

-- The key came from another shard.
ALTER TABLE muster.shard_keys ADD has_source boolean NOT NULL DEFAULT false;

-- What a copy does with each table of this schema. A table without a rule stops muster.separate_copy.
CREATE FUNCTION muster.list_copy_rules() RETURNS TABLE (table_name name, rule text) LANGUAGE sql STABLE AS $$
    SELECT relname, rule FROM pg_class LEFT JOIN (VALUES
        -- The application, and who may use it.
        ('keep', '{migrations, catalogs, mutations, mutation_states, definitions, definition_usage, schema_records, policy_texts, tables,
                   table_changes, table_origins, shard_layouts, clock, revocations, lost_revocations, claim_set_gaps, attachments,
                   attachment_chunks, attachment_sweeps}'::name[]),
        -- The history of the rows, which the copy has too.
        ('keep', '{accepted_load, load_marks, push_marks, position_times, complete_epochs, source_epochs, moved_epochs, restores,
                   detected_restores, lost_branches, recovered_versions, deletions, advanced_sequences, device_commits}'),
        -- The original's keys, nodes and devices, and the sets that have its secret.
        ('empty', '{shard_keys, takeovers, moved_rows, moved_devices, row_proofs, devices, waits, nodes, censuses, view_hints, relays,
                    node_requests, node_replies, set_snapshots, set_positions, set_blobs}'),
        -- A device's verdicts, which stay until another shard takes the device.
        ('device', '{write_streams, rejections, write_effects, claim_sets, possible_skips, unseen_rows, rejected_scopes,
                     divergence_summaries, inherited_streams}'),
        -- The functions below change them.
        ('update', '{database_ids, epochs, clock_marks, shard_devices, stream_origins, key_moves, key_copies, outdated_keys}')
    ) AS rules (rule, names) ON relname = ANY (names)
    WHERE relnamespace = 'muster'::regnamespace AND relkind = 'r'
$$;

-- The transaction that has replaced the id with which this database was installed or loaded, or NULL if nothing shows one.
CREATE FUNCTION muster.find_separation_xid() RETURNS xid LANGUAGE sql STABLE AS $$
    SELECT own.xmin FROM muster.database_ids AS own
    WHERE is_own AND pg_snapshot_xmax(pg_current_snapshot())::text::bigint < 2147483648
      AND age(own.xmin) < (SELECT age(xmin) FROM pg_constraint WHERE conrelid = own.tableoid AND contype = 'p')
      AND age(own.xmin) < (SELECT max(age(xmin)) FROM muster.migrations)
$$;

-- Attributes to the shard `original_id` the epochs `shared_epochs`, those from before the separation, and the writes that were
-- decided in them. NULL stands for all. Nodes call it for a copy that an earlier release has separated, which has run writes since.
CREATE FUNCTION muster.disown_history(original_id uuid, shared_epochs bigint[]) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    separation_xid xid := muster.find_separation_xid();
    inherited_epochs bigint[];
    separated_at_us bigint;
BEGIN
    PERFORM muster.check_node_role();
    -- In the order of a takeover.
    PERFORM pg_advisory_xact_lock('muster.shard_keys'::regclass::oid::integer, 0);
    LOCK muster.shard_devices IN SHARE ROW EXCLUSIVE MODE;
    -- It recognizes a loaded dump by the original's marks.
    PERFORM muster.mark_clock();
    IF shared_epochs IS NOT NULL AND NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = ANY (shared_epochs)) THEN
        RETURN;
    END IF;
    inherited_epochs := ARRAY(
        SELECT epoch FROM muster.clock_marks WHERE NOT is_start AND epoch <> current_epoch
          AND ((epoch = ANY (shared_epochs)) IS NOT FALSE OR age(xmin) > age(separation_xid)) ORDER BY marked_at);
    SELECT greatest(muster.get_microseconds(max(marked_at) FILTER (WHERE epoch = ANY (inherited_epochs))),
                    min(coalesce(muster.get_epoch_time(epoch), 0)) FILTER (WHERE epoch <> ALL (inherited_epochs)))
    INTO separated_at_us FROM muster.clock_marks;

    INSERT INTO muster.source_epochs SELECT unnest(inherited_epochs), original_id ON CONFLICT DO NOTHING;
    -- A declaration marks an epoch of its own, so none has ended the last.
    INSERT INTO muster.moved_epochs SELECT epoch, muster.get_microseconds(marked_at) FROM muster.clock_marks
    WHERE epoch = ANY (inherited_epochs[:cardinality(inherited_epochs) - 1]) AND NOT is_start AND EXISTS (
        SELECT FROM muster.restores WHERE declared_at > greatest(marked_at, now() - interval '30 days') AND muster.get_microseconds(declared_at) < separated_at_us)
    ON CONFLICT DO NOTHING;
    DELETE FROM muster.clock_marks WHERE epoch = ANY (inherited_epochs);
    DELETE FROM muster.epochs WHERE epoch = ANY (inherited_epochs);

    WITH own_devices AS (
        SELECT subject, device_id FROM (
            SELECT subject, device_id, muster.get_microseconds(updated_at) AS time_us FROM muster.write_streams
            UNION ALL SELECT subject, device_id, muster.get_microseconds(recorded_at) FROM muster.takeovers
            UNION ALL SELECT subject, device_id, greatest(muster.get_microseconds(acquired_at), generation)
            FROM muster.shard_devices AS d LEFT JOIN muster.shard_keys AS k ON k.shard_key = coalesce(last_key, d.shard_key)) AS uses
        WHERE shared_epochs IS NOT NULL AND time_us > separated_at_us),
    released AS (
        UPDATE muster.shard_devices AS d SET is_owned = false, shard_key = NULL, last_key = NULL, acquired_at = NULL
        WHERE NOT EXISTS (SELECT FROM own_devices AS own WHERE (own.subject, own.device_id) = (d.subject, d.device_id))),
    inherited AS (
        INSERT INTO muster.inherited_streams AS old
        SELECT subject, device_id, stream_id, sequence, original_id FROM muster.write_streams AS s
        WHERE NOT EXISTS (SELECT FROM own_devices AS own WHERE (own.subject, own.device_id) = (s.subject, s.device_id))
        ON CONFLICT (subject, device_id, stream_id) DO UPDATE SET sequence = excluded.sequence, database_id = original_id WHERE old.sequence <> excluded.sequence
        RETURNING subject, device_id, stream_id, sequence)
    -- If this shard takes such a device and the original has lost those writes, they are reported. A device from before the
    -- first assignment has no key, and its writes belong to its first one.
    INSERT INTO muster.stream_origins
    SELECT subject, device_id, stream_id, covered_sequence + 1, sequence, original_id, coalesce(last_key, shard_key)
    FROM inherited AS s JOIN muster.shard_devices USING (subject, device_id), LATERAL (
        SELECT coalesce(max(last_sequence), 0) FROM muster.stream_origins AS o
        WHERE (o.subject, o.device_id, o.stream_id) = (s.subject, s.device_id, s.stream_id)) AS covered (covered_sequence)
    WHERE sequence > covered_sequence;
END $$;

-- Makes a copy of a shard a shard of its own, without a key.
CREATE PROCEDURE muster.separate_copy() LANGUAGE plpgsql AS $$
DECLARE
    original_id uuid := (SELECT id FROM muster.database_ids WHERE is_own);
    unknown_names text := (SELECT string_agg(table_name, ', ') FROM muster.list_copy_rules() WHERE rule IS NULL);
    emptied_name name;
BEGIN
    IF unknown_names IS NOT NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format(
            'muster.list_copy_rules has no rule for these tables of the muster schema: %s; move them with ALTER TABLE ... SET SCHEMA', unknown_names);
    END IF;
    PERFORM muster.accept_load();
    PERFORM muster.disown_history(original_id, NULL);
    INSERT INTO muster.outdated_keys SELECT shard_key, NOT is_fenced FROM muster.shard_keys ON CONFLICT DO NOTHING;
    FOR emptied_name IN SELECT table_name FROM muster.list_copy_rules() WHERE rule = 'empty' LOOP
        EXECUTE format('DELETE FROM muster.%I', emptied_name);
    END LOOP;
    -- The original finishes its moves. `muster shards cancel` removes their triggers and rows here.
    UPDATE muster.key_moves SET state = 'cancelled' WHERE state <> 'finished';
    UPDATE muster.key_copies SET round_id = NULL;
    UPDATE muster.database_ids SET is_own = false WHERE is_own;
    INSERT INTO muster.database_ids VALUES (gen_random_uuid(), true);
    CALL muster.create_hash_secret();
END $$;

-- Deletes the verdicts of a device that this shard has only inherited. The caller has locked its row of muster.shard_devices.
CREATE FUNCTION muster.delete_inherited_verdicts(device_subject text, device uuid) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    device_table name;
BEGIN
    IF NOT EXISTS (SELECT FROM muster.inherited_streams WHERE (subject, device_id) = (device_subject, device))
        OR EXISTS (SELECT FROM muster.shard_devices WHERE (subject, device_id) = (device_subject, device) AND coalesce(last_key, shard_key) IS NOT NULL)
        OR EXISTS (SELECT stream_id, sequence FROM muster.write_streams WHERE (subject, device_id) = (device_subject, device)
                   EXCEPT SELECT stream_id, sequence FROM muster.inherited_streams WHERE (subject, device_id) = (device_subject, device))
    THEN
        RETURN;
    END IF;
    PERFORM muster.check_node_role();
    FOR device_table IN SELECT table_name FROM muster.list_copy_rules() WHERE rule = 'device' LOOP
        EXECUTE format('DELETE FROM muster.%I WHERE (subject, device_id) = ($1, $2)', device_table) USING device_subject, device;
    END LOOP;
    -- Every shard has the ranges whose rows have moved.
    DELETE FROM muster.stream_origins WHERE (subject, device_id) = (device_subject, device) AND database_id IS NOT NULL;
END $$;

-- A shard also calls it on itself if a node has two URLs for it.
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
    IF highest_ballot = new_ballot AND NOT EXISTS (SELECT FROM muster.database_ids WHERE is_own AND id::text = current_setting('muster.acquirer_id', true)) THEN
        PERFORM muster.delete_inherited_verdicts(device_subject, device);
    END IF;
    verdicts := muster.export_verdicts(device_subject, device);
    DELETE FROM muster.waits WHERE (subject, device_id) = (device_subject, device) AND highest_ballot = new_ballot;
END $$;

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
        -- The rows of such a key are not those of the copy, and no origin would report what they lack.
        IF EXISTS (SELECT FROM muster.shard_keys WHERE shard_key = key AND has_source)
            AND NOT EXISTS (SELECT FROM muster.stream_origins WHERE (subject, device_id) = (device_subject, device))
        THEN
            PERFORM muster.delete_inherited_verdicts(device_subject, device);
        END IF;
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

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT ON muster.inherited_streams TO %s', node_role);
    END LOOP;
END $$;
