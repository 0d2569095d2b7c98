"""Dependencies must not confuse two tables that have the same name in different schemas.

A rejected edit of published.notes must not reject one of drafts.notes with the same key, and an insert into
drafts.notes must not remove a dependency in published.notes.
A refusal at `muster deploy` keeps the promise.
Control: the second table is drafts.draft_notes.
"""

from harness import require_promise, run_reproducer

COLUMNS = "id bigint PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, body text NOT NULL"


def check(cluster, has_trigger):
    tables = {"published": "published.notes", "drafts": "drafts.notes" if has_trigger else "drafts.draft_notes"}
    schema, queries, mutations = "", {}, {}
    for name, table in tables.items():
        schema += f"CREATE SCHEMA {name}; CREATE TABLE {table} ({COLUMNS}); INSERT INTO {table} VALUES (1, 1, 1, 'original');"
        queries[f"all_{name}"] = f"SELECT id, revision, body FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id"
        mutations[f"create_{name}"] = f"INSERT INTO {table} (id, owner_id, body) VALUES (:id, :auth_owner_id, :body)"
        mutations[f"edit_{name}"] = (f"UPDATE {table} SET body = :body, revision = revision + 1 "
                                     "WHERE id = :id AND owner_id = :auth_owner_id AND revision = :expected_revision")
    cluster.start_database(schema)
    try:
        cluster.deploy_application(queries, mutations)
    except AssertionError as error:
        if has_trigger and ".sql" in str(error):
            return "(muster deploy refuses the tables)"
        raise
    cluster.start_node()
    device = cluster.open_device(*queries)
    device.set_online(False)
    cluster.run_sql("UPDATE published.notes SET body = 'other writer', revision = 2;"
                    "INSERT INTO published.notes VALUES (2, 1, 1, 'other writer')")
    device.run_mutation("edit_published", id=1, body="conflict", expected_revision=1)
    device.run_mutation("edit_drafts", id=1, body="edited", expected_revision=1)
    device.run_mutation("create_published", id=2, body="duplicate key")
    device.run_mutation("create_drafts", id=2, body="created")
    device.run_mutation("edit_published", id=2, body="dependent edit", expected_revision=1)
    device.set_online(True)
    device.wait_until_settled()
    actual = [cluster.run_sql(f"SELECT body FROM {tables['drafts']} WHERE id = 1"),
              cluster.run_sql("SELECT body FROM published.notes WHERE id = 2")]
    expected = ["edited", "other writer"]
    verdicts = [(rejection["mutation"], rejection["code"]) for rejection in device.get_rejections()]
    require_promise(actual == expected, f"draft 1 and published note 2 are {actual}; expected {expected}; rejections: {verdicts}")


run_reproducer(check)
