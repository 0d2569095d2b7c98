"""Regression test: `--retire-old=NAME` must retire an upsert whose new version no longer overwrites a column.

Control: the mutation is a plain UPDATE.
"""

from access_support import apply_mutation, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE expenses (id int PRIMARY KEY, owner_id int NOT NULL, amount int, note text); INSERT INTO expenses VALUES (1, 1, 10)"
QUERIES = {"my_expenses": "SELECT id, amount FROM expenses WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATION = """INSERT INTO expenses (id, owner_id, amount, note) VALUES (:id, :auth_owner_id, :amount, :note)
ON CONFLICT (id) DO UPDATE SET note = excluded.note{} WHERE expenses.owner_id = :auth_owner_id"""
UPDATE_SQL = "UPDATE expenses SET note = :note{} WHERE id = :id AND owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    sql = MUTATION if has_trigger else UPDATE_SQL
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {"save_expense": sql.format(", amount = :amount")})
    catalog_path = cluster.export_catalog()
    refusal = try_deployment(cluster, QUERIES, {"save_expense": sql.format("")}, "--retire-old=save_expense")
    assert not refusal, refusal
    cluster.start_node()
    apply_mutation(cluster.open_device("my_expenses", options=("--catalog", catalog_path)), "save_expense", id=1, amount=999, note="")
    require_promise(cluster.run_sql("SELECT amount FROM expenses") == "10", "after --retire-old=save_expense, the old version overwrites amount")


run_reproducer(check)
