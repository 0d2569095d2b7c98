"""A shard runs 30 nodes within a max_connections of 300, while every node has more reads and pushes than connections.

Each node has three devices with slow backlogs, one of which also opens eight slow lists and a large set.

Control: three nodes.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Device, Node, require_promise, run_reproducer, wait_until

CONNECTION_COUNT_MAX = 300
WRITER_COUNT = 3
SETTLE_TIMEOUT_S = 120
SCHEMA = TICKET_SCHEMA + """
INSERT INTO tickets SELECT n, n, now(), 'ticket' FROM generate_series(100, 199) n;
CREATE TABLE parts (id int PRIMARY KEY);
INSERT INTO parts SELECT generate_series(1, 200);
CREATE FUNCTION delay(id bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.05); RETURN id; END $$;
CREATE FUNCTION delay_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.05); RETURN NEW; END $$;
CREATE TRIGGER delay_update BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION delay_update();
"""
QUERIES = {"parts": "-- unrestricted: parts\nSELECT id FROM parts ORDER BY id"} | {
    f"list_{index}": f"SELECT id FROM tickets WHERE owner_id = :auth_owner_id AND delay(id) > {index} ORDER BY id" for index in range(8)}


def check(cluster, has_trigger):
    node_count = 30 if has_trigger else 3
    cluster.start_database(SCHEMA, max_connections=CONNECTION_COUNT_MAX, max_replication_slots=40, max_wal_senders=40)
    cluster.deploy_application(TICKET_QUERIES | QUERIES, TICKET_MUTATIONS)
    limits = {"partition_count": 1, "set_row_count": 100}
    cluster.start_node(has_proxy=False, **limits)
    cluster.nodes += [Node(cluster, cluster.database.url, limits, has_proxy=False) for _ in range(node_count - 1)]
    session, catalog_path = cluster.database.open_session(), cluster.export_catalog()

    def create_device(index):
        device = Device(cluster, 100 + index, cluster.create_token(100 + index), ("--catalog", catalog_path, "--offline"))
        command, own_url = device.get_command(), cluster.nodes[index % node_count].url
        device.get_command = lambda: [word for word in command if word == own_url or not str(word).startswith("ws://")]
        device.start()
        for query in QUERIES if index < node_count else ():
            device.subscribe(query)
        for _ in range(4):
            device.run_mutation("add_quantity", id=device.owner_id, amount=1)
        return device

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(Node.start, cluster.nodes[1:]))
        devices = list(executor.map(create_device, range(WRITER_COUNT * node_count)))
    cluster.wait_for_nodes()
    for device in devices:
        device.set_online(True)
    counts = []

    def is_settled():
        counts.append(int(session.run_sql("SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'")))
        return all(result["status"] == "current" for device in devices for result in device.last_results.values()) \
            and int(session.run_sql("SELECT sum(quantity) FROM tickets")) == 4 * len(devices)

    wait_until(is_settled, lambda: f"the devices settle; the connections were {counts[-5:]}", SETTLE_TIMEOUT_S)
    refusal_count = (cluster.database.directory / "server.log").read_text().count("too many clients")
    detail = f"{node_count} nodes had up to {max(counts)} connections, and {refusal_count} were refused"
    require_promise(refusal_count == 0, detail)
    return detail


run_reproducer(check)
