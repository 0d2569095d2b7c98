"""After a read-only period of the database has ended, a running node enforces `muster revoke`.

An operator or a host makes the database read-only and ends its connections, and undoes that 5 s later.

Control: the connections are ended without the read-only setting.
"""

import time

from database_support import require_settled
from harness import poll_until, require_promise, run_command, run_reproducer


def check(cluster, has_trigger):
    node = cluster.start()
    device = cluster.open_device("all_tickets")
    cluster.run_sql(f"""ALTER DATABASE postgres SET default_transaction_read_only = {has_trigger};
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'postgres' AND pid <> pg_backend_pid()""")
    time.sleep(5)
    cluster.run_sql("SET default_transaction_read_only = off; ALTER DATABASE postgres RESET default_transaction_read_only")
    if node.process.poll() is not None:
        node.start()
    cluster.run_sql("UPDATE tickets SET quantity = 1")
    require_settled(device)
    run_command("muster", "revoke", "--subject", "user1", "--database-url", cluster.database.url)
    poll_until(lambda: device.get_status()["connection"] == "signed_out", 20)
    cluster.run_sql("UPDATE tickets SET title = 'after the revocation' WHERE id = 2")
    device.try_request("mutate", mutation="delete_ticket", args={"id": 1})
    time.sleep(3)
    has_new_row = any(row["title"] == "after the revocation" for row in device.get_rows("all_tickets"))
    is_write_applied = cluster.run_sql("SELECT count(*) FROM tickets WHERE id = 1") == "0"
    require_promise(not has_new_row and not is_write_applied,
                    f"20 s after muster revoke, the device is {device.get_status()['connection']}; "
                    f"it receives new rows: {has_new_row}; its deletion is applied: {is_write_applied}")


run_reproducer(check)
