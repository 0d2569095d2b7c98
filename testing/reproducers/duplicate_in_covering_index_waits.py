"""WR7: a duplicate in a unique index with `INCLUDE (id)` is rejected although `id` is generated.

Control: the index has no INCLUDE.
"""

from database_support import push_backlog
from harness import run_reproducer
from writes_finds_support import require_rejection

SCHEMA = """
CREATE TABLE contacts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id int NOT NULL, email text NOT NULL);
INSERT INTO contacts (owner_id, email) VALUES (1, 'first@example.com');
CREATE UNIQUE INDEX ON contacts (owner_id, email)"""
QUERIES = {"all_contacts": "SELECT id, email FROM contacts WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_contact": "INSERT INTO contacts (owner_id, email) VALUES (:auth_owner_id, :email)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + (" INCLUDE (id)" if has_trigger else ""), QUERIES, MUTATIONS)
    device = cluster.open_device("all_contacts")
    push_backlog(device, ("add_contact", {"email": "first@example.com"}), ("add_contact", {"email": "second@example.com"}))
    require_rejection(device, "23505")


run_reproducer(check)
