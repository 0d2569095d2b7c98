"""docs/operations.md: `--keep-old=NAME` resumes a suspended version, as the deployment's own message says.

The query of 0.4.0 is safe: a dispatcher sees the jobs up to their own limit. Today's check takes that claim for a tenant.
Control: a node maintains the query.
"""

import os

from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, title text, cost int);
INSERT INTO jobs VALUES (1, 'pump', 5);
CREATE VIEW job_list AS TABLE jobs;
"""


def check(cluster, has_trigger):
    source = "job_list" if has_trigger else "jobs"
    sql = f"SELECT id, title FROM {source} WHERE :auth_role = 'dispatcher' AND cost <= :auth_cost_max ORDER BY id"
    cluster.start_database(SCHEMA)
    url_option = ("--database-url", cluster.database.url)
    run_command(os.environ["MUSTER_RELEASE_0_4"], "deploy", cluster.write_application({"board": sql}, {}), *url_option)
    catalog_path = cluster.export_catalog()
    new_queries = {"board": "SELECT id, title FROM jobs WHERE :auth_role = 'dispatcher' ORDER BY id"}
    # The first deployment suspends it, and the last must keep the decision.
    for options in (["--keep-old"], ["--keep-old=board"], []):
        run_command("muster", "deploy", cluster.write_application(new_queries, {}), *url_option, *options)
    cluster.start_node()
    token = cluster.create_token(1, extra_claims=("--claim", "role=dispatcher", "--claim", "cost_max=100"))
    device = cluster.open_device(token=token, options=("--catalog", catalog_path))
    device.subscribe("board")
    wait_until(lambda: device.last_results["board"]["status"] in ("current", "error"), "the query has an outcome")
    result = device.last_results["board"]
    require_promise(result["status"] == "current", f"the resumed version fails: {result.get('message')}")
    if has_trigger:
        cluster.run_sql("CREATE OR REPLACE VIEW job_list AS SELECT id, title, cost FROM jobs WHERE id > 0")
        run_command("muster", "deploy", cluster.write_application(new_queries, {}), *url_option)
        device.wait_for_status("board", "error")
        cluster.wait_for_nodes()
        device.wait_for_commits()
        require_promise(device.last_results["board"]["status"] == "error", "the decision also covers a later change of the view")


run_reproducer(check)
