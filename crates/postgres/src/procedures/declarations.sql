-- What `muster restore` does for generated keys: it advances the sequences past the keys of the lost rows,
-- and records the rows that have had their keys since the backup.

-- The highest magnitude of an integer column's values, or NULL for another type.
CREATE OR REPLACE FUNCTION muster.get_integer_limit(key pg_attribute) RETURNS numeric LANGUAGE sql STABLE AS $$
    SELECT CASE id WHEN 21 THEN 32767 WHEN 23 THEN 2147483647 WHEN 20 THEN 9223372036854775807 WHEN 1700 THEN
        CASE WHEN modifier < 4 THEN 1e19 ELSE 10::numeric ^ (((modifier - 4) >> 16) - ((modifier - 4) & 1023)) - 1 END END
    FROM jsonb_to_record(muster.describe_type(key.atttypid, key.atttypmod)) AS own (id bigint, modifier integer)
$$;

-- Whether a constraint, a partition or a computed column may have no room for a higher value of `key`, in its table,
-- its partitions or the tables that reference it.
CREATE OR REPLACE FUNCTION muster.is_bounded_key(key pg_attribute) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        WITH RECURSIVE holders (table_id, name) AS (
            SELECT key.attrelid, key.attname
            UNION SELECT other.* FROM holders, LATERAL (
                SELECT inhrelid, name FROM pg_inherits WHERE inhparent = table_id
                UNION ALL SELECT conrelid, other.attname FROM pg_constraint
                JOIN pg_attribute AS own ON (own.attrelid, own.attname) = (confrelid, name)
                JOIN pg_attribute AS other ON (other.attrelid, other.attnum) = (conrelid, conkey[array_position(confkey, own.attnum)])
                WHERE confrelid = table_id) AS other)
        SELECT FROM holders JOIN pg_attribute AS own ON (attrelid, attname) = (table_id, name) WHERE EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = table_id AND contype = 'c' AND own.attnum = ANY (conkey)
            AND (name = key.attname OR cardinality(conkey) = 1)
            UNION ALL SELECT FROM pg_constraint WHERE conrelid = 0 AND contypid = own.atttypid AND contype = 'c'
            UNION ALL SELECT FROM pg_partitioned_table WHERE partrelid = table_id AND partstrat <> 'h' AND (own.attnum = ANY (partattrs)
                OR partexprs::text ~ format(':varattno %s ', own.attnum)))
    ) OR EXISTS (
        SELECT FROM pg_attribute AS other JOIN pg_type AS t ON t.oid = atttypid
        WHERE attrelid = key.attrelid AND attnum > 0 AND typcategory IN ('N', 'S') AND muster.find_base_column(other) = key.attname);
END $$;

-- The sequences whose values are keys: those of a unique integer column, and those that nothing in the database
-- uses, from which another program takes its keys. A computed key, as from `lpad`, may have no room for a higher value.
CREATE OR REPLACE FUNCTION muster.list_key_sequences()
RETURNS TABLE (sequence_id oid, table_ids oid[], column_names name[], value_limits bigint[])
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    -- Code that computes a sequence's name may use any.
    WITH named (ids) AS MATERIALIZED (
        SELECT CASE WHEN bool_or(code ~* '\mnextval\s*\((?![\s(]*''[^'']*''(\s*::\w+|\))*\s*\))') THEN ARRAY(SELECT seqrelid FROM pg_sequence)
               ELSE muster.list_named_relations(string_agg(code, E'\n'), '{S}') END FROM (
            SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace
            UNION SELECT typdefault FROM pg_type
            UNION SELECT code FROM pg_attrdef, pg_get_expr(adbin, adrelid) AS code WHERE code !~ '^nextval\(''([^'']|'''')+''::regclass\)$'
            UNION SELECT own ->> 'sql' FROM muster.mutations, jsonb_array_elements(statements) AS own
        ) AS sources (code) WHERE code ~* '\mnextval\M'),
    uses (sequence_id, table_id, column_number, is_direct) AS (
        SELECT objid, refobjid, refobjsubid, true FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i' AND refobjsubid > 0
        UNION ALL
        SELECT objid, refobjid, refobjsubid, true FROM pg_depend JOIN pg_sequence ON seqrelid = objid
        WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'a' AND objid <> ALL ((TABLE named)::oid[])
        UNION
        SELECT refobjid, adrelid, adnum, pg_get_expr(adbin, 0) ~ '^nextval\(''([^'']|'''')+''::regclass\)$'
        FROM pg_attrdef AS own JOIN pg_depend ON (classid, objid) = ('pg_attrdef'::regclass, own.oid)
        JOIN pg_sequence ON (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)),
    columns AS MATERIALIZED (
        SELECT uses.*, attname, muster.get_integer_limit(own) AS value_limit,
               EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisunique AND attnum = ANY (indkey)) AS is_key,
               muster.is_bounded_key(own) AS is_bounded,
               (SELECT min(muster.get_integer_limit(other)) FROM pg_constraint JOIN pg_attribute AS other
                ON (other.attrelid, other.attnum) = (conrelid, conkey[array_position(confkey, own.attnum)])
                WHERE confrelid = table_id) AS reference_limit
        FROM uses JOIN pg_attribute AS own ON (attrelid, attnum) = (table_id, column_number)),
    -- Any primary key without a default may be the one that a program fills.
    unfilled (value_limits, is_bounded) AS MATERIALIZED (
        SELECT array_agg(DISTINCT muster.get_integer_limit(own)), bool_or(muster.is_bounded_key(own))
        FROM pg_constraint JOIN pg_attribute AS own ON attrelid = conrelid AND conkey = ARRAY[attnum]
        WHERE contype = 'p' AND conrelid >= 16384 AND NOT atthasdef AND attidentity = ''
          AND connamespace <> 'muster'::regnamespace AND muster.get_integer_limit(own) IS NOT NULL)
    SELECT seqrelid, coalesce(array_agg(table_id) FILTER (WHERE is_key), '{}'), coalesce(array_agg(attname) FILTER (WHERE is_key), '{}'),
           ARRAY(SELECT least(own, 9223372036854775807)::bigint FROM unnest(CASE count(table_id) WHEN 0 THEN (SELECT value_limits FROM unfilled)
                 ELSE array_agg(value_limit) || array_agg(reference_limit) END) AS own)
    FROM pg_sequence JOIN pg_class AS c ON c.oid = seqrelid LEFT JOIN columns ON sequence_id = seqrelid
    WHERE NOT seqcycle AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'e'))
    GROUP BY seqrelid
    HAVING CASE count(table_id) WHEN 0 THEN seqrelid <> ALL ((TABLE named)::oid[]) AND (SELECT is_bounded FROM unfilled) IS NOT TRUE
           ELSE bool_or(is_key) AND bool_and(is_direct AND NOT is_bounded AND value_limit IS NOT NULL) END
    ORDER BY 1
$$;

-- An estimate of the most values that a sequence has issued since the backup: 100,000, and 100 per second for up
-- to 7 days. So a second restore of one backup also skips the values that followed the first.
CREATE OR REPLACE FUNCTION muster.estimate_lost_key_count() RETURNS bigint LANGUAGE sql AS $$
    SELECT 100000 + greatest(0, least(7 * 86400 * 100, (muster.get_microseconds(clock_timestamp()) - least(
        (SELECT muster.get_microseconds(max(marked_at)) FROM muster.clock_marks
         WHERE NOT is_start AND (marked_at < pg_postmaster_start_time() OR NOT xmin = own_xid)),
        (SELECT muster.get_microseconds(min(marked_at)) FROM muster.clock_marks JOIN muster.detected_restores USING (epoch)
         WHERE NOT is_start AND NOT muster.is_restore_declared(known_at_us)))) / 10000))
$$;

-- Advances a row of muster.list_key_sequences by `key_count` values, but by at most a tenth of those before the next
-- limit or existing key. Programs may hold a key in 32 bits or in a double. Returns the number of skipped values,
-- or NULL without the privileges.
CREATE OR REPLACE FUNCTION muster.advance_sequence(
    sequence_id oid, table_ids oid[], column_names name[], value_limits bigint[], key_count bigint)
RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    options pg_sequence := (SELECT own FROM pg_sequence AS own WHERE seqrelid = sequence_id);
    direction numeric := sign(options.seqincrement::numeric);
    issued_key numeric;
    next_key numeric;
    distance numeric;
BEGIN
    EXECUTE format('SELECT last_value::numeric - (NOT is_called)::integer * $1 FROM %s', sequence_id::regclass)
    INTO issued_key USING options.seqincrement;
    SELECT min(own - direction * issued_key) INTO distance
    FROM unnest(value_limits::numeric[] || ARRAY[2147483647, 9007199254740991,
                                                 direction * CASE direction WHEN 1 THEN options.seqmax ELSE options.seqmin END]) AS own
    WHERE own >= direction * issued_key;
    -- Another shard's range may begin at any multiple of a million, unless the sequence states its own end.
    IF EXISTS (SELECT FROM muster.shard_keys) AND (CASE direction WHEN 1 THEN options.seqmax IN (2147483647, 9223372036854775807)
                                                   ELSE options.seqmin + 1 IN (-2147483647, -9223372036854775807) END)
    THEN
        distance := least(distance, 1000000 - abs(issued_key) % 1000000);
    END IF;
    FOR index IN 1 .. cardinality(table_ids) LOOP
        EXECUTE format(CASE direction WHEN 1 THEN 'SELECT min(%2$I) FROM %1$s WHERE %2$I > %3$s'
                       ELSE 'SELECT max(%2$I) FROM %1$s WHERE %2$I < %3$s' END,
                       table_ids[index]::regclass, column_names[index],
                       -- The statement's snapshot has no row with a later value of the sequence.
                       format('(SELECT coalesce(pg_sequence_last_value(%s), %s))', sequence_id, issued_key)) INTO next_key;
        distance := least(distance, abs(next_key - issued_key));
    END LOOP;
    key_count := least(key_count, div(distance, 10 * direction * options.seqincrement));
    -- Neither call waits for a writer. Other sessions could overtake a short step, which setval would then undo.
    IF key_count < 100000 THEN
        PERFORM count(nextval(sequence_id)) FROM generate_series(1, key_count);
    ELSE
        PERFORM setval(sequence_id, nextval(sequence_id) + (key_count - 1) * options.seqincrement);
    END IF;
    RETURN key_count;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $$;

-- A key that is not simply a sequence's value has no mark, so only its row's version shows that the backup had it.
-- This keeps that proof through later updates, for each table's 10,000 newest rows.
CREATE OR REPLACE FUNCTION muster.record_backup_keys() RETURNS void LANGUAGE plpgsql SET row_security = off SET jit = off AS $$
DECLARE
    key record;
BEGIN
    FOR key IN
        SELECT table_id::regclass, key_column
        FROM (SELECT DISTINCT table_id, key_column FROM muster.mutations, muster.list_key_arguments(id)) AS own,
             muster.list_generated_keys(table_id) WHERE column_name = key_column AND NOT is_direct
    LOOP
        BEGIN
            INSERT INTO muster.replayed_keys
            SELECT unnest(key_ids), existed_at_us FROM (
                SELECT array_agg(key_id) AS key_ids, row_xid, table_id FROM muster.list_key_rows(key.table_id, key.key_column, format(
                    'ctid = ANY (ARRAY(SELECT ctid FROM %s ORDER BY age(xmin), %I DESC LIMIT 10000))', key.table_id, key.key_column))
                GROUP BY row_xid, table_id) AS versions, muster.find_version_time(row_xid, table_id) AS existed_at_us
            WHERE existed_at_us IS NOT NULL ON CONFLICT DO NOTHING;
        EXCEPTION WHEN insufficient_privilege OR lock_not_available OR deadlock_detected THEN
            NULL;  -- Its keys stay in doubt after an update.
        END;
    END LOOP;
END $$;

-- What another shard needs for the keys of rows that move there: the rows of muster.moved_epochs and of
-- muster.replayed_keys for the restores of the last 30 days.
CREATE OR REPLACE FUNCTION muster.export_doubtful_keys() RETURNS jsonb LANGUAGE sql AS $$
    WITH epochs AS (
        SELECT epoch, muster.get_microseconds(marked_at) AS known_at_us, (
            SELECT coalesce(jsonb_object_agg(name, ARRAY[coalesce((
                SELECT last_value::numeric + 1 FROM muster.sequence_marks AS own WHERE sequence_name = name AND own.marked_at <= mark.marked_at
                ORDER BY own.marked_at DESC LIMIT 1), seqmin), coalesce(pg_sequence_last_value(seqrelid), seqmin::numeric - 1)]), '{}')
            FROM pg_sequence JOIN pg_class ON oid = seqrelid, muster.format_relation(seqrelid) AS name
            WHERE seqincrement > 0 AND relpersistence = 'p' AND has_sequence_privilege(seqrelid, 'SELECT, USAGE')
              AND relnamespace IN (SELECT to_regnamespace(quote_ident(schema_name)) FROM muster.tables)) AS key_ranges
        FROM muster.clock_marks AS mark
        WHERE NOT is_start AND EXISTS (SELECT FROM muster.restores WHERE declared_at > greatest(marked_at, now() - interval '30 days'))
          AND epoch NOT IN (SELECT epoch FROM muster.epochs WHERE started_at = pg_postmaster_start_time()
                            AND 'muster.epochs'::regclass = ANY (object_ids))
        UNION ALL TABLE muster.moved_epochs)
    SELECT jsonb_build_object('epochs', ARRAY(SELECT own FROM epochs AS own),
                              'keys', ARRAY(SELECT own FROM muster.replayed_keys AS own WHERE EXISTS (TABLE epochs)))
$$;

CREATE OR REPLACE FUNCTION muster.import_doubtful_keys(content jsonb) RETURNS void LANGUAGE sql AS $$
    INSERT INTO muster.moved_epochs SELECT * FROM jsonb_populate_recordset(NULL::muster.moved_epochs, content -> 'epochs')
    WHERE epoch NOT IN (SELECT epoch FROM muster.clock_marks)
    ON CONFLICT (epoch) DO UPDATE SET key_ranges = greatest(moved_epochs.key_ranges, excluded.key_ranges);
    INSERT INTO muster.replayed_keys SELECT * FROM jsonb_populate_recordset(NULL::muster.replayed_keys, content -> 'keys')
    ON CONFLICT DO NOTHING;
$$;
