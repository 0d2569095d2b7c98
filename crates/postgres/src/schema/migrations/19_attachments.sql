-- The default store of attachments. Unlike a snapshot of a set, a file cannot be rebuilt, so these tables are logged.
CREATE TABLE muster.attachments (
    hash         text COLLATE "C" PRIMARY KEY,
    size         bigint,      -- NULL until the last chunk has arrived
    unused_since timestamptz  -- when no row was found to name the file, or when its upload last started
);

CREATE TABLE muster.attachment_chunks (
    hash    text COLLATE "C" REFERENCES muster.attachments ON DELETE CASCADE,
    index   integer,
    content bytea NOT NULL,
    PRIMARY KEY (hash, index)
);
ALTER TABLE muster.attachment_chunks ALTER content SET STORAGE EXTERNAL;

-- Where the search for orphans continues in each part of the storage. The node that advances `due_at` runs it.
CREATE TABLE muster.attachment_sweeps (
    area      text PRIMARY KEY,
    last_name text NOT NULL DEFAULT '',
    due_at    timestamptz NOT NULL
);

-- For the application's own programs. It is NULL for a file that is not uploaded yet.
CREATE FUNCTION muster.read_attachment(hash text) RETURNS bytea LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp AS $$
    SELECT string_agg(content, '' ORDER BY index)
    FROM muster.attachments AS own JOIN muster.attachment_chunks USING (hash)
    WHERE own.hash = $1 AND size IS NOT NULL
$$;

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT, INSERT, UPDATE, DELETE ON muster.attachments, muster.attachment_chunks,
            muster.attachment_sweeps TO %s', node_role);
    END LOOP;
END $$;
