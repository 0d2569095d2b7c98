-- Sessions share the results of muster.read_state (states.sql) through muster.mutation_states.

-- Changes with all that muster.read_state reads: the deployed mutations, the roles, the server's version and each row of the system
-- catalogs that defines an object, unless that is temporary. A failover and ANALYZE keep it.
CREATE OR REPLACE FUNCTION muster.read_schema_version() RETURNS text LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        WITH temporary_tables AS (SELECT oid FROM pg_class WHERE relpersistence = 't'),
        temporary_schemas AS (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_') OR starts_with(nspname, 'pg_toast_temp_'))
        SELECT concat(sum(hashtextextended(row_xid::text, 0)), ' ', hashtextextended(concat(
            version(), current_setting('TimeZone'), ARRAY(SELECT (oid, rolname, rolsuper, rolinherit, rolbypassrls) FROM pg_roles ORDER BY oid)), 0))
        FROM (
            SELECT xmin FROM pg_class WHERE relpersistence <> 't'
            UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0 AND attrelid NOT IN (TABLE temporary_tables)
            UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid NOT IN (TABLE temporary_tables)
            UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid NOT IN (TABLE temporary_tables)
            UNION ALL SELECT xmin FROM pg_index WHERE indrelid NOT IN (TABLE temporary_tables)
            UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typnamespace NOT IN (TABLE temporary_schemas)
            UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384 AND pronamespace NOT IN (TABLE temporary_schemas)
            UNION ALL SELECT xmin FROM pg_namespace WHERE oid NOT IN (TABLE temporary_schemas)
            UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
            UNION ALL SELECT xmin FROM pg_collation WHERE oid >= 16384
            UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
            UNION ALL SELECT xmin FROM pg_enum
            UNION ALL SELECT xmin FROM pg_trigger
            UNION ALL SELECT xmin FROM pg_rewrite
            UNION ALL SELECT xmin FROM pg_policy
            UNION ALL SELECT xmin FROM pg_inherits
            UNION ALL SELECT xmin FROM pg_partitioned_table
            UNION ALL SELECT xmin FROM pg_auth_members
            UNION ALL SELECT xmin FROM muster.mutations) AS objects (row_xid));
END $$;

-- It stores nothing if the row is locked, or the database read-only.
CREATE OR REPLACE FUNCTION muster.store_state(id bigint, version text, new_state jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO muster.mutation_states VALUES (id, current_user, version, new_state, '0')
    ON CONFLICT (mutation_id, role_name) DO UPDATE SET schema_version = version, state = new_state;
    UPDATE muster.mutation_states SET own_xid = xmin WHERE (mutation_id, role_name) = (id, current_user);
EXCEPTION WHEN lock_not_available OR read_only_sql_transaction THEN
    NULL;
END $$;

-- Has the result of muster.read_state. It stores a new one only under the setting muster.stores_states, because a push may change the schema itself.
CREATE OR REPLACE FUNCTION muster.load_state(id bigint) RETURNS jsonb LANGUAGE plpgsql VOLATILE AS $$
DECLARE
    version text;
    state jsonb;
    -- The planner does not evaluate a call with a variable.
    mutations regclass := 'muster.mutations';
BEGIN
    -- An older snapshot does not show the DDL that has discarded the session's state. Beyond about 10,000 columns, reading the
    -- version takes longer than computing the state of a mutation without code.
    IF current_setting('transaction_isolation') <> 'read committed' OR pg_relation_size('pg_catalog.pg_attribute') > 2 * 1024 * 1024 THEN
        RETURN muster.read_state(id);
    END IF;
    version := muster.read_schema_version();
    SELECT stored.state INTO state FROM muster.mutation_states AS stored
    WHERE (mutation_id, role_name, schema_version) = (id, current_user, version) AND xmin = own_xid;
    -- A push would discard its plans for a state with other versions, and get it again.
    IF state ->> 'name_version' = muster.read_name_version((state ->> 'words')::name[], (state -> 'has_application_calls')::boolean)
        AND (NOT state ? 'code_version' OR state ->> 'code_version' = muster.get_code_version())
    THEN
        RETURN state;
    END IF;
    state := muster.read_state(id);
    IF current_setting('muster.stores_states', true) = 'on' AND NOT state ? 'change'
        AND pg_try_advisory_xact_lock('muster.mutation_states'::regclass::oid::integer, 0)
    THEN
        -- This session may have an outdated result of muster.has_cached_hidden_guard.
        IF state ? 'precedes_guards' = muster.has_hidden_guard(mutations) AND version = muster.read_schema_version() THEN
            PERFORM muster.store_state(id, version, state);
        END IF;
    END IF;
    RETURN state;
END $$;
