"""The edit after a rejected one overwrites no other writer, although its trigger accepts a stale version without an error.

`same_row` publishes into columns of the draft's row that the statement does not assign. `conflict_marker` appends a stale edit with its
revision, so the text differs in every trial. `history` only inserts rows, and its revision 1 has only one lower value.
Control: the trigger raises an error for a stale revision.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

# By table: the trigger's timing, the SQL of the published revision and text, and how the trigger publishes.
FORMS = {
    "same_row": ("BEFORE", "SELECT revision, published FROM same_row", "IF is_valid THEN NEW.published := NEW.body; NEW.revision := OLD.revision + 1; END IF"),
    "conflict_marker": ("AFTER", "SELECT revision, body FROM pages", """UPDATE pages SET revision = revision + 1,
        body = CASE WHEN is_valid THEN NEW.body ELSE concat(body, ' / edit of revision ', NEW.base_revision, ': ', NEW.body) END"""),
    "history": ("AFTER", "SELECT count(*) OVER (), body FROM edits WHERE is_accepted ORDER BY id DESC LIMIT 1",
                "INSERT INTO edits (body, is_accepted) VALUES (NEW.body, is_valid)"),
}
SCHEMA = """
CREATE TABLE pages (id int PRIMARY KEY, revision int NOT NULL, body text); INSERT INTO pages VALUES (1, 0);
CREATE TABLE edits (id serial PRIMARY KEY, body text, is_accepted boolean);
"""
FORM_SQL = """
CREATE TABLE {table} (id int PRIMARY KEY, owner_id int NOT NULL, base_revision int, body text CHECK (body <> ''), revision int DEFAULT 0, published text);
INSERT INTO {table} VALUES (1, 1);
CREATE FUNCTION publish_{table}() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE is_valid boolean := NEW.base_revision = coalesce((SELECT number FROM ({0}) AS own (number)), 0);
BEGIN {guard} {1}; RETURN NEW; END $$;
CREATE TRIGGER publish {timing} UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION publish_{table}();
"""
QUERIES = {"drafts": "SELECT id FROM same_row WHERE owner_id = :auth_owner_id"}
MUTATIONS = {table: f"UPDATE {table} SET body = :body, base_revision = :seen {OWN_ROW}" for table in FORMS}


def check(cluster, has_trigger):
    guard = "" if has_trigger else "IF NOT is_valid THEN RAISE 'conflict'; END IF;"
    cluster.start(SCHEMA + "".join(FORM_SQL.format(*sqls, table=table, timing=timing, guard=guard) for table, (timing, *sqls) in FORMS.items()),
                  QUERIES, MUTATIONS)
    device = cluster.open_device("drafts")
    device.set_online(False)
    for table in FORMS:
        cluster.run_sql(f"UPDATE {table} SET body = 'office', base_revision = 0")
        device.run_mutation(table, id=1, seen=0, body="")
        device.run_mutation(table, id=1, seen=1, body="device")
    device.set_online(True)
    wait_for_verdicts(device)
    tables = [table for table, (_, sql, _) in FORMS.items() if "office" not in cluster.run_sql(sql)]
    require_promise(not tables, f"the office's text is overwritten in {tables}")


run_reproducer(check)
