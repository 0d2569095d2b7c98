"""A role beside a tenant's claim must not grant other tenants' rows in the mutation's other statements.

Control: the role condition is omitted, and the check refuses the mutation.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, tenant_id int NOT NULL, revision int NOT NULL DEFAULT 0);
CREATE TABLE tasks (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, title text NOT NULL);
INSERT INTO projects VALUES (1, 1), (2, 2);
INSERT INTO tasks VALUES (10, 1, 'task of tenant 1'), (20, 2, 'task of tenant 2');
"""
QUERIES = {"my_projects": "SELECT id, revision FROM projects WHERE tenant_id = :auth_tenant_id ORDER BY id"}
MUTATION = """UPDATE projects SET revision = revision + 1 WHERE id = :project_id AND tenant_id = :auth_tenant_id {role_condition};
DELETE FROM tasks WHERE id = :task_id"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    sql = MUTATION.format(role_condition="AND :auth_role = 'admin'" if has_trigger else "")
    if try_deployment(cluster, QUERIES, {"delete_task": sql}):
        return "(refused at deployment)"
    cluster.start_node()
    apply_mutation(start_device(cluster, "user1", tenant_id=1, role="admin"), "delete_task", project_id=1, task_id=20)
    row_count = cluster.run_sql("SELECT count(*) FROM tasks WHERE id = 20")
    require_promise(row_count == "1", "the administrator of tenant 1 deleted task 20 of tenant 2")


run_reproducer(check)
