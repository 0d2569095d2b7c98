-- The state of a push's session, which the application's code reads and can change.

-- Lets the application's SQL read the claims, in both forms that PostgREST has had, or clears them.
CREATE OR REPLACE FUNCTION muster.set_claims(claims text, is_cleared boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unused text := set_config('request.jwt.claims', claims, true);
BEGIN
    -- PostgreSQL cannot convert this escape to text. The names of settings ignore letter case.
    IF claims LIKE '{%' AND strpos(claims, '\u0000') = 0 THEN
        PERFORM set_config('request.jwt.claim.' || key, CASE WHEN is_cleared THEN '' ELSE value END, true)
        FROM (SELECT * FROM json_each_text(claims::json) ORDER BY key COLLATE "C" OFFSET 0) AS own
        WHERE key ~ '^[A-Za-z_][A-Za-z0-9_]*$';
    END IF;
END $$;

-- Discards what an exclusive mutation can keep in its session, apart from locks. DISCARD ALL would also discard the
-- node's prepared statements and all plans.
CREATE OR REPLACE FUNCTION muster.discard_session_objects() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement_name text;
BEGIN
    UNLISTEN *;
    DISCARD TEMP;
    DISCARD SEQUENCES;
    FOR statement_name IN SELECT name FROM pg_prepared_statements WHERE from_sql AND NOT starts_with(name, 'muster_columns_') LOOP
        EXECUTE format('DEALLOCATE %I', statement_name);
    END LOOP;
END $$;

-- The same with the locks, for a session whose transaction has ended.
CREATE OR REPLACE FUNCTION muster.release_session_state() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_unlock_all(), muster.discard_session_objects();
END $$;

-- Undoes what the application's code has done to the session. Its advisory locks stay, because they may protect uncommitted rows.
-- `settings` is a JSON object with those of the node, which the setting muster.session_settings also gets.
CREATE OR REPLACE FUNCTION muster.reset_session(settings text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unused pg_catalog.text;
BEGIN
    SET SESSION AUTHORIZATION DEFAULT;
    RESET ROLE;
    RESET ALL;
    SET search_path = pg_catalog, pg_temp;
    PERFORM set_config(key, value, false) FROM json_each_text(settings::json);
    EXECUTE 'CLOSE ALL';
    unused := concat(set_config('muster.session_settings', settings, false), muster.discard_session_objects());
END $$;

-- The node calls this after each push that can have run the application's code. A committed transaction that has run none since
-- its own reset has set muster.is_reset.
CREATE OR REPLACE FUNCTION muster.clean_session(settings text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unused pg_catalog.text := pg_catalog.pg_advisory_unlock_all();
BEGIN
    IF pg_catalog.current_setting('muster.is_reset', true) OPERATOR(pg_catalog.=) 'on' THEN
        RESET muster.is_reset;
    ELSE
        unused := muster.reset_session(settings);
    END IF;
END $$;

-- The value of row_security for a write that runs the application's code. With `off`, a policy on this role is an error and never
-- filters rows. But that also fails the owner of a function or a view, so it is `on` if no policy can filter this role's rows.
CREATE OR REPLACE FUNCTION muster.choose_row_security() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE
        WHEN (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user) THEN 'on'
        WHEN EXISTS (SELECT FROM pg_class WHERE CASE WHEN relrowsecurity THEN row_security_active(oid) AND (
            has_any_column_privilege(oid, 'SELECT, INSERT, UPDATE') OR has_table_privilege(oid, 'DELETE')) END) THEN 'off'
        ELSE 'on' END;
END $$;
