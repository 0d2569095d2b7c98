"""A trigger's audit rows lose their author if their table has a quoted name with capitals, as Prisma's tables have.

The table's default reads the claims of the write's own device. Control: the name is in lower case.
"""

from harness import require_promise, run_reproducer

DEVICE_COUNT, WRITE_COUNT = 8, 40
SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL);
CREATE TABLE {log} (owner_id int, author text DEFAULT nullif(current_setting('request.jwt.claims', true), '')::json ->> 'sub');
INSERT INTO tasks SELECT n, n, 0 FROM generate_series(1, 9) AS n;
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO {log} (owner_id) VALUES (NEW.owner_id); RETURN NULL; END';
CREATE TRIGGER log_change AFTER UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION log_change();
"""
QUERIES = {"tasks": "SELECT id, revision FROM tasks WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"revise_task": "UPDATE tasks SET revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    log = '"AuditLog"' if has_trigger else "audit_log"
    cluster.start_database(SCHEMA.format(log=log))
    cluster.deploy_application(QUERIES, MUTATIONS)
    # More devices push than the node has connections.
    cluster.start_node(push_connection_count=2)
    devices = [cluster.open_device("tasks", owner_id=index + 1) for index in range(DEVICE_COUNT)]
    for device in devices:
        device.set_online(False)
        for _ in range(WRITE_COUNT):
            device.run_mutation("revise_task", id=device.owner_id)
    for device in devices:
        device.set_online(True)
    for device in devices:
        device.wait_until_settled()
    wrong_count = int(cluster.run_sql(f"SELECT count(*) FROM {log} WHERE author IS DISTINCT FROM 'user' || owner_id"))
    require_promise(not wrong_count, f"{wrong_count} of {DEVICE_COUNT * WRITE_COUNT} audit rows lack their author")


run_reproducer(check)
