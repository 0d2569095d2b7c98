"""A note whose revision a restore can issue again."""

NOTE_ID = "00000000-0000-0000-0000-000000000001"
SCHEMA = f"CREATE TABLE notes (id uuid PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL); INSERT INTO notes VALUES ('{NOTE_ID}', 1, 1)"
NOTES_SQL = "SELECT id, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"
QUERIES = {"notes": NOTES_SQL, "reversed_notes": f"{NOTES_SQL} DESC"}
TOUCH_SQL = "UPDATE notes SET revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {
    "create_note": "INSERT INTO notes (id, owner_id, revision) VALUES (:id, :auth_owner_id, 1)",
    "touch_note": TOUCH_SQL,
    "edit_note": f"{TOUCH_SQL} AND revision = :revision",
}
