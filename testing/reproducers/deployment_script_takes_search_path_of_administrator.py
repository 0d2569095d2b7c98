"""A script of `muster deploy --print-sql` binds names with the `search_path` of the role that printed it.

Control: the script runs with that role's path.
"""

from harness import Device, poll_until, require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE SCHEMA app;
CREATE SCHEMA pricing;
CREATE TABLE app.jobs (id int PRIMARY KEY, owner_id int NOT NULL, price int NOT NULL);
INSERT INTO app.jobs VALUES (1, 1, 100);
CREATE FUNCTION pricing.add_tax(price int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN price + 23; END';
CREATE FUNCTION public.add_tax(price int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN price + 21; END';
CREATE ROLE deployer LOGIN SUPERUSER;
ALTER ROLE deployer SET search_path = app, pricing;
"""
QUERIES = {"my_jobs": "SELECT id, add_tax(price) AS total FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_job": "INSERT INTO jobs (id, owner_id, price) VALUES (:id, :auth_owner_id, add_tax(:price))"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    url = cluster.database.url.replace("postgres@", "deployer@")
    script = run_command("muster", "deploy", cluster.write_application(QUERIES, MUTATIONS), "--print-sql", "--database-url", url)
    cluster.run_sql(("" if has_trigger else "SET search_path = app, pricing;\n") + script)
    cluster.start_node()
    device = Device(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("my_jobs")
    assert poll_until(lambda: device.last_results["my_jobs"]["status"] in ("current", "error"), 30)
    result = {name: device.last_results["my_jobs"].get(name) for name in ("status", "rows", "message")}
    device.run_mutation("add_job", id=2, price=100)
    wait_until(lambda: (status := device.get_status())["pending_write_count"] == 0 or status["blocked_write"], "the write is decided")
    price = cluster.run_sql("SELECT price FROM app.jobs WHERE id = 2")
    require_promise(result["rows"] == [{"id": 1, "total": 123}] and price == "123",
                    f"expected 123 twice: my_jobs is {result}, the write has stored {price!r}, and blocked_write is {device.get_status()['blocked_write']}")


run_reproducer(check)
