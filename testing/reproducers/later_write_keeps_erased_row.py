"""A write that follows a change of claims leaves no copy of an erased row once it is decided.

Control: there is no second write.
"""

import signal

from harness import require_promise, run_reproducer, wait_until

SECRET = "gate code 4711"
SCHEMA = f"""
CREATE TABLE sites (id int PRIMARY KEY, depot_id int NOT NULL, visit_count int NOT NULL, access_note text NOT NULL);
CREATE INDEX ON sites (depot_id);
INSERT INTO sites VALUES (1, 3, 0, '{SECRET}'), (2, 4, 0, 'none');
"""
QUERIES = {"depot_sites": "SELECT id, visit_count, access_note FROM sites WHERE depot_id = :auth_depot_id ORDER BY id"}
MUTATIONS = {"count_visit": "UPDATE sites SET visit_count = visit_count + 1 WHERE id = :id AND depot_id = :auth_depot_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + """
        CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'busy' USING ERRCODE = '55006'; END $$;
        CREATE TRIGGER delay_write BEFORE UPDATE ON sites FOR EACH STATEMENT EXECUTE FUNCTION delay_write();""", QUERIES, MUTATIONS)
    device = cluster.open_device(token=cluster.create_token(1, extra_claims=["--claim", "depot_id=3"]))
    device.subscribe("depot_sites")
    device.wait_for_status("depot_sites", "current")
    device.run_mutation("count_visit", id=1)
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=["--claim", "depot_id=4"]))
    wait_until(lambda: device.get_ids("depot_sites") == [2], "the list of depot 4")
    assert device.get_status()["pending_write_count"] == 1
    if has_trigger:
        device.run_mutation("count_visit", id=1)
    cluster.run_sql("ALTER TABLE sites DISABLE TRIGGER delay_write")
    wait_until(lambda: not device.get_status()["pending_write_count"], "every write is decided")
    device.wait_for_commits()
    device.wait_until_idle()
    device.stop(signal.SIGTERM)
    names = [path.name for path in cluster.directory.glob(f"{device.store_path.name}*") if SECRET.encode() in path.read_bytes()]
    require_promise(not names, f"{names} still contain {SECRET!r}")


run_reproducer(check)
