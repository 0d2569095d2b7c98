"""When a database that once came from a dump is restored from a dump again, writes wait until its triggers exist.

Both loads into a new cluster assign the same OIDs. An index that takes 20 s to build stands for those of a large database.
Control: the dump is of the original database, so the OIDs differ.
"""

import time

from harness import Postgres, require_promise, run_command, run_reproducer
from operator_support import run_muster, wait_for_verdicts

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, quantity int NOT NULL);
CREATE TABLE usages (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL);
INSERT INTO stock VALUES (1, 100);
CREATE FUNCTION deduct_stock() RETURNS trigger LANGUAGE plpgsql
AS 'BEGIN UPDATE public.stock SET quantity = quantity - NEW.quantity; RETURN NULL; END';
CREATE TRIGGER deduct_stock AFTER INSERT ON usages FOR EACH ROW EXECUTE FUNCTION deduct_stock();
CREATE FUNCTION sleep_for(duration_s int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(duration_s); RETURN 0; END';
CREATE TABLE archive (duration_s int);
CREATE INDEX ON archive (sleep_for(duration_s));
"""
QUERIES = {"my_usages": "SELECT id, quantity FROM usages WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_usage": "INSERT INTO usages (id, owner_id, quantity) VALUES (:id, :auth_owner_id, :quantity)"}


def replace_database(cluster, name, while_down=lambda: None):
    """Dumps the database, and loads the dump into a new cluster at the same address."""
    dump_path = cluster.directory / f"{name}.dump"
    run_command(cluster.database.binary_directory / "pg_dump", "-Fc", "-f", dump_path, cluster.database.url)
    cluster.database.stop("immediate")
    while_down()
    cluster.database = Postgres(cluster.stack, cluster.directory / name, port=cluster.database.port)
    cluster.database.initialize()
    cluster.database.start()
    run_command(cluster.database.binary_directory / "pg_restore", "-d", cluster.database.url, dump_path)


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    if has_trigger:
        replace_database(cluster, "moved")
    cluster.run_sql("INSERT INTO archive VALUES (20)")
    cluster.start_node()
    device = cluster.open_device("my_usages")
    time.sleep(1)
    replace_database(cluster, "restored", lambda: device.run_mutation("log_usage", id=1, quantity=7))
    run_muster(cluster, "restore", "--no-revocations")
    wait_for_verdicts(device)
    assert device.get_ids("my_usages") == [1] and not device.get_rejections()
    quantity = cluster.run_sql("SELECT quantity FROM stock")
    require_promise(quantity == "93", f"the usage of 7 is confirmed, and the stock is {quantity}, expected 93")


run_reproducer(check)
