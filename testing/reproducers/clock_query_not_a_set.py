"""A single-table query that compares a column with `now()` becomes a large set where a list would exceed the node's limits.

It then follows writes, changes and the clock, and survives restarts.

Control: the same rows are selected by a comparison with a constant.
"""

from harness import require_promise, run_reproducer, wait_until

ROW_COUNT = 150_000
SCHEMA = f"""
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, closed_at timestamptz NOT NULL, report text NOT NULL);
INSERT INTO visits SELECT n, 1, now() - n * interval '1 second', repeat(md5(n::text), 16) FROM generate_series(1, {ROW_COUNT}) n;
ANALYZE visits;
"""
MUTATIONS = {
    "add_visit": "INSERT INTO visits (id, owner_id, closed_at, report) VALUES (:id, :auth_owner_id, :closed_at, 'new')",
    "edit_report": "UPDATE visits SET report = 'edited' WHERE id = :id AND owner_id = :auth_owner_id",
    "delete_visit": "DELETE FROM visits WHERE id = :id AND owner_id = :auth_owner_id",
}
ADVANCE_CLOCK_SQL = """
CREATE FUNCTION skip_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.instant := date_trunc('day', now()) + interval '10 days';
    RETURN CASE WHEN NEW.instant > OLD.instant THEN NEW END;
END $$;
CREATE TRIGGER skip_time BEFORE UPDATE ON muster.clock FOR EACH ROW EXECUTE FUNCTION skip_time();
UPDATE muster.clock SET instant = instant"""
TIMEOUT_S = 240


def wait_for_rows(device, status, row_count, first_ids):
    def describe_result():
        result = device.last_results["recent_visits"]
        return result["status"], result["row_count"], [row["id"] for row in result["rows"][:len(first_ids)]]
    wait_until(lambda: describe_result() == (status, row_count, first_ids), lambda: str(describe_result()), TIMEOUT_S)


def check(cluster, has_trigger):
    start = "now() - interval '90 days'" if has_trigger else "timestamptz '2001-01-01 00:00:00+00'"
    sql = f"SELECT id, closed_at, report FROM visits WHERE owner_id = :auth_owner_id AND closed_at > {start} ORDER BY closed_at DESC"
    node = cluster.start(SCHEMA, {"recent_visits": sql}, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("recent_visits")
    wait_until(lambda: device.last_results["recent_visits"]["status"] in ("current", "error"), "a result", TIMEOUT_S)
    result = device.last_results["recent_visits"]
    require_promise(result["status"] == "current" and result["row_count"] == ROW_COUNT,
                    f"recent_visits is {result['status']} with {result['row_count']} of {ROW_COUNT} rows: {result.get('message')}")
    page = device.send_request("get_page", query="recent_visits", args={}, offset=120_000, limit=2)
    assert [row["id"] for row in page["rows"]] == [120_001, 120_002], page

    device.set_online(False)
    device.run_mutation("add_visit", id=0, closed_at="2200-01-01T00:00:00Z")
    device.run_mutation("edit_report", id=2)
    device.run_mutation("delete_visit", id=1)
    wait_for_rows(device, "stale", ROW_COUNT, [0, 2, 3])
    node.stop()
    device.restart()
    wait_for_rows(device, "stale", ROW_COUNT, [0, 2, 3])
    assert device.get_rows("recent_visits")[1]["report"] == "edited"

    cluster.run_sql("UPDATE visits SET closed_at = now() - interval '85 days' WHERE id = 3; DELETE FROM visits WHERE id = 4")
    node.start()
    wait_for_rows(device, "current", ROW_COUNT - 1, [0, 2, 5])
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdicts", TIMEOUT_S)
    device.assert_no_rejection()
    if has_trigger:
        cluster.run_sql(ADVANCE_CLOCK_SQL)
        wait_for_rows(device, "current", ROW_COUNT - 2, [0, 2, 5])
    assert {event["name"] for event in device.events if event["event"] == "download"} == {"recent_visits"}
    assert all(result["status"] != "error" for result in device.list_results("recent_visits"))


run_reproducer(check)
