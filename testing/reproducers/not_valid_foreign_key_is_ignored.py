"""A foreign key that was added as NOT VALID must keep a device from attaching its row to another tenant's parent.

Control: the same foreign key is validated, and the check refuses the mutation.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, tenant_id int NOT NULL);
CREATE TABLE expenses (id int PRIMARY KEY, job_id int NOT NULL, author text NOT NULL, amount int NOT NULL);
INSERT INTO jobs VALUES (1, 1), (2, 2);
ALTER TABLE expenses ADD FOREIGN KEY (job_id) REFERENCES jobs {validity};
"""
QUERIES = {
    "my_jobs": "SELECT id FROM jobs WHERE tenant_id = :auth_tenant_id ORDER BY id",
    "my_expenses": "SELECT id, job_id, amount FROM expenses WHERE author = :auth_sub ORDER BY id",
}
MUTATIONS = {"add_expense": "INSERT INTO expenses (id, job_id, author, amount) VALUES (:id, :job_id, :auth_sub, :amount)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(validity="NOT VALID" if has_trigger else ""))
    if try_deployment(cluster, QUERIES, MUTATIONS):
        return "(refused at deployment)"
    cluster.start_node()
    apply_mutation(start_device(cluster, "user1", tenant_id=1), "add_expense", id=1, job_id=2, amount=500)
    row_count = cluster.run_sql("SELECT count(*) FROM expenses WHERE job_id = 2")
    require_promise(row_count == "0", "a user of tenant 1 added an expense to job 2 of tenant 2")


run_reproducer(check)
