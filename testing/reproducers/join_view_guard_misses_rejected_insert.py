"""After a duplicate insert is rejected, the next write approves another writer's row if its guard reads it through a join.

The view has the job's `id` in place of the report's equal `job_id`, and a column that the insert assigns.

Control: the view selects the report's own `job_id`.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, is_approved boolean DEFAULT false);
CREATE TABLE reports (job_id int PRIMARY KEY REFERENCES jobs, body text NOT NULL, revision int NOT NULL DEFAULT 1);
CREATE VIEW job_reports AS SELECT {} AS id, j.owner_id, r.body, r.revision FROM jobs j JOIN reports r ON r.job_id = j.id;
INSERT INTO jobs VALUES (1, 1);
"""
QUERIES = {"all_reports": "-- access: public\nSELECT job_id, body, revision FROM reports ORDER BY job_id"}
MUTATIONS = {
    "create_report": "-- access: public\nINSERT INTO reports (job_id, body) VALUES (:job_id, :body)",
    "approve_report": """-- access: public
        UPDATE jobs SET is_approved = true WHERE id = :job_id
        AND EXISTS (SELECT 1 FROM job_reports v WHERE v.id = :job_id AND v.owner_id = :auth_owner_id AND v.revision = :revision)""",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("j.id" if has_trigger else "r.job_id"), QUERIES, MUTATIONS)
    device = cluster.open_device("all_reports")
    device.set_online(False)
    cluster.run_sql("INSERT INTO reports VALUES (1, 'other writer')")
    device.run_mutation("create_report", job_id=1, body="first draft")
    device.run_mutation("approve_report", job_id=1, revision=device.get_rows("all_reports")[0]["revision"])
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    assert codes[0] == "23505", codes
    require_promise(cluster.run_sql("SELECT is_approved FROM jobs") == "f", f"an unseen report was approved; rejections: {codes}")


run_reproducer(check)
