"""A write that violates a constraint which its function has deferred is rejected, and the next write is applied.

The constraint is DEFERRABLE INITIALLY IMMEDIATE, and the mutation's function defers it with SET CONSTRAINTS.
Control: the constraint is INITIALLY DEFERRED.
"""

from database_support import list_rejection_codes, push_backlog, require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE stops (id bigint PRIMARY KEY, owner_id int NOT NULL, position int NOT NULL, note text,
                    CONSTRAINT stops_position UNIQUE (owner_id, position) DEFERRABLE INITIALLY {mode});
INSERT INTO stops SELECT n, 1, n FROM generate_series(1, 3) n;
CREATE FUNCTION reorder_stops(owner int, ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    SET CONSTRAINTS stops_position DEFERRED;
    FOR index IN 1 .. cardinality(ids) LOOP
        UPDATE stops SET position = index WHERE id = ids[index] AND owner_id = owner;
    END LOOP;
END $$;
"""
QUERIES = {"stops": "SELECT id, position, note FROM stops WHERE owner_id = :auth_owner_id ORDER BY position, id"}
MUTATIONS = {"reorder_stops": "SELECT reorder_stops(:auth_owner_id, :ids)",
             "set_note": "UPDATE stops SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(mode="IMMEDIATE" if has_trigger else "DEFERRED"), QUERIES, MUTATIONS)
    device = cluster.open_device("stops")
    device.set_online(False)
    # Another writer inserts a first stop, so the device's order of three stops repeats position 1.
    cluster.run_sql("BEGIN; UPDATE stops SET position = position + 1; INSERT INTO stops VALUES (4, 1, 1); COMMIT")
    push_backlog(device, ("reorder_stops", {"ids": [3, 2, 1]}), ("set_note", {"id": 1, "note": "later write"}))
    require_verdicts(device)
    require_promise(list_rejection_codes(device) == ["23505"], f"rejections: {device.get_rejections()}")
    require_promise(cluster.run_sql("SELECT note FROM stops WHERE id = 1") == "later write", "the later write is not applied")


run_reproducer(check)
