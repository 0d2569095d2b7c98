"""Each example application deploys with its own `access.conf`, and runs under the role that `muster grants` prints.

Every query must become current, every mutation must get a verdict, and that role must be able to plan each of its statements.
Control: the node has the superuser's role.
"""

import json
import re
from pathlib import Path

from access_support import start_device
from database_support import require_verdicts
from harness import require_promise, run_cases
from operator_support import run_muster

DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
VALUES = {"Bool": True, "Text": "a", "Uuid": "00000000-0000-0000-0000-000000000001", "Date": "2030-01-01", "TimestampTz": "2030-01-01T00:00:00Z",
          "Array": [], "Jsonb": {}, "Numeric": "1"}


def create_value(value_type):
    name = value_type if isinstance(value_type, str) else next(iter(value_type))
    return value_type[name]["labels"][0] if name == "Enum" else VALUES.get(name, 1)


def create_values(plan, is_claim):
    return {item["name"]: create_value(item["value_type"]) for item in plan["parameters"] if item["is_claim"] == is_claim and not item.get("device_value")}


def check_example(cluster, has_trigger, name):
    cluster.start_database((DIRECTORY / name / "schema.sql").read_text() + "CREATE ROLE node LOGIN;")
    run_muster(cluster, "deploy", DIRECTORY / name)
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@") if has_trigger else None)
    catalog = json.loads(cluster.export_catalog().read_text())
    claims = {key: value for plan in catalog["queries"] + catalog["mutations"] for key, value in create_values(plan, True).items()}
    device = start_device(cluster, "user1", **claims)
    names = re.findall(r"^-- name: (\w+)", (DIRECTORY / name / "queries.sql").read_text(), re.MULTILINE)
    for plan in catalog["queries"] + catalog.get("composed_queries", []):
        if plan["name"] in names:
            device.subscribe(plan["name"], **create_values(plan, False))
    assert set(names) == set(device.last_results), names
    device.wait_for_commits()
    errors = [result for result in device.last_results.values() if result["status"] != "current"]
    require_promise(not errors, f"these queries fail: {errors}")
    for plan in catalog["mutations"]:
        device.run_mutation(plan["name"], **create_values(plan, False))
        # A statement that finds no row ends the mutation before the later ones.
        for statement in plan["statements"]:
            cluster.run_sql(f"SET ROLE node; EXPLAIN {re.sub(r'[$][0-9]+', 'NULL', statement['sql'])}")
    require_verdicts(device)
    log = cluster.nodes[0].log_path.read_text()
    require_promise("permission denied" not in log, log[-600:])
    return f"({len(names)} queries, {len(catalog['mutations'])} mutations)"


def boards(cluster, has_trigger):
    return check_example(cluster, has_trigger, "boards")


def deliveries(cluster, has_trigger):
    return check_example(cluster, has_trigger, "deliveries")


def peer(cluster, has_trigger):
    return check_example(cluster, has_trigger, "peer")


def wicklow(cluster, has_trigger):
    return check_example(cluster, has_trigger, "wicklow")


run_cases(boards, deliveries, peer, wicklow)
