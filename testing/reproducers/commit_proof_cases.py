"""What a commit's time proves after a crash or an undeclared restore, and what happens without one."""

import cold_copy_skips_check_of_reissued_key
import restart_hides_undeclared_restore
from harness import poll_until, require_promise, run_cases, run_command, wait_until
from invoice_support import MUTATIONS, OTHER_INVOICE_SQL, QUERIES, SCHEMA, require_other_total
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, run_muster, wait_for_database, wipe_node
from release_support import LastReleaseDevice


def reader_of_a_lost_commit_waits_alone(cluster, has_trigger):
    """The node has an empty disk. Control: the restore is declared first."""
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    reader, other_device = cluster.open_device("invoices"), cluster.open_device("invoices", owner_id=2)
    other_device.set_online(False)
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('lost')")
    reader.wait_until_settled()
    reader.restart("--offline")
    wipe_node(cluster)
    restore_base_backup(cluster, backup_directory, is_declared=not has_trigger)
    other_device.run_mutation("add_note", id=1)
    reader.set_online(True)
    other_device.set_online(True)
    wait_for_database(cluster, other_device)
    if has_trigger:
        wait_until(lambda: not reader.get_ids("invoices") or cluster.nodes[0].get_metric("muster_undeclared_restore_devices") == 1, "the reader is served or held")
        require_promise(reader.get_ids("invoices") == [1], "the list has moved back")
        run_muster(cluster, "restore", "--no-revocations")
    reader.wait_until_settled()


def node_is_the_witness_for_a_device_of_0_3_0(cluster, has_trigger):
    """The backup has the last clock mark, and the restored server crashes. Control: no crash."""

    def wait_for_saved_position(cluster):
        path = cluster.nodes[0].directory / "cache" / "released-history"
        for _ in range(2):
            content = path.read_bytes()
            wait_until(lambda content=content: path.read_bytes() != content, "the node saves its position")

    restart_hides_undeclared_restore.check(cluster, has_trigger, "immediate", wait_for_saved_position, False, LastReleaseDevice)


def restart_hides_no_restore_from_a_device_of_0_3_0(cluster, has_trigger):
    restart_hides_undeclared_restore.check(cluster, has_trigger, device_class=LastReleaseDevice)


def crash_hides_no_restore_from_a_device_of_0_3_0(cluster, has_trigger):
    restart_hides_undeclared_restore.check(cluster, has_trigger, "immediate", device_class=LastReleaseDevice)


def cold_copy_hides_no_restore_from_a_device_of_0_3_0(cluster, has_trigger):
    cold_copy_skips_check_of_reissued_key.check(cluster, has_trigger, LastReleaseDevice)


def missing_times_are_no_restore(cluster, has_trigger):
    """A start without track_commit_timestamp deletes every time, as pg_upgrade does. Control: the times stay."""
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("invoices")
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM muster.clock_marks FOR UPDATE")
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('kept')")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("charge_invoice", id=1, amount=500)
    node.stop()
    for setting in ("off" if has_trigger else "on", "on"):
        cluster.database.stop()
        cluster.database.start(track_commit_timestamp=setting)
    node.start()
    device.set_online(True)
    is_applied = poll_until(lambda: cluster.run_sql("SELECT total FROM invoices") == "500", 30)
    require_promise(is_applied, f"a valid write is not applied: {device.get_status()['blocked_write']}, {list_rejection_codes(device)}")


def copy_from_a_template_has_no_later_commit(cluster, has_trigger):
    """The cluster has the time of the commit that the copy lacks. Control: the restore is a physical one."""
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)

    def run_cluster_sql(sql):
        run_command("psql", cluster.database.url.replace("/postgres?", "/template1?"), "-Xq", "-v", "ON_ERROR_STOP=1", input=sql)

    node.stop()
    backup_directory = create_base_backup(cluster)
    run_cluster_sql("CREATE DATABASE backup TEMPLATE postgres")
    node.start()
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('lost')")
    device = cluster.open_device("invoices")
    device.set_online(False)
    device.run_mutation("charge_invoice", id=1, amount=500)
    node.stop()
    if has_trigger:
        run_cluster_sql("ALTER DATABASE postgres RENAME TO lost; ALTER DATABASE backup RENAME TO postgres")
        node.start()
    else:
        restore_base_backup(cluster, backup_directory, is_declared=False)
    cluster.run_sql(OTHER_INVOICE_SQL)
    run_muster(cluster, "restore", "--no-revocations")
    device.set_online(True)
    require_other_total(cluster, device, 0)


run_cases(reader_of_a_lost_commit_waits_alone, node_is_the_witness_for_a_device_of_0_3_0, missing_times_are_no_restore,
          copy_from_a_template_has_no_later_commit, restart_hides_no_restore_from_a_device_of_0_3_0,
          crash_hides_no_restore_from_a_device_of_0_3_0, cold_copy_hides_no_restore_from_a_device_of_0_3_0)
