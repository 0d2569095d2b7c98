"""WR9: while a migration locks its table, a write that names a hash without the bytes is the `blocked_write`, and earlier writes commit.

Control: the device has downloaded the file, so its proof is the content.
"""

from clients_finds_support import MUTATIONS, SCHEMA, add_photo, download_file, start_application, wait_for_uploads
from database_support import push_backlog
from harness import poll_until, require_promise, run_reproducer

NOTES = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL);"


def check(cluster, has_trigger):
    start_application(cluster, SCHEMA + NOTES, mutations={**MUTATIONS, "add_note": "INSERT INTO notes VALUES (:id, :auth_owner_id)"})
    author = cluster.open_device()
    file_hash, _ = add_photo(author, 1)
    wait_for_uploads(author)
    device = cluster.open_device("my_photos")
    assert has_trigger or download_file(device, file_hash) == "stored"
    cluster.database.open_session().run_sql("BEGIN; LOCK photos")
    push_backlog(device, ("add_note", {"id": 1}), ("save_photo", {"id": 1, "hash": file_hash, "caption": "edited"}))

    def get_state():
        return cluster.run_sql("SELECT count(*) FROM notes"), bool(device.get_status()["blocked_write"])

    poll_until(lambda: get_state() == ("1", True), 30)
    require_promise(get_state() == ("1", True), f"after 30 s, the count of notes and whether blocked_write is set are {get_state()}; "
                    "expected ('1', True)")


run_reproducer(check)
