"""A replay of `quantity = quantity + (:counted - quantity)` does not overwrite a later write.

Control: it is spelled `quantity = :counted`.
"""

from harness import OWN_ROW, require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer


def check(cluster, has_trigger):
    value = "quantity + (:counted - quantity)" if has_trigger else ":counted"
    cluster.start(mutations={"correct_quantity": f"UPDATE tickets SET quantity = {value} {OWN_ROW}"})
    device = cluster.open_device("all_tickets")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("correct_quantity", id=1, counted=3)
    device.wait_until_settled()
    restore_with_other_writer(cluster, backup_directory, device, "UPDATE tickets SET quantity = 77 WHERE id = 1")
    require_promise(device.get_rows("all_tickets")[0]["quantity"] == 77, "the replay overwrote a later write")


run_reproducer(check)
