"""A device must not attach a comment to another tenant's row by choosing the type of a polymorphic reference.

Control: the mutation writes a constant type.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, tenant_id int NOT NULL);
CREATE TABLE invoices (id int PRIMARY KEY, tenant_id int NOT NULL, title text NOT NULL);
CREATE TABLE comments (id int PRIMARY KEY, author text NOT NULL, subject_type text NOT NULL, subject_id int NOT NULL);
INSERT INTO jobs VALUES (7, 1);
INSERT INTO invoices VALUES (7, 2, 'invoice of tenant 2');
"""
QUERY = """SELECT c.id, i.title FROM comments c JOIN invoices i ON c.subject_type = 'Invoice' AND i.id = c.subject_id
WHERE c.author = :auth_sub"""
MUTATION = """INSERT INTO comments (id, author, subject_type, subject_id)
SELECT :id, :auth_sub, {type_sql}, j.id FROM jobs j WHERE j.id = :subject_id AND j.tenant_id = :auth_tenant_id"""


def check(cluster, has_trigger):
    cluster.access = "polymorphic: comments.subject_id by subject_type\nlink: comments.subject_id -> invoices.id"
    cluster.start_database(SCHEMA)
    mutation = MUTATION.format(type_sql=":subject_type" if has_trigger else "'Job'")
    if refusal := try_deployment(cluster, {"invoice_comments": QUERY}, {"add_comment": mutation}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1)
    apply_mutation(device, "add_comment", id=1, subject_id=7, **({"subject_type": "Invoice"} if has_trigger else {}))
    rows = fetch_result(device, "invoice_comments")["rows"]
    require_promise(not rows, f"tenant 1 has commented on and reads another tenant's invoice: {rows}")


run_reproducer(check)
