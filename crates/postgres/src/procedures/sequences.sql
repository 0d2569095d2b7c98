-- `muster restore` advances the sequences of keys past the keys of the lost rows.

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
        SELECT FROM pg_attribute AS other JOIN pg_type AS t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = key.attrelid AND attnum > 0 AND attnum <> key.attnum AND typcategory IN ('N', 'S') AND (
            attgenerated <> '' AND adbin::text ~ format(':varattno %s ', key.attnum)
            -- A trigger may compute another key from it.
            OR attnum = ANY (ARRAY(SELECT unnest(numbers) FROM muster.list_unique_indexes(attrelid) AS numbers))
               AND NOT muster.is_reference(other)
               AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = attrelid AND tgtype & 4 = 4 AND NOT tgisinternal)));
END $$;

-- The sequences that fill or belong to a unique integer column, and whose every column has room for a higher value.
CREATE OR REPLACE FUNCTION muster.list_key_sequences()
RETURNS TABLE (sequence_id oid, table_ids oid[], column_names name[], value_limits bigint[])
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    WITH columns AS MATERIALIZED (
        SELECT uses.*, attname, muster.get_integer_limit(key) AS value_limit,
               EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisunique AND attnum = ANY (indkey)) AS is_key,
               muster.is_bounded_key(key) AS is_bounded,
               (SELECT min(muster.get_integer_limit(other)) FROM pg_constraint JOIN pg_attribute AS other
                ON (other.attrelid, other.attnum) = (conrelid, conkey[array_position(confkey, key.attnum)])
                WHERE confrelid = table_id) AS reference_limit
        FROM muster.list_sequence_uses() AS uses JOIN pg_attribute AS key ON (attrelid, attnum) = (table_id, column_number))
    SELECT seqrelid, array_agg(table_id) FILTER (WHERE is_key), array_agg(attname) FILTER (WHERE is_key),
           ARRAY(SELECT least(value, 9223372036854775807)::bigint FROM unnest(array_agg(value_limit) || array_agg(reference_limit)) AS value)
    FROM pg_sequence JOIN pg_class AS c ON c.oid = seqrelid JOIN columns ON sequence_id = seqrelid
    WHERE NOT seqcycle AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'e'))
    GROUP BY seqrelid HAVING bool_or(is_key) AND bool_and(is_direct AND NOT is_bounded AND value_limit IS NOT NULL)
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
    skipped_count bigint;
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
    skipped_count := least(key_count, div(distance, 10 * direction * options.seqincrement));
    -- Neither call waits for a writer. Other sessions could overtake a short step, which setval would then undo.
    IF skipped_count < 100000 THEN
        PERFORM count(nextval(sequence_id)) FROM generate_series(1, skipped_count);
    ELSE
        PERFORM setval(sequence_id, nextval(sequence_id) + (skipped_count - 1) * options.seqincrement);
    END IF;
    IF skipped_count = key_count THEN
        INSERT INTO muster.advanced_sequences VALUES (sequence_id, pg_sequence_last_value(sequence_id), muster.get_microseconds(now()))
        ON CONFLICT (id) DO UPDATE SET last_value = excluded.last_value, advanced_at_us = excluded.advanced_at_us;
    END IF;
    RETURN skipped_count;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $$;
