"""P2, P3: generated composed queries after random offline writes. `MUSTER_TEST_SEED` selects others, and `MUSTER_STEP_COUNT` more histories."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

from generated_totals_support import (
    LISTS,
    MUTATIONS,
    SCHEMA,
    SEED,
    Write,
    compute_rows,
    describe_rows,
    find_violation,
    generate_queries,
    generate_writes,
)
from harness import Cluster, require_promise, run_cases, wait_until

HISTORY_COUNT = int(os.environ.get("MUSTER_STEP_COUNT", "52"))


def report_violations(violations: list[str | None]) -> str:
    found = list(filter(None, violations))
    print(*found, sep="\n\n")
    require_promise(not found, f"{len(found)} of {len(violations)} histories have a violation")
    return f"for {len(violations)} histories"


def known_values_are_right(cluster: Cluster, has_trigger: bool) -> str:
    """A value that is neither unknown nor predicted is PostgreSQL's, no row enters that PostgreSQL lacks, and none leaves that it has.

    Control: the writes only rename orders.
    """
    generator = random.Random(SEED)
    queries = generate_queries(generator, HISTORY_COUNT)
    cluster.start(SCHEMA, queries | LISTS, MUTATIONS)
    token = cluster.create_token(1)

    def judge_history(name: str, lists: list[str], writes: list[Write]) -> str | None:
        expected = compute_rows(cluster, queries[name], writes)
        device = cluster.open_device(token=token)
        for query in [name, *lists]:
            device.subscribe(query)
            device.wait_for_status(query, "current")
        device.set_online(False)
        for index, (mutation, arguments) in enumerate(writes):
            previous = device.last_results[name]
            device.run_mutation(mutation, **arguments)
            if violation := find_violation(queries[name], device.last_results[name], expected[index + 1], previous, expected[index]):
                break
        else:
            previous = device.last_results[name]
            device.restart("--offline")
            if describe_rows(previous) != describe_rows(device.last_results[name]):
                violation = f"restart: {describe_rows(previous)} has become {describe_rows(device.last_results[name])}"
        device.stop()
        return violation and f"{violation}\n  {queries[name]!r}\n  with {lists}, after {writes[:index + 1]}"

    names = list(MUTATIONS) if has_trigger else ["rename_order"]
    lists = [[name for name in LISTS if generator.random() < 0.3] for _ in queries]
    with ThreadPoolExecutor(4) as executor:
        return report_violations(list(executor.map(judge_history, queries, lists, [generate_writes(generator, names, 8) for _ in queries])))


def other_queries_change_no_result(cluster: Cluster, has_trigger: bool) -> str:
    """After many offline writes, neither a restart nor opening or closing a query changes another result.

    Control: the writes only rename orders.
    """
    generator = random.Random(SEED)
    queries = generate_queries(generator, 52) | LISTS
    cluster.start(SCHEMA, queries, MUTATIONS)
    token, names = cluster.create_token(1), list(MUTATIONS) if has_trigger else ["rename_order"]

    def judge_history(seed: int) -> str | None:
        generator, log = random.Random(seed), []
        device, used_names = cluster.open_device(token=token), generator.sample(sorted(queries.keys() - LISTS.keys()), 6) + list(LISTS)
        for name in used_names:
            device.subscribe(name)
            device.wait_for_status(name, "current")
        device.set_online(False)
        for mutation, arguments in generate_writes(generator, generator.sample(names, min(len(names), generator.randrange(3, 10))), 30):
            device.run_mutation(mutation, **arguments)
            previous, name = dict(device.last_results), generator.choice([*used_names, "restart"])
            if name == "restart":
                device.restart("--offline")
            elif name not in device.subscriptions:
                device.subscribe(name)
            elif len(device.subscriptions) > 1:
                device.unsubscribe(name)
            device.wait_until_idle()
            log += [(mutation, arguments), name]
            for name in previous.keys() & device.last_results.keys():
                if describe_rows(previous[name]) != describe_rows(device.last_results[name]):
                    device.stop()
                    return (f"other query: {describe_rows(previous[name])} has become {describe_rows(device.last_results[name])}\n  {name} {queries[name]!r}\n"
                            f"  with {used_names}, after {log}")
        device.stop()

    with ThreadPoolExecutor(4) as executor:
        return report_violations(list(executor.map(judge_history, [generator.randrange(2**32) for _ in range(HISTORY_COUNT // 6)])))


def removed_row_stays_decided(cluster: Cluster, has_trigger: bool) -> None:
    """A line moves to an order that fails the condition, and whose key is hashed. The total is still known after a restart.

    Control: the order passes the condition.
    """
    total = """-- inputs: lines
        SELECT sum(quantity) AS total FROM lines l JOIN orders o ON o.id = l.order_id WHERE o.owner_id = :auth_owner_id AND rate * stage < 6"""
    cluster.start(SCHEMA, {"total": total, "own_orders": LISTS["own_orders"]}, MUTATIONS)
    device = cluster.open_device("total", "own_orders")
    device.set_online(False)
    write = ("move_line", {"line_id": 3, "order_id": 2 if has_trigger else 1})
    device.run_mutation(write[0], **write[1])
    device.restart("--offline")
    expected = compute_rows(cluster, total, [write])[-1]
    require_promise(device.get_rows("total") == expected, f"the result is {device.last_results['total']}; expected {expected}")


def unproven_group_follows_the_membership(cluster: Cluster, has_trigger: bool) -> None:
    """A waiting claim makes every `HAVING` unknown. A group enters only if another writer makes it pass, and a restart changes none.

    Control: the other writer leaves that group below the threshold.
    """
    kinds = """-- inputs: lines
        -- keys: all
        SELECT kind AS id FROM lines l JOIN orders o ON o.id = l.order_id WHERE o.owner_id = :auth_owner_id
        GROUP BY kind HAVING sum(quantity) > 100"""
    cluster.start(SCHEMA + "UPDATE lines SET quantity = 200 WHERE id = 3", {"kinds": kinds, "own_lines": LISTS["own_lines"]}, MUTATIONS)
    device = cluster.open_device("kinds")
    device.subscribe("own_lines")
    device.wait_for_status("own_lines", "current")
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM orders WHERE id = 6 FOR UPDATE")
    device.run_mutation("claim_order", free_id=6)
    device.wait_until_blocked()
    require_promise(device.get_ids("kinds") == ["part"], f"the claim has changed the groups to {device.get_ids('kinds')}")
    quantity = 300 if has_trigger else 30
    cluster.run_sql(f"UPDATE lines SET quantity = {quantity} WHERE id = 1")
    wait_until(lambda: any(row["quantity"] == quantity for row in device.get_rows("own_lines")), "the device has the other writer's change")
    device.wait_until_idle()
    expected = ["labor", "part"] if has_trigger else ["part"]
    require_promise(sorted(device.get_ids("kinds")) == expected, f"the groups are {device.get_ids('kinds')}; expected {expected}")
    device.restart("--offline")
    require_promise(sorted(device.get_ids("kinds")) == expected, f"after a restart, the groups are {device.get_ids('kinds')}; expected {expected}")


run_cases(known_values_are_right, other_queries_change_no_result, removed_row_stays_decided, unproven_group_follows_the_membership)
