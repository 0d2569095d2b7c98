CREATE SCHEMA IF NOT EXISTS muster;

CREATE TABLE muster.migrations (
    version    integer PRIMARY KEY,
    applied_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE muster.catalogs (
    id          bytea PRIMARY KEY,
    deployment  bigint NOT NULL UNIQUE,  -- the highest is the newest catalog
    deployed_at timestamptz NOT NULL,
    content     text NOT NULL
);

CREATE TABLE muster.mutations (
    id              bigint PRIMARY KEY,
    name            text NOT NULL,
    parameter_names text[] NOT NULL,
    call_sql        text NOT NULL  -- this mutation's branch of muster.run_mutation
);

CREATE TABLE muster.write_streams (
    subject    text COLLATE "C" NOT NULL,
    device_id  uuid NOT NULL,
    stream_id  uuid NOT NULL,
    sequence   bigint NOT NULL,
    updated_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (subject, device_id, stream_id)
) WITH (fillfactor = 80);

CREATE TABLE muster.rejections (
    subject     text COLLATE "C" NOT NULL,
    device_id   uuid NOT NULL,
    stream_id   uuid NOT NULL,
    sequence    bigint NOT NULL,
    code        text NOT NULL,
    reason      text NOT NULL,
    mutation    text,
    arguments   jsonb,
    rejected_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (subject, device_id, stream_id, sequence)
);

-- Epochs ----------------------------------------------------------------------------------------

-- Crash recovery and promotion empty an unlogged table, a clean restart changes the start time, and
-- a restored dump or a copied database has other OIDs. So each of them begins a new epoch.
CREATE UNLOGGED TABLE muster.epochs (
    started_at timestamptz,
    object_ids oid[],  -- of the database and of this table
    epoch      bigint NOT NULL,
    start_lsn  pg_lsn NOT NULL DEFAULT pg_current_wal_lsn(),
    PRIMARY KEY (started_at, object_ids)
);

CREATE FUNCTION muster.get_epoch() RETURNS bigint LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ids oid[] := (SELECT ARRAY[oid, 'muster.epochs'::regclass::oid]
                  FROM pg_database WHERE datname = current_database());
BEGIN
    INSERT INTO muster.epochs (started_at, object_ids, epoch)
    VALUES (pg_postmaster_start_time(), ids,
            ('x' || left(md5(gen_random_uuid()::text), 13))::bit(52)::bigint)
    ON CONFLICT DO NOTHING;
    RETURN (SELECT epoch FROM muster.epochs
            WHERE started_at = pg_postmaster_start_time() AND object_ids = ids);
END $$;


-- Changes without row events --------------------------------------------------------------------

-- The tables that queries read. A node discards its views of a table whenever its row changes.
CREATE TABLE muster.tables (
    schema_name text COLLATE "C" NOT NULL,
    table_name  text COLLATE "C" NOT NULL,
    version     text NOT NULL DEFAULT '',  -- changes with the storage, the columns and the keys
    problem     text,                      -- why the change stream does not cover the table
    unique_keys jsonb,                     -- the column names of each unique index
    nullable_columns text[],
    nondeterministic_columns text[],       -- their collation's equality is not bytewise
    previous_identity text,                -- the REPLICA IDENTITY clause that removal restores
    PRIMARY KEY (schema_name, table_name)
);

-- Each table with its partitions. pg_partition_tree would lock them.
CREATE VIEW muster.table_members AS
WITH RECURSIVE members AS (
    SELECT t.schema_name, t.table_name, c.oid AS root_id, c.oid AS member_id
    FROM muster.tables AS t
    JOIN pg_namespace AS n ON n.nspname = t.schema_name::name
    JOIN pg_class AS c ON c.relnamespace = n.oid AND c.relname = t.table_name::name
    UNION ALL
    SELECT schema_name, table_name, root_id, inhrelid
    FROM members JOIN pg_inherits ON inhparent = member_id
)
SELECT * FROM members;

CREATE VIEW muster.table_states AS
SELECT t.schema_name, t.table_name,
    encode(sha256(convert_to(concat(storage.version, columns.version, keys.unique_keys), 'UTF8')),
           'hex') AS version,
    keys.unique_keys, columns.nullable_columns, columns.nondeterministic_columns,
    CASE
        WHEN root.oid IS NULL THEN 'it does not exist'
        WHEN NOT storage.is_logged THEN 'it or a partition is not an ordinary logged table'
        WHEN storage.has_inheritance THEN 'it has inheritance children; use partitions instead'
        WHEN root.relrowsecurity THEN 'it has row-level security'
        WHEN columns.has_virtual THEN 'it has a virtual generated column; make it STORED'
        WHEN root.relispartition AND EXISTS (
            SELECT FROM muster.table_members WHERE member_id = root.oid AND root_id <> root.oid)
            THEN 'a query also reads its partitioned parent; read only the parent'
        WHEN NOT storage.has_full_identity
            THEN 'it or a partition lacks REPLICA IDENTITY FULL; run muster deploy'
        WHEN publication.oid IS NULL THEN 'it is not wholly in publication muster; run muster deploy'
    END AS problem
FROM muster.tables AS t
LEFT JOIN (
    SELECT schema_name, table_name, root_id,
        string_agg(concat_ws(' ', c.oid, c.relfilenode, inheritance.inhdetachpending), ','
                   ORDER BY c.oid) AS version,
        bool_and(c.relkind IN ('r', 'p') AND c.relpersistence = 'p') AS is_logged,
        bool_or(c.oid <> root_id AND NOT c.relispartition) AS has_inheritance,
        bool_and(c.relreplident = 'f') AS has_full_identity
    FROM muster.table_members
    JOIN pg_class AS c ON c.oid = member_id
    LEFT JOIN pg_inherits AS inheritance ON inhrelid = c.oid AND inhseqno = 1
    GROUP BY schema_name, table_name, root_id
) AS storage USING (schema_name, table_name)
LEFT JOIN pg_class AS root ON root.oid = storage.root_id
LEFT JOIN LATERAL (
    SELECT string_agg(concat_ws(' ', attnum, attname, atttypid, atttypmod, attcollation, attnotnull,
            -- An enum may be inside any number of domains and arrays. Lower OIDs are built in.
            (WITH RECURSIVE types (id) AS (
                 SELECT atttypid WHERE atttypid >= 16384
                 UNION SELECT greatest(typelem, typbasetype) FROM types JOIN pg_type ON oid = id)
             SELECT array_agg(enumlabel ORDER BY enumsortorder)
             FROM types JOIN pg_enum ON enumtypid = id)), ',' ORDER BY attnum) AS version,
        array_agg(attname::text) FILTER (WHERE NOT attnotnull) AS nullable_columns,
        array_agg(attname::text) FILTER (WHERE NOT collisdeterministic) AS nondeterministic_columns,
        bool_or(attgenerated = 'v') AS has_virtual
    FROM pg_attribute LEFT JOIN pg_collation ON pg_collation.oid = attcollation
    WHERE attrelid = root.oid AND attnum > 0 AND NOT attisdropped
) AS columns ON true
LEFT JOIN LATERAL (
    SELECT jsonb_agg(DISTINCT (
        SELECT jsonb_agg(attname ORDER BY attnum) FROM pg_attribute
        WHERE attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1]))) AS unique_keys
    FROM pg_index
    WHERE indrelid = root.oid AND indisunique AND indimmediate AND indisvalid
      AND indpred IS NULL AND indexprs IS NULL
) AS keys ON true
LEFT JOIN LATERAL (
    SELECT r.oid FROM pg_publication AS p JOIN pg_publication_rel AS r ON r.prpubid = p.oid
    WHERE p.pubname = 'muster' AND r.prrelid = root.oid AND r.prqual IS NULL AND r.prattrs IS NULL
      AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate AND p.pubviaroot
) AS publication ON true;

-- Runs in the transaction of each DDL statement where the event trigger exists, and once a second
-- from each node for the changes that no trigger sees. It reports by a logical message, which the
-- stream carries whatever has happened to the publication.
CREATE FUNCTION muster.record_table_states() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    content bytea;
BEGIN
    FOR content IN
        UPDATE muster.tables AS t
        SET version = s.version, problem = s.problem, unique_keys = s.unique_keys,
            nullable_columns = s.nullable_columns,
            nondeterministic_columns = s.nondeterministic_columns
        FROM muster.table_states AS s
        WHERE (t.schema_name, t.table_name) = (s.schema_name, s.table_name)
          AND (t.version, t.problem) IS DISTINCT FROM (s.version, s.problem)
        RETURNING convert_to(t.schema_name, 'UTF8') || decode('00', 'hex')
                  || convert_to(t.table_name, 'UTF8')
    LOOP
        PERFORM pg_logical_emit_message(true, 'muster_invalidation_1', content);
    END LOOP;
END $$;

-- Why a plan cannot read a table: '' if it can, and NULL if the table is not deployed. The plan
-- reads `read_columns`, and was compiled when the others were NOT NULL or contained a unique key.
CREATE FUNCTION muster.find_table_problem(
    plan_schema text, plan_table text, read_columns text[], non_null_columns text[],
    key_columns text[], join_columns text[])
RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT coalesce(problem, (
            SELECT format('%s is no longer unique', array_to_string(names, ', '))
            FROM (VALUES (key_columns), (join_columns)) AS required (names)
            WHERE NOT EXISTS (SELECT FROM jsonb_array_elements(unique_keys) AS unique_key
                              WHERE unique_key <@ to_jsonb(names))
            UNION ALL SELECT format('column %s can now be NULL', name)
            FROM unnest(nullable_columns) AS name WHERE name = ANY (non_null_columns)
            UNION ALL SELECT format('column %s now has a nondeterministic collation', name)
            FROM unnest(nondeterministic_columns) AS name WHERE name = ANY (read_columns)
            LIMIT 1) || ', which the query was not compiled for', '')
        FROM muster.tables WHERE schema_name = plan_schema AND table_name = plan_table);
END $$;

-- The stream omits the truncation of a single partition.
CREATE FUNCTION muster.handle_truncation() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM muster.record_table_states();
    RETURN NULL;
END $$;

-- A partition inherits neither the replica identity nor statement triggers.
CREATE FUNCTION muster.prepare_partitions() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    partition_id regclass;
BEGIN
    FOR partition_id IN
        SELECT DISTINCT c.oid FROM muster.table_members JOIN pg_class AS c ON c.oid = member_id
        WHERE c.oid <> root_id AND c.relispartition AND c.relkind IN ('r', 'p')
          AND (c.relreplident <> 'f' OR NOT EXISTS (
              SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'muster_truncation'))
    LOOP
        EXECUTE format('CREATE OR REPLACE TRIGGER muster_truncation AFTER TRUNCATE ON %s
                        EXECUTE FUNCTION muster.handle_truncation()', partition_id);
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', partition_id);
    END LOOP;
END $$;

CREATE FUNCTION muster.handle_ddl() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The statements of prepare_partitions fire this trigger again.
    IF current_setting('muster.is_handling_ddl', true) = 'on' THEN
        RETURN;
    END IF;
    PERFORM set_config('muster.is_handling_ddl', 'on', true);
    PERFORM muster.prepare_partitions();
    PERFORM muster.record_table_states();
    PERFORM set_config('muster.is_handling_ddl', 'off', true);
END $$;

-- Deployment ------------------------------------------------------------------------------------

-- Adds a table to the publication with REPLICA IDENTITY FULL, and fails if the change stream still
-- would not carry all its rows.
CREATE PROCEDURE muster.publish_table(new_schema text, new_table text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    id regclass := to_regclass(format('%I.%I', new_schema, new_table));
    cause text;
BEGIN
    INSERT INTO muster.tables (schema_name, table_name, previous_identity)
    VALUES (new_schema, new_table, (
        SELECT CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' ELSE coalesce(
            (SELECT 'USING INDEX ' || quote_ident(relname)
             FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
             WHERE indrelid = id AND indisreplident), 'DEFAULT') END
        FROM pg_class WHERE oid = id))
    ON CONFLICT DO NOTHING;

    IF EXISTS (SELECT FROM muster.table_states WHERE problem LIKE '%run muster deploy'
               AND (schema_name, table_name) = (new_schema, new_table)) THEN
        -- The exclusive locks wait for every transaction that has written to the table.
        EXECUTE format('LOCK %1$s; ALTER TABLE %1$s REPLICA IDENTITY FULL', id);
        IF EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication AS p ON p.oid = prpubid
                   WHERE pubname = 'muster' AND prrelid = id) THEN
            EXECUTE format('ALTER PUBLICATION muster DROP TABLE ONLY %s', id);
        END IF;
        EXECUTE format('ALTER PUBLICATION muster ADD TABLE ONLY %s', id);
        -- PostgreSQL accepts an identity that another publication does not cover, and from then on
        -- refuses every UPDATE and DELETE. EXPLAIN runs that check and nothing else.
        BEGIN
            EXECUTE format('EXPLAIN DELETE FROM %s', id);
            EXECUTE format('EXPLAIN UPDATE %s SET %I = DEFAULT', id, (
                SELECT min(attname::text) FROM pg_attribute
                WHERE attrelid = id AND attnum > 0 AND NOT attisdropped));
        EXCEPTION WHEN invalid_column_reference THEN
            cause := 'it needs REPLICA IDENTITY FULL, and could then not be updated because another '
                     'publication omits some of its columns; publish all of them there';
        END;
    END IF;
    PERFORM muster.prepare_partitions();
    PERFORM muster.record_table_states();

    SELECT coalesce(problem, cause) INTO cause
    FROM muster.tables WHERE (schema_name, table_name) = (new_schema, new_table);
    IF cause IS NOT NULL THEN
        RAISE 'table %.% cannot be replicated: %', new_schema, new_table, cause;
    END IF;
END $$;
