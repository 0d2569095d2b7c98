"""A later write that finds its result already in the backup is not silently undone by an older replay.

The backup has a star and an unlocked ticket. One device removes the star and locks the ticket. Later, another device
adds the star again (`ON CONFLICT DO NOTHING`) and unlocks all locked tickets. After a restore the later device returns
first, and its replays change no row. Each of its writes must be in effect at the end, or be reported.

Control: the devices return in the order of their writes.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_verdicts

SCHEMA = """CREATE TABLE stars (owner_id int, post_id int, PRIMARY KEY (owner_id, post_id));
CREATE TABLE tickets (id int PRIMARY KEY, owner_id int NOT NULL, is_locked boolean NOT NULL);
INSERT INTO stars VALUES (1, 7);
INSERT INTO tickets VALUES (1, 1, false)"""
QUERIES = {"stars": "SELECT owner_id, post_id FROM stars WHERE owner_id = :auth_owner_id ORDER BY post_id",
           "tickets": "SELECT id, is_locked FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "add_star": "INSERT INTO stars (owner_id, post_id) VALUES (:auth_owner_id, :post_id) ON CONFLICT DO NOTHING",
    "remove_star": "-- rows: any\nDELETE FROM stars WHERE owner_id = :auth_owner_id AND post_id = :post_id",
    "lock_ticket": "UPDATE tickets SET is_locked = true WHERE id = :id AND owner_id = :auth_owner_id",
    "unlock_tickets": "UPDATE tickets SET is_locked = false WHERE owner_id = :auth_owner_id AND is_locked",
}
# Per mutation of the later device, a query that returns true while its effect is in the database.
EFFECT_QUERIES = {
    "add_star": "SELECT EXISTS (SELECT FROM stars WHERE post_id = 7)",
    "remove_star": "SELECT NOT EXISTS (SELECT FROM stars WHERE post_id = 8)",
    "unlock_tickets": "SELECT NOT is_locked FROM tickets",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    devices = earlier_device, later_device = [cluster.open_device("stars", "tickets") for _ in range(2)]
    backup_directory = create_base_backup(cluster)
    earlier_device.run_mutation("remove_star", post_id=7)
    earlier_device.run_mutation("add_star", post_id=8)
    earlier_device.run_mutation("lock_ticket", id=1)
    wait_for_verdicts(earlier_device)
    later_device.run_mutation("add_star", post_id=7)
    later_device.run_mutation("remove_star", post_id=8)
    later_device.run_mutation("unlock_tickets")
    for device in reversed(devices):
        device.wait_until_settled()
        device.set_online(False)
    assert all(cluster.run_sql(sql) == "t" for sql in EFFECT_QUERIES.values())

    restore_base_backup(cluster, backup_directory)
    for device in reversed(devices) if has_trigger else devices:
        device.set_online(True)
        wait_for_verdicts(device)
    rejected_mutations = {mutation for mutation, _ in list_rejection_codes(later_device)}
    undone_mutations = [name for name, sql in EFFECT_QUERIES.items() if cluster.run_sql(sql) != "t" and name not in rejected_mutations]
    require_promise(not undone_mutations, f"older replays undid the later confirmed writes {undone_mutations}; "
                                          f"rejections: {[list_rejection_codes(device) for device in devices]}")


run_reproducer(check)
