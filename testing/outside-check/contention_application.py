"""The application of the contention load. Each edit appends the body that it replaces to `history`, so the writers need no common lock."""

from harness import OWN_ROW

OWNER_IDS = (1, 2)
REPLACEMENT = "body = :body, history = history || ' ' || body"
GUARDED_UPDATE = f"SET {REPLACEMENT}, revision = revision + 1 {OWN_ROW} AND revision = :seen"
# By table. In each, something else compares the revision.
EDIT_STATEMENTS = {
    "by_statement": f"UPDATE by_statement {GUARDED_UPDATE}",
    "by_policy": f"-- policies of: member\nUPDATE by_policy SET {REPLACEMENT}, revision = revision + 1 WHERE id = :id AND revision = :seen",
    "by_trigger": f"UPDATE by_trigger SET {REPLACEMENT}, revision = :seen {OWN_ROW}",
    "by_function": "SELECT edit_by_function(:auth_owner_id, :id, :seen, :body)",
    "by_procedure": "CALL edit_by_procedure(:auth_owner_id, :id, :seen, :body)",
    "by_unique_key": "INSERT INTO revisions (id, seen, owner_id) VALUES (:id, :seen, :auth_owner_id);\n"
                     f"UPDATE by_unique_key SET {REPLACEMENT}, revision = :seen + 1 {OWN_ROW}",
    "by_check": f"UPDATE by_check SET {REPLACEMENT}, previous_revision = revision, revision = :seen + 1 {OWN_ROW}",
    # The view's join locks no row, so the first statement does.
    "by_view": f"""UPDATE by_view SET previous_revision = revision {OWN_ROW};
        INSERT INTO requests (body, id, seen, owner_id) VALUES (:body, :id, :seen, :auth_owner_id);
        UPDATE by_view SET {REPLACEMENT}, revision = revision + 1 {OWN_ROW}
        AND EXISTS (SELECT 1 FROM valid_requests WHERE valid_requests.body = :body AND valid_requests.owner_id = :auth_owner_id)""",
}
# A device of 0.3.0 is protected only from a guard in the mutation's own statement.
LAST_RELEASE_TABLES = ("by_statement", "by_policy")
# An edit of `logs` has no guard, and is always applied.
TEXT_TABLES = (*EDIT_STATEMENTS, "logs")
MUTATIONS = {
    **{f"edit_{table}": sql for table, sql in EDIT_STATEMENTS.items()},
    "edit_logs": f"-- after restore: apply\nUPDATE logs SET {REPLACEMENT} {OWN_ROW}",
    "create_comment": "INSERT INTO comments (owner_id, body) VALUES (:auth_owner_id, :body)",
}
QUERIES = {
    **{table: f"SELECT id, revision, body, history FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id" for table in TEXT_TABLES},
    "by_policy": "-- policies of: member\nSELECT id, revision, body, history FROM by_policy ORDER BY id",
    "comments": "SELECT id, body FROM comments WHERE owner_id = :auth_owner_id ORDER BY id",
}
ROUTINE = """(own_owner_id int, own_id int, seen int, new_body text) {returns} LANGUAGE plpgsql AS $$ BEGIN
    UPDATE {table} SET body = new_body, history = history || ' ' || body, revision = revision + 1
    WHERE (owner_id, id, revision) = (own_owner_id, own_id, seen);
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;"""
# Owner o has the rows 10o and 10o + 1 of each table.
SCHEMA = "".join(f"""
CREATE TABLE {table} (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, previous_revision int,
    body text NOT NULL DEFAULT 'seed' CHECK (body <> ''), history text NOT NULL DEFAULT '');
CREATE INDEX ON {table} (owner_id);
INSERT INTO {table} SELECT id, id / 10 FROM unnest(ARRAY[10, 11, 20, 21]) AS id;""" for table in TEXT_TABLES) + f"""
CREATE TABLE comments (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
CREATE INDEX ON comments (owner_id);
CREATE TABLE outages (id int PRIMARY KEY);
CREATE TABLE revisions (id int, seen int, owner_id int NOT NULL, PRIMARY KEY (id, seen));
CREATE TABLE requests (body text PRIMARY KEY, id int NOT NULL, seen int NOT NULL, owner_id int NOT NULL);
CREATE VIEW valid_requests AS SELECT requests.* FROM requests JOIN by_view ON by_view.id = requests.id AND revision = seen;
ALTER TABLE by_check ADD CHECK (revision > previous_revision);
CREATE ROLE member; GRANT SELECT, UPDATE ON by_policy TO member;
ALTER TABLE by_policy ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON by_policy TO member USING (owner_id = (current_setting('request.jwt.claims')::jsonb ->> 'owner_id')::int);
CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF EXISTS (TABLE outages) THEN RAISE object_in_use; ELSIF NEW.revision <> OLD.revision THEN RAISE 'conflict'; END IF;
    NEW.revision := OLD.revision + 1; RETURN NEW; END $$;
CREATE TRIGGER raise_revision BEFORE UPDATE ON by_trigger FOR EACH ROW EXECUTE FUNCTION raise_revision();
CREATE FUNCTION edit_by_function{ROUTINE.format(table="by_function", returns="RETURNS void")}
CREATE PROCEDURE edit_by_procedure{ROUTINE.format(table="by_procedure", returns="")}
ANALYZE"""


def format_office_edit(table: str, row_id: int, body: str) -> str:
    """Returns a statement that replaces the row's body, whatever its revision is."""
    revision = "revision" if table in ("by_trigger", "logs") else "revision + 1"
    sql = f"UPDATE {table} SET body = '{body}', history = history || ' ' || body, revision = {revision} WHERE id = {row_id}"
    if table == "by_unique_key":
        return f"WITH edited AS ({sql} RETURNING *) INSERT INTO revisions SELECT id, revision - 1, owner_id FROM edited"
    return sql
