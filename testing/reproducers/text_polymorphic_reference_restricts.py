"""A polymorphic reference that stores an integer as text must link two rows only together with its type.

Control: the statement equates the type with a constant.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, tenant_id int NOT NULL);
CREATE TABLE invoices (id int PRIMARY KEY, tenant_id int NOT NULL);
CREATE TABLE comments (id int PRIMARY KEY, subject_type text NOT NULL, subject_id text NOT NULL);
INSERT INTO jobs VALUES (7, 1);
INSERT INTO invoices VALUES (7, 2);
INSERT INTO comments VALUES (1, 'Job', '7'), (2, 'Invoice', '7');
"""
MUTATION = "DELETE FROM comments c USING jobs j WHERE c.subject_id = j.id::text AND j.id = :id AND j.tenant_id = :auth_tenant_id"


def check(cluster, has_trigger):
    cluster.access = "polymorphic: comments.subject_id by subject_type\nlink: jobs.id -> comments.subject_id"
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, {}, {"clear_comments": MUTATION + ("" if has_trigger else " AND c.subject_type = 'Job'")}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    assert not apply_mutation(start_device(cluster, "user1", tenant_id=1), "clear_comments", id=7)
    require_promise(cluster.run_sql("SELECT id FROM comments") == "2", "the write deleted the comment on another tenant's invoice")


run_reproducer(check)
