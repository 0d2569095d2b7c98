-- Lets the nodes of version 0.1.0 that are running continue on the migrated schema. It precedes
-- publication.sql, and finish.sql removes all of it.

-- Their fetches call this in place of muster.get_table_facts.
CREATE OR REPLACE FUNCTION muster.find_table_problem(
    plan_schema text, plan_table text, read_columns text[], non_null_columns text[],
    key_columns text[], join_columns text[])
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    state text := muster.get_table_facts(plan_schema, plan_table, NULL);
    facts jsonb := nullif(state, 'unrecorded');
BEGIN
    IF state = 'unrecorded' THEN
        RAISE serialization_failure USING MESSAGE = 'the state of the table is not recorded yet';
    END IF;
    RETURN coalesce(facts ->> 'problem', (
        SELECT 'it has row-level security' WHERE facts -> 'has_row_security' = 'true'
        UNION ALL SELECT format('%s is no longer unique', array_to_string(names, ', '))
        FROM (VALUES (key_columns), (join_columns)) AS required (names)
        WHERE facts IS NOT NULL AND NOT EXISTS (
            SELECT FROM jsonb_array_elements(facts -> 'unique_keys') AS own WHERE own <@ to_jsonb(names))
        UNION ALL SELECT format('column %s can now be NULL', name)
        FROM unnest(non_null_columns) AS name WHERE facts -> 'columns' -> name -> 'is_nullable' = 'true'
        UNION ALL SELECT format('column %s now has a nondeterministic collation', name)
        FROM unnest(read_columns) AS name WHERE facts -> 'columns' -> name -> 'is_deterministic' = 'false'
        LIMIT 1) || ', which the query was not compiled for', CASE WHEN facts IS NOT NULL THEN '' END);
END $$;

-- Their pushes have no replays, checks, dependencies or claims.
CREATE PROCEDURE muster.push(
    text[], uuid[], uuid[], uuid[], bigint[], bigint[], integer[], integer[], bigint[], bigint[],
    integer[], integer[], text[], text[], text[], bigint[], integer,
    OUT statuses text[], OUT sequences bigint[])
LANGUAGE plpgsql AS $$
BEGIN
    SELECT * INTO statuses, sequences FROM muster.apply_pushes(
        $1, $2, $3, $4, $5, $6, $7, '{}', $8, $9, $10, $11, $12, $14, $15, '{}', $13, '{}', '{}', '{}',
        ARRAY(SELECT DISTINCT id FROM unnest($10, $14) AS call (id, code) WHERE id IS NOT NULL AND code IS NULL),
        $16, $17, array_fill('{}'::text, ARRAY[cardinality($1)]));
    statuses := statuses[:cardinality($1)];
    COMMIT;
END $$;

-- They would ignore the parts of a new plan that they do not know, such as its hashed keys.
CREATE FUNCTION muster.refuse_new_definitions() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    names text;
BEGIN
    SELECT string_agg(definition ->> 'name', ', ') INTO names
    FROM unnest(ARRAY['queries', 'mutations']) AS kind, json_array_elements(NEW.content::json -> kind) AS definition
    WHERE definition ->> 'id' NOT IN (
        SELECT own ->> 'id' FROM muster.catalogs, json_array_elements(content::json -> kind) AS own);
    IF names IS NOT NULL THEN
        RAISE 'nodes of version 0.1.0 are running, and would misread the new or changed definitions %; '
              'replace those nodes first, and then deploy again', names;
    END IF;
    RETURN NEW;
END $$;

CREATE TRIGGER refuse_new_definitions BEFORE INSERT ON muster.catalogs
FOR EACH ROW EXECUTE FUNCTION muster.refuse_new_definitions();
