"""DW3, DW4: after undeclared code has answered a stale version by updating the row with its old values, the next edit does not overwrite another writer.

The office edits a note while the device is offline, the function silently skips the device's edit 1, and edit 2 matches the office's revision.
  document     the revision and the text are in one `jsonb` column, and the table has an audit trigger
  history      the text is appended to a table of versions
  unique_key   the table has a unique key and no primary key
Control: the office edits another note, and both edits apply.
"""

from access_support import wait_for_verdicts
from database_support import push_backlog
from harness import require_promise, run_cases

SCHEMA = """
CREATE TABLE notes (id int NOT NULL {key}, owner_id int NOT NULL, body text, revision int NOT NULL DEFAULT 0, has_conflict boolean,
                    document jsonb NOT NULL DEFAULT '{{"revision": 0}}');
CREATE TABLE log (id bigserial PRIMARY KEY, note_id int, body text);
INSERT INTO notes (id, owner_id) VALUES (1, 1), (2, 1);
CREATE FUNCTION edit_note(owner int, note int, seen int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {body} END $$;
"""
AUDIT_SQL = """
CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (note_id) VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER record_audit AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION record_audit();
"""
OWN_NOTE = "WHERE id = note AND owner_id = owner"


def check_edits(cluster, has_trigger, schema, office_sql, body_sql):
    cluster.start(schema, {"notes": "SELECT id, body, revision, document FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"},
                  {"edit_note": "SELECT edit_note(:auth_owner_id, :id, :seen, :body)"})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("notes")
    device.wait_for_commits()
    device.set_online(False)
    cluster.run_sql(office_sql.replace(":id", "1" if has_trigger else "2"))
    push_backlog(device, ("edit_note", {"id": 1, "seen": 0, "body": "draft"}), ("edit_note", {"id": 1, "seen": 1, "body": "device"}))
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    body = cluster.run_sql(body_sql)
    require_promise(body == ("office" if has_trigger else "device"), f"the body is {body!r}, and the rejections are {codes}")


def check_document(cluster, has_trigger):
    body = f"""UPDATE notes SET document = CASE WHEN (document ->> 'revision')::int = seen
        THEN jsonb_build_object('revision', seen + 1, 'body', new_body) ELSE document END {OWN_NOTE};"""
    check_edits(cluster, has_trigger, SCHEMA.format(key="PRIMARY KEY", body=body) + AUDIT_SQL,
                """UPDATE notes SET document = '{"revision": 1, "body": "office"}' WHERE id = :id""", "SELECT document ->> 'body' FROM notes WHERE id = 1")


def check_history(cluster, has_trigger):
    body = f"""IF (SELECT revision FROM notes {OWN_NOTE}) = seen THEN INSERT INTO log (note_id, body) VALUES (note, new_body);
        UPDATE notes SET revision = seen + 1 {OWN_NOTE}; ELSE UPDATE notes SET has_conflict = true {OWN_NOTE}; END IF;"""
    check_edits(cluster, has_trigger, SCHEMA.format(key="PRIMARY KEY", body=body),
                "UPDATE notes SET revision = 1 WHERE id = :id; INSERT INTO log (note_id, body) VALUES (:id, 'office')",
                "SELECT body FROM log WHERE note_id = 1 ORDER BY id DESC LIMIT 1")


def check_unique_key(cluster, has_trigger):
    body = f"""UPDATE notes SET body = CASE WHEN revision = seen THEN new_body ELSE body END,
        revision = CASE WHEN revision = seen THEN seen + 1 ELSE revision END {OWN_NOTE};"""
    check_edits(cluster, has_trigger, SCHEMA.format(key="UNIQUE", body=body),
                "UPDATE notes SET body = 'office', revision = 1 WHERE id = :id", "SELECT body FROM notes WHERE id = 1")


def check_server_revision(cluster, has_trigger):
    body = f"UPDATE notes SET body = CASE WHEN revision = seen THEN new_body ELSE body END {OWN_NOTE};"
    trigger_sql = """CREATE FUNCTION set_revision() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.revision := OLD.revision + (NEW.body IS DISTINCT FROM OLD.body)::int; RETURN NEW; END $$;
        CREATE TRIGGER set_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION set_revision();"""
    check_edits(cluster, has_trigger, SCHEMA.format(key="PRIMARY KEY", body=body) + AUDIT_SQL + trigger_sql,
                "UPDATE notes SET body = 'office' WHERE id = :id", "SELECT body FROM notes WHERE id = 1")


run_cases(check_server_revision, check_document, check_history, check_unique_key)
