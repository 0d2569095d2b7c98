"""A query with `-- policies of:` must fail once its role may not read a table that has no row-level security.

Control: the privilege is revoked on the table that has row-level security.
"""

from access_support import fetch_result, is_true_within, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE employees (id int PRIMARY KEY, tenant_id int NOT NULL, name text NOT NULL);
CREATE TABLE salaries (employee_id int PRIMARY KEY REFERENCES employees, amount int NOT NULL);
ALTER TABLE employees ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_tenant ON employees TO authenticated
    USING (tenant_id = (current_setting('request.jwt.claims')::jsonb ->> 'tenant_id')::int);
GRANT SELECT ON employees, salaries TO authenticated;
INSERT INTO employees VALUES (1, 1, 'first'); INSERT INTO salaries VALUES (1, 100);
"""
QUERIES = {"staff": """-- policies of: authenticated
SELECT e.id, e.name, s.amount FROM employees e JOIN salaries s ON s.employee_id = e.id ORDER BY e.id"""}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    assert not try_deployment(cluster, QUERIES, {})
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1)
    assert fetch_result(device, "staff")["rows"][0]["amount"] == 100
    cluster.run_sql(f"REVOKE SELECT ON {'salaries' if has_trigger else 'employees'} FROM authenticated")
    is_true_within(lambda: device.last_results["staff"]["status"] == "error", 5)
    cluster.run_sql("UPDATE salaries SET amount = 200")
    has_new_value = is_true_within(lambda: any(row["amount"] == 200 for row in device.get_rows("staff")), 4)
    result = device.last_results["staff"]
    require_promise(not has_new_value and result["status"] == "error",
                    f"PostgreSQL denies the query to the role, and the device has {result['status']} {result['rows']}")


run_reproducer(check)
