"""With `-- rows: all`, a write changes the row of each listed key, or is rejected and changes none.

Offline, the device shows the edit in the listed rows. Ticket 2 is reassigned before the push.
A statement with the literal 'now' runs dynamically.
Control: no ticket is reassigned.
"""

from access_support import wait_for_verdicts
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

UPDATE_SQL = "-- rows: all\nUPDATE tickets SET note = :note WHERE owner_id = :auth_owner_id AND "
MUTATIONS = {
    "by_array": UPDATE_SQL + "id = ANY (:ids)",
    "by_unnest": UPDATE_SQL + "id IN (SELECT unnest(:ids::bigint[]))",
    "dynamic": UPDATE_SQL + "id = ANY (:ids) AND due_at <> 'now'",
    "by_pair": UPDATE_SQL + "id IN (:first, :second)",
    "copy": "-- rows: all\nINSERT INTO copies (id, note) SELECT id, :note FROM tickets WHERE owner_id = :auth_owner_id AND id = ANY (:ids) "
            "ON CONFLICT DO NOTHING",
}
LISTS = [[1, 2], [1, 3], [3, 3], [3, None], [1, 999], [], None, [1, 3, 1, 4]]


def check(cluster, has_trigger):
    schema = TICKET_SCHEMA + "CREATE TABLE copies (id bigint REFERENCES tickets, note text, PRIMARY KEY (id, note))"
    cluster.start(schema, TICKET_QUERIES, MUTATIONS)
    device = cluster.open_device("all_tickets")
    for name in MUTATIONS:
        for ids in (own for own in LISTS if name != "by_pair" or len(own or []) == 2):
            note = f"{name} {ids}"
            device.set_online(False)
            device.run_mutation(name, note=note, **({"first": ids[0], "second": ids[1]} if name == "by_pair" else {"ids": ids}))
            keys = set(ids) if ids is not None else {None}
            if name in ("by_array", "by_pair"):
                wait_until(lambda note=note, keys=keys: {row["id"] for row in device.get_rows("all_tickets") if row["note"] == note}
                           == keys - {None, 999}, f"the prediction of {note}")
            cluster.run_sql(f"UPDATE tickets SET owner_id = 2 WHERE id = 2 AND {has_trigger}")
            device.set_online(True)
            codes = [own["code"] for own in wait_for_verdicts(device) if own["args"]["note"] == note]
            table = "copies" if name == "copy" else "tickets"
            written = set(map(int, cluster.run_sql(f"SELECT id FROM {table} WHERE note = '{note}'").split()))
            expected = (["no_row"], set()) if keys & {None, 999, 2 if has_trigger else None} else ([], keys)
            require_promise((codes, written) == expected, f"{note}: the rejections are {codes}, and rows {written} are written")
            cluster.run_sql("UPDATE tickets SET owner_id = 1 WHERE id = 2")
            device.wait_until_settled()


run_reproducer(check)
