"""P4, MU1: a trigger's statement gets the plan that it has in psql, so a backlog does not scan a table for each write.

The trigger counts the documents under a folder with `path LIKE NEW.path || '/%'`, which can use the index only if PostgreSQL
plans it with its value. With 2 million documents, 470 of 500 writes are pending after 30 s.

Control: the trigger's function has `SET plan_cache_mode = auto`, which is PostgreSQL's default.
"""

from database_support import require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE documents (id int PRIMARY KEY, path text NOT NULL);
INSERT INTO documents SELECT n, '/folder' || n / 10 || '/file' || n FROM generate_series(1, 20000) n;
CREATE INDEX ON documents (path text_pattern_ops);
CREATE TABLE shares (id int PRIMARY KEY, owner_id int NOT NULL, path text NOT NULL, document_count int, scanned_row_count bigint);
CREATE FUNCTION count_documents() RETURNS trigger LANGUAGE plpgsql {setting} AS $$
DECLARE
    old_count bigint := pg_stat_get_xact_tuples_returned('documents'::regclass);
BEGIN
    SELECT count(id) INTO NEW.document_count FROM documents WHERE path LIKE NEW.path || '/%';
    NEW.scanned_row_count := pg_stat_get_xact_tuples_returned('documents'::regclass) - old_count;
    RETURN NEW;
END $$;
CREATE TRIGGER count_documents BEFORE INSERT ON shares FOR EACH ROW EXECUTE FUNCTION count_documents();
VACUUM ANALYZE;
INSERT INTO shares VALUES (0, 2, '/folder7');
"""
QUERIES = {"shares": "SELECT id, document_count FROM shares WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"share_folder": "INSERT INTO shares (id, owner_id, path) VALUES (:id, :auth_owner_id, :path)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(setting="" if has_trigger else "SET plan_cache_mode = auto"), QUERIES, MUTATIONS)
    device = cluster.open_device("shares")
    device.run_mutation("share_folder", id=1, path="/folder7")
    require_verdicts(device)
    expected, actual = cluster.run_sql("SELECT scanned_row_count FROM shares ORDER BY id").split()
    require_promise(actual == expected, f"the write's trigger scans {actual} rows, and in psql {expected}")


run_reproducer(check)
