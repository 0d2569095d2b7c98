"""While the role of `-- policies of:` has another name, valid writes wait.

Control: the role keeps its name.
"""

from database_support import wait_for_verdict_or_wait
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE ROLE application_user;
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_notes ON notes TO application_user
    USING (owner_id = (current_setting('request.jwt.claims')::jsonb ->> 'owner_id')::int);
GRANT ALL ON notes TO application_user;
"""
MUTATIONS = {**TICKET_MUTATIONS,
             "add_note": "-- policies of: application_user\nINSERT INTO notes (id, owner_id, body) VALUES (:id, :auth_owner_id, :body)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, TICKET_QUERIES, MUTATIONS)
    device = cluster.open_device("all_tickets")
    device.run_mutation("add_note", id=1, body="first")
    device.wait_until_settled()
    if has_trigger:
        cluster.run_sql("ALTER ROLE application_user RENAME TO renamed_user")
    device.run_mutation("add_note", id=2, body="second")
    wait_for_verdict_or_wait(device)
    if has_trigger:
        cluster.run_sql("ALTER ROLE renamed_user RENAME TO application_user")
    device.wait_until_settled()
    rejections = [(rejection["code"], rejection["reason"]) for rejection in device.get_rejections()]
    require_promise(not rejections, f"the write is rejected: {rejections}; {cluster.run_sql('SELECT detail FROM muster.rejections')}")
    assert cluster.run_sql("SELECT count(*) FROM notes") == "2"


run_reproducer(check)
