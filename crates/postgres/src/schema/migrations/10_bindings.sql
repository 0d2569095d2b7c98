-- What the names of each mutation meant at its deployment. muster.bind_mutations fills both columns.
ALTER TABLE muster.mutations ADD search_path text, ADD bindings jsonb;
-- Why a name may have had another meaning at a deployment that recorded none.
ALTER TABLE muster.mutations ADD capture text;

-- The rows for which the device predicted the write, if the guard of a later write may read them.
ALTER TABLE muster.rejections ADD shown_rows jsonb;

-- The push functions are created again after the migrations.
DO $$
DECLARE
    routine text;
BEGIN
    FOR routine IN
        SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = 'muster'::regnamespace AND proname = ANY (
            '{has_current_types, are_argument_types_current, describe_error, is_raised, has_caused_violation, has_failing_default}')
    LOOP
        EXECUTE format('DROP FUNCTION IF EXISTS %s CASCADE', routine);
    END LOOP;
END $$;

-- What the schema was like when a mutation was first deployed, to tell its own errors from later changes.
CREATE TABLE muster.schema_records (hash bytea PRIMARY KEY, content jsonb NOT NULL);
ALTER TABLE muster.mutations ADD schema_hash bytea;

-- The claims with which each device has connected, without those that differ in every token. They
-- prove the claims that a device has recorded with a write.
CREATE TABLE muster.claim_sets (
    subject      text COLLATE "C" NOT NULL,
    device_id    uuid NOT NULL,
    hash         bytea NOT NULL,
    claims       text NOT NULL,
    presented_at timestamptz NOT NULL DEFAULT now(),
    -- The device's claims before these, and by stream id its last write when it first presented these.
    previous_claims text,
    last_sequences  jsonb,
    PRIMARY KEY (subject, device_id, hash)
);

-- Has a row if devices could connect before claims were recorded.
CREATE TABLE muster.claim_set_gaps (ended_at timestamptz PRIMARY KEY);
INSERT INTO muster.claim_set_gaps SELECT now() WHERE EXISTS (SELECT FROM muster.catalogs);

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
        EXECUTE format('GRANT SELECT ON muster.schema_records, muster.claim_set_gaps TO %1$s;
                        GRANT SELECT, INSERT, DELETE ON muster.claim_sets TO %1$s', node_role);
    END LOOP;
END $$;

-- Replica identities ------------------------------------------------------------------------------

-- By qualified name, the REPLICA IDENTITY clause of the table and of each partition before its first deployment.
ALTER TABLE muster.tables ADD previous_identities jsonb;

CREATE OR REPLACE FUNCTION muster.register_table(new_schema text, new_table text) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    id regclass := to_regclass(format('%I.%I', new_schema, new_table));
    state record;
BEGIN
    WITH RECURSIVE members (member_id) AS (
        SELECT id::oid UNION ALL SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = member_id)
    INSERT INTO muster.tables (schema_name, table_name, previous_identity, previous_identities)
    SELECT new_schema, new_table, min(identity) FILTER (WHERE oid = id),
           jsonb_object_agg(format('%s.%I', relnamespace::regnamespace, relname), identity)
    FROM members JOIN pg_class ON oid = member_id, LATERAL (
        SELECT CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' ELSE coalesce(
            (SELECT 'USING INDEX ' || quote_ident(relname)
             FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
             WHERE indrelid = member_id AND indisreplident), 'DEFAULT') END) AS own (identity)
    ON CONFLICT DO NOTHING;
    SELECT problem, member_ids INTO state
    FROM muster.table_states WHERE (schema_name, table_name) = (new_schema, new_table);
    IF state.problem NOT LIKE '%run muster deploy' THEN
        RAISE 'table %.% cannot be replicated: %', new_schema, new_table, state.problem;
    END IF;
    RETURN CASE WHEN state.problem IS NULL THEN '{}' ELSE state.member_ids END;
END $$;

-- A partition that was attached later gets the identity of its table.
CREATE OR REPLACE VIEW muster.identity_restorations AS
SELECT schema_name, table_name, relowner AS owner_id,
    format('ALTER TABLE %s REPLICA IDENTITY %s', member_id::regclass, coalesce(
        CASE identity WHEN 'NOTHING' THEN identity END,
        (SELECT identity FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
         WHERE indrelid = member_id AND identity = 'USING INDEX ' || quote_ident(i.relname)),
        'DEFAULT')) COLLATE "default" AS statement
FROM muster.table_members JOIN muster.tables USING (schema_name, table_name)
JOIN pg_class AS c ON c.oid = member_id,
coalesce(previous_identities ->> format('%s.%I', relnamespace::regnamespace, relname), previous_identity) AS identity
WHERE relreplident = 'f' AND identity <> 'FULL' AND schema_name <> 'muster';
