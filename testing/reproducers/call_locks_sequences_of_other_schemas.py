"""Regression test: with a schema per tenant, each call of a function read and locked the sequence of every tenant's table.

With 3,000 schemas, a backlog missed P4's deadline. The function records the number of its transaction's locks.
Control: the tenants' tables have another name than the one in the function.
"""

from harness import require_promise, run_reproducer

SCHEMA_COUNT = 300
SCHEMA = """
CREATE TABLE jobs (id serial PRIMARY KEY, owner_id int NOT NULL, lock_count int);
CREATE FUNCTION create_job(owner int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO jobs (owner_id, lock_count)
    SELECT owner, count(*) FROM pg_locks JOIN pg_sequence ON seqrelid = relation WHERE pid = pg_backend_pid();
END $$;
SET synchronous_commit = off;
"""
QUERIES = {"my_jobs": "SELECT id, lock_count FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    table_name = "jobs" if has_trigger else "orders"
    tenant_sql = "".join(f"CREATE SCHEMA tenant_{index} CREATE TABLE {table_name} (id serial PRIMARY KEY);" for index in range(SCHEMA_COUNT))
    cluster.start(SCHEMA + tenant_sql + "ANALYZE", QUERIES, {"create_job": "SELECT create_job(:auth_owner_id)"})
    device = cluster.open_device("my_jobs")
    device.run_mutation("create_job")
    device.wait_until_settled()
    lock_count = device.get_rows("my_jobs")[0]["lock_count"]
    require_promise(lock_count < SCHEMA_COUNT, f"the write has locked {lock_count} sequences")


run_reproducer(check)
