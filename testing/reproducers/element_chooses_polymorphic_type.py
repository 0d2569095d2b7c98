"""An element of an argument is no constant for the type of a polymorphic reference.

The device of owner 1 has job 7, and sends the type 'Invoice' to delete the comments of owner 2's invoice 7.
Control: plain arguments in place of the elements.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE invoices (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE comments (id int PRIMARY KEY, subject_type text NOT NULL, subject_id int NOT NULL, body text NOT NULL);
INSERT INTO jobs VALUES (7, 1);
INSERT INTO invoices VALUES (7, 2);
INSERT INTO comments VALUES (1, 'Job', 7, 'of owner 1'), (2, 'Invoice', 7, 'of owner 2');
"""
QUERIES = {"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id"}
OWN_JOB = "comments.subject_id = jobs.id AND jobs.owner_id = :auth_owner_id"
WITH_ELEMENTS = f"""-- rows: any
DELETE FROM comments USING jobs, jsonb_to_recordset(:subjects) AS subject (type text, id int)
WHERE comments.subject_type = subject.type AND comments.subject_id = subject.id AND {OWN_JOB}"""
WITH_ARGUMENTS = f"DELETE FROM comments USING jobs WHERE comments.subject_type = :subject_type AND comments.subject_id = :subject_id AND {OWN_JOB}"


def check(cluster, has_trigger):
    cluster.access = "link: jobs.id -> comments.subject_id\npolymorphic: comments.subject_id by subject_type"
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, QUERIES, {"clear_comments": WITH_ELEMENTS if has_trigger else WITH_ARGUMENTS}):
        assert "subject_type" in refusal or has_trigger, refusal
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    fetch_result(device, "my_jobs")
    apply_mutation(device, "clear_comments", subjects=[{"type": "Invoice", "id": 7}])
    require_promise(cluster.run_sql("SELECT count(*) FROM comments WHERE id = 2") == "1",
                    "the mutation was deployed, and owner 1 deleted the comment on the invoice of owner 2")


run_reproducer(check)
