"""WR7: a text of 12 kB for an indexed column is rejected, also if the row has a foreign key.

Control: the table has no foreign key.
"""

import random

from database_support import push_backlog
from harness import run_reproducer
from writes_finds_support import require_rejection

SCHEMA = """
CREATE TABLE kinds (id int PRIMARY KEY);
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, kind_id int NOT NULL {}, title text NOT NULL);
CREATE INDEX ON notes (owner_id, title);
INSERT INTO kinds VALUES (7);
"""
QUERIES = {"all_notes": "SELECT id, kind_id FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_note": """-- unrestricted: notes.kind_id
INSERT INTO notes (id, owner_id, kind_id, title) VALUES (:id, :auth_owner_id, :kind_id, :title)"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("REFERENCES kinds" if has_trigger else ""), QUERIES, MUTATIONS)
    device = cluster.open_device("all_notes")
    push_backlog(device, ("add_note", {"id": 1, "kind_id": 7, "title": random.randbytes(6000).hex()}),
                 ("add_note", {"id": 2, "kind_id": 7, "title": "short"}))
    require_rejection(device, "54000")


run_reproducer(check)
