"""Regression test: the upgrade from 5416902 must succeed although a retired mutation has a parameter whose type has since moved or gone.

The application moves `citext` to the schema `extensions`, and deploys again with 5416902. Control: the extension stays.
"""

import os
import subprocess

from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE EXTENSION citext;
CREATE SCHEMA extensions;
ALTER DATABASE postgres SET search_path = public, extensions;
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL, email citext NOT NULL)"""
QUERIES = {"my_members": "SELECT id FROM members WHERE owner_id = :auth_owner_id ORDER BY id"}
INSERT_SQL = "INSERT INTO members (id, owner_id, email) VALUES (:id, :auth_owner_id, :email)"


def check(cluster, has_trigger):
    def create_command(program, mutation_name):
        directory = cluster.write_application(QUERIES, {mutation_name: INSERT_SQL})
        return [program, "deploy", directory, "--retire-old", "--database-url", cluster.database.url]

    cluster.start_database(SCHEMA)
    run_command(*create_command(os.environ["MUSTER_RELEASE"], "add_member"))
    if has_trigger:
        cluster.run_sql("ALTER EXTENSION citext SET SCHEMA extensions")
    run_command(*create_command(os.environ["MUSTER_RELEASE"], "create_member"))
    result = subprocess.run(create_command("muster", "create_member"), capture_output=True, text=True, timeout=120, check=False)
    require_promise(result.returncode == 0, f"the upgrade fails: {result.stderr.splitlines()[-1:]}")


run_reproducer(check)
