"""Regression test: a duplicate waits for ever if a default in its key reads a table that has a sequence.

Control: that table has no sequence.
"""

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE users (id {key_type} PRIMARY KEY, subject text);
INSERT INTO users VALUES (1, 'user1');
CREATE FUNCTION get_user_id() RETURNS int LANGUAGE sql AS $$
    SELECT id FROM users WHERE subject = current_setting('request.jwt.claim.sub') $$;
CREATE TABLE tags (id serial PRIMARY KEY, owner_id int, user_id int DEFAULT get_user_id(), name text, UNIQUE (user_id, name));
"""


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + SCHEMA.format(key_type="serial" if has_trigger else "int"),
                  mutations={"add_tag": "INSERT INTO tags (owner_id, name) VALUES (:auth_owner_id, :name)"})
    device = cluster.open_device("next_tickets")
    for _ in range(2):
        device.run_mutation("add_tag", name="urgent")
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "a wait or a verdict")
    require_promise([own["code"] for own in device.get_rejections()] == ["23505"], f"the duplicate waits: {device.get_status()['blocked_write']}")


run_reproducer(check)
