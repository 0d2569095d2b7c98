"""WR3, WR7: a transaction that inserts a row, and whose later call violates that row's CHECK through a trigger, is rejected.

Control: the row is created by an earlier write.
"""

from harness import run_reproducer
from writes_finds_support import require_rejection

SCHEMA = """
CREATE TABLE crews (id bigint PRIMARY KEY, owner_id int NOT NULL, member_count int NOT NULL DEFAULT 0 CHECK (member_count <= 2));
CREATE TABLE members (id bigint PRIMARY KEY, crew_id bigint NOT NULL REFERENCES crews, name text NOT NULL);
CREATE FUNCTION count_member() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE crews SET member_count = member_count + 1 WHERE id = NEW.crew_id; RETURN NULL; END $$;
CREATE TRIGGER count_member AFTER INSERT ON members FOR EACH ROW EXECUTE FUNCTION count_member();
"""
QUERIES = {"all_crews": "SELECT id, member_count FROM crews WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "create_crew": "INSERT INTO crews (id, owner_id) VALUES (:id, :auth_owner_id)",
    "add_member": "INSERT INTO members (id, crew_id, name) SELECT :id, id, :name FROM crews WHERE id = :crew_id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_crews")
    calls = [{"mutation": "add_member", "args": {"id": 10 + index, "crew_id": 7, "name": f"member {index}"}} for index in range(3)]
    if has_trigger:
        calls.insert(0, {"mutation": "create_crew", "args": {"id": 7}})
    else:
        device.run_mutation("create_crew", id=7)
    device.send_request("run_transaction", calls=calls)
    device.run_mutation("create_crew", id=8)
    require_rejection(device, "23514")


run_reproducer(check)
