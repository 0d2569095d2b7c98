"""A compiled policy must read a claim that is null, a boolean or a number as PostgreSQL does.

Control: each of these claims is a string.
"""

import json

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

PAYLOAD = "current_setting('request.jwt.claims')::jsonb"
OWN_TENANT = f"tenant_id = ({PAYLOAD} ->> 'tenant_id')::int"
POLICIES = {
    "null_claim": f"{OWN_TENANT} AND {PAYLOAD} -> 'guest_of' IS NULL",
    "boolean_claim": f"{OWN_TENANT} AND {PAYLOAD} ->> 'email_verified' = 'true'",
    "number_claim": f"tenant_id::text = {PAYLOAD} ->> 'tenant_id'",
}


def check(cluster, has_trigger):
    claims = {"tenant_id": 1, "email_verified": True, "guest_of": None}
    if not has_trigger:
        claims = {name: json.dumps(value) for name, value in claims.items()}
    cluster.start_database("CREATE ROLE authenticated;" + "".join(f"""
        CREATE TABLE {name}_rows (id int PRIMARY KEY, tenant_id int NOT NULL); INSERT INTO {name}_rows VALUES (1, 1), (2, 2);
        ALTER TABLE {name}_rows ENABLE ROW LEVEL SECURITY; GRANT SELECT ON {name}_rows TO authenticated;
        CREATE POLICY readable ON {name}_rows USING ({condition});""" for name, condition in POLICIES.items()))
    queries = {name: f"-- policies of: authenticated\nSELECT id FROM {name}_rows ORDER BY id" for name in POLICIES}
    if refusal := try_deployment(cluster, queries, {}):
        queries = {name: sql for name, sql in queries.items() if f"error: {name}" not in refusal}
        if not queries:
            return "(refused at deployment)"
        assert not try_deployment(cluster, queries, {})
    cluster.start_node()
    device = start_device(cluster, "user1", **claims)
    differences = []
    for name, sql in queries.items():
        output = cluster.run_sql(f"SET ROLE authenticated; SET request.jwt.claims = '{json.dumps(claims)}';\n{sql}")
        expected_ids = list(map(int, output.split()))
        if error := device.try_request("subscribe", query=name, args={}).get("error"):
            differences.append(f"{name} fails with {error['code']}, expected {expected_ids}")
        elif fetch_result(device, name)["status"] != "current" or device.get_ids(name) != expected_ids:
            differences.append(f"{name} is {device.last_results[name]['status']} {device.get_ids(name)}, expected {expected_ids}")
    require_promise(not differences, "; ".join(differences))


run_reproducer(check)
