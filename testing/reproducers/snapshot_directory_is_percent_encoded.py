"""A node writes snapshots under `set_snapshots.url`, also if its path has a non-ASCII letter.

Control: the path has only ASCII letters.
"""

from harness import TICKET_QUERIES, TICKET_SCHEMA, Node, require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + "INSERT INTO tickets SELECT n, 1, '2031-01-01Z', 'ticket' FROM generate_series(100, 12000) n")
    cluster.deploy_application(TICKET_QUERIES, {})
    parent_directory = cluster.directory / "mounts"
    snapshot_directory = parent_directory / ("données" if has_trigger else "donnees")
    snapshot_directory.mkdir(parents=True)
    node = Node(cluster, cluster.database.url, {})
    cluster.nodes.append(node)
    with open(node.directory / "muster.toml", "a", encoding="utf-8") as file:
        file.write(f'[set_snapshots]\nurl = "{snapshot_directory.as_uri()}"\n')
    node.start()
    cluster.open_device("all_tickets")
    wait_until(lambda: cluster.run_sql("SELECT sum(byte_count) > 0 FROM muster.set_snapshots") == "t", "the snapshot is saved")
    names = {path.relative_to(parent_directory).parts[0] for path in parent_directory.rglob("*") if path.is_file()}
    require_promise(names == {snapshot_directory.name}, f"the snapshot is in {names}, expected {snapshot_directory.name!r}")


run_reproducer(check)
