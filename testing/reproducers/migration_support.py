"""Requires that a pending insert waits through a migration."""

from harness import require_promise, wait_until

INSERT_SQL = "INSERT INTO notes (id, body) VALUES (:id, :body)"


def require_wait(cluster, schema, mutation_sql, migration_sql, repair_sql):
    cluster.start(schema, {"notes": "-- access: public\nSELECT id, body FROM notes ORDER BY id"},
                  {"save_note": f"-- access: public\n{mutation_sql}"})
    device = cluster.open_device("notes")
    device.set_online(False)
    device.run_mutation("save_note", id=1, body="offline")
    cluster.run_sql(migration_sql)
    device.set_online(True)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write is tried")
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(not codes, f"a migration rejected a valid write: {codes}")
    cluster.run_sql(repair_sql)
    cluster.wait_for_value("SELECT body FROM notes", "offline")
