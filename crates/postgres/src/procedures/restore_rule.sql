-- Runs a write from a lost history. It is applied only if every row version that it reads or changes is older
-- than it. The write is alone in a SERIALIZABLE transaction, so its predicate locks say what it has read,
-- whichever function, trigger, cascade or foreign key took them.
--
-- A `lost_write` is a JSON object with:
--   device       the id of its device
--   known_at_us  the versions of the backup that existed by this time are older than it
--   earliest_us  so are those of other devices' replays that were first decided before this time
--   start_us     but not before this one: a restore between them may have kept its device from seeing those, also
--                where they only underlie an older version
--   branched_at_us  null, or the time after which its history lacks the commits of the backup
--   decided_us   when it was first decided, or null if it was pending
--   has_seen_time  its device had shown every commit before known_at_us, and only a version that it had shown is older

-- Per relation of the application that this session has used, its `scans`, and the rows `inserted`, `updated`,
-- `deleted` and `fetched`.
CREATE OR REPLACE FUNCTION muster.read_access_counters() RETURNS jsonb LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE configuration_limit_exceeded USING MESSAGE = 'a write from before a restore needs track_counts = on';
    END IF;
    RETURN (
        SELECT coalesce(jsonb_object_agg(oid, counters), '{}') FROM pg_class, LATERAL (
            SELECT pg_stat_get_xact_tuples_inserted(oid) AS inserted, pg_stat_get_xact_tuples_updated(oid) AS updated,
                   pg_stat_get_xact_tuples_deleted(oid) AS deleted, pg_stat_get_xact_tuples_fetched(oid) AS fetched,
                   pg_stat_get_xact_numscans(oid) AS scans
            OFFSET 0) AS counters
        WHERE oid >= 16384 AND relkind IN ('r', 'i', 'm') AND relpersistence <> 't' AND inserted + updated + deleted + fetched + scans > 0
          AND relnamespace NOT IN ('muster'::regnamespace, 'pg_toast'::regnamespace));
END $$;

-- Per table or sequence that the transaction has used since `old_counters`: the rows `inserted`, `updated` and `deleted`, the
-- number of `scans`, the `pages` and `tuples` that it has read, and the `unlocked_count` of the rows that it has read without a
-- predicate lock. `is_locked` says that it has one on the table or an index, `is_whole` that it may have read any row, and
-- `is_opaque` that the table's versions cannot be read, because it is foreign, or the transaction has emptied or altered it.
CREATE OR REPLACE FUNCTION muster.list_used_tables(old_counters jsonb) RETURNS jsonb LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (
        WITH session_locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid()),
        -- The predicate locks of an earlier transaction outlast it.
        locks AS (SELECT * FROM session_locks WHERE virtualtransaction IN (SELECT virtualxid FROM session_locks WHERE locktype = 'virtualxid')),
        counts AS (
            SELECT key::oid AS id, new.inserted - coalesce(old.inserted, 0) AS inserted, new.updated - coalesce(old.updated, 0) AS updated,
                   new.deleted - coalesce(old.deleted, 0) AS deleted, new.fetched - coalesce(old.fetched, 0) AS fetched,
                   new.scans - coalesce(old.scans, 0) AS scans
            FROM jsonb_each(muster.read_access_counters()),
                 jsonb_to_record(value) AS new (inserted bigint, updated bigint, deleted bigint, fetched bigint, scans bigint),
                 jsonb_to_record(old_counters -> key) AS old (inserted bigint, updated bigint, deleted bigint, fetched bigint, scans bigint)
            WHERE value IS DISTINCT FROM old_counters -> key),
        uses (id, inserted, updated, deleted, scans, unlocked_count, page, tuple, is_locked, is_whole, is_opaque) AS (
            -- A materialized view takes no predicate lock, and nor does ON CONFLICT. The check of an exclusion constraint
            -- fetches the new row itself.
            SELECT coalesce(indrelid, id), inserted, updated, deleted, scans,
                   CASE WHEN NOT indisexclusion AND NOT EXISTS (SELECT FROM locks WHERE mode = 'SIReadLock' AND relation = id)
                        THEN fetched ELSE 0 END, NULL::integer, NULL::smallint, false, relkind = 'm', false
            FROM counts JOIN pg_class ON oid = id LEFT JOIN pg_index ON indexrelid = id
            UNION ALL
            SELECT coalesce(indrelid, relation), 0, 0, 0, 0, 0, CASE relkind WHEN 'r' THEN page END, tuple, mode = 'SIReadLock',
                   mode = 'SIReadLock' AND locktype = 'relation' AND relkind = 'r', mode = 'AccessExclusiveLock' OR relkind = 'f'
            FROM locks JOIN pg_class ON oid = relation LEFT JOIN pg_index ON indexrelid = relation
            WHERE mode IN ('SIReadLock', 'AccessExclusiveLock') OR relkind IN ('f', 'S'))
        SELECT coalesce(jsonb_agg(used), '[]') FROM (
            SELECT id, sum(inserted) AS inserted, sum(updated) AS updated, sum(deleted) AS deleted, sum(scans) AS scans,
                   sum(unlocked_count) AS unlocked_count,
                   array_agg(page) FILTER (WHERE page IS NOT NULL AND tuple IS NULL) AS pages,
                   array_agg(format('(%s,%s)', page, tuple)) FILTER (WHERE tuple IS NOT NULL) AS tuples,
                   bool_or(is_locked) AS is_locked, bool_or(is_whole) AS is_whole, bool_or(is_opaque) AS is_opaque
            FROM uses JOIN pg_class ON oid = id
            WHERE id >= 16384 AND relkind IN ('r', 'm', 'f', 'S') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
            GROUP BY id ORDER BY id) AS used);
END $$;

-- ON CONFLICT takes no predicate lock, so this reads the rows with which the inserts of `statements` can conflict.
-- Otherwise their whole tables would count as read.
CREATE OR REPLACE FUNCTION muster.read_conflicting_rows(statements jsonb, arguments text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    query text;
BEGIN
    PERFORM muster.check_node_role();
    FOR query IN
        SELECT format('SELECT FROM %s WHERE %s AND %s', indrelid::regclass, coalesce(pg_get_expr(indpred, indrelid), 'true'),
                      string_agg(format('%I = %L', attname, inserted_values ->> attname), ' AND '))
        FROM jsonb_array_elements(statements) AS statement, muster.list_inserted_values(statement, arguments) AS inserted_values, pg_index
        JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1])
        WHERE statement -> 'has_conflict_clause' = 'true' AND indrelid = to_regclass(statement ->> 'table') AND indisunique AND indexprs IS NULL
        GROUP BY statement, indexrelid HAVING bool_and(inserted_values ? attname)
    LOOP
        EXECUTE query;
    END LOOP;
EXCEPTION WHEN insufficient_privilege OR data_exception OR undefined_function THEN
    NULL;
END $$;

-- Runs the write. The result has its `no_row_reason`, or else its `effect` and the `tables` of muster.list_used_tables.
CREATE OR REPLACE FUNCTION muster.trace_write(mutation_id bigint, statements jsonb, arguments text[], checks jsonb, device uuid)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    old_counters jsonb := muster.read_access_counters();
    no_row_reason text;
    effect jsonb;
BEGIN
    PERFORM muster.read_conflicting_rows(statements, arguments), set_config('muster.is_lost_write', 'on', true);
    IF checks ? 'effect' THEN
        SELECT * INTO no_row_reason, effect FROM muster.measure_mutation(mutation_id, arguments, 0, checks);
    ELSE
        no_row_reason := muster.run_new_mutation(mutation_id, arguments, 0, checks, device);
    END IF;
    IF no_row_reason IS NOT NULL THEN
        RETURN jsonb_build_object('no_row_reason', no_row_reason);
    END IF;
    -- This fires the deferred triggers.
    SET CONSTRAINTS ALL IMMEDIATE;
    RETURN jsonb_build_object('effect', effect, 'tables', muster.list_used_tables(old_counters));
END $$;

-- Being VOLATILE, it sees the changes of the write.
CREATE OR REPLACE FUNCTION muster.has_row_now(table_id regclass, condition text, OUT is_found boolean) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s WHERE %s)', table_id, condition) INTO is_found;
END $$;

-- Inspects the rows of `table_id` that meet `condition`, as they were before the write: whether one is newer than it, whether it
-- has changed such a one, how many it has changed, and how many of those had values in `key_columns` that no row has now.
-- `basis_us` is the least result of muster.find_version_basis.
-- `key_columns` is NULL if the write has changed no row of the table. The xmax of a changed row is recent, or a MultiXact.
CREATE OR REPLACE FUNCTION muster.inspect_rows(
    table_id regclass, condition text, key_columns name[], lost_write jsonb,
    OUT has_newer_row boolean, OUT has_newer_change boolean, OUT changed_count bigint, OUT lost_key_count bigint, OUT basis_us bigint)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    backup record := muster.find_backup_xids(table_id, muster.get_shared_time(lost_write));
BEGIN
    EXECUTE format($sql$
        SELECT bool_or(basis_us IS NULL), bool_or(basis_us IS NULL AND changed_count > 0), coalesce(sum(changed_count), 0),
               coalesce(sum(lost_key_count), 0), min(basis_us) FROM (
            SELECT muster.find_version_basis(row_xid, $1, $2, $5, $6, $7) AS basis_us, count(key_condition) AS changed_count,
                   count(*) FILTER (WHERE CASE WHEN key_condition <> '' THEN NOT muster.has_row_now($1, key_condition) END) AS lost_key_count
            FROM (SELECT xmin AS row_xid, CASE
                      WHEN NOT ($3 AND xmax <> 0 AND (age(xmax) <= $4 OR mxid_age(xmax) BETWEEN 1 AND 1000000)) THEN NULL
                      WHEN NOT muster.has_row_now($1, format('ctid = %%L', ctid)) THEN concat_ws(' AND ', NULL%s) END AS key_condition
                  FROM ONLY %s WHERE %s OFFSET 0) AS versions
            GROUP BY row_xid OFFSET 0) AS transactions $sql$,
        (SELECT string_agg(format($sql$, %L || coalesce(' = ' || quote_literal(%I), ' IS NULL')$sql$, quote_ident(name), name), '')
         FROM unnest(key_columns) AS name), table_id, condition)
    INTO has_newer_row, has_newer_change, changed_count, lost_key_count, basis_us
    USING table_id, lost_write, key_columns IS NOT NULL, age(pg_current_xact_id()::xid), backup.marked_xid, backup.finished_xid, backup.loaded_xid;
END $$;

-- Adds to the result of muster.trace_write the `conflict`, which is a table in which the write may have read a newer version,
-- the `basis_us` of the versions that it has read, and the `rekeyed_ids` of the tables in which it has updated a key. Being STABLE,
-- it has the snapshot from before the write if both are called in one statement.
-- A table that it cannot read within `timeout` is a conflict.
CREATE OR REPLACE FUNCTION muster.find_conflict(trace jsonb, lost_write jsonb, timeout interval) RETURNS jsonb
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    range_sql CONSTANT text := 'ctid >= ''(%s,0)'' AND ctid < ''(%s,0)''';
    chunk_page_count CONSTANT integer := 256;
    deadline timestamptz := clock_timestamp() + timeout;
    used record;
    key_columns name[];
    chunk record;
    inspected record;
    has_newer_row boolean;
    changed_count bigint;
    end_page bigint;
    lost_key_count bigint;
    rekeyed_ids oid[] := '{}';
    basis_us bigint;
BEGIN
    PERFORM muster.check_node_role();
    FOR used IN
        SELECT * FROM jsonb_to_recordset(trace -> 'tables')
        AS tables (id oid, updated bigint, deleted bigint, unlocked_count bigint, pages bigint[], tuples tid[], is_whole boolean, is_opaque boolean)
    LOOP
        trace['conflict'] := to_jsonb(used.id::regclass::text);
        IF used.is_opaque THEN
            RETURN trace;
        END IF;
        key_columns := CASE WHEN used.updated > 0 THEN muster.list_reissuable_columns(used.id, lost_write) WHEN used.deleted > 0 THEN '{}' END;
        SELECT bool_or(result.has_newer_row) AS has_newer_row, coalesce(sum(result.changed_count), 0) AS changed_count,
               coalesce(sum(result.lost_key_count), 0) AS lost_key_count, min(result.basis_us) AS basis_us INTO inspected
        FROM (SELECT format('ctid = ANY (%L)', used.tuples) WHERE used.tuples IS NOT NULL
              UNION ALL SELECT format(range_sql, page, page + 1) FROM unnest(used.pages) AS page) AS ranges (condition),
             muster.inspect_rows(used.id, condition, key_columns, lost_write) AS result;
        IF inspected.has_newer_row THEN
            RETURN trace;
        END IF;
        lost_key_count := inspected.lost_key_count;
        basis_us := least(basis_us, inspected.basis_us);
        -- ON CONFLICT in a function reads or changes a row that no predicate lock names. So does a second change of one row.
        IF used.is_whole OR used.unlocked_count > 0 OR inspected.changed_count < used.updated + used.deleted THEN
            SELECT false, 0, 0 INTO has_newer_row, changed_count, lost_key_count;
            end_page := pg_relation_size(used.id) / current_setting('block_size')::integer;
            WHILE end_page > 0 LOOP
                chunk := muster.inspect_rows(used.id, format(range_sql, greatest(end_page - chunk_page_count, 0), end_page), key_columns, lost_write);
                end_page := end_page - chunk_page_count;
                IF chunk.has_newer_change OR chunk.has_newer_row AND used.is_whole OR end_page > 0 AND clock_timestamp() > deadline THEN
                    RETURN trace;
                END IF;
                SELECT has_newer_row OR chunk.has_newer_row, changed_count + chunk.changed_count, lost_key_count + chunk.lost_key_count,
                       least(basis_us, chunk.basis_us)
                INTO has_newer_row, changed_count, lost_key_count, basis_us;
            END LOOP;
            -- A row that was read without a lock and not changed can be any.
            IF has_newer_row AND changed_count - inspected.changed_count < used.unlocked_count THEN
                RETURN trace;
            END IF;
        END IF;
        IF lost_key_count > 0 THEN
            rekeyed_ids := rekeyed_ids || used.id;
        END IF;
    END LOOP;
    RETURN trace - 'conflict' || jsonb_build_object('rekeyed_ids', rekeyed_ids::text, 'basis_us', basis_us);
EXCEPTION WHEN insufficient_privilege THEN
    IF NOT trace ? 'conflict' THEN
        RAISE;
    END IF;
    RETURN trace;
END $$;

-- Has the result of muster.run_mutation, or raises MU003. `checks` has `known_at_us` or `latest_us`, as checks.sql describes.
CREATE OR REPLACE FUNCTION muster.run_unless_superseded(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    is_replay boolean := checks ? 'latest_us';
    -- The others are traced only for the sake of the writes that follow them.
    is_checked boolean := checks ? 'is_in_doubt' OR NOT mutation.applies_after_restore AND NOT checks ? 'is_current';
    lost_write jsonb := muster.describe_lost_write(checks, device);
    no_row_reason text;
    trace jsonb;
    table_name text;
BEGIN
    ASSERT current_setting('transaction_isolation') = 'serializable';
    arguments := arguments[argument_offset + 1:];
    -- The changes of a trial would count as the write's.
    IF checks ?| '{rejected_writes,recorded_arguments,recorded_claims}' THEN
        BEGIN
            no_row_reason := muster.run_new_mutation(mutation_id, arguments, 0, checks - 'effect', device);
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            checks := checks - '{rejected_writes,recorded_arguments,recorded_claims}'::text[];
        END;
    END IF;
    IF no_row_reason IS NULL THEN
        SELECT muster.find_conflict(muster.trace_write(mutation_id, mutation.statements, arguments, checks, device), lost_write,
                                    CASE WHEN is_checked THEN interval '3 s' ELSE '0' END) INTO trace;
        no_row_reason := trace ->> 'no_row_reason';
    END IF;
    IF no_row_reason IS NOT NULL THEN
        RETURN no_row_reason;
    ELSIF checks ? 'is_in_doubt' AND trace ? 'conflict' THEN
        RAISE 'an earlier write was rejected, and this one may read or change a row of % that the device had not seen',
            trace ->> 'conflict' USING ERRCODE = 'MU004';
    ELSIF is_checked AND trace ? 'conflict' THEN
        RAISE 'this write is older than a restore of the database, and may read or change a row of % that is newer than it',
            trace ->> 'conflict' USING ERRCODE = 'MU003';
    ELSIF is_checked AND is_replay THEN
        PERFORM muster.check_effect(checks -> 'effect', nullif(trace -> 'effect', 'null'));
        table_name := muster.find_later_deletion(trace -> 'tables', lost_write);
        IF table_name IS NOT NULL THEN
            RAISE 'the database lost this write in a restore, and applying it again could undo a later deletion from %', table_name
            USING ERRCODE = 'MU003';
        END IF;
    END IF;
    PERFORM muster.record_write_deletions(trace -> 'tables', lost_write);
    -- An update of a newer version keeps values that the device has not seen.
    PERFORM muster.record_versions(lost_write, ARRAY(
        SELECT id FROM jsonb_to_recordset(trace -> 'tables') AS tables (id oid, inserted bigint, updated bigint)
        WHERE CASE WHEN inserted + updated > 0 AND (updated = 0 OR id <> ALL ((trace ->> 'rekeyed_ids')::oid[]))
                   THEN NOT muster.may_use_counter(id, trace -> 'tables', lost_write)
                        OR muster.has_given_keys(id, inserted, mutation.statements, arguments, lost_write) END),
        coalesce((trace ->> 'basis_us')::bigint, muster.get_empty_basis()));
    RETURN NULL;
END $$;
