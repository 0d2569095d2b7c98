"""P1 and MU1 for a cycle under a recursive trigger and for a row lock in a subquery.

Control: the write has no cycle, or no lock.
"""

from database_support import list_rejection_codes, require_verdicts, wait_for_verdict_or_wait
from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE TABLE nodes (id int PRIMARY KEY, owner_id int NOT NULL, parent_id int, depth int NOT NULL DEFAULT 0, data jsonb, is_open boolean NOT NULL DEFAULT true);
INSERT INTO nodes VALUES (1, 1, NULL), (2, 1, 1), (3, 1, NULL);
CREATE FUNCTION set_depths() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE nodes SET depth = NEW.depth + 1 WHERE parent_id = NEW.id; RETURN NULL; END $$;
CREATE TRIGGER set_depths AFTER UPDATE OF parent_id, depth ON nodes FOR EACH ROW EXECUTE FUNCTION set_depths();
"""
QUERIES = {"own_nodes": "SELECT id, depth FROM nodes WHERE owner_id = :auth_owner_id ORDER BY id"}
OTHER_ROW = "FROM nodes AS other WHERE other.id = :other_id AND other.owner_id = :auth_owner_id"


def start_device(cluster, mutations):
    cluster.start(SCHEMA, QUERIES, mutations)
    return cluster.open_device(*QUERIES)


def cycle_is_rejected(cluster, has_trigger):
    device = start_device(cluster, {"move": f"UPDATE nodes SET parent_id = :parent_id {OWN_ROW}"})
    device.run_mutation("move", id=1, parent_id=2 if has_trigger else 3)
    require_verdicts(device)
    require_promise(list_rejection_codes(device) == ["54001"] * has_trigger, f"the rejections are {list_rejection_codes(device)}")


def subquery_locks_its_row(cluster, has_trigger):
    forms = [f"EXISTS (SELECT {OTHER_ROW} AND other.is_open {{}})", f":other_id IN (SELECT id {OTHER_ROW} AND other.is_open {{}})",
             f"(SELECT is_open {OTHER_ROW} {{}})"]
    mutations = {f"guard{index}": f"UPDATE nodes SET data = '1' {OWN_ROW} AND {form.format('FOR UPDATE' * has_trigger)}" for index, form in enumerate(forms)}
    device, session = start_device(cluster, mutations), cluster.database.open_session()
    for name in mutations:
        cluster.run_sql("UPDATE nodes SET is_open = true")
        session.run_sql(f"BEGIN; UPDATE nodes SET is_open = false WHERE id = 3{'' if has_trigger else '; COMMIT'}")
        device.run_mutation(name, id=2, other_id=3)
        if has_trigger:
            wait_for_verdict_or_wait(device)
            session.run_sql("COMMIT")
        require_verdicts(device)
    require_promise(list_rejection_codes(device) == ["no_row"] * len(forms), f"the rejections are {list_rejection_codes(device)}")


run_cases(cycle_is_rejected, subquery_locks_its_row)
