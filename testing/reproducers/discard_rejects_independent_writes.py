"""Discarding one write must not reject later writes that do not need it.

One later write passes through another branch of OR, and the guards of the others read other rows.
Control: the first write is rejected by a constraint, and is not discarded.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, slug text NOT NULL, revision int NOT NULL DEFAULT 1,
                    body text NOT NULL CHECK (body <> ''), UNIQUE (owner_id, slug));
INSERT INTO notes SELECT n, 1, 'note' || n, 1, 'original' FROM generate_series(1, 5) n;
"""
QUERIES = {"all_notes": "SELECT id, slug, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
UPDATE_SQL = "UPDATE notes SET body = :body, revision = revision + 1 WHERE owner_id = :auth_owner_id"
MUTATIONS = {
    "edit_by_id": f"{UPDATE_SQL} AND id = :id AND (:is_forced OR revision = :expected_revision)",
    "edit_by_slug": f"{UPDATE_SQL} AND slug = :slug AND revision = :expected_revision",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_notes")
    device.set_online(False)
    first_id = device.send_request("mutate", mutation="edit_by_id",
                                   args={"id": 1, "body": "", "is_forced": False, "expected_revision": 1})["mutation_id"]
    device.run_mutation("edit_by_id", id=1, body="edited", is_forced=True, expected_revision=0)
    for note_id in range(2, 6):
        device.run_mutation("edit_by_slug", slug=f"note{note_id}", body="edited", expected_revision=1)
    if has_trigger:
        device.send_request("discard_write", mutation_id=first_id)
    device.set_online(True)
    device.wait_until_settled()
    rejections = device.get_rejections()
    assert first_id in [rejection["mutation_id"] for rejection in rejections], rejections
    unexpected = [(rejection["mutation"], rejection["code"]) for rejection in rejections if rejection["mutation_id"] != first_id]
    require_promise(not unexpected, f"{len(unexpected)} of 5 independent writes were rejected: {unexpected}")


run_reproducer(check)
