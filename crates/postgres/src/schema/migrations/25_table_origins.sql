-- The name under which each table was first published, and so has its earlier replica identity in `muster.tables`. The OIDs are those
-- of the table and of its entry in the publication, which a loaded dump does not both repeat for another table.
CREATE TABLE muster.table_origins (
    table_id    oid,
    entry_id    oid,
    schema_name text NOT NULL,
    table_name  text NOT NULL,
    PRIMARY KEY (table_id, entry_id)
);

CREATE FUNCTION muster.record_table_origins() RETURNS void LANGUAGE sql AS $$
    INSERT INTO muster.table_origins
    SELECT root_id, entry.oid, schema_name, table_name FROM muster.table_members
    JOIN pg_publication_rel AS entry ON prrelid = root_id JOIN pg_publication AS p ON p.oid = prpubid
    WHERE pubname = 'muster' AND member_id = root_id AND schema_name <> 'muster'
    ON CONFLICT DO NOTHING
$$;

SELECT muster.record_table_origins();
