-- Finds the row versions that a write's code has replaced, without a trace. The statistics say how many rows of a table it has updated
-- or deleted. Candidates come from the table's indexes, for the write's arguments and the references of its rows, and from a scan if the
-- table is small or the write has scanned it. A table is *accounted for* if as many candidates have been replaced by the write, so a missed row costs only precision.

-- Has the result of muster.run_mutation. With `fires_deferred_triggers`, it also runs what the write's commit would.
CREATE OR REPLACE FUNCTION muster.run_with_triggers(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid, fires_deferred_triggers boolean)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    node_role text := current_setting('role');
    no_row_reason text := CASE WHEN checks IS NULL THEN muster.run_mutation(mutation_id, arguments, argument_offset)
                               ELSE muster.run_checked_mutation(mutation_id, arguments, argument_offset, checks, device) END;
BEGIN
    IF no_row_reason IS NULL AND fires_deferred_triggers THEN
        SET CONSTRAINTS ALL IMMEDIATE;
        IF current_setting('role') <> node_role THEN
            PERFORM set_config('role', node_role, true);
        END IF;
    END IF;
    RETURN no_row_reason;
END $$;

-- Runs the write. The result has its `no_row_reason`, or its `accesses`: per `table_id`, the rows `inserted`, `updated` and `deleted`,
-- the number of `scans`, the `scanned_count` of the rows of its sequential ones, and whether it `is_read`.
CREATE OR REPLACE FUNCTION muster.run_counted_mutation(mutation_id bigint, arguments text[], checks jsonb, device uuid, fires_deferred_triggers boolean)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    old_counters jsonb := muster.read_access_counters();
    no_row_reason text := muster.run_with_triggers(mutation_id, arguments, 0, checks, device, fires_deferred_triggers);
BEGIN
    IF no_row_reason IS NOT NULL THEN
        RETURN jsonb_build_object('no_row_reason', no_row_reason);
    END IF;
    RETURN (SELECT jsonb_build_object('accesses', coalesce(jsonb_agg(sums), '[]')) FROM (
        SELECT table_id, sum(inserted) AS inserted, sum(updated) AS updated, sum(deleted) AS deleted, sum(scans) AS scans, sum(scans + fetched) > 0 AS is_read,
               coalesce(sum(fetched) FILTER (WHERE id = table_id), 0) AS scanned_count
        FROM muster.list_accesses(old_counters) GROUP BY table_id) AS sums);
END $$;

-- The short arguments, and the words of those that are arrays or JSON documents.
CREATE OR REPLACE FUNCTION muster.list_argument_values(arguments text[]) RETURNS text[] LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(
        SELECT DISTINCT own FROM (
            SELECT unnest(arguments)
            UNION ALL
            SELECT regexp_split_to_table(left(argument, 65536), '[][{}\s,:"]+') FROM unnest(arguments) AS argument WHERE left(argument, 1) IN ('{', '[')
        ) AS words (own) WHERE octet_length(own) BETWEEN 1 AND 256 LIMIT 2000);
END $$;

-- For each B-tree of the table, unique ones first, the condition that its leading columns have values among `texts`.
CREATE OR REPLACE FUNCTION muster.list_search_conditions(table_id oid, texts text[]) RETURNS text[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    integers text[] := ARRAY(SELECT own FROM unnest(texts) AS own WHERE length(own) <= 18 AND own ~ '^-?[0-9]+$');
    uuids text[] := ARRAY(SELECT own FROM unnest(texts) AS own WHERE translate(own, '123456789abcdef', '000000000000000') = '00000000-0000-0000-0000-000000000000');
    -- A scan descends once for each combination of values.
    column_count_max integer := CASE WHEN cardinality(texts) <= 16 THEN 3 WHEN cardinality(texts) <= 64 THEN 2 ELSE 1 END;
BEGIN
    RETURN ARRAY(
        SELECT condition FROM pg_index, LATERAL (
            SELECT string_agg(comparison, ' AND ' ORDER BY number) || coalesce(' AND ' || pg_get_expr(indpred, indrelid), '') FROM (
                SELECT number, comparison, bool_and(comparison IS NOT NULL) OVER (ORDER BY number) AS is_leading
                FROM generate_series(0, least(indnkeyatts, column_count_max) - 1) AS number, LATERAL (SELECT (
                    SELECT quote_ident(attname) || ' = ANY (' || CASE
                               WHEN opcname IN ('int2_ops', 'int4_ops', 'int8_ops') THEN quote_literal(nullif(integers, '{}')) || '::bigint[])'
                               WHEN opcname = 'uuid_ops' THEN quote_literal(nullif(uuids, '{}')) || '::uuid[])'
                               WHEN opcname = 'text_ops' THEN quote_literal(nullif(texts, '{}')) || '::text[])' END
                    FROM pg_attribute, pg_opclass AS class
                    WHERE (attrelid, attnum, attcollation) = (indrelid, indkey[number], indcollation[number])
                      AND class.oid = indclass[number] AND class.oid < 16384 AND opcmethod = (SELECT oid FROM pg_am WHERE amname = 'btree')) OFFSET 0
                ) AS columns (comparison)) AS comparisons WHERE is_leading) AS conditions (condition)
        WHERE indrelid = table_id AND indisvalid AND condition IS NOT NULL
        GROUP BY condition ORDER BY bool_or(indisunique) DESC);
END $$;

-- Those of `old_tids` that are no longer visible, each with the present version of its row, if there is one.
-- Being VOLATILE, it sees the changes of the write.
CREATE OR REPLACE FUNCTION muster.list_successors(table_id regclass, old_tids tid[]) RETURNS TABLE (old_tid tid, new_tid tid, new_xid xid)
LANGUAGE plpgsql STRICT ROWS 1 AS $$
BEGIN
    RETURN QUERY EXECUTE format(
        'SELECT former.tid, present.* FROM unnest($1) AS former (tid), currtid2($2, former.tid) AS latest (tid)
         LEFT JOIN LATERAL (SELECT own.ctid, own.xmin FROM ONLY %s AS own WHERE own.ctid = latest.tid OFFSET 0) AS present (tid, xid) ON true
         WHERE present.tid IS DISTINCT FROM former.tid', table_id) USING old_tids, table_id::text;
END $$;

-- Whether this transaction has replaced the version with `xmax_id`. That is a MultiXact if the row was also locked, which SQL does not show.
CREATE OR REPLACE FUNCTION muster.is_own_update(xmax_id xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    BEGIN
        IF muster.is_running_xid(xmax_id) THEN
            RETURN true;
        END IF;
    EXCEPTION WHEN invalid_parameter_value THEN
        NULL;
    END;
    RETURN mxid_age(xmax_id) BETWEEN 1 AND 1000000
        AND EXISTS (SELECT FROM pg_get_multixact_members(xmax_id) WHERE CASE WHEN mode IN ('nokeyupd', 'upd') THEN muster.is_running_xid(xid) END);
EXCEPTION WHEN invalid_parameter_value OR internal_error THEN
    RETURN false;
END $$;

-- The rows that the write has replaced among the first `row_count_max` that met `condition` before it. Each has its `table_id`, its
-- `old_tid` and `old_xid`, a `new_tid` unless it is deleted, and `is_raced` if another transaction has replaced that version first.
CREATE OR REPLACE FUNCTION muster.list_replaced_rows(table_id regclass, condition text, row_count_max bigint) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    tids tid[];
    xids xid[];
    xmax_ids xid[];
BEGIN
    EXECUTE format('SELECT array_agg(tid), array_agg(xid), array_agg(xmax_id) FROM (SELECT ctid, xmin, xmax FROM ONLY %s WHERE %s LIMIT $1) AS own (tid, xid, xmax_id)
                    WHERE xmax_id <> 0 AND (age(xmax_id) <= $2 OR mxid_age(xmax_id) BETWEEN 1 AND 1000000)', table_id, condition)
    INTO tids, xids, xmax_ids USING row_count_max, greatest(age(pg_snapshot_xmin(pg_current_snapshot())::xid), age(pg_current_xact_id()::xid));
    RETURN QUERY
    SELECT jsonb_build_object('table_id', table_id::oid, 'old_tid', old_tid, 'old_xid', xids[number], 'new_tid', new_tid, 'is_raced', NOT is_direct)
    FROM muster.list_successors(table_id, tids), array_position(tids, old_tid) AS number,
         LATERAL (SELECT coalesce(xmax_ids[number] = new_xid, false) OR muster.is_own_update(xmax_ids[number]) OFFSET 0) AS kinds (is_direct)
    WHERE CASE WHEN new_tid IS NULL THEN is_direct ELSE muster.is_running_xid(new_xid) END;
END $$;

-- The texts of the references and the primary keys in the first rows that met `condition` before the write.
CREATE OR REPLACE FUNCTION muster.list_references(table_id regclass, condition text) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY EXECUTE format('SELECT unnest(ARRAY[%s]::text[]) FROM (SELECT * FROM ONLY %s WHERE %s LIMIT 256) AS own', (
        SELECT string_agg(format('concat(%I)', attname), ', ')
        FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) WHERE conrelid = table_id AND contype IN ('f', 'p')), table_id, condition);
END $$;

-- A query for a JSON object with the SQL literal of each column that is not generated, in the row that meets `condition`.
CREATE OR REPLACE FUNCTION muster.format_row_query(table_id regclass, condition text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT format('SELECT jsonb_object(%L::text[], ARRAY[%s]::text[]) FROM ONLY %s WHERE %s',
                          array_agg(attname), string_agg(format('format(''%%L'', %I)', attname), ', '), table_id, condition)
            FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped AND attgenerated = '');
END $$;

-- The result of that query after the write, or NULL without such a row.
CREATE OR REPLACE FUNCTION muster.read_row_now(table_id regclass, condition text, OUT literals jsonb)
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
BEGIN
    PERFORM muster.check_node_role();
    EXECUTE muster.format_row_query(table_id, condition) INTO literals;
END $$;

CREATE OR REPLACE FUNCTION muster.count_rows_now(table_id regclass, OUT row_count bigint) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT count(*) FROM ONLY %s', table_id) INTO row_count;
END $$;

-- Whether the deploying role can read all rows of the table.
CREATE OR REPLACE FUNCTION muster.is_readable_table(table_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = table_id AND oid >= 16384 AND relkind = 'r' AND has_schema_privilege(relnamespace, 'USAGE')
                   AND has_table_privilege(oid, 'SELECT') AND NOT row_security_active(oid));
END $$;

-- Completes the result of muster.run_counted_mutation, which has the write's `arguments` and its `targets` (keyed_targets.sql). Being
-- STABLE, it has the snapshot from before the write if both are called in one statement. It searches the tables in which the write has
-- changed more rows than its targets, and those of `searched_ids`. The other parameters are those of muster.classify_version. It adds:
--   values        the result of muster.list_argument_values
--   seen_ids      the tables that are accounted for, and in which the write has replaced only seen versions
--   unseen_rows   the first of the other results of muster.list_replaced_rows, each with its `kind` and the literals of its `old_values` and `new_values`
CREATE OR REPLACE FUNCTION muster.find_replaced_rows(
    run jsonb, arguments text[], targets jsonb, searched_ids oid[], device uuid, seen_at_us bigint, unchecked_ids oid[], unseen_xids xid[])
RETURNS jsonb LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
    change_count_max CONSTANT integer := 100;
    unseen_count_max CONSTANT integer := 8;
    scanned_page_count_max CONSTANT integer := 64;
    last_round CONSTANT integer := 4;
    tables jsonb;
    searched record;
    texts text[];
    new_texts text[];
    condition text;
    old_row_count bigint;
    found_rows jsonb[];
    replaced_rows jsonb[] := '{}';
    replaced jsonb;
    accounted_ids oid[] := '{}';
    kind text;
    old_values jsonb;
    unseen_rows jsonb := '[]';
BEGIN
    PERFORM muster.check_node_role();
    SELECT jsonb_agg(own) INTO tables FROM (
        SELECT table_id, updated + deleted AS change_count, inserted - deleted AS growth, scanned_count, target_tids
        FROM jsonb_to_recordset(run -> 'accesses') AS accesses (table_id oid, inserted bigint, updated bigint, deleted bigint, scanned_count bigint), LATERAL (SELECT ARRAY(
            SELECT row_tid FROM jsonb_to_recordset(targets) AS keyed (row_table_id oid, row_tid tid) WHERE row_table_id = table_id)) AS own_targets (target_tids)
        WHERE CASE WHEN updated + deleted BETWEEN 1 AND change_count_max AND (updated + deleted > cardinality(target_tids) OR table_id = ANY (searched_ids))
                   THEN muster.is_readable_table(table_id) END) AS own;
    IF tables IS NULL THEN
        RETURN run;
    END IF;
    texts := muster.list_argument_values(arguments);
    run['values'] := to_jsonb(texts);
    FOR round IN 1 .. last_round LOOP
        EXIT WHEN cardinality(accounted_ids) = jsonb_array_length(tables);
        IF round BETWEEN 2 AND last_round - 1 THEN
            new_texts := ARRAY(
                SELECT muster.list_references(table_id, format('ctid = ANY (%L)', array_agg(tid))) FROM (
                    SELECT row_table_id, row_tid FROM jsonb_to_recordset(targets) AS keyed (row_table_id oid, row_tid tid)
                    WHERE CASE WHEN row_tid IS NOT NULL THEN muster.is_readable_table(row_table_id) END
                    UNION ALL SELECT (own ->> 'table_id')::oid, (own ->> 'old_tid')::tid FROM unnest(replaced_rows) AS own) AS known (table_id, tid)
                GROUP BY table_id
                -- The code can have looked its row up in another table.
                UNION SELECT muster.list_references(table_id, lookup)
                FROM jsonb_to_recordset(run -> 'accesses') AS accesses (table_id oid, updated bigint, is_read boolean),
                     unnest(CASE WHEN round > 2 AND is_read AND updated = 0 AND muster.is_readable_table(table_id) THEN muster.list_search_conditions(table_id, texts) END) AS lookup
                EXCEPT SELECT unnest(texts));
            CONTINUE WHEN new_texts = '{}';
            texts := texts || new_texts;
        END IF;
        FOR searched IN
            SELECT * FROM jsonb_to_recordset(tables) AS own (table_id oid, change_count bigint, growth bigint, scanned_count bigint, target_tids tid[])
            WHERE table_id <> ALL (accounted_ids)
        LOOP
            CONTINUE WHEN round = last_round AND pg_relation_size(searched.table_id) / current_setting('block_size')::integer > scanned_page_count_max + searched.scanned_count / 4;
            found_rows := ARRAY(SELECT own FROM unnest(replaced_rows) AS own WHERE (own ->> 'table_id')::oid = searched.table_id);
            FOREACH condition IN ARRAY CASE WHEN round = last_round THEN '{true}' ELSE
                ARRAY(SELECT format('ctid = ANY (%L)', searched.target_tids) WHERE round = 1 AND searched.target_tids <> '{}')
                || muster.list_search_conditions(searched.table_id, texts) END
            LOOP
                found_rows := ARRAY(SELECT unnest(found_rows) UNION
                    SELECT muster.list_replaced_rows(searched.table_id, condition, CASE WHEN round < last_round THEN searched.change_count + 256 END));
                EXIT WHEN cardinality(found_rows) = searched.change_count;
            END LOOP;
            replaced_rows := ARRAY(SELECT unnest(replaced_rows) UNION SELECT unnest(found_rows));
            IF cardinality(found_rows) = searched.change_count THEN
                accounted_ids := accounted_ids || searched.table_id;
            ELSIF round = last_round THEN
                -- The other changes were of the write's own versions, unless another transaction has inserted a row meanwhile.
                EXECUTE format('SELECT count(*) FROM ONLY %s', searched.table_id::regclass) INTO old_row_count;
                accounted_ids := accounted_ids || ARRAY(SELECT searched.table_id WHERE muster.count_rows_now(searched.table_id) = old_row_count + searched.growth);
            END IF;
        END LOOP;
    END LOOP;
    FOR replaced, kind IN
        SELECT unnest(members), own_kind FROM (
            SELECT array_agg(member) AS members, CASE WHEN is_raced THEN 'unseen'
                       ELSE muster.classify_version(old_xid, table_id, device, seen_at_us, unchecked_ids, unseen_xids) END AS own_kind
            FROM unnest(replaced_rows) AS member, jsonb_to_record(member) AS own (table_id oid, old_xid xid, is_raced boolean)
            GROUP BY table_id, old_xid, is_raced OFFSET 0) AS versions
        WHERE own_kind <> 'seen' ORDER BY cardinality(members)
    LOOP
        accounted_ids := array_remove(accounted_ids, (replaced ->> 'table_id')::oid);
        CONTINUE WHEN jsonb_array_length(unseen_rows) = unseen_count_max;
        EXECUTE muster.format_row_query((replaced ->> 'table_id')::oid, 'ctid = $1') INTO old_values USING (replaced ->> 'old_tid')::tid;
        unseen_rows := unseen_rows || (replaced || jsonb_build_object('kind', kind, 'old_values', old_values,
            'new_values', muster.read_row_now((replaced ->> 'table_id')::oid, 'ctid = ' || quote_literal(replaced ->> 'new_tid'))));
    END LOOP;
    RETURN run || jsonb_build_object('seen_ids', accounted_ids::text, 'unseen_rows', unseen_rows);
-- The predicate of an index can call a function that needs the application's search_path.
EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN
    RETURN run;
END $$;
