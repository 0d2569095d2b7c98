"""A write over a list of integer keys is applied after a rejection in another table, although the office has changed one of its rows.

Control: one write for each key.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status text, updated_at timestamptz);
CREATE TABLE assets (id bigint PRIMARY KEY, owner_id int NOT NULL, label text, is_inspected boolean NOT NULL DEFAULT false);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
INSERT INTO jobs VALUES (1, 1);
INSERT INTO assets VALUES (1, 1), (2, 1);
"""
QUERIES = {"all_assets": "SELECT id, is_inspected FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "start_job": "UPDATE jobs SET status = 'started' WHERE id = :id AND owner_id = :auth_owner_id",
    "inspect_asset": "UPDATE assets SET is_inspected = true WHERE id = :id AND owner_id = :auth_owner_id",
    "inspect_assets": "-- rows: all\nUPDATE assets SET is_inspected = true WHERE id = ANY (:ids) AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_assets")
    device.set_online(False)
    device.run_mutation("start_job", id=1)
    if has_trigger:
        device.run_mutation("inspect_assets", ids=[1, 2])
    else:
        device.run_mutation("inspect_asset", id=1)
        device.run_mutation("inspect_asset", id=2)
    cluster.run_sql("UPDATE jobs SET owner_id = 2; UPDATE assets SET label = 'pump' WHERE id = 1")
    device.set_online(True)
    device.wait_until_settled()
    rejections = [(rejection["mutation"], rejection["code"]) for rejection in device.get_rejections()]
    require_promise(rejections == [("start_job", "no_row")], f"the rejections are {rejections}; expected only that of start_job")


run_reproducer(check)
