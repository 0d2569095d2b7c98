"""A device does not receive the primary keys that its inserts generate or copy, unless a query selects them.

One mutation creates the token that confirms an email address. Another queues a message for each follower, by email address.
Control: neither column is in a primary key.
"""

from access_support import read_store_bytes
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE confirmations (id serial, token text NOT NULL DEFAULT md5(random()::text), owner_id int NOT NULL, email text NOT NULL, PRIMARY KEY ({}));
CREATE TABLE followers (id int PRIMARY KEY, owner_id int NOT NULL, email text NOT NULL);
CREATE TABLE outbox (id serial, message_id int, recipient text, owner_id int NOT NULL, PRIMARY KEY ({}));
INSERT INTO followers VALUES (1, 1, 'hidden.follower@example.com')"""
QUERIES = {"unconfirmed_emails": "SELECT email FROM confirmations WHERE owner_id = :auth_owner_id ORDER BY email"}
MUTATIONS = {
    "request_confirmation": "INSERT INTO confirmations (owner_id, email) VALUES (:auth_owner_id, :email)",
    "notify_followers": "INSERT INTO outbox (message_id, recipient, owner_id) "
                        "SELECT :message_id, email, :auth_owner_id FROM followers WHERE owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(*(("token", "message_id, recipient") if has_trigger else ("id", "id"))), QUERIES, MUTATIONS)
    device = cluster.open_device("unconfirmed_emails")
    device.run_mutation("request_confirmation", email="someone@example.com")
    device.run_mutation("notify_followers", message_id=1)
    device.wait_until_settled()
    device.assert_no_rejection()
    device.stop()
    content = read_store_bytes(device)
    values = cluster.run_sql("SELECT token FROM confirmations UNION ALL SELECT email FROM followers").split()
    stored_values = [value for value in values if value.encode() in content]
    require_promise(not stored_values, f"the store has values that no query selects: {stored_values}")


run_reproducer(check)
