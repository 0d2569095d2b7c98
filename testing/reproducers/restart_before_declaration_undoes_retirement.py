"""`muster restore` repeats a retirement although PostgreSQL was restarted after the lost catalogs were deployed again.

Control: no restart.
"""

from access_support import apply_mutation, try_deployment
from harness import TICKET_MUTATIONS, TICKET_QUERIES, require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup, run_muster

OLD_MUTATIONS = {**TICKET_MUTATIONS, "purge_tickets": "DELETE FROM tickets WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    node = cluster.start()
    backup_directory = create_base_backup(cluster)
    cluster.deploy_application(mutations=OLD_MUTATIONS)
    catalog_path, revocations_path = cluster.export_catalog(), cluster.directory / "revocations.json"
    assert not try_deployment(cluster, TICKET_QUERIES, TICKET_MUTATIONS, "--retire-old")
    revocations_path.write_text(run_muster(cluster, "revocations"))

    restore_base_backup(cluster, backup_directory, is_declared=False)
    for mutations in (OLD_MUTATIONS, TICKET_MUTATIONS):
        assert not try_deployment(cluster, TICKET_QUERIES, mutations, "--keep-old")
    cluster.wait_for_value("SELECT max(marked_at) > (SELECT max(deployed_at) FROM muster.catalogs) FROM muster.clock_marks", "t")
    node.stop()
    if has_trigger:
        cluster.database.stop()
        cluster.database.start()
    output = run_muster(cluster, "restore", "--revocations", revocations_path)
    node.start()
    device = cluster.open_device("next_tickets", options=("--catalog", catalog_path))
    require_promise(apply_mutation(device, "purge_tickets"), f"the retired mutation was applied: {output!r}")


run_reproducer(check)
