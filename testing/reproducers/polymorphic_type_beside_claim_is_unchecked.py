"""Regression test: a mutation must not write an argument to the type of a polymorphic reference whose id is a claim.

User 2 of account 1 writes a message for account 2. Control: the type is a constant.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE messages (id int PRIMARY KEY, recipient_type text NOT NULL, recipient_id int NOT NULL, body text)"
QUERIES = {"account_messages": "SELECT id FROM messages WHERE recipient_type = 'Account' AND recipient_id = :auth_account_id"}
INSERT_SQL = "INSERT INTO messages (id, recipient_type, recipient_id, body) VALUES (:id, {}, :auth_user_id, :type)"


def check(cluster, has_trigger):
    cluster.access = "polymorphic: messages.recipient_id by recipient_type"
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, QUERIES, {"add_message": INSERT_SQL.format(":type" if has_trigger else "'User'")}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    assert not apply_mutation(start_device(cluster, "user2", user_id=2, account_id=1), "add_message", id=1, type="Account")
    rows = fetch_result(start_device(cluster, "user9", user_id=9, account_id=2), "account_messages")["rows"]
    require_promise(not rows, f"a user of account 1 has written a row of account 2: {rows}")


run_reproducer(check)
