-- A write *diverges* if it does not do what its device has predicted: it is rejected, or skips a row (skipped_rows.sql). A device
-- cannot list a dependency on it that runs through code or a constraint, so it sends each write's *basis*. A write is *in doubt*
-- if it was made before the verdict on a diverging one, and one of its guards (guards.sql) can read that one's *scope*. It is then
-- applied only over row versions that its device had seen (seen_versions.sql).
--
-- A basis is a JSON object with:
--   first_index              the first write of the call that has it
--   first_sequence           the first undecided write of their stream, or 0 if an earlier stream had one
--   epoch, lsn               the oldest position from which their arguments may come
--   unshown_guard_indexes    those that call a function, or compare an argument with a value that the device did not show
--   has_unshown_guard        from a node of 0.4.0, whether they all do
--   precedes_unshown_guard   each of them or a later pending write does
--
-- A scope is a JSON object. It is empty for undeclared code, which can write any row, and otherwise has:
--   table_id   a table that the mutation writes
--   table      its name, because a stored scope can outlast the id
--   columns    the columns that it writes, unless that can be any
--   key        if it writes one row, the result of muster.describe_key with the names of the parameters
--   has_code   a trigger or a cascade writes it, which the device does not predict

-- Whether the write with `index` is among the `unshown_guard_indexes` of `basis`.
CREATE OR REPLACE FUNCTION muster.has_unshown_guard(basis jsonb, index integer) RETURNS boolean LANGUAGE sql STABLE
RETURN (basis -> 'unshown_guard_indexes' @> to_jsonb(index) OR basis -> 'has_unshown_guard' = 'true') IS TRUE;

-- Whether a change of the table by `events`, which are bits of pg_trigger.tgtype, can run more than the checks of its keys.
CREATE OR REPLACE FUNCTION muster.has_triggers(table_id oid, events integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    -- pg_partition_tree would lock each partition.
    table_ids oid[] := ARRAY(
        WITH RECURSIVE members (id) AS (SELECT table_id UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id) TABLE members);
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = ANY (table_ids) AND relhasrules) OR EXISTS (
        SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
        WHERE tgrelid = ANY (table_ids) AND tgtype & events <> 0 AND NOT muster.is_checking_trigger(tgisinternal, proname)
          AND pronamespace <> 'muster'::regnamespace);
END $$;

-- The `table` of a statement on one row, and the `parameters` of those columns of its key whose equal values have equal texts.
-- They are numbers unless `parameter_names` is given.
CREATE OR REPLACE FUNCTION muster.describe_key(statement jsonb, parameter_names text[] DEFAULT NULL) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_build_object('table', statement -> 'table', 'parameters', jsonb_object_agg(key, coalesce(parameter_names[value::integer], value)))
        FROM jsonb_each_text(nullif(statement -> 'key', 'null')), LATERAL (
            SELECT FROM pg_attribute LEFT JOIN pg_collation AS c ON c.oid = attcollation
            WHERE attrelid = to_regclass(statement ->> 'table') AND attname = key::name AND collisdeterministic IS NOT FALSE
              AND atttypid = ANY (muster.list_canonical_types()) OFFSET 0) AS attribute
        WHERE statement -> 'has_unknown_targets' = 'false' AND value IS NOT NULL HAVING count(*) > 0);
END $$;

-- The scopes of the statements of `mutation`.
CREATE OR REPLACE FUNCTION muster.list_scopes(mutation record, bindings jsonb[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    statement jsonb;
    binding jsonb;
    target_id oid;
    has_trigger boolean;
    has_cascade boolean;
BEGIN
    FOR statement, binding IN SELECT * FROM ROWS FROM (jsonb_array_elements(mutation.statements), unnest(bindings)) LOOP
        target_id := to_regclass(statement ->> 'table');
        CONTINUE WHEN target_id IS NULL OR statement ->> 'action' IN ('Call', 'Guard');
        has_trigger := EXISTS (
            SELECT FROM muster.list_column_origins(target_id, '*') JOIN pg_trigger ON tgrelid = table_id JOIN pg_proc AS p ON p.oid = tgfoid
            WHERE tgtype & muster.get_events(statement) <> 0 AND NOT tgisinternal AND pronamespace <> 'muster'::regnamespace);
        has_cascade := EXISTS (
            SELECT FROM muster.list_column_origins(target_id, '*') JOIN pg_constraint ON confrelid = table_id
            JOIN pg_attribute ON attrelid = table_id AND attnum = ANY (confkey)
            WHERE CASE WHEN statement ->> 'action' = 'Delete' THEN confdeltype NOT IN ('a', 'r')
                       ELSE confupdtype NOT IN ('a', 'r') AND statement -> 'updated' <> '[]' AND statement -> 'written' ? attname END);
        RETURN QUERY
        SELECT jsonb_strip_nulls(jsonb_build_object(
            'table_id', table_id, 'table', muster.format_relation(table_id), 'has_code', has_trigger OR has_cascade,
            'columns', CASE WHEN statement ->> 'action' = 'Update' AND NOT has_trigger AND NOT has_cascade THEN statement -> 'written' END,
            'key', CASE WHEN NOT has_cascade THEN muster.describe_key(statement, mutation.parameter_names) END))
        FROM (SELECT origin.table_id FROM muster.list_column_origins(target_id, '*') AS origin
              UNION SELECT reached.table_id FROM muster.list_reached_tables(statement, binding) AS reached WHERE has_cascade AND events <> 0) AS tables;
    END LOOP;
END $$;

-- A stored scope for the present tables. A migration, a dump or a key's move can give its name to another one. If that is missing
-- or has members, the scope can be any table. A missing column may have been renamed to any other.
CREATE OR REPLACE FUNCTION muster.resolve_scope(scope jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    names name[];
BEGIN
    IF scope ? 'table_id' AND muster.format_relation((scope ->> 'table_id')::oid) IS DISTINCT FROM scope ->> 'table' THEN
        names := parse_ident(scope ->> 'table');
        scope := scope - '{table_id, file_id}'::text[] || coalesce((
            SELECT jsonb_build_object('table_id', own.oid) FROM pg_class AS own JOIN pg_namespace AS n ON n.oid = relnamespace
            WHERE (nspname, relname) = (names[1], names[2]) AND muster.is_plain_table(own.oid)), '{}');
    END IF;
    IF jsonb_typeof(scope -> 'columns') = 'array' AND EXISTS (
        SELECT FROM jsonb_array_elements_text(scope -> 'columns') AS column_name
        WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = ((scope ->> 'table_id')::oid, column_name::name) OFFSET 0))
    THEN
        RETURN scope - 'columns';
    END IF;
    RETURN scope;
END $$;

-- The time before which a device that showed the position of `basis` had every commit, in Unix microseconds.
CREATE OR REPLACE FUNCTION muster.find_seen_time(basis jsonb) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((
        SELECT muster.get_microseconds(marked_at) FROM muster.position_times
        WHERE epoch = (basis -> 'epoch')::bigint AND lsn <= '0/0'::pg_lsn + (basis -> 'lsn')::numeric ORDER BY lsn DESC LIMIT 1), 0);
END $$;

-- Each call of the rejected and skipping writes whose verdicts the device may not have had when it made a write. `first_sequence`
-- and `seen_at_us` are those of that write's basis. It is inlined.
CREATE OR REPLACE FUNCTION muster.list_diverging_calls(own_subject text, device uuid, stream uuid, first_sequence bigint, seen_at_us bigint)
RETURNS TABLE (stream_id uuid, sequence bigint, code text, mutation text, arguments jsonb) LANGUAGE sql STABLE AS $$
    WITH writes AS NOT MATERIALIZED (
        SELECT subject, device_id, stream_id, sequence, xmin AS row_xid, rejected_at, code, mutation, arguments FROM muster.rejections
        UNION ALL
        SELECT subject, device_id, stream_id, sequence, xmin, recorded_at, 'skipped', effect #>> '{skipped_write,mutation}', effect #> '{skipped_write,arguments}'
        FROM muster.write_effects WHERE effect ? 'skipped_write'),
    -- No push lasts a minute, so only the end of a stream that was in use since then is read.
    ranges (own_stream, start) AS (
        SELECT stream, first_sequence
        UNION ALL
        SELECT stream_id, 1 + (SELECT coalesce(max(old.sequence), 0) FROM muster.rejections AS old
                               WHERE (old.subject, old.device_id, old.stream_id) = (own_subject, device, earlier.stream_id)
                                 AND muster.get_microseconds(rejected_at + interval '1 minute') <= seen_at_us)
        FROM muster.write_streams AS earlier WHERE first_sequence = 0 AND (subject, device_id) = (own_subject, device) AND stream_id <> stream
          AND muster.get_microseconds(updated_at + interval '1 minute') > seen_at_us),
    unknown AS NOT MATERIALIZED (
        SELECT recent.* FROM ranges, LATERAL (
            SELECT * FROM writes WHERE (subject, device_id, stream_id) = (own_subject, device, own_stream) AND sequence >= start
              -- PostgreSQL forgets the commit time of an old row.
              AND (own_stream = stream OR muster.get_microseconds(coalesce(muster.find_commit_time(row_xid), rejected_at + interval '1 minute')) > seen_at_us)
            OFFSET 0) AS recent)
    SELECT stream_id, sequence, code, CASE WHEN call IS NULL THEN mutation ELSE call ->> 'mutation' END, coalesce(call -> 'arguments', arguments)
    FROM (SELECT stream_id, sequence, code, mutation, arguments, jsonb_array_elements(coalesce(
              CASE WHEN mutation = '$transaction' THEN nullif(arguments -> 'calls', 'null') END, '[null]')) AS member FROM unknown) AS calls,
         LATERAL (SELECT nullif(member, 'null')) AS members (call)
$$;

-- A JSON array with each distinct `mutation` and `code` of muster.list_diverging_calls. It stores a long result, so that a backlog
-- whose writes commit alone reads each of its rejections only a few times.
CREATE OR REPLACE FUNCTION muster.summarize_diverging_calls(own_subject text, device uuid, stream uuid, own_first_sequence bigint, own_seen_at_us bigint)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    stored muster.divergence_summaries;
    read_count bigint;
BEGIN
    SELECT * INTO stored FROM muster.divergence_summaries
    WHERE (subject, device_id, stream_id, first_sequence) = (own_subject, device, stream, own_first_sequence) AND seen_at_us IS NOT DISTINCT FROM own_seen_at_us;
    SELECT count(stream_id), coalesce(max(sequence) FILTER (WHERE stream_id = stream), stored.last_sequence, 0), coalesce(jsonb_agg(DISTINCT call), '[]')
    INTO read_count, stored.last_sequence, stored.calls FROM (
        SELECT stream_id, sequence, jsonb_build_object('mutation', mutation, 'code', code)
        FROM muster.list_diverging_calls(own_subject, device, stream, coalesce(stored.last_sequence + 1, own_first_sequence), own_seen_at_us)
        UNION ALL SELECT NULL, NULL, jsonb_array_elements(stored.calls)) AS calls (stream_id, sequence, call);
    IF read_count >= 16 THEN
        INSERT INTO muster.divergence_summaries VALUES (own_subject, device, stream, own_first_sequence, own_seen_at_us, stored.last_sequence, stored.calls)
        ON CONFLICT (subject, device_id) DO UPDATE
        SET stream_id = stream, first_sequence = own_first_sequence, seen_at_us = own_seen_at_us, last_sequence = stored.last_sequence, calls = stored.calls;
    END IF;
    RETURN stored.calls;
END $$;

-- The scopes of the possible skips (skipped_rows.sql) whose verdicts the device may not have had at `basis`, each with `skipped_at_us`.
CREATE OR REPLACE FUNCTION muster.list_possible_skips(basis jsonb, own_subject text, device uuid, stream uuid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_sequence bigint := basis -> 'first_sequence';
BEGIN
    RETURN (
        -- A copy or a rewrite of the table gives the versions from before the skip a later commit time.
        SELECT coalesce(jsonb_agg(resolved || jsonb_build_object('skipped_at_us', CASE
                   WHEN (resolved ->> 'file_id')::oid = pg_relation_filenode((resolved ->> 'table_id')::oid) THEN muster.get_microseconds(started_at)
                   ELSE muster.get_empty_basis() END)), '[]')
        FROM muster.possible_skips, muster.resolve_scope(scope) AS resolved
        WHERE (subject, device_id) = (own_subject, device) AND CASE WHEN stream_id = stream THEN sequence >= first_sequence WHEN first_sequence = 0
            THEN muster.get_microseconds(coalesce(muster.find_commit_time(xmin), started_at + interval '1 minute')) > muster.find_seen_time(basis) END);
END $$;

-- The scopes that can put a write with `basis` in doubt, each with the `mutation` and the `code` of muster.list_diverging_calls, or
-- as muster.possible_skips has it. A rejection names its mutation, so each version counts. Without one, it can have written any row.
CREATE OR REPLACE FUNCTION muster.list_divergences(basis jsonb, own_subject text, device uuid, stream uuid) RETURNS jsonb
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
    first_sequence bigint := basis -> 'first_sequence';
    seen_at_us bigint := CASE WHEN first_sequence = 0 THEN muster.find_seen_time(basis) END;
    diverged record;
    diverged_code text;
    known_scopes jsonb;
    divergences jsonb := muster.list_possible_skips(basis, own_subject, device, stream);
BEGIN
    FOR diverged IN
        SELECT mutation, array_agg(code) AS codes
        FROM jsonb_to_recordset(muster.summarize_diverging_calls(own_subject, device, stream, first_sequence, seen_at_us)) AS calls (mutation text, code text)
        GROUP BY mutation
    LOOP
        SELECT scopes INTO known_scopes FROM muster.rejected_scopes
        WHERE (subject, device_id, mutation, stream_id) = (own_subject, device, diverged.mutation, stream) AND sequence >= first_sequence;
        known_scopes := coalesce(known_scopes, muster.find_scopes(diverged.mutation));
        FOREACH diverged_code IN ARRAY diverged.codes LOOP
            divergences := divergences || muster.describe_divergences(known_scopes, diverged.mutation, diverged_code);
        END LOOP;
    END LOOP;
    RETURN divergences;
END $$;

-- The elements of muster.list_divergences for the `scopes` of a rejected write.
CREATE OR REPLACE FUNCTION muster.describe_divergences(scopes jsonb, mutation text, code text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    divergences jsonb := '[]';
BEGIN
    FOR index IN 0 .. jsonb_array_length(scopes) - 1 LOOP
        divergences := divergences || (muster.resolve_scope(scopes -> index) || jsonb_build_object('mutation', mutation, 'code', code));
    END LOOP;
    RETURN divergences;
END $$;

-- Records the `scopes` of a rejected write, beside those of the mutation's other versions that `first_sequence` still concerns.
CREATE OR REPLACE FUNCTION muster.record_rejected_scopes(rejected muster.rejected_scopes, first_sequence bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO muster.rejected_scopes AS old SELECT rejected.*
    ON CONFLICT (subject, device_id, mutation) DO UPDATE SET stream_id = excluded.stream_id, sequence = excluded.sequence, scopes = CASE
        WHEN old.scopes @> excluded.scopes AND excluded.scopes @> old.scopes
             OR first_sequence > 0 AND (old.stream_id <> excluded.stream_id OR old.sequence < first_sequence) THEN excluded.scopes
        ELSE (SELECT jsonb_agg(DISTINCT value) FROM jsonb_array_elements(old.scopes || excluded.scopes)) END;
END $$;

-- The scopes of all versions of a mutation that can run.
CREATE OR REPLACE FUNCTION muster.find_scopes(mutation_name text) RETURNS jsonb LANGUAGE plpgsql SET plan_cache_mode = auto SET enable_seqscan = on AS $$
DECLARE
    state jsonb;
    scopes jsonb;
BEGIN
    FOR state IN SELECT muster.get_state(id) FROM muster.mutations WHERE name = mutation_name LOOP
        IF state #>> '{change,code}' = '55P03' THEN
            RAISE lock_not_available USING MESSAGE = 'a table of an earlier write is locked', CONSTRAINT = 'muster_wait';
        ELSIF state ? 'scopes' THEN
            scopes := coalesce(scopes, '[]') || (state -> 'scopes');
        END IF;
    END LOOP;
    RETURN coalesce(scopes, '[{}]');
END $$;

-- The pairs of a guard of the mutation with `state` and one of `divergences` that it can read, or NULL. Each has:
--   table_id      the table in which an unseen version rejects the write, or 0 for any
--   is_change     only one that the write changes does
--   skipped_at_us when the write began, if the divergence is one of muster.possible_skips
--   guard_key, key, mutation, code   the keys of both, if they can show that the rows differ
CREATE OR REPLACE FUNCTION muster.match_guards(state jsonb, divergences jsonb, has_unshown_guard boolean) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(DISTINCT jsonb_build_object(
                'table_id', CASE kind WHEN 'constraint' THEN 0 ELSE coalesce(guard.table_id, scope.table_id, 0) END,
                'is_change', is_target IS TRUE OR kind = 'code' AND code IS NULL, 'skipped_at_us', skipped_at_us)
            || CASE WHEN guard.key -> 'table' = scope.key -> 'table'
                    THEN jsonb_build_object('guard_key', guard.key -> 'parameters', 'key', scope.key -> 'parameters', 'mutation', mutation, 'code', code)
                    ELSE '{}' END)
        FROM jsonb_to_recordset(state -> 'guards') AS guard (
                 kind text, table_id oid, column_name text, key jsonb, codes text[], is_target boolean, is_version boolean),
             jsonb_to_recordset(divergences) AS scope (
                 table_id oid, columns jsonb, key jsonb, has_code boolean, mutation text, code text, functions jsonb, skipped_at_us bigint)
        WHERE CASE WHEN scope.table_id IS NULL THEN codes IS NULL
                   ELSE (guard.table_id = scope.table_id) IS NOT FALSE AND (columns ? column_name) IS NOT FALSE AND (code = ANY (codes)) IS NOT FALSE END
          AND CASE
              WHEN code IS NOT NULL THEN kind <> 'condition' OR code = 'skipped' OR has_unshown_guard AND has_code IS NOT FALSE
              WHEN kind = 'condition' THEN CASE WHEN functions IS NULL THEN is_version ELSE has_unshown_guard AND (is_version OR guard.key IS NOT NULL) END
              -- The same code can make the change that it has skipped.
              WHEN kind = 'code' THEN state -> 'undeclared_code' @> functions
                  AND NOT state -> 'scopes' @> jsonb_build_array(jsonb_build_object('table_id', scope.table_id)) END);
END $$;

-- The doubt of a write with the `matches` of muster.match_guards, or NULL. It has the `read_ids` and the `change_ids` of the tables
-- in which it may not read or change an unseen version, and `is_possible` with the last `skipped_at_us` if no divergence is certain.
CREATE OR REPLACE FUNCTION muster.find_doubt(matches jsonb, write_arguments text[], basis jsonb, own_subject text, device uuid, stream uuid)
RETURNS jsonb LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
    first_sequence bigint := basis -> 'first_sequence';
    seen_at_us bigint := CASE WHEN first_sequence = 0 THEN muster.find_seen_time(basis) END;
    match record;
    column_names text[];
    names text[];
    texts text[];
    read_ids oid[] := '{}';
    change_ids oid[] := '{}';
    is_possible boolean := true;
    last_skip_us bigint;
BEGIN
    FOR match IN
        SELECT * FROM jsonb_to_recordset(matches) AS pairs (
            table_id oid, is_change boolean, skipped_at_us bigint, guard_key jsonb, key jsonb, mutation text, code text)
        ORDER BY key IS NOT NULL
    LOOP
        IF match.key IS NOT NULL THEN
            CONTINUE WHEN NOT is_possible AND read_ids && ARRAY[0, match.table_id];
            SELECT array_agg(match.key ->> key), array_agg(write_arguments[value::integer]) INTO names, texts FROM jsonb_each_text(match.guard_key);
            -- The keys' further columns could only show more differences.
            CONTINUE WHEN NOT EXISTS (
                SELECT FROM muster.list_diverging_calls(own_subject, device, stream, first_sequence, seen_at_us)
                WHERE (mutation, code) = (match.mutation, match.code) AND (
                    arguments ->> names[1] <> texts[1] OR arguments ->> names[2] <> texts[2] OR arguments ->> names[3] <> texts[3]) IS NOT TRUE);
        END IF;
        change_ids := change_ids || match.table_id;
        read_ids := CASE WHEN match.is_change THEN read_ids ELSE read_ids || match.table_id END;
        is_possible := is_possible AND match.skipped_at_us IS NOT NULL;
        last_skip_us := greatest(last_skip_us, match.skipped_at_us);
    END LOOP;
    RETURN CASE WHEN change_ids <> '{}' THEN jsonb_build_object(
        'read_ids', read_ids::text, 'change_ids', change_ids::text, 'is_possible', is_possible, 'skipped_at_us', CASE WHEN is_possible THEN last_skip_us END) END;
END $$;

-- Whether `doubt` forbids an unseen version of the table that the write has read, and perhaps changed.
CREATE OR REPLACE FUNCTION muster.is_in_scope(doubt jsonb, table_id oid, is_changed boolean) RETURNS boolean LANGUAGE sql STABLE
RETURN (doubt ->> CASE WHEN is_changed THEN 'change_ids' ELSE 'read_ids' END)::oid[] && ARRAY[0, table_id];

CREATE OR REPLACE FUNCTION muster.reject_dependent_write(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'an earlier write was rejected or may have skipped a row, and this one may read or change a row of % that the device had not seen',
        table_id USING ERRCODE = 'MU004';
END $$;
