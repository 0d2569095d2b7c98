"""Regression test: `muster deploy` refuses the children of a tenant's rows if those reach their tenant through `creator_id`.

The query itself follows that reference to the claim, and a card has no other path to a tenant.
Control: the column is named `user_id`.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE users (id int PRIMARY KEY, org_id int NOT NULL);
CREATE TABLE boards (id int PRIMARY KEY, {} int NOT NULL REFERENCES users);
CREATE TABLE cards (id int PRIMARY KEY, board_id int NOT NULL REFERENCES boards);
INSERT INTO users VALUES (1, 1), (2, 2);
INSERT INTO boards VALUES (1, 1), (2, 2);
INSERT INTO cards VALUES (1, 1), (2, 2);
"""
QUERY = "SELECT c.id FROM cards c JOIN boards b ON b.id = c.board_id JOIN users u ON u.id = b.{} WHERE u.org_id = :auth_org_id"


def check(cluster, has_trigger):
    column = "creator_id" if has_trigger else "user_id"
    cluster.access = f"link: users.id -> boards.{column}\nlink: boards.id -> cards.board_id"
    cluster.start_database(SCHEMA.format(column))
    refusal = try_deployment(cluster, {"org_cards": QUERY.format(column)}, {})
    require_promise(not refusal, f"the restricted query is refused: {str(refusal)[:200]}")
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", org_id=1), "org_cards")["rows"]
    require_promise(rows == [{"id": 1}], f"the list of tenant 1 is {rows}")


run_reproducer(check)
