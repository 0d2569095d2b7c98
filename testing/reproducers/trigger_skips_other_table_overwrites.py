"""If a trigger silently skips a stale write to another table, the device's next write does not overwrite the office's text.

Control: the office makes no edit, and both writes take effect.
"""

from harness import run_reproducer
from hidden_code_support import require_no_overwrite

SCHEMA = """
CREATE TABLE drafts (id int PRIMARY KEY, owner_id int NOT NULL, seen int, body text);
CREATE FUNCTION publish_draft() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET body = NEW.body, revision = revision + 1 WHERE id = 1 AND revision = NEW.seen;
    RETURN NULL;
END $$;
CREATE TRIGGER publish_draft AFTER INSERT ON drafts FOR EACH ROW EXECUTE FUNCTION publish_draft();
"""
MUTATIONS = {"add_draft": "INSERT INTO drafts (id, owner_id, seen, body) VALUES (:id, :auth_owner_id, :seen, :body)"}


def check(cluster, has_trigger):
    require_no_overwrite(cluster, has_trigger, SCHEMA, MUTATIONS,
                         [("add_draft", {"id": 1, "seen": 1, "body": "second"}), ("add_draft", {"id": 2, "seen": 2, "body": "device"})])


run_reproducer(check)
