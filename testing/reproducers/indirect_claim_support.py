"""Changes a claim under pending writes whose SQL reads it indirectly."""

from access_support import create_token, wait_for_verdicts
from harness import require_promise

CLAIMS = "current_setting('request.jwt.claims')::json"
SCHEMA = f"""
CREATE TABLE charges (owner_id int NOT NULL, depot_id int);
CREATE FUNCTION get_depot() RETURNS int LANGUAGE sql STABLE AS $$ SELECT ({CLAIMS} ->> 'depot_id')::int $$;
"""


def check_readers(cluster, cases, has_trigger):
    """`cases` has, by name, DDL and a PL/pgSQL statement that stores the depot. Without `has_trigger`, another claim changes."""
    schema = SCHEMA + "".join(f"{ddl}; CREATE FUNCTION log_{name}(owner int) RETURNS void LANGUAGE plpgsql AS $body$ BEGIN {statement}; END $body$;"
                              for name, (ddl, statement) in cases.items())
    cluster.start(schema, {}, {name: f"SELECT log_{name}(:auth_owner_id)" for name in cases})
    device = cluster.open_device(options=("--catalog", cluster.export_catalog()), token=create_token(cluster, "user1", owner_id=1, depot_id=3, shift=1))
    for name in cases:
        device.run_mutation(name)
    assert not wait_for_verdicts(device)
    device.set_online(False)
    for name in cases:
        device.run_mutation(name)
    device.send_request("set_token", token=create_token(cluster, "user1", owner_id=1, depot_id=3 + has_trigger, shift=2))
    device.set_online(True)
    rejected = [own["mutation"] for own in wait_for_verdicts(device) if own["code"] == "claims_changed"]
    wrong = [name for name in cases if (name in rejected) != has_trigger]
    require_promise(not wrong, f"these writes have the wrong verdict: {wrong}")
