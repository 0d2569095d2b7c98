"""A `-- policies of:` query must follow a change of its role, of its schema privileges, and of row-level security itself.

Control: in each case the role's membership is revoked instead.
"""


from access_support import fetch_result, is_true_within, start_device, try_deployment
from harness import require_promise, run_reproducer

CHANGES = {
    "schema_usage": "REVOKE USAGE ON SCHEMA {name} FROM {name}_group",
    "no_inherit": "ALTER ROLE {name}_role NOINHERIT",
    "bypass": "ALTER ROLE {name}_role BYPASSRLS",
    "renamed": "ALTER ROLE {name}_role RENAME TO {name}_former; CREATE ROLE {name}_role",
    "disabled_security": "ALTER TABLE {name}.documents DISABLE ROW LEVEL SECURITY",
}
SCHEMA = """
CREATE ROLE {name}_group; CREATE ROLE {name}_role IN ROLE {name}_group;
CREATE SCHEMA {name}; GRANT USAGE ON SCHEMA {name} TO {name}_group;
CREATE TABLE {name}.documents (id int PRIMARY KEY, tenant_id int NOT NULL); INSERT INTO {name}.documents VALUES (1, 1), (2, 2);
ALTER TABLE {name}.documents ENABLE ROW LEVEL SECURITY; GRANT SELECT ON {name}.documents TO {name}_group;
CREATE POLICY readable ON {name}.documents TO {name}_group
    USING (tenant_id = (current_setting('request.jwt.claims')::jsonb ->> 'tenant_id')::int);
"""


def fetch_expected_ids(cluster, name):
    try:
        output = cluster.run_sql(f"""SET ROLE {name}_role; SET request.jwt.claims = '{{"tenant_id": 1}}';
                                     SELECT id FROM {name}.documents ORDER BY id""")
    except AssertionError as error:
        assert "permission denied" in str(error), error
        return "permission denied"
    return list(map(int, output.split()))


def check(cluster, has_trigger):
    cluster.start_database("".join(SCHEMA.format(name=name) for name in CHANGES))
    queries = {name: f"-- policies of: {name}_role\nSELECT id FROM {name}.documents ORDER BY id" for name in CHANGES}
    refusal = try_deployment(cluster, {"bypass": queries["bypass"].replace("bypass_role", "missing_role")}, {})
    assert not try_deployment(cluster, queries, {}, "--keep-old")
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1)
    for name in CHANGES:
        assert fetch_result(device, name)["rows"] == [{"id": 1}]
    for name, sql in CHANGES.items():
        cluster.run_sql((sql if has_trigger else "REVOKE {name}_group FROM {name}_role").format(name=name))
    cluster.wait_for_nodes()
    device.wait_for_commits()
    cluster.run_sql("".join(f"INSERT INTO {name}.documents VALUES (3, 1);" for name in CHANGES))
    expected_ids = {name: fetch_expected_ids(cluster, name) for name in CHANGES}

    def list_differences():
        return [f"{name} is {device.last_results[name]['status']} {device.get_ids(name)}, PostgreSQL gives {expected_ids[name]}"
                for name in CHANGES if device.last_results[name]["status"] != "error" and device.get_ids(name) != expected_ids[name]]

    require_promise(is_true_within(lambda: not list_differences(), 30), "; ".join(list_differences()))
    require_promise("missing_role" in (refusal or ""), f"the policies of a role that does not exist are not refused: {refusal}")


run_reproducer(check)
