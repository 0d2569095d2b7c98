"""A write with a trigger does not read the columns of every table of the database.

The database has 500 tables that no definition uses, as it would with a schema per tenant.
The check counts the rows that PostgreSQL reads from `pg_attribute`, so it does not depend on the machine.

Control: the trigger declares its variable as `timestamptz`.
"""

import signal

from database_support import push_backlog
from harness import TICKET_SCHEMA, require_promise, run_reproducer

TABLE_COUNT, COLUMN_COUNT, WRITE_COUNT = 500, 20, 200
TRIGGER_SQL = """
ALTER TABLE tickets ADD updated_at timestamptz;
CREATE FUNCTION set_update_time() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    update_time {variable_type} := now();
BEGIN
    NEW.updated_at := update_time;
    RETURN NEW;
END $$;
CREATE TRIGGER set_update_time BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION set_update_time();
"""
READ_ROW_COUNT_SQL = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_sys_tables WHERE relname = 'pg_attribute'"


def check(cluster, has_trigger):
    columns = ", ".join(f"value_{number} int" for number in range(COLUMN_COUNT))
    tables_sql = "".join(f"CREATE TABLE archive_{number} ({columns});" for number in range(TABLE_COUNT))
    trigger_sql = TRIGGER_SQL.format(variable_type="tickets.updated_at%TYPE" if has_trigger else "timestamptz")
    node = cluster.start(f"SET synchronous_commit = off; {TICKET_SCHEMA} {trigger_sql} {tables_sql} ANALYZE")
    device = cluster.open_device("all_tickets")
    first_read_row_count = int(cluster.run_sql(READ_ROW_COUNT_SQL))
    push_backlog(device, *[("add_quantity", {"id": 1 + index % 60, "amount": 1}) for index in range(WRITE_COUNT)])
    device.wait_until_settled(timeout_s=300)
    # A backend reports its statistics at the latest when it exits.
    node.stop(signal.SIGTERM)
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()", 0)
    rows_per_write = (int(cluster.run_sql(READ_ROW_COUNT_SQL)) - first_read_row_count) // WRITE_COUNT
    detail = f"each write read {rows_per_write} rows of pg_attribute"
    require_promise(rows_per_write < TABLE_COUNT * COLUMN_COUNT / 2, detail)
    return f"({detail})"


run_reproducer(check)
