"""P1, DW2: a write that compares nothing does not depend on a rejected one.

Trigger: an offline edit of a note loses its version guard. The device's next writes compute with an argument and a column, in rows that
another user has renamed. `notes` has an undeclared `updated_at` trigger.
Control: the note has no conflict.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text, progress int DEFAULT 0, version int NOT NULL DEFAULT 1, updated_at timestamptz);
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, title text, price int DEFAULT 5, total int, stock int DEFAULT 9, progress int DEFAULT 0);
INSERT INTO notes VALUES (1, 1, 'first'); INSERT INTO parts SELECT n, 1, 'part' FROM generate_series(1, 5) n;
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION set_updated_at()"""
QUERIES = {"notes": "SELECT id, body, progress, version FROM notes WHERE owner_id = :auth_owner_id ORDER BY id",
           "parts": "SELECT id, title, price, total, stock, progress FROM parts WHERE owner_id = :auth_owner_id ORDER BY id"}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {
    "edit_note": f"UPDATE notes SET body = :body, version = version + 1 {OWN_ROW} AND version = :version",
    "set_total": f"UPDATE parts SET total = price * :count::int {OWN_ROW}",
    "use_stock": f"UPDATE parts SET stock = greatest(0, stock - :count) {OWN_ROW}",
    "scale_price": f"UPDATE parts SET price = price * :count::int {OWN_ROW}",
    "raise_progress": f"UPDATE parts SET progress = greatest(progress, :count) {OWN_ROW}",
    "set_progress": f"UPDATE parts SET progress = :count {OWN_ROW}",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("edit_note", id=1, body="device", version=1)
    for part_id, mutation in enumerate(list(MUTATIONS)[1:], 1):
        device.run_mutation(mutation, id=part_id, count=3)
    cluster.run_sql(f"UPDATE parts SET title = 'renamed'; UPDATE notes SET body = 'office', version = version + {int(has_trigger)}")
    device.set_online(True)
    device.wait_until_settled()
    rejections = [(item["mutation"], item["code"]) for item in device.get_rejections() if item["mutation"] != "edit_note"]
    require_promise(not rejections, f"writes that compare nothing were rejected: {rejections}")


run_reproducer(check)
