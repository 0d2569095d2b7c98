"""Regression test: with the key (username, list_id), `muster check` must not accept a link by list_id alone.

Control: the column is named login.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE todo_lists ({0} text, list_id int, PRIMARY KEY ({0}, list_id));
CREATE TABLE items (id int PRIMARY KEY, {0} text NOT NULL, list_id int NOT NULL);
INSERT INTO todo_lists VALUES ('user1', 1), ('user2', 1);
INSERT INTO items VALUES (1, 'user1', 1), (2, 'user2', 1);
"""
CONDITION = "list_id IN (SELECT list_id FROM todo_lists WHERE {0} = :auth_sub)"


def check(cluster, has_trigger):
    cluster.access = ""
    column = "username" if has_trigger else "login"
    cluster.start_database(SCHEMA.format(column))
    rows_sql = f"FROM items WHERE {CONDITION.format(column)}"
    if try_deployment(cluster, {"my_items": f"SELECT id {rows_sql} ORDER BY id"}, {"clear_items": f"DELETE {rows_sql}"}):
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1")
    rows = fetch_result(device, "my_items")["rows"]
    apply_mutation(device, "clear_items")
    row_count = cluster.run_sql("SELECT count(*) FROM items")
    require_promise((rows, row_count) == ([{"id": 1}], "1"), f"the list of user1 is {rows}, and its DELETE leaves {row_count} rows")


run_reproducer(check)
