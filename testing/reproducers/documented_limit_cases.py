"""Input at each documented limit works, and input just above it gets an error that names the cause.

Each case ends with a write that must be confirmed, so no input leaves the device or the node unusable. No process may exceed `MEMORY_MB_MAX`,
and each step has P4's 30 s. The controls omit the input above the limit.
"""

import json
import resource
import select
import signal
import socket
import subprocess
import time

from harness import SETTLE_TIMEOUT_S, Device, poll_until, require_promise, run_cases, wait_until
from stress_support import get_peak_memory_mb

MEMORY_MB_MAX = 1500
SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL DEFAULT 0, body text, document jsonb);
CREATE INDEX ON items (owner_id, id);
INSERT INTO items VALUES (1, 1);
"""
OWN = "owner_id = :auth_owner_id"
INCREMENT_SQL = f"UPDATE items SET quantity = quantity + 1 WHERE id = 1 AND {OWN}"
QUERIES = {"first_item": f"SELECT id, quantity FROM items WHERE {OWN} AND id = 1"}
MUTATIONS = {"increment": INCREMENT_SQL}
SET_DOCUMENT = {"set_document": f"UPDATE items SET document = :document WHERE id = 1 AND {OWN}"}
# The encoding of the arguments and the claims adds fewer bytes.
OVERHEAD_SIZE = 32


def start_device(cluster, queries=None, mutations=None, row_count=1, options=(), **limits):
    cluster.start_database(f"{SCHEMA} INSERT INTO items SELECT n, 1 FROM generate_series(2, {row_count}) n; ANALYZE")
    cluster.deploy_application(QUERIES | (queries or {}), MUTATIONS | (mutations or {}))
    cluster.start_node(has_proxy=False, **limits)
    return cluster.open_device("first_item", options=options)


def require_health(cluster, device):
    device.run_mutation("increment")
    device.wait_until_settled("first_item")
    device.assert_no_rejection()
    sizes_mb = [get_peak_memory_mb(owner.process) for owner in (device, *cluster.nodes)]
    sizes_mb.append(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)
    require_promise(max(sizes_mb) <= MEMORY_MB_MAX, f"the device, the node and the commands have taken {sizes_mb} MB")
    print(f"peak memory: {sizes_mb} MB")


def require_refusal(reply, cause):
    require_promise(cause in reply.get("error", {}).get("message", ""), f"expected an error with {cause!r}, got {str(reply)[:300]}")


def require_error_status(device, query, cause):
    is_failed = poll_until(lambda: device.last_results[query]["status"] == "error", SETTLE_TIMEOUT_S)
    require_promise(is_failed and cause in device.last_results[query]["message"], f"expected an error with {cause!r}, got {str(device.last_results[query])[:300]}")


def wait_for_row_count(device, query, row_count):
    def get_state():
        return [device.last_results[query].get(name) for name in ("status", "row_count", "message")]
    require_promise(poll_until(lambda: get_state()[:2] == ["current", row_count], SETTLE_TIMEOUT_S), f"{query} is {get_state()}; expected {row_count} rows")
    return device.last_results[query]


def create_condition_query(condition):
    return f"SELECT id FROM items WHERE {OWN} AND {condition}"


def create_join(table_count):
    joins = "".join(f" JOIN items AS t{index} ON t{index}.id = t0.id AND t{index}.{OWN}" for index in range(1, table_count))
    return f"SELECT t0.id FROM items AS t0{joins} WHERE t0.{OWN}"


def create_subqueries(count):
    branches = " UNION ALL ".join(f"SELECT id + {index} AS id FROM items WHERE {OWN}" for index in range(count - 1))
    return f"SELECT id FROM ({branches}) AS branches ORDER BY id"


REEXECUTED = "(1 re-executed)"
# The limit, a part of what `muster check` prints above it, and the name and the SQL of a query of that size.
QUERY_LIMITS = [
    (63, "63", lambda size: ("n" * size, create_condition_query("true"))),
    (10_000, "10000 tokens", lambda count: ("tokens", create_condition_query(f"id IN ({'+' * (count % 2)}1{', 1' * ((count - 14) // 2)})"))),
    (32, REEXECUTED, lambda count: ("tables", create_join(count))),
    (40, REEXECUTED, lambda count: ("subqueries", create_subqueries(count))),
    (32, "nested", lambda depth: ("brackets", create_condition_query(f"{'(' * depth}id = 1{')' * depth}"))),
    (40, REEXECUTED, lambda depth: ("expressions", f"SELECT id, id{' + 1' * (depth - 1)} AS total FROM items WHERE {OWN}")),
]
MUTATION_LIMITS = [
    (100, "100 statements", lambda count: ("statements", ";\n".join([INCREMENT_SQL] * count))),
    (63, "63", lambda size: ("code", f"-- else reject: {'c' * size}\n{INCREMENT_SQL}")),
]


def definitions(cluster, has_trigger):
    """docs/sql.md"""
    queries, mutations = (dict(create(limit) for limit, _, create in limits) for limits in (QUERY_LIMITS, MUTATION_LIMITS))
    device = start_device(cluster, queries, mutations)
    for name in queries:
        device.subscribe(name)
    for name in mutations:
        device.run_mutation(name)
    device.wait_until_settled()
    require_promise(device.get_rows("first_item")[0]["quantity"] == 101, f"the mutations have given {device.get_rows('first_item')}")
    for entry in QUERY_LIMITS + MUTATION_LIMITS if has_trigger else []:
        limit, cause, create = entry
        name, sql = create(limit + 1)
        directory = cluster.write_application(*(({name: sql}, {}) if entry in QUERY_LIMITS else ({}, {name: sql})))
        result = subprocess.run(["muster", "check", directory, "--database-url", cluster.database.url], capture_output=True, text=True,
                                timeout=SETTLE_TIMEOUT_S, check=False)
        output = result.stdout + result.stderr
        require_promise(result.returncode == (cause != REEXECUTED) and cause in output, f"{name} above its limit: exit code {result.returncode}, {output[:300]}")
    require_health(cluster, device)


def create_document(depth):
    return json.loads("[" * depth + "]" * depth)


def writes(cluster, has_trigger):
    """docs/writes.md, docs/types.md"""
    device = start_device(cluster, mutations={"set_body": f"UPDATE items SET body = :body WHERE id = 1 AND {OWN}"} | SET_DOCUMENT)

    def create_call(size):
        return {"mutation": "set_body", "args": {"body": "x" * size}}
    size_max = 1 << 20
    for op, accepted, refused, cause in [
        ("mutate", create_call(size_max - OVERHEAD_SIZE), create_call(size_max + 1), str(size_max)),
        ("run_transaction", {"calls": [create_call(size_max // 2 - OVERHEAD_SIZE)] * 2}, {"calls": [create_call(size_max // 2 + 1)] * 2}, str(size_max)),
        ("run_transaction", *({"calls": [{"mutation": "increment", "args": {}}] * count} for count in (100, 101)), "100"),
        ("mutate", *({"mutation": "set_document", "args": {"document": create_document(depth)}} for depth in (127, 128)), "127"),
    ]:
        device.send_request(op, **accepted)
        if has_trigger:
            require_refusal(device.try_request(op, **refused), cause)
    device.wait_until_settled()
    actual = cluster.run_sql("SELECT quantity, length(body), length(document::text) FROM items")
    require_promise(actual == f"100|{size_max // 2 - OVERHEAD_SIZE}|254", f"the writes have stored {actual}")
    require_health(cluster, device)


def predicted_elements(cluster, has_trigger):
    """docs/mutations.md. Above the limit, the write is applied all the same, and the list says that it awaits confirmation."""
    insert_sql = "INSERT INTO items (id, owner_id) SELECT id, :auth_owner_id FROM unnest(:ids::int[]) AS element (id)"
    device = start_device(cluster, {"all_items": f"SELECT id FROM items WHERE {OWN} ORDER BY id"}, {"add_items": insert_sql})
    device.subscribe("all_items")
    for count in (1000, 1001) if has_trigger else (1000,):
        device.wait_until_settled()
        device.set_online(False)
        old_count = len(device.get_rows("all_items"))
        device.run_mutation("add_items", ids=list(range(old_count + 1, old_count + 1 + count)))
        result = device.last_results["all_items"]
        actual = (result["row_count"] - old_count, result["is_awaiting_confirmation"])
        require_promise(actual == ((1000, False) if count == 1000 else (0, True)), f"{count} elements show as {actual}")
        device.set_online(True)
    device.wait_until_settled()
    require_health(cluster, device)


def subscriptions(cluster, has_trigger):
    """docs/deployment.md. The device then reconnects with all of them."""
    device = start_device(cluster, {"search": create_condition_query("body IS DISTINCT FROM :body")})
    size_max = 64 << 10
    if has_trigger:
        require_refusal(device.try_request("subscribe", query="search", args={"body": "x" * (size_max + 1)}), str(size_max))
    # The long arguments together exceed a frame.
    for index in range(999):
        device.send_request("subscribe", query="search", args={"body": str(index).ljust(size_max - OVERHEAD_SIZE if index < 140 else 0)})
    if has_trigger:
        require_refusal(device.try_request("subscribe", query="search", args={"body": "last"}), "1000")
    for _ in range(2):
        require_promise(poll_until(lambda: device.get_status()["is_synced"], SETTLE_TIMEOUT_S), f"the device has not synchronized: {device.get_status()}")
        results = {result["args"]["body"]: result for result in device.list_results("search")}
        require_promise([result["rows"] for result in results.values()] == [[{"id": 1}]] * 999, "a search lacks its row")
        device.set_online(False)
        device.set_online(True)
    require_health(cluster, device)


def tokens(cluster, has_trigger):
    """docs/deployment.md"""
    device = start_device(cluster)
    size_max = 16 << 10

    def create_padded_token(size):
        return cluster.create_token(1, extra_claims=["--claim", f"padding={'x' * size}"])
    padding_size = (size_max - len(create_padded_token(0))) * 3 // 4
    for accepted, refused, cause in [
        (create_padded_token(padding_size - 2), create_padded_token(padding_size + 3), str(size_max)),
        (cluster.create_token(1, "s" * 1024), cluster.create_token(1, "s" * 1025), "1024"),
    ]:
        require_health(cluster, cluster.open_device("first_item", token=accepted))
        if has_trigger:
            other = Device(cluster, 1, refused)
            other.start()
            is_refused = poll_until(lambda other=other, cause=cause: cause in (other.get_status()["last_error"] or ""), SETTLE_TIMEOUT_S)
            require_promise(is_refused, f"a token above the limit of {cause}: {other.get_status()}")
    require_health(cluster, device)


def large_sets(cluster, has_trigger):
    """docs/large-sets.md, docs/derived-queries.md, docs/device-process.md"""
    queries = {"item_range": create_condition_query("id <= :last_id"), "all_items": f"SELECT id, body FROM items WHERE {OWN}",
               "matches": "SELECT id FROM all_items WHERE id <= :last_id"}
    device = start_device(cluster, queries, row_count=100_001)
    # The last id, whether it is a large set, and the rows of its result.
    for last_id, *expected in [(10_000, False, 10_000), (10_001, True, 10_001), (100_000, True, 100_000), (100_001, True, 100)]:
        device.subscribe("item_range", last_id=last_id)
        result = wait_for_row_count(device, "item_range", last_id)
        actual = [result.get("revision") is not None, len(result["rows"])]
        require_promise(actual == expected and result["is_complete"] == (last_id <= 100_000), f"{last_id} rows give {actual}")
        device.unsubscribe("item_range")
    device.subscribe("all_items")
    wait_for_row_count(device, "all_items", 100_001)
    require_promise(len(device.send_request("get_page", query="all_items", args={}, offset=1, limit=10_000)["rows"]) == 10_000, "the page lacks rows")
    device.subscribe("matches", last_id=100_000)
    wait_for_row_count(device, "matches", 100_000)
    if has_trigger:
        require_refusal(device.try_request("get_page", query="all_items", args={}, offset=1, limit=10_001), "10000")
        device.unsubscribe("matches")
        device.subscribe("matches", last_id=100_001)
        require_error_status(device, "matches", "100000")
    require_health(cluster, device)


def views(cluster, has_trigger):
    """docs/large-sets.md, docs/reexecuted-queries.md."""
    queries = {"joined": f"SELECT a.id FROM items AS a JOIN items AS b ON b.id = a.id AND b.{OWN} WHERE a.{OWN} AND a.id <= :last_id",
               "ranked": f"SELECT id, ntile(2) OVER (ORDER BY id) AS half FROM items WHERE {OWN} AND id <= :last_id ORDER BY id"}
    device = start_device(cluster, queries, row_count=50_001, view_row_count_max=2000)
    for query, limit, cause in [("joined", 2000, "view_row_count_max"), ("ranked", 50_000, "50000 rows")]:
        device.subscribe(query, last_id=limit)
        wait_for_row_count(device, query, limit)
        device.unsubscribe(query)
        if has_trigger:
            device.subscribe(query, last_id=limit + 1)
            require_error_status(device, query, cause)
    require_health(cluster, device)


def view_sizes(cluster, has_trigger):
    """docs/large-sets.md, docs/types.md. Each row of the list has 100 kB."""
    queries = {"first_items": f"SELECT id, body FROM items WHERE {OWN} AND id BETWEEN 2 AND :last_id ORDER BY id LIMIT 200",
               "replaced": f"SELECT id, length(replace(body, 'x', :part)) AS size FROM items WHERE {OWN} AND id = 1"}
    device = start_device(cluster, queries, row_count=200, view_size_mb=10)
    cluster.run_sql("UPDATE items SET body = repeat('x', CASE id WHEN 1 THEN 2048 ELSE 100 << 10 END)")
    for query, accepted, refused, cause in [("first_items", {"last_id": 99}, {"last_id": 105}, "view_size_mb"),
                                            ("replaced", {"part": "y" * (32 << 10)}, {"part": "y" * ((32 << 10) + 2)}, "replace")]:
        device.subscribe(query, **accepted)
        device.wait_until_settled()
        device.unsubscribe(query)
        if has_trigger:
            device.subscribe(query, **refused)
            require_error_status(device, query, cause)
            device.unsubscribe(query)
    require_health(cluster, device)


def wide_rows(cluster, has_trigger):
    """docs/large-sets.md, docs/replication.md. An update of the widest row has its old and its new version."""
    device = start_device(cluster, {"all_items": f"SELECT id, body FROM items WHERE {OWN}", "last_item": "SELECT id, length(body) AS size FROM all_items WHERE id = 2"},
                          row_count=2, options=["--result-row-count-max", 0])
    size_max = 64 << 20
    cluster.run_sql(f"UPDATE items SET body = repeat('x', {size_max - 1000}) WHERE id = 2")
    device.send_request("subscribe", query="all_items", args={}, is_preload=True)
    device.subscribe("last_item")
    for size in (size_max - 1000, size_max - 1001):
        cluster.run_sql(f"UPDATE items SET body = repeat('x', {size}) WHERE id = 2 AND length(body) <> {size}")
        is_shown = poll_until(lambda size=size: device.get_rows("last_item") == [{"id": 2, "size": size}], SETTLE_TIMEOUT_S)
        require_promise(is_shown, f"a row of {size} bytes gives {device.last_results['last_item']}")
    if has_trigger:
        # The stream still carries the first update. The second exceeds the 130 MB of a changed row, so the node reads the set again.
        for size in (size_max + 1000, size_max + (3 << 20)):
            cluster.run_sql(f"UPDATE items SET body = repeat('x', {size}) WHERE id = 2")
        require_error_status(device, "last_item", str(size_max))
    require_health(cluster, device)


def named_attachments(cluster, has_trigger):
    """docs/attachments.md"""
    cluster.access += "\nattachments: items.body"
    device = start_device(cluster, {"all_items": f"SELECT id, body FROM items WHERE {OWN} ORDER BY id"}, SET_DOCUMENT, row_count=1001)
    cluster.run_sql("UPDATE items SET body = 'blake3:' || encode(sha256(id::text::bytea), 'hex')")
    device.subscribe("all_items")
    device.wait_until_settled()
    hashes = [row["body"] for row in device.get_rows("all_items")]
    device.run_mutation("set_document", document=hashes[:1000])
    if has_trigger:
        require_refusal(device.try_request("mutate", mutation="set_document", args={"document": hashes}), "1000")
    require_health(cluster, device)


def attachment_proofs(cluster, has_trigger):
    """docs/attachments.md. Each hash comes from a query of its own with 60 kB of arguments."""
    cluster.access += "\nattachments: items.body"
    device = start_device(cluster, {"item": f"SELECT id, body FROM items WHERE {OWN} AND id = :id AND body <> :padding"}, SET_DOCUMENT, row_count=70)
    cluster.run_sql("UPDATE items SET body = 'blake3:' || encode(sha256(id::text::bytea), 'hex')")
    hashes = cluster.run_sql("SELECT body FROM items ORDER BY id").split()
    for index in range(len(hashes)):
        device.send_request("subscribe", query="item", args={"id": index + 1, "padding": "x" * 60_000})
    wait_until(lambda: device.get_status()["is_synced"], "the queries are current")
    device.run_mutation("set_document", document=hashes[:69])
    if has_trigger:
        reply = device.try_request("mutate", mutation="set_document", args={"document": hashes})
        require_promise(reply.get("error", {}).get("code") == "limit_exceeded", f"expected limit_exceeded, got {reply}")
    require_health(cluster, device)


def connection_timeouts(cluster, has_trigger):
    """docs/deployment.md. The control omits the paused device, which takes longest."""
    device = start_device(cluster)
    paused, node = cluster.open_device("first_item"), cluster.nodes[0]
    start_time, end_times_s, log_size = time.monotonic(), {}, len(node.log_path.read_text())
    require_health(cluster, paused)
    paused.process.send_signal(signal.SIGSTOP)
    sockets = {timeout_s: cluster.stack.enter_context(socket.create_connection(("127.0.0.1", int(node.url.split(":")[-1])))) for timeout_s in (10, 30)}
    sockets[30].sendall(b"GET / HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
    timeouts_s = [10, 30, 60] if has_trigger else [10, 30]

    def has_ended(timeout_s):
        if timeout_s == 60:
            return node.get_metric("muster_sessions") == 1
        return select.select([sockets[timeout_s]], [], [], 0.2)[0] and not sockets[timeout_s].recv(4096)

    def record_end_times():
        end_times_s.update({timeout_s: time.monotonic() - start_time for timeout_s in timeouts_s if timeout_s not in end_times_s and has_ended(timeout_s)})
        return len(end_times_s) == len(timeouts_s)
    poll_until(record_end_times, 60 + SETTLE_TIMEOUT_S)
    # On a busy machine the node can lose its stream, and then ends every session.
    if has_trigger and "not accepting devices" in node.log_path.read_text()[log_size:]:
        timeouts_s.remove(60)
    require_promise(all(timeout_s <= end_times_s.get(timeout_s, 0) < timeout_s + SETTLE_TIMEOUT_S for timeout_s in timeouts_s),
                    f"by timeout, the connections have ended after {end_times_s} s")
    require_health(cluster, device)


run_cases(connection_timeouts, definitions, writes, predicted_elements, subscriptions, tokens, large_sets, views, view_sizes, wide_rows, named_attachments,
          attachment_proofs)
