-- A write whose claims have changed is applied only if it has the same effect under both sets of claims. Its trials
-- show that, so it does not matter which code reads which claim. An *effect* here is a JSON object with the written
-- values by statement or table, and by column.

-- Whether any code of the application, or `statements`, could read a setting. If not, a write whose claims have
-- changed runs without any, so code that this misses never gets those of another token.
CREATE OR REPLACE FUNCTION muster.has_setting_readers(statements jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    reader_ids oid[] := ARRAY(SELECT oid FROM pg_proc WHERE proname = 'current_setting');
BEGIN
    RETURN statements @? '$[*].names.calls ? (@ == "current_setting")' OR EXISTS (
        SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace
        AND (prosrc ILIKE '%current\_setting%' OR prosrc ILIKE '%request.jwt%')
    ) OR EXISTS (
        SELECT FROM (
            SELECT concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace
            UNION ALL SELECT adbin::text FROM pg_attrdef
            UNION ALL SELECT conbin::text FROM pg_constraint WHERE contype = 'c'
            UNION ALL SELECT typdefaultbin::text FROM pg_type WHERE oid >= 16384 AND typtype = 'd'
            UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy
            UNION ALL SELECT tgqual::text FROM pg_trigger WHERE tgqual IS NOT NULL
            UNION ALL SELECT concat(ev_qual, ev_action) FROM pg_rewrite JOIN pg_class AS c ON c.oid = ev_class
                      WHERE c.oid >= 16384 AND relnamespace <> 'muster'::regnamespace OFFSET 0
        ) AS trees (tree), unnest(reader_ids) AS reader_id WHERE strpos(tree, ':funcid ' || reader_id || ' ') > 0);
END $$;

-- The rows of `table_id` that this transaction has written, of which there are at most `row_count`. No index leads to
-- them, so this searches from the table's end, where new rows mostly are. NULL if it has given up, or may not read them.
CREATE OR REPLACE FUNCTION muster.find_written_rows(table_id regclass, row_count bigint) RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET timezone = 'UTC' AS $$
DECLARE
    end_page bigint := pg_relation_size(table_id) / current_setting('block_size')::integer;
    written_rows jsonb := '[]';
    found_rows jsonb;
BEGIN
    PERFORM muster.check_node_role();
    FOR exponent IN 0 .. 9 LOOP
        -- A visible row whose transaction is still running is this transaction's.
        EXECUTE format(
            'SELECT coalesce(jsonb_agg(to_jsonb(written.*)), ''[]'') FROM ONLY %s AS written WHERE ctid >= $1 AND ctid < $2
             AND CASE WHEN age(xmin) BETWEEN -1000000 AND 0 THEN pg_xact_status(($3 - age(xmin))::text::xid8) = ''in progress'' END', table_id)
        INTO found_rows USING format('(%s,0)', greatest(end_page - (1 << exponent), 0))::tid, format('(%s,0)', end_page)::tid,
            pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid);
        written_rows := written_rows || found_rows;
        end_page := end_page - (1 << exponent);
        IF end_page <= 0 OR jsonb_array_length(written_rows) >= row_count THEN
            RETURN written_rows;
        END IF;
    END LOOP;
    RETURN NULL;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $$;

-- The effect of functions, triggers and cascades since `old_counts`, which muster.count_session_changes has returned.
-- It has `is_unknown` if they have deleted a row, or if a written one was not found.
CREATE OR REPLACE FUNCTION muster.read_indirect_effect(statements jsonb, old_counts jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    effect jsonb := CASE WHEN current_setting('track_counts')::boolean THEN '{}' ELSE '{"is_unknown": true}' END;
    changed record;
    written_rows jsonb;
BEGIN
    FOR changed IN
        WITH counts AS (SELECT *, coalesce(pg_partition_root(id), id) AS root_id FROM muster.list_new_changes(old_counts)),
        direct AS (
            SELECT to_regclass(statement ->> 'table') AS root_id, statement ->> 'action' = 'Delete' AS is_deletion,
                   (current_setting('muster.effects')::jsonb -> ('row count ' || number))::bigint AS row_count
            FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (statement, number))
        SELECT id, written,
               sum(written) OVER tables > (SELECT coalesce(sum(row_count), 0) FROM direct WHERE direct.root_id = counts.root_id AND NOT is_deletion) AS has_writes,
               sum(deleted) OVER tables > (SELECT coalesce(sum(row_count), 0) FROM direct WHERE direct.root_id = counts.root_id AND is_deletion) AS has_deletions
        FROM counts WINDOW tables AS (PARTITION BY root_id)
    LOOP
        written_rows := CASE WHEN changed.has_writes THEN muster.find_written_rows(changed.id, changed.written) ELSE '[]' END;
        IF changed.has_deletions OR written_rows IS NULL THEN
            RETURN '{"is_unknown": true}';
        END IF;
        effect := effect || muster.group_by_column('table ' || changed.id, written_rows);
    END LOOP;
    RETURN effect;
END $$;

-- The effect that the mutation would have, or NULL if it would fail. `claims` is what its SQL reads, and NULL if no
-- claim that SQL can read has changed. The device no longer has its recorded claims, so nothing of a trial is reported.
CREATE OR REPLACE FUNCTION muster.run_claims_trial(mutation_id bigint, arguments text[], keys jsonb, claims text)
RETURNS jsonb LANGUAGE plpgsql SET extra_float_digits = 1 AS $$
DECLARE
    mutation muster.mutations := (SELECT deployed FROM muster.mutations AS deployed WHERE id = mutation_id);
    old_counts jsonb := CASE WHEN claims IS NOT NULL THEN muster.count_session_changes() END;
    node_role text := current_setting('role');
    target record;
    content jsonb;
    effect jsonb;
    complete_effect jsonb;
BEGIN
    IF claims IS NOT NULL THEN
        PERFORM muster.set_claims(current_setting('request.jwt.claims', true), true);
        PERFORM muster.set_claims(claims, false);
    END IF;
    IF muster.run_mutation_dynamically(mutation_id, arguments, true, NULL) IS NULL THEN
        SET CONSTRAINTS ALL IMMEDIATE;
        PERFORM set_config('role', node_role, true);
        effect := current_setting('muster.effects');
        FOR target IN SELECT value, ordinality FROM jsonb_array_elements(muster.list_targets(mutation_id, keys)) WITH ORDINALITY LOOP
            EXECUTE format('SELECT jsonb_agg(target.*) FROM %s AS target WHERE %s',
                           (target.value ->> 'table')::regclass, muster.format_condition(target.value -> 'key')) INTO content;
            effect := effect || muster.group_by_column('target ' || target.ordinality, content);
        END LOOP;
        complete_effect := effect || CASE WHEN claims IS NULL THEN '{}' ELSE muster.read_indirect_effect(mutation.statements, old_counts) END;
    END IF;
    RAISE USING ERRCODE = 'MU000';
EXCEPTION
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN complete_effect;
END $$;

-- Whether `value` could have come from the same sequences and clocks as `earlier` and `later`: it has the same form, each
-- of its numbers and times lies between theirs, and only a uuid that differs in those two is free.
CREATE OR REPLACE FUNCTION muster.is_between_values(earlier jsonb, value jsonb, later jsonb) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    pattern CONSTANT text := '([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})|(\d{4}-\d\d-\d\d[T ][\d:.]+)|(\d+(?:\.\d+)?)';
    form text := regexp_replace(value::text, pattern, '0', 'g');
BEGIN
    RETURN (form = regexp_replace(earlier::text, pattern, '0', 'g') AND form = regexp_replace(later::text, pattern, '0', 'g') AND NOT EXISTS (
        SELECT FROM ROWS FROM (regexp_matches(earlier::text, pattern, 'g'), regexp_matches(value::text, pattern, 'g'),
                               regexp_matches(later::text, pattern, 'g')) AS parts (low, middle, high)
        WHERE (middle = low OR middle[1] IS NOT NULL AND low[1] <> high[1]
               OR middle[2] COLLATE "C" BETWEEN low[2] AND high[2]
               OR middle[3]::numeric BETWEEN SYMMETRIC low[3]::numeric AND high[3]::numeric) IS NOT TRUE)) IS TRUE;
END $$;

-- Compares the mutation's effect under the claims that `checks` records with that under the token's. The result is `same`,
-- `different`, or `fails` if it fails under both. It leaves the token's claims unset if no code can read them.
CREATE OR REPLACE FUNCTION muster.compare_claims(mutation_id bigint, arguments text[], checks jsonb) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    mutation muster.mutations := (SELECT deployed FROM muster.mutations AS deployed WHERE id = mutation_id);
    recorded_arguments text[] := arguments;
    recorded_claims text := checks ->> 'recorded_claims';
    claims text := current_setting('request.jwt.claims', true);
    earlier jsonb;
    effect jsonb;
    later jsonb;
BEGIN
    -- A mutation that can share its transaction reads no setting.
    IF recorded_claims IS NULL OR muster.get_cached_state(mutation_id) -> 'is_exclusive' = 'false' THEN
        SELECT NULL, NULL INTO recorded_claims, claims;
    ELSIF NOT muster.has_setting_readers(mutation.statements) THEN
        PERFORM muster.set_claims(claims, true), set_config('request.jwt.claims', '', true);
        SELECT NULL, NULL INTO recorded_claims, claims;
    ELSIF checks ? 'lacks_claim_proof' THEN
        RAISE 'the claims have changed since the write was made, and no node has seen the earlier ones' USING ERRCODE = 'MU002';
    END IF;
    IF checks ? 'recorded_arguments' THEN
        recorded_arguments := ARRAY(SELECT jsonb_array_elements_text(checks -> 'recorded_arguments'));
    ELSIF recorded_claims IS NULL THEN
        RETURN 'same';
    END IF;
    earlier := muster.run_claims_trial(mutation_id, recorded_arguments, checks -> 'keys', recorded_claims);
    effect := muster.run_claims_trial(mutation_id, arguments, checks -> 'keys', claims);
    IF earlier IS NULL OR effect IS NULL THEN
        RETURN CASE WHEN coalesce(earlier, effect) IS NULL THEN 'fails' ELSE 'different' END;
    ELSIF (earlier || effect) ? 'is_unknown' THEN
        RAISE 'the claims have changed since the write was made, and the rows that its functions or triggers change cannot be compared'
        USING ERRCODE = 'MU002';
    ELSIF earlier = effect THEN
        RETURN 'same';
    END IF;
    later := muster.run_claims_trial(mutation_id, recorded_arguments, checks -> 'keys', recorded_claims);
    RETURN CASE WHEN later IS NOT NULL AND NOT EXISTS (
        SELECT FROM unnest(muster.list_differences(earlier, effect)) AS name
        WHERE NOT muster.is_between_values(earlier -> name, effect -> name, later -> name)
          -- A random default cannot have a claim if only the statements' parameters have changed.
          AND NOT (claims IS NULL AND earlier -> name <> later -> name AND NOT EXISTS (
              SELECT FROM jsonb_array_elements(mutation.statements) AS statement
              WHERE statement -> 'assigned' ? regexp_replace(name, '^\w+ \d+ ', ''))))
    THEN 'same' ELSE 'different' END;
END $$;

-- Has the result of muster.run_mutation, or raises MU002.
CREATE OR REPLACE FUNCTION muster.run_with_changed_claims(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    comparison text := muster.compare_claims(mutation_id, arguments[argument_offset + 1:], checks);
    -- If the write fails, its own error decides between a wait and a rejection.
    no_row_reason text := muster.run_new_mutation(
        mutation_id, arguments, argument_offset, checks - '{recorded_arguments, recorded_claims}'::text[], device);
BEGIN
    IF comparison = 'same' OR comparison = 'fails' AND no_row_reason IS NOT NULL AND NOT checks ? 'recorded_arguments' THEN
        RETURN no_row_reason;
    END IF;
    RAISE 'the claims have changed since the write was made, and it would not have the same effect' USING ERRCODE = 'MU002';
END $$;
