"""`muster uninstall` must not drop the tables that a role named muster has created in the schema of that name.

Control: the role is named `application`.
"""

from harness import require_promise, run_command, run_reproducer

QUERIES = {"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    role = "muster" if has_trigger else "application"
    # As POSTGRES_USER of PostgreSQL's container image creates it.
    cluster.start_database(f"CREATE ROLE {role} LOGIN SUPERUSER")
    cluster.database.url = cluster.database.url.replace("postgres@", f"{role}@")
    cluster.run_sql("CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL)")
    cluster.deploy_application(QUERIES, {})
    cluster.run_sql("CREATE TABLE invoices (id int PRIMARY KEY, amount numeric NOT NULL); INSERT INTO invoices VALUES (1, 100)")
    cluster.deploy_application()
    try:
        output = run_command("muster", "uninstall", "--discard-write-streams", "--database-url", cluster.database.url)
    except AssertionError as error:
        output = f"(refused: {error})"
    require_promise(cluster.run_sql("SELECT to_regclass('invoices') IS NOT NULL") == "t",
                    f"muster uninstall printed {output!r}, and the table invoices is gone with its rows")


run_reproducer(check)
