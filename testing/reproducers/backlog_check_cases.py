"""A backlog's early commits and shared savepoints change no verdict."""

from access_support import wait_for_verdicts
from harness import Cluster, Device, require_promise, run_cases

SCHEMA = """
CREATE TABLE shifts (id int PRIMARY KEY, owner_id int NOT NULL, low int NOT NULL, high int NOT NULL, label text, updated_at timestamptz, CHECK (low <= high));
INSERT INTO shifts VALUES (1, 1, 0, 5), (2, 1, 0, 5);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.high = 999 THEN RAISE 'high is 999'; END IF;
    NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE UPDATE ON shifts FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TABLE parts (id int PRIMARY KEY);
INSERT INTO parts VALUES (1);
CREATE TABLE usages (id int PRIMARY KEY, owner_id int NOT NULL, part_id int NOT NULL, amount int CHECK (amount > 0));
"""
QUERIES = {"shifts": "SELECT id, low, high FROM shifts WHERE owner_id = :auth_owner_id ORDER BY id"}
DECLARATIONS = "-- shared transaction: touch\n-- no version: touch\n"
MUTATIONS = {
    "set_high": DECLARATIONS + "UPDATE shifts SET high = :high WHERE id = :id AND owner_id = :auth_owner_id",
    "label_open_shift": DECLARATIONS + "UPDATE shifts SET label = 'open' WHERE id = :id AND owner_id = :auth_owner_id AND low < high",
    "use_part": "-- access: public\nINSERT INTO usages SELECT :id, :auth_owner_id, id, :amount FROM parts WHERE id = :part_id",
}


def open_offline_device(cluster: Cluster) -> Device:
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("shifts")
    device.set_online(False)
    return device


def push_backlog(device: Device) -> list[tuple[int, str]]:
    """Returns the id and the code of each rejected write."""
    device.set_online(True)
    return [(rejection["mutation_id"], rejection["code"]) for rejection in wait_for_verdicts(device)]


def own_version_is_seen_after_early_commit(cluster: Cluster, has_trigger: bool) -> None:
    """The trigger's error ends the transaction after the first write, whose version the third meets in doubt."""
    device = open_offline_device(cluster)
    for high in (10, 999 if has_trigger else 15, 20):
        device.run_mutation("set_high", id=1, high=high)
    device.run_mutation("use_part", id=1, part_id=1, amount=1)
    rejections = push_backlog(device)
    require_promise(rejections == [(2, "P0001")] * has_trigger, f"the device is the only writer, and the rejections are {rejections}")


def unseen_version_stays_unseen_after_early_commit(cluster: Cluster, has_trigger: bool) -> None:
    device = open_offline_device(cluster)
    for high in (10, 999, 20):
        device.run_mutation("set_high", id=1, high=high)
    device.run_mutation("use_part", id=1, part_id=1, amount=1)
    cluster.run_sql(f"UPDATE shifts SET low = 1 WHERE id = {1 if has_trigger else 2}")
    rejections = push_backlog(device)
    require_promise(rejections == [(2, "P0001")] + [(3, "dependency_rejected")] * has_trigger, f"the rejections are {rejections}")


def comparison_of_columns_concerns_only_its_row(cluster: Cluster, has_trigger: bool) -> None:
    device = open_offline_device(cluster)
    device.run_mutation("set_high", id=1, high=999 if has_trigger else 10)
    for shift_id in (2, 1):
        device.run_mutation("label_open_shift", id=shift_id)
    cluster.run_sql("UPDATE shifts SET low = 1")
    rejections = push_backlog(device)
    require_promise(rejections == [(1, "P0001"), (3, "dependency_rejected")] * has_trigger, f"the rejections are {rejections}")


def own_version_is_seen_after_lost_verdict(cluster: Cluster, has_trigger: bool) -> None:
    """The first write commits, and the link breaks before its verdict. No guard follows it in its push."""
    device, proxy = open_offline_device(cluster), cluster.nodes[0].proxy
    device.set_online(True)
    device.wait_for_commits()
    proxy.is_downstream_paused = has_trigger
    device.run_mutation("set_high", id=1, high=10)
    cluster.wait_for_value("SELECT high FROM shifts WHERE id = 1", 10)
    device.set_online(False)
    proxy.cut_connections()
    proxy.is_downstream_paused = False
    for high in (999, 20):
        device.run_mutation("set_high", id=1, high=high)
    rejections = push_backlog(device)
    require_promise(rejections == [(2, "P0001")], f"the device is the only writer, and the rejections are {rejections}")


def plain_writes_share_savepoints(cluster: Cluster, has_trigger: bool) -> None:
    """A missing row and a violation fall inside a shared savepoint."""
    device = open_offline_device(cluster)
    for usage_id in range(1, 61):
        device.run_mutation("use_part", id=usage_id, part_id=1 + (has_trigger and usage_id == 25), amount=1 - (has_trigger and usage_id == 50))
    rejections = push_backlog(device)
    require_promise(rejections == [(25, "no_row"), (50, "23514")] * has_trigger, f"the rejections are {rejections}")
    row_count, xid_count = map(int, cluster.run_sql("SELECT count(*), count(DISTINCT xmin::text) FROM usages").split("|"))
    require_promise(xid_count < row_count == 60 - len(rejections), f"{row_count} rows have {xid_count} xids")


run_cases(own_version_is_seen_after_early_commit, unseen_version_stays_unseen_after_early_commit, comparison_of_columns_concerns_only_its_row,
          own_version_is_seen_after_lost_verdict, plain_writes_share_savepoints)
