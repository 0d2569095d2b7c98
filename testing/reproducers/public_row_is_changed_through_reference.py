"""No device can change a row of `public: ... where` through its own reference to that row.

One mutation lets a job refer to a public template, and another edits the template of an own job.
Control: `public: templates`.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE templates (id int PRIMARY KEY, owner_id int, body text NOT NULL);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, template_id int REFERENCES templates);
INSERT INTO templates VALUES (1, NULL, 'standard');
INSERT INTO jobs VALUES (1, 1, NULL);
"""
VISIBLE = "(templates.owner_id IS NULL OR templates.owner_id = :auth_owner_id)"
OWN_JOB = "jobs.id = :job_id AND jobs.owner_id = :auth_owner_id"
QUERIES = {"templates": f"SELECT id, body FROM templates WHERE {VISIBLE}"}
MUTATIONS = {
    "choose_template": f"UPDATE jobs SET template_id = templates.id FROM templates WHERE templates.id = :template_id AND {VISIBLE} AND {OWN_JOB}",
    "edit_template": f"UPDATE templates SET body = :body FROM jobs WHERE templates.id = jobs.template_id AND {OWN_JOB}",
}


def check(cluster, has_trigger):
    cluster.access = "public: templates" + " where owner_id is null" * has_trigger
    cluster.start_database(SCHEMA)
    if try_deployment(cluster, QUERIES, MUTATIONS):
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    fetch_result(device, "templates")
    apply_mutation(device, "choose_template", job_id=1, template_id=1)
    apply_mutation(device, "edit_template", job_id=1, body="from owner 1")
    rows = fetch_result(start_device(cluster, "user2", owner_id=2), "templates")["rows"]
    require_promise(rows == [{"id": 1, "body": "standard"}], f"the mutations were deployed, and the device of owner 2 shows {rows}")


run_reproducer(check)
