"""Regression test: a leaking query of 5416902 that was corrected and deployed with `--retire-old` must not be served again.

A later change of that query is deployed with `--keep-old=NAME`, to keep the corrected version. Control: with `--keep-old` alone.
"""

import os

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE invoices (tenant_id int, id int, PRIMARY KEY (tenant_id, id));
CREATE TABLE invoice_lines (id int PRIMARY KEY, tenant_id int NOT NULL, invoice_id int NOT NULL, description text NOT NULL,
                            FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
INSERT INTO invoices VALUES (1, 7), (2, 7);
INSERT INTO invoice_lines VALUES (1, 1, 7, 'tenant 1'), (2, 2, 7, 'tenant 2');
"""
UNSAFE_SQL = """SELECT l.id, l.description FROM invoice_lines l
WHERE EXISTS (SELECT FROM invoices i WHERE i.id = l.invoice_id AND i.tenant_id = :auth_tenant_id)"""
CORRECTED_SQL = "SELECT l.id, l.description FROM invoice_lines l WHERE l.tenant_id = :auth_tenant_id"


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    directory = cluster.write_application({"my_lines": UNSAFE_SQL}, {})
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    keep_option = "--keep-old=my_lines" if has_trigger else "--keep-old"
    for sql, option in [(CORRECTED_SQL, "--retire-old"), (CORRECTED_SQL + " AND l.description <> ''", keep_option)]:
        refusal = try_deployment(cluster, {"my_lines": sql}, {}, option)
        assert not refusal, refusal
    cluster.start_node()
    result = fetch_result(start_device(cluster, "user1", ("--catalog", catalog_path), tenant_id=1), "my_lines")
    require_promise(all(row["id"] != 2 for row in result["rows"]), f"tenant 1 reads the row of tenant 2: {result['rows']}")


run_reproducer(check)
