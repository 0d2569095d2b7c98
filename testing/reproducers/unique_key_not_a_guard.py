"""An UPDATE that equates a whole unique key must be rejected if it matches no row, also if the key is a
citext column, has a nondeterministic collation, is DEFERRABLE, or is equated with a scalar subquery.

Control: the key is a text column with a plain UNIQUE constraint.
"""

from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE EXTENSION citext;
CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE assets (id bigint PRIMARY KEY, owner_id int NOT NULL, note text, plain_code text UNIQUE,
                     citext_code citext UNIQUE, collated_code text COLLATE case_insensitive UNIQUE,
                     deferrable_code text UNIQUE DEFERRABLE);
CREATE INDEX ON assets (owner_id);
INSERT INTO assets VALUES (1, 1, NULL, 'a1', 'a1', 'a1', 'a1');
"""
QUERIES = {"my_assets": "SELECT id, note FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
TRIGGER_GUARDS = {
    "by_citext": "citext_code = :code::text::citext",
    "by_collation": "collated_code = :code",
    "by_deferrable": "deferrable_code = :code",
    "by_subquery": "id = (SELECT id FROM assets WHERE plain_code = :code AND owner_id = :auth_owner_id)",
}
CONTROL_GUARDS = {"by_plain": "plain_code = :code"}


def is_accepted(cluster, name, sql):
    try:
        run_command("muster", "check", cluster.write_application(QUERIES, {name: sql}), "--database-url", cluster.database.url)
        return True
    except AssertionError as error:
        assert f"error: {name}" in str(error), error
        return False


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    guards = {**CONTROL_GUARDS, **(TRIGGER_GUARDS if has_trigger else {})}
    mutations = {name: f"UPDATE assets SET note = :note WHERE owner_id = :auth_owner_id AND {guard}" for name, guard in guards.items()}
    mutations = {name: sql for name, sql in mutations.items() if is_accepted(cluster, name, sql)}
    cluster.deploy_application(QUERIES, mutations)
    cluster.start_node()
    device = cluster.open_device("my_assets")
    device.set_online(False)
    for name in mutations:
        device.run_mutation(name, code="a1", note="leaking valve")
    cluster.run_sql("UPDATE assets SET owner_id = 2")
    device.set_online(True)
    device.wait_until_settled()
    assert cluster.run_sql("SELECT note IS NULL FROM assets") == "t"
    unreported_names = sorted(set(mutations) - {rejection["mutation"] for rejection in device.get_rejections()})
    require_promise(not unreported_names, f"these writes changed no row and were not rejected: {unreported_names}")


run_reproducer(check)
