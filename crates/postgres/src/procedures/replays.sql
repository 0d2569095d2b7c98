-- A replayed mutation is rejected if it would change a value that a later write has put there. A
-- value is known to be earlier if the backup had it, or if a replay of an earlier mutation wrote it.
-- Any other write came after the restore, and so after every lost mutation.

-- Whether `row_xid` was assigned before `next_xid`. A frozen row keeps its xid through wraparounds,
-- so only the xids from `next_xid` to the present, with this transaction's own, count as later.
CREATE OR REPLACE FUNCTION muster.is_xid_before(row_xid xid, next_xid bigint) RETURNS boolean
LANGUAGE sql STABLE RETURN (row_xid::text::bigint - next_xid) & 4294967295
    > ((pg_snapshot_xmax(pg_current_snapshot())::text::bigint - next_xid) & 4294967295) + 1000000;

-- The earliest known time by which a row version existed, in Unix microseconds.
CREATE OR REPLACE FUNCTION muster.find_version_time(row_xid xid, table_id oid) RETURNS bigint
LANGUAGE sql STABLE RETURN muster.get_microseconds(least(
    CASE WHEN current_setting('track_commit_timestamp')::boolean THEN pg_xact_commit_timestamp(row_xid) END,
    (SELECT min(marked_at) FROM (
         SELECT marked_at, next_xid FROM muster.clock_marks WHERE xmin = own_xid
         UNION ALL SELECT marked_at, next_xid FROM muster.push_marks WHERE xmin = own_xid
         -- A loaded dump is as old as its last mark. One without the muster schema is older than every write.
         UNION ALL SELECT (SELECT coalesce(max(marked_at), '1970-01-02Z') FROM muster.clock_marks WHERE NOT xmin = own_xid), next_xid
         FROM muster.load_marks AS own WHERE own.table_id = find_version_time.table_id AND xmin = own_xid) AS marks
     WHERE muster.is_xid_before(row_xid, next_xid)
       AND pg_snapshot_xmax(pg_current_snapshot())::text::bigint - next_xid < 2147483648)));

-- The 64-bit form of a recent xid.
CREATE OR REPLACE FUNCTION muster.extend_xid(id xid) RETURNS bigint LANGUAGE sql STRICT
RETURN pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - age(id);

-- Those of the running `xids` that have written a visible row, and so belong to this transaction. It reads each
-- table of `insert_counts` from its end, until it has seen that many new rows, and for 2 s at most.
CREATE OR REPLACE FUNCTION muster.filter_own_xids(xids xid[], insert_counts jsonb) RETURNS xid[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET enable_seqscan = off AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + interval '2 s';
    own record;
    end_page bigint;
    found_xids xid[];
    own_xids xid[] := '{}';
BEGIN
    PERFORM muster.check_node_role();
    FOR own IN SELECT key::oid::regclass AS table_id, value::bigint AS row_count FROM jsonb_each(insert_counts) LOOP
        end_page := pg_relation_size(own.table_id) / current_setting('block_size')::integer;
        WHILE own.row_count > 0 AND end_page > 0 AND clock_timestamp() < deadline AND NOT own_xids @> xids[2:] LOOP
            EXECUTE format('SELECT ARRAY(SELECT xmin FROM ONLY %s WHERE ctid >= %L AND ctid < %L AND xmin = ANY ($1))',
                           own.table_id, format('(%s,0)', greatest(end_page - 256, 0)), format('(%s,0)', end_page))
            INTO found_xids USING xids;
            own_xids := own_xids || found_xids;
            own.row_count := own.row_count - cardinality(found_xids);
            end_page := end_page - 256;
        END LOOP;
    END LOOP;
    RETURN own_xids;
EXCEPTION WHEN insufficient_privilege OR lock_not_available THEN
    RETURN own_xids;
END $$;

-- This transaction's xids from `first_xid` to `last_xid`. While there are other writers, only the rows
-- of `insert_counts` tell its inner subtransactions from theirs.
CREATE OR REPLACE FUNCTION muster.list_own_xids(first_xid xid, last_xid xid, insert_counts jsonb) RETURNS xid[] LANGUAGE plpgsql AS $$
DECLARE
    has_other_writer boolean;
    xids xid[];
BEGIN
    has_other_writer := EXISTS (
        SELECT FROM pg_locks JOIN pg_class ON oid = relation
        WHERE pid IS DISTINCT FROM pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareUpdateExclusiveLock')
          AND relkind = 'r' AND relnamespace <> 'muster'::regnamespace);
    xids := ARRAY(
        SELECT id::text::xid8::xid FROM generate_series(muster.extend_xid(first_xid), muster.extend_xid(last_xid)) AS id
        WHERE pg_xact_status(id::text::xid8) = 'in progress' AND id::text::xid8::xid NOT IN (
            SELECT transactionid FROM pg_locks
            WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid()));
    IF has_other_writer AND cardinality(xids) > 1 THEN
        xids := first_xid || muster.filter_own_xids(xids, insert_counts);
    END IF;
    RETURN xids;
END $$;

-- Runs in the subtransaction of an applied replay, and records the xids of the rows that it has inserted.
CREATE OR REPLACE FUNCTION muster.record_transactions(device uuid, latest_us bigint, insert_counts jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    top_id bigint := pg_current_xact_id()::text;
    first_xid xid;
    last_xid xid;
BEGIN
    INSERT INTO muster.replayed_transactions VALUES (top_id, device, latest_us)
    ON CONFLICT (id) DO UPDATE SET own_xid = NULL RETURNING xmin INTO first_xid;
    BEGIN
        UPDATE muster.replayed_transactions SET own_xid = NULL WHERE id = top_id RETURNING xmin INTO last_xid;
        RAISE USING ERRCODE = 'MU000';
    EXCEPTION WHEN SQLSTATE 'MU000' THEN
        NULL;
    END;
    INSERT INTO muster.replayed_transactions
    SELECT id, device, latest_us, first_xid, top_id FROM (
        SELECT DISTINCT muster.extend_xid(unnest(muster.list_own_xids(first_xid, last_xid, insert_counts)))) AS own (id)
    ON CONFLICT (id) DO UPDATE SET device_id = device, decided_at_us = latest_us, own_xid = first_xid;
END $$;

-- A row that a replay has written without recording it is one that its trigger or function has inserted.
CREATE OR REPLACE FUNCTION muster.record_inserted_row(inserted_id bytea, hashes jsonb, row_xid xid)
RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
    full_xid bigint := muster.extend_xid(row_xid);
    replay muster.replayed_transactions;
BEGIN
    SELECT * INTO replay FROM muster.replayed_transactions WHERE id = full_xid AND xmin = own_xid;
    IF FOUND AND NOT EXISTS (SELECT FROM muster.replayed_rows WHERE row_id = inserted_id AND age(xmin) <= age(replay.own_xid)) THEN
        INSERT INTO muster.replayed_rows VALUES (inserted_id, hashes, 0)
        ON CONFLICT (row_id) DO UPDATE SET value_hashes = hashes, written_by_us = 0, recorded_at_us = excluded.recorded_at_us;
        INSERT INTO muster.replayed_assignments AS old
        SELECT inserted_id, name, replay.device_id, false, replay.decided_at_us FROM jsonb_object_keys(hashes) AS name
        ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE
        SET decided_at_us = greatest(old.decided_at_us, excluded.decided_at_us);
    ELSIF replay.id IS NOT NULL THEN
        -- Nobody has written the row since that replay, so a column that is new and not renamed has its default.
        UPDATE muster.replayed_rows SET value_hashes = hashes || value_hashes
        WHERE row_id = inserted_id AND hashes || value_hashes <> value_hashes AND value_hashes <> '{}'
          AND hashes ?& ARRAY(SELECT jsonb_object_keys(value_hashes));
    END IF;
END $$;

-- Locks `targets`, and returns them with their present state as `old`. Records the hashes of those
-- that have not changed since before `decided_at_us`.
CREATE OR REPLACE FUNCTION muster.record_targets(targets jsonb, decided_at_us bigint)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    own record;
    recorded jsonb[] := '{}';
BEGIN
    FOR own IN
        SELECT target || jsonb_build_object('old', state) AS target, row_id, value_hashes, row_xid,
               muster.find_version_time(row_xid, table_id) AS written_by_us
        FROM jsonb_array_elements(targets) AS target, muster.read_target(target, true) AS state
    LOOP
        IF own.written_by_us <= decided_at_us THEN
            INSERT INTO muster.replayed_rows AS old VALUES (own.row_id, own.value_hashes, own.written_by_us)
            ON CONFLICT (row_id) DO UPDATE
            SET value_hashes = excluded.value_hashes, recorded_at_us = excluded.recorded_at_us,
                written_by_us = CASE old.value_hashes WHEN excluded.value_hashes THEN old.written_by_us
                                ELSE excluded.written_by_us END;
        ELSE
            PERFORM muster.record_inserted_row(own.row_id, own.value_hashes, own.row_xid);
        END IF;
        recorded := recorded || own.target;
    END LOOP;
    RETURN to_jsonb(recorded);
END $$;

-- The columns of one row that a mutation has written. `own_statements` are those whose target it is,
-- and `increments` the other columns to which it adds.
-- A generated value follows from the others, and the present time is later than any that it replaces.
CREATE OR REPLACE FUNCTION muster.list_written_columns(
    table_id regclass, old_row jsonb, new_row jsonb, own_statements jsonb, increments jsonb)
RETURNS TABLE (name text, is_increment boolean) LANGUAGE sql STABLE AS $$
    SELECT attname::text, NOT is_replaced AND coalesce(is_incremented, increments ? attname, false)
    FROM pg_attribute, LATERAL (
        SELECT old_row IS NULL OR new_row IS NULL OR bool_or(statement ->> 'action' = 'Delete') IS TRUE,
               -- A removal from an array does not commute with an append.
               bool_and(statement -> 'incremented' ? attname AND NOT (
                   jsonb_typeof(new_row -> attname) IN ('array', 'null') AND statement ->> 'sql' ~* '\marray_remove\M'))
               FILTER (WHERE statement -> 'updated' ? attname)
        FROM jsonb_array_elements(own_statements) AS statement) AS own (is_replaced, is_incremented)
    WHERE attrelid = table_id AND coalesce(old_row, new_row) ? attname AND CASE
        WHEN is_replaced OR is_incremented IS NOT NULL THEN true
        WHEN attgenerated <> '' OR old_row -> attname = new_row -> attname THEN false
        WHEN atttypid IN ('timestamptz'::regtype, 'timestamp'::regtype) THEN ((new_row ->> attname)::timestamptz
            BETWEEN now() - interval '1 s' AND clock_timestamp() + interval '1 s') IS NOT TRUE
        ELSE true END
$$;

-- Runs after the mutation, on each row that it has written with its `old` and `new` state. The
-- mutation was first decided at some time from `earliest_us` to `latest_us`.
CREATE OR REPLACE FUNCTION muster.check_replay(
    targets jsonb, increments jsonb, device uuid, earliest_us bigint, latest_us bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    target record;
    known muster.replayed_rows;
    superseded_column text;
BEGIN
    -- Several statements can have one target.
    FOR target IN
        SELECT (old ->> 'row_id')::bytea AS row_id, min(own ->> 'table') AS table_name,
               nullif(old -> 'value_hashes', 'null') AS old, nullif(new -> 'value_hashes', 'null') AS new,
               nullif(old -> 'content', 'null') AS old_content, nullif(new -> 'content', 'null') AS new_content,
               jsonb_agg(own -> 'statement') AS statements
        FROM jsonb_array_elements(targets) AS own, jsonb_to_record(own) AS states (old jsonb, new jsonb)
        WHERE old -> 'version' <> new -> 'version' GROUP BY states.old, states.new
    LOOP
        -- The record of an earlier restore does not say what this write's backup had.
        SELECT * INTO known FROM muster.replayed_rows WHERE row_id = target.row_id AND recorded_at_us >= latest_us;
        WITH written AS (
            SELECT * FROM muster.list_written_columns(
                target.table_name::regclass, target.old_content, target.new_content, target.statements,
                increments -> (target.row_id::text))),
        insertion AS (
            INSERT INTO muster.replayed_assignments AS old
            SELECT target.row_id, name, device, is_increment,
                   coalesce(nullif(latest_us, 0), muster.get_microseconds(now()))
            FROM written
            ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE
            SET decided_at_us = greatest(old.decided_at_us, excluded.decided_at_us))
        SELECT min(name) INTO superseded_column FROM written AS w
        WHERE target.old -> name IS DISTINCT FROM target.new -> name AND (
            EXISTS (SELECT FROM muster.replayed_assignments AS a
                    WHERE a.row_id = target.row_id AND device_id <> device
                      AND (column_name = name OR column_name = '' AND (target.old IS NULL OR target.new IS NULL))
                      AND decided_at_us > CASE device_id WHEN '00000000-0000-0000-0000-000000000000' THEN latest_us ELSE earliest_us END
                      AND NOT (a.is_increment AND w.is_increment))
            OR target.old IS NOT NULL AND NOT is_increment
               AND (known.value_hashes -> name = target.old -> name
                    AND known.written_by_us <= latest_us) IS NOT TRUE);
        IF superseded_column IS NOT NULL THEN
            RAISE 'the database lost this write in a restore, and applying it again could overwrite '
                  'a later write to column % of %', superseded_column, target.table_name
            USING ERRCODE = 'MU003';
        END IF;
        -- A value that another writer has changed stays unknown, and has the hash null.
        INSERT INTO muster.replayed_rows
        SELECT target.row_id,
               coalesce(jsonb_object_agg(name, CASE WHEN target.old IS NULL OR known.value_hashes -> name = target.old -> name THEN hash END), '{}'),
               CASE WHEN target.old IS NULL THEN 0 ELSE coalesce(known.written_by_us, 0) END,
               coalesce(known.recorded_at_us, muster.get_microseconds(clock_timestamp()))
        FROM jsonb_each(target.new) AS n (name, hash)
        ON CONFLICT (row_id) DO UPDATE
        SET value_hashes = excluded.value_hashes, written_by_us = excluded.written_by_us,
            recorded_at_us = excluded.recorded_at_us;
    END LOOP;
END $$;

-- For a write whose first effect is unknown: if it found its row already present or absent, no older
-- replay may delete or insert that row. The empty column name stands for the row's existence.
CREATE OR REPLACE FUNCTION muster.record_existence(targets jsonb, device uuid, latest_us bigint)
RETURNS void LANGUAGE sql AS $$
    INSERT INTO muster.replayed_assignments AS old
    SELECT DISTINCT (old ->> 'row_id')::bytea, '', device, false, coalesce(nullif(latest_us, 0), muster.get_microseconds(now()))
    FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb, statement jsonb)
    WHERE old -> 'version' = new -> 'version'
      AND statement ->> 'action' = CASE old -> 'version' WHEN 'null' THEN 'Delete' ELSE 'Insert' END
    ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE
    SET decided_at_us = greatest(old.decided_at_us, excluded.decided_at_us)
$$;

-- Runs the mutation. The result has its `no_row_reason`, `targets` with their `new` states, and the
-- `counts` of the updates and deletes that they do not account for. `insert_counts` are those of the inserts,
-- and `found` has the rows of those inserts that another writer may have deleted.
CREATE OR REPLACE FUNCTION muster.attempt_replay(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, targets jsonb)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    old_counters jsonb := muster.read_change_counters();
    result record := muster.run_with_first_keys(mutation_id, arguments, argument_offset, checks);
    insert_counts jsonb;
BEGIN
    IF result.no_row_reason IS NOT NULL THEN
        RETURN jsonb_build_object('no_row_reason', result.no_row_reason, 'counts', '{}'::jsonb);
    END IF;
    PERFORM muster.check_effect(mutation_id, checks -> 'effect', result.effect);
    -- This fires the deferred triggers. The push restores the modes.
    SET CONSTRAINTS ALL IMMEDIATE;
    -- An upsert also returns the key of a row that it has updated.
    result.targets := to_jsonb(ARRAY(
        SELECT own FROM jsonb_array_elements(result.targets) AS own WHERE NOT EXISTS (
            SELECT FROM jsonb_array_elements(targets) AS target
            WHERE target #> '{old,row_id}' = own #> '{old,row_id}' AND target #> '{old,version}' <> 'null')));
    targets := to_jsonb(ARRAY(
        SELECT target || jsonb_build_object('new', muster.read_target(target, false))
        FROM jsonb_array_elements(targets || result.targets) AS target));
    insert_counts := coalesce(muster.count_other_inserts(old_counters, targets), '{}');
    RETURN jsonb_build_object(
        'targets', targets, 'counts', muster.count_other_changes(old_counters, targets), 'insert_counts', insert_counts,
        'found', muster.list_deleted_targets(insert_counts, targets, (checks -> 'latest_us')::bigint));
END $$;

-- The numbers that an attempt has changed in `targets`, although no statement assigns them there.
CREATE OR REPLACE FUNCTION muster.list_changed_numbers(targets jsonb)
RETURNS TABLE (row_id text, target jsonb, name text, old_value numeric, difference numeric) LANGUAGE sql STABLE AS $$
    SELECT own #>> '{old,row_id}', (array_agg(own - 'old' - 'new'))[1], key, min(old_value), min(new_value - old_value)
    FROM jsonb_array_elements(targets) AS own, jsonb_each(nullif(own #> '{old,content}', 'null')) AS old,
         LATERAL (SELECT own #> '{new,content}' -> key) AS new (value), LATERAL (
             SELECT CASE jsonb_typeof(old.value) WHEN 'number' THEN old.value::numeric WHEN 'null' THEN 0 END,
                    CASE jsonb_typeof(new.value) WHEN 'number' THEN new.value::numeric END) AS n (old_value, new_value)
    WHERE new_value <> old_value GROUP BY 1, key HAVING bool_or(own #> '{statement,updated}' ? key) IS NOT TRUE
$$;

-- Moves one column of `changes` by `factor` times its difference, runs the mutation, and rolls both
-- back. Returns the rows in which the mutation made the same difference again: it adds to their values.
CREATE OR REPLACE FUNCTION muster.probe_increments(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, name text, changes jsonb, factor integer)
RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    change record;
    start_values jsonb;
    row_ids text[] := '{}';
BEGIN
    FOR change IN SELECT * FROM jsonb_to_recordset(changes) AS own (target jsonb, old_value numeric, difference numeric) LOOP
        EXECUTE format('UPDATE %s SET %I = %L WHERE %s', (change.target ->> 'table')::regclass, name,
                       change.old_value + factor * change.difference, muster.format_condition(change.target -> 'key'));
    END LOOP;
    -- A trigger may have replaced the value.
    SELECT jsonb_object_agg(own ->> 'row_id', (muster.read_target(own -> 'target', false)).content -> name)
    INTO start_values FROM jsonb_array_elements(changes) AS own;
    IF muster.run_statements(mutation_id, arguments, argument_offset, checks) IS NULL THEN
        SET CONSTRAINTS ALL IMMEDIATE;
        -- The tolerance is for the rounding of floats.
        row_ids := ARRAY(
            SELECT row_id FROM jsonb_to_recordset(changes) AS own (row_id text, target jsonb, old_value numeric, difference numeric),
                LATERAL (SELECT (start_values ->> row_id)::numeric) AS s (start_value)
            WHERE abs(start_value - old_value) >= abs(difference) / 2 AND abs(difference) / 1e6 >
                abs(((muster.read_target(target, false)).content ->> name)::numeric - start_value - difference));
    END IF;
    RAISE USING ERRCODE = 'MU000';
EXCEPTION
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN row_ids;
END $$;

-- Per row id, the columns to which the mutation's triggers, functions and statements without a key add.
-- A constraint can forbid one direction of a probe.
CREATE OR REPLACE FUNCTION muster.find_increments(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, targets jsonb)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    own record;
    row_id text;
    row_ids text[];
    increments jsonb := '{}';
BEGIN
    FOR own IN
        SELECT name, jsonb_agg(change) AS changes FROM muster.list_changed_numbers(targets) AS change
        GROUP BY (target ->> 'table')::regclass, name
    LOOP
        FOR factor IN -1 .. 1 BY 2 LOOP
            row_ids := muster.probe_increments(mutation_id, arguments, argument_offset, checks, own.name, own.changes, factor);
            FOREACH row_id IN ARRAY row_ids LOOP
                increments[row_id] := coalesce(increments -> row_id, '[]') || to_jsonb(own.name);
            END LOOP;
            EXIT WHEN cardinality(row_ids) = jsonb_array_length(own.changes);
        END LOOP;
    END LOOP;
    RETURN increments;
END $$;

-- Has the result of muster.run_mutation. An attempt that changes rows other than its targets is
-- rolled back, and those rows are targets of the next one. So is the first whose increments are unknown.
CREATE OR REPLACE FUNCTION muster.run_replay(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    targets jsonb := muster.list_targets(mutation_id, checks -> 'keys');
    latest_us bigint := checks -> 'latest_us';
    attempt jsonb;
    previous_counts jsonb;
    has_all_targets boolean;
    increments jsonb;
    no_row_reason text;
BEGIN
    -- Within an attempt, trials would use up the first keys and count as changes.
    IF checks ?| '{rejected_writes,recorded_arguments,recorded_claims}' THEN
        BEGIN
            no_row_reason := muster.run_new_mutation(mutation_id, arguments, argument_offset, checks - 'effect', NULL);
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            checks := checks - '{rejected_writes,recorded_arguments,recorded_claims}'::text[];
        END;
        IF no_row_reason IS NOT NULL THEN
            RETURN no_row_reason;
        END IF;
    END IF;
    IF checks -> 'effect' ? 'sequences' THEN
        checks['first_ranges'] := muster.find_first_ranges(mutation_id, arguments, argument_offset, checks);
    END IF;
    FOR attempt_number IN 1 .. 6 LOOP
        targets := muster.record_targets(targets, latest_us);
        BEGIN
            -- One statement, so that the search has the snapshot from before the attempt.
            SELECT muster.find_other_changes(
                muster.attempt_replay(mutation_id, arguments, argument_offset, checks, targets)) INTO attempt;
            IF attempt ? 'no_row_reason' THEN
                RETURN attempt ->> 'no_row_reason';
            END IF;
            -- Counts remain for a row that changes twice, and for one that another writer has inserted
            -- during the attempt. Only the first kind recurs without being found.
            has_all_targets := attempt -> 'found' = '[]' AND attempt -> 'counts' IN ('{}', previous_counts);
            IF has_all_targets AND (
                increments IS NOT NULL OR NOT EXISTS (SELECT FROM muster.list_changed_numbers(attempt -> 'targets')))
            THEN
                PERFORM muster.check_replay(
                    attempt -> 'targets', increments, device, (checks -> 'earliest_us')::bigint, latest_us);
                PERFORM muster.record_unguarded_changes(mutation_id, arguments[argument_offset + 1:], attempt -> 'targets', device);
                IF checks -> 'effect' = 'null' THEN
                    PERFORM muster.record_existence(attempt -> 'targets', device, latest_us);
                END IF;
                PERFORM muster.record_transactions(device, coalesce(nullif(latest_us, 0), muster.get_microseconds(now())), attempt -> 'insert_counts');
                RETURN NULL;
            END IF;
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            targets := targets || (attempt -> 'found');
            previous_counts := attempt -> 'counts';
        END;
        IF has_all_targets THEN
            increments := muster.find_increments(mutation_id, arguments, argument_offset, checks, attempt -> 'targets');
        END IF;
    END LOOP;
    RAISE serialization_failure USING MESSAGE = 'each attempt at the replay changed other rows';
END $$;
