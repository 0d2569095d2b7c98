"""Regression test: after a restore, a pending edit by a `UNIQUE` column or through a function overwrites another writer's edit with the same version.

Promise: a write that was pending is `superseded` if its guard matches a version that another writer has produced since the restore.
Control: nobody else writes, so the edits are applied.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """
CREATE TABLE {table} (id serial PRIMARY KEY, owner_id int NOT NULL UNIQUE, body text NOT NULL, version int NOT NULL);
INSERT INTO {table} (owner_id, body, version) VALUES (1, 'backup', 1);"""
# By table.
STATEMENTS = {
    "profiles": """INSERT INTO profiles (owner_id, body, version) VALUES (:auth_owner_id, :body, 1) ON CONFLICT (owner_id)
        DO UPDATE SET body = excluded.body, version = profiles.version + 1 WHERE profiles.version = :seen""",
    "settings": "UPDATE settings SET body = :body, version = version + 1 WHERE owner_id = :auth_owner_id AND version <= :seen",
    "drafts": "SELECT save_draft(:auth_owner_id, :body, :seen)",
}
FUNCTION_SQL = """CREATE FUNCTION save_draft(owner int, content text, seen int) RETURNS void LANGUAGE sql AS
    'UPDATE drafts SET body = content, version = version + 1 WHERE owner_id = owner AND version = seen'"""


def check(cluster, has_trigger):
    queries = {table: f"SELECT id, body, version FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id" for table in STATEMENTS}
    cluster.start("".join(SCHEMA.format(table=table) for table in STATEMENTS) + FUNCTION_SQL,
                  queries, {f"save_{table}": sql for table, sql in STATEMENTS.items()})
    device = cluster.open_device(*queries)
    backup_directory = create_base_backup(cluster)
    edit_sql = "".join(f"UPDATE {table} SET body = '{{0}}', version = version + 1 WHERE {has_trigger};" for table in STATEMENTS)
    cluster.run_sql(edit_sql.format("lost"))
    device.wait_until_settled()
    device.set_online(False)
    for table in STATEMENTS:
        for version in range(1 + has_trigger, 3):
            device.run_mutation(f"save_{table}", body=f"edit {version}", seen=version)
    restore_with_other_writer(cluster, backup_directory, device, edit_sql.format("other writer"))
    expected = "other writer" if has_trigger else "edit 2"
    tables = [table for table in STATEMENTS if cluster.run_sql(f"SELECT body FROM {table}") != expected]
    require_promise(not tables, f"the body is not {expected!r} in {tables}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
