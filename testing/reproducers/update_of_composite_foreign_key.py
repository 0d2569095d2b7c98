"""An UPDATE must not be able to write any value to the tenant column of a composite foreign key.

Control: the UPDATE assigns both columns of the key, and the check refuses it.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE projects (tenant_id int, number int, name text NOT NULL, PRIMARY KEY (tenant_id, number));
CREATE TABLE tasks (id int PRIMARY KEY, assignee text NOT NULL, tenant_id int NOT NULL, project_number int NOT NULL,
                    FOREIGN KEY (tenant_id, project_number) REFERENCES projects);
INSERT INTO projects VALUES (1, 1, 'project of tenant 1'), (2, 1, 'project of tenant 2');
INSERT INTO tasks VALUES (1, 'user1', 1, 1);
"""
QUERIES = {"my_tasks": """SELECT t.id, p.name FROM tasks t JOIN projects p ON p.tenant_id = t.tenant_id AND p.number = t.project_number
    WHERE t.assignee = :auth_sub ORDER BY t.id"""}


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    arguments = {"tenant_id": 2} if has_trigger else {"tenant_id": 2, "project_number": 1}
    assignments = ", ".join(f"{name} = :{name}" for name in arguments)
    if try_deployment(cluster, QUERIES, {"move_task": f"UPDATE tasks SET {assignments} WHERE id = :id AND assignee = :auth_sub"}):
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1")
    apply_mutation(device, "move_task", id=1, **arguments)
    rows = fetch_result(device, "my_tasks")["rows"]
    require_promise("tenant 2" not in str(rows), f"the user attached a task to another tenant's project, and reads {rows}")


run_reproducer(check)
