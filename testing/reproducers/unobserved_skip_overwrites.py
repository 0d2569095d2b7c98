"""An edit overwrites no other writer after an applied write has skipped its row, if no row count shows the skip, or the version looks like a maximum.

Control: the office edits nothing, so each edit is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, list_id int, revision int NOT NULL, body text);
INSERT INTO notes VALUES (1, 1, 1, 1), (2, 1, 2, 1), (4, 1, 4, 1), (9, 1, 2, 1);
"""
QUERIES = {"notes": "SELECT id, list_id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
SKIPPING_MUTATIONS = {
    "by_case": f"UPDATE notes SET revision = CASE WHEN revision = 1 THEN 2 ELSE revision END {OWN_ROW}",
    "by_condition": "-- rows: any\nUPDATE notes SET revision = revision + 1 WHERE owner_id = :auth_owner_id AND list_id = :id AND body IS NULL",
    "by_conflict": "INSERT INTO notes (id, owner_id, revision) VALUES (:id, :auth_owner_id, 2) ON CONFLICT DO NOTHING",
    "by_maximum": f"-- rows: any\nUPDATE notes SET revision = :next {OWN_ROW} AND revision < :next",
}
EDIT_SQL = f"UPDATE notes SET body = 'device', revision = revision + 1 {OWN_ROW} AND revision = :seen"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, SKIPPING_MUTATIONS | {"edit": EDIT_SQL})
    device = cluster.open_device("notes")
    wrong_names = []
    for note_id, name in enumerate(SKIPPING_MUTATIONS, 1):
        device.set_online(False)
        if has_trigger:
            cluster.run_sql(f"INSERT INTO notes VALUES ({note_id}, 1, NULL, 2, 'office') ON CONFLICT (id) DO UPDATE SET revision = 2, body = 'office'")
        device.run_mutation(name, id=note_id, **({"next": 2} if name == "by_maximum" else {}))
        device.run_mutation("edit", id=note_id, seen=2)
        device.set_online(True)
        wait_for_verdicts(device)
        if cluster.run_sql(f"SELECT body FROM notes WHERE id = {note_id}") != ("office" if has_trigger else "device"):
            wrong_names.append(name)
    require_promise(not wrong_names, f"the text is wrong after {', '.join(wrong_names)}")


run_reproducer(check)
