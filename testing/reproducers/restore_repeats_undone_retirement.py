"""`muster restore` must not retire a mutation that a deployment has reinstated since the list of revocations was saved.

The operator saves that list whenever docs/restores.md says so. Control: it is also saved after the reinstatement.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, run_muster, wait_for_database

NARROWED_MUTATIONS = {**TICKET_MUTATIONS, "set_note": TICKET_MUTATIONS["set_note"] + " AND quantity >= 0"}


def check(cluster, has_trigger):
    def deploy_mutations(mutations, option):
        run_muster(cluster, "deploy", cluster.write_application(TICKET_QUERIES, mutations), option)

    cluster.start()
    catalog_path, list_path = cluster.export_catalog(), cluster.directory / "revocations.json"
    deploy_mutations(NARROWED_MUTATIONS, "--retire-old")
    list_path.write_text(run_muster(cluster, "revocations"))
    # The retirement was a mistake, and these two deployments undo it.
    deploy_mutations(TICKET_MUTATIONS, "--keep-old")
    deploy_mutations(NARROWED_MUTATIONS, "--keep-old")
    if not has_trigger:
        list_path.write_text(run_muster(cluster, "revocations"))
    backup_directory = create_base_backup(cluster)
    device = cluster.open_device("all_tickets", options=("--catalog", catalog_path))
    device.run_mutation("set_note", id=1, note="confirmed")
    device.wait_until_settled()
    device.assert_no_rejection()
    device.set_online(False)
    device.run_mutation("set_note", id=2, note="pending")

    restore_base_backup(cluster, backup_directory, is_declared=False)
    cluster.nodes[0].stop()
    run_muster(cluster, "restore", "--revocations", list_path)
    cluster.nodes[0].start()
    device.set_online(True)
    wait_for_database(cluster, device)
    require_promise(not device.get_rejections(), f"the backup serves set_note, and its writes are rejected: {list_rejection_codes(device)}")


run_reproducer(check)
