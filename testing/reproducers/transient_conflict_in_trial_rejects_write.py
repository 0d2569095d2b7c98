"""A serialization failure that ends one trial and does not recur is no guard, so the write is applied.

The trigger imitates such a conflict: it fails only the first trial with another body. Control: it fails none.
"""

from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text CHECK (body <> ''));
CREATE SEQUENCE trial_numbers;
CREATE FUNCTION imitate_conflict() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.body <> 'text 25' THEN
        IF nextval('trial_numbers') = {failed_number} THEN RAISE serialization_failure; END IF;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER imitate_conflict BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION imitate_conflict();
INSERT INTO notes VALUES (1, 1, 'seed');
"""
QUERIES = {"notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"create_note": "INSERT INTO notes VALUES (:id, :auth_owner_id, :body)", "edit_note": f"UPDATE notes SET body = :body {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(failed_number=int(has_trigger)), QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    device.set_online(False)
    device.run_mutation("create_note", id=2, body="")
    device.run_mutation("edit_note", id=1, body="text 25")
    cluster.run_sql("DELETE FROM notes; INSERT INTO notes VALUES (1, 1, 'unseen')")
    device.set_online(True)
    device.wait_until_settled()
    assert cluster.run_sql("SELECT is_called FROM trial_numbers") == "t", "no trial has run"
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(codes == ["23514"], f"expected only the rejection of the empty note, got {codes}")


run_reproducer(check)
