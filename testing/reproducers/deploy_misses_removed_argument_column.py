"""`muster deploy` must ask for a decision when a mutation stops writing an argument that passed through a server-only function.

Control: the old version assigns the argument directly.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE profiles (subject text PRIMARY KEY, name text NOT NULL, plan text NOT NULL);
INSERT INTO profiles VALUES ('user1', 'first', 'Free');
"""
QUERIES = {"my_profile": "SELECT subject, name, plan FROM profiles WHERE subject = :auth_sub"}


def check(cluster, has_trigger):
    value = "initcap(CAST(:plan AS text))" if has_trigger else ":plan"
    cluster.start(SCHEMA, QUERIES, {"edit_profile": f"UPDATE profiles SET name = :name, plan = {value} WHERE subject = :auth_sub"})
    catalog_path = cluster.export_catalog()
    if try_deployment(cluster, QUERIES, {"edit_profile": "UPDATE profiles SET name = :name WHERE subject = :auth_sub"}):
        return "(the deployment asks for a decision)"
    apply_mutation(start_device(cluster, "user1", options=("--catalog", catalog_path)), "edit_profile", name="first", plan="enterprise")
    plan = cluster.run_sql("SELECT plan FROM profiles")
    require_promise(plan == "Free", f"the deployment asked for no decision, and the old version set plan to {plan}")


run_reproducer(check)
