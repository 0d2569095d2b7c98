"""A longer list of depots does not reject an insert whose number comes from a sequence and the job's id.

Control: the claims do not change.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, depot_id int NOT NULL);
CREATE TABLE reports (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, owner_id int NOT NULL, code text, due_at timestamptz);
CREATE SEQUENCE report_numbers;
INSERT INTO jobs VALUES (1, 1);
"""
INSERT = """INSERT INTO reports (id, job_id, owner_id, {}) SELECT :id, j.id, :auth_owner_id, {}
    FROM jobs j WHERE j.id = :job_id AND j.depot_id = ANY (:auth_depots)"""
QUERIES = {"my_reports": "SELECT id, code FROM reports WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "add_numbered_report": INSERT.format("code", "j.id || '-' || nextval('report_numbers')"),
    "add_due_report": INSERT.format("due_at", "clock_timestamp() + interval '1 day'"),
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_reports", token=cluster.create_token(1, extra_claims=("--claim", "depots=[1]")))
    device.set_online(False)
    for report_id, name in enumerate(MUTATIONS):
        device.run_mutation(name, id=report_id, job_id=1)
    if has_trigger:
        device.send_request("set_token", token=cluster.create_token(1, extra_claims=("--claim", "depots=[1,2]")))
    device.set_online(True)
    device.wait_until_settled()
    rejections = [(rejection["mutation"], rejection["code"]) for rejection in device.get_rejections()]
    require_promise(not rejections, f"valid inserts were rejected: {rejections}")


run_reproducer(check)
