"""WR12: a pending write keeps its instant when its column gains or loses its time zone, or it waits.

The database's time zone is America/New_York. The instant is the first 01:30 there of the day on which daylight saving time
ends, so a conversion to local time and back changes it too.
"""

from database_support import push_backlog, require_verdicts, wait_for_verdict_or_wait
from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, started_at {}, updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE UPDATE ON visits FOR EACH ROW EXECUTE FUNCTION set_updated_at();
INSERT INTO visits SELECT id, 1 FROM generate_series(1, 5) AS id;
"""
QUERIES = {"my_visits": "SELECT id FROM visits WHERE owner_id = :auth_owner_id ORDER BY id"}
ELEMENT_ROWS = "WHERE visits.id = item.id AND visits.owner_id = :auth_owner_id"
ARRAYS = "unnest(:ids::int[], :times::{0}[]) AS item (id, started_at)"
INSERT = "INSERT INTO visits (id, owner_id, started_at) SELECT item.id, :auth_owner_id, item.started_at"
MUTATIONS = {
    "set_bare": f"UPDATE visits SET started_at = :time {OWN_ROW}",
    "set_cast": f"UPDATE visits SET started_at = CAST(:time AS {{0}}) {OWN_ROW}",
    "set_first": f"UPDATE visits SET started_at = coalesce(started_at, :time::{{0}}) {OWN_ROW}",
    "set_arrays": f"UPDATE visits SET started_at = item.started_at FROM {ARRAYS} {ELEMENT_ROWS}",
    "set_records": f"UPDATE visits SET started_at = item.started_at FROM jsonb_to_recordset(:items) AS item (id int, started_at {{0}}) {ELEMENT_ROWS}",
    "add_arrays": f"{INSERT} AS alias FROM {ARRAYS}",
    "save_arrays": f"{INSERT} FROM {ARRAYS} ON CONFLICT (id) DO UPDATE SET started_at = excluded.started_at WHERE visits.owner_id = :auth_owner_id",
    "set_later": f"UPDATE visits SET started_at = item.started_at + interval '1 hour' FROM {ARRAYS} {ELEMENT_ROWS}",
}
TIME = "2030-11-03T05:30:00"


def start_migrated(cluster, old_type, new_type):
    cluster.start(SCHEMA.format(old_type), QUERIES, {name: sql.format(old_type) for name, sql in MUTATIONS.items()}, timezone="America/New_York")
    device = cluster.open_device("my_visits")
    cluster.run_sql(f"ALTER TABLE visits ALTER started_at TYPE {new_type} USING started_at AT TIME ZONE 'UTC'")
    cluster.wait_for_nodes()
    return device


def check_forms(cluster, old_type, new_type, time):
    device = start_migrated(cluster, old_type, new_type)
    push_backlog(device, ("set_bare", {"id": 1, "time": time}), ("set_cast", {"id": 2, "time": time}), ("set_first", {"id": 3, "time": time}),
                 ("set_arrays", {"ids": [4], "times": [time]}), ("set_records", {"items": [{"id": 5, "started_at": time}]}),
                 ("add_arrays", {"ids": [6], "times": [time]}), ("save_arrays", {"ids": [7], "times": [time]}))
    require_verdicts(device)
    times = cluster.run_sql("SET TimeZone = UTC; SELECT started_at::time FROM visits ORDER BY id").split()
    require_promise(times == ["05:30:00"] * 7, f"each write had 05:30, and the rows have {times} in UTC")


def column_gains_zone(cluster, has_trigger):
    check_forms(cluster, "timestamp", "timestamptz" if has_trigger else "timestamp", TIME)


def column_loses_zone(cluster, has_trigger):
    check_forms(cluster, "timestamptz", "timestamp" if has_trigger else "timestamptz", TIME + "Z")


def other_conversion_waits_until_it_is_exact(cluster, has_trigger):
    device = start_migrated(cluster, "timestamp", "timestamptz" if has_trigger else "timestamp")
    device.run_mutation("set_later", ids=[1], times=[TIME])
    wait_for_verdict_or_wait(device)
    cluster.run_sql("ALTER TABLE visits ALTER started_at TYPE timestamp USING (started_at AT TIME ZONE 'UTC')" if has_trigger else "")
    require_verdicts(device)
    time = cluster.run_sql("SELECT started_at::time FROM visits WHERE id = 1")
    require_promise(time == "06:30:00", f"the write had 06:30, and the row has {time!r} in UTC")


run_cases(column_gains_zone, column_loses_zone, other_conversion_waits_until_it_is_exact)
