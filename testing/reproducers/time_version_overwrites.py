"""With `updated_at` as the version, the edit after a rejected one overwrites no other writer. In `trigger_compares` the statement sets it, and
in `statement_compares` a trigger does.

Control: the statement both sets and compares `updated_at`.
"""

import time
from datetime import UTC, datetime

from database_support import try_deploy
from harness import require_promise, run_reproducer

TABLE_SQL = """CREATE TABLE {0} (id bigint PRIMARY KEY, owner_id int NOT NULL, updated_at timestamptz NOT NULL DEFAULT now(),
                                 base_at timestamptz, body text NOT NULL);
INSERT INTO {0} (id, owner_id, body) VALUES (1, 1, 'original');
CREATE FUNCTION {0}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {1}; RETURN NEW; END $$;
CREATE TRIGGER {0} BEFORE UPDATE ON {0} FOR EACH ROW EXECUTE FUNCTION {0}();
"""
TRIGGERS = {"trigger_compares": "IF OLD.updated_at > NEW.base_at THEN RAISE 'somebody else has edited the note'; END IF",
            "statement_compares": "NEW.updated_at := now()"}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
STATEMENTS = {"trigger_compares": f"SET body = :body, updated_at = now(), base_at = :seen_at {OWN_ROW}",
              "statement_compares": f"SET body = :body {OWN_ROW} AND updated_at <= :seen_at"}
CONTROL_STATEMENT = f"SET body = :body, updated_at = now() {OWN_ROW} AND updated_at <= :seen_at"


def check(cluster, has_trigger):
    cluster.start_database("".join(TABLE_SQL.format(*item) for item in TRIGGERS.items()))
    queries = {name: f"SELECT id, updated_at, body FROM {name} WHERE owner_id = :auth_owner_id ORDER BY id" for name in TRIGGERS}
    mutations = {f"edit_{name}": f"UPDATE {name} {sql if has_trigger else CONTROL_STATEMENT}" for name, sql in STATEMENTS.items()}
    if refusal := try_deploy(cluster, queries, mutations):
        return refusal
    cluster.start_node()
    failed_names = []
    for name in TRIGGERS:
        device = cluster.open_device(name)
        device.set_online(False)
        cluster.run_sql(f"UPDATE {name} SET body = 'other writer', updated_at = now()")
        time.sleep(0.1)
        device.run_mutation(f"edit_{name}", id=1, body="first edit", seen_at=device.get_rows(name)[0]["updated_at"])
        seen_at = device.get_rows(name)[0]["updated_at"] if name == "trigger_compares" else datetime.now(UTC).isoformat()
        device.run_mutation(f"edit_{name}", id=1, body="second edit", seen_at=seen_at)
        device.set_online(True)
        device.wait_until_settled()
        assert device.get_rejections()[0]["args"]["body"] == "first edit"
        if device.get_rows(name)[0]["body"] != "other writer":
            failed_names.append(name)
    require_promise(not failed_names, f"the first edit was rejected and the second overwrote the other writer, with {failed_names}")


run_reproducer(check)
