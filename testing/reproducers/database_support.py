"""Checks that the reproducers of database faults share."""

import time

from harness import SETTLE_TIMEOUT_S, BrokenPromise, wait_until


def try_deploy(cluster, queries, mutations):
    """Returns the message if `muster deploy` refuses the application, and otherwise None."""
    try:
        cluster.deploy_application(queries, mutations)
    except AssertionError as error:
        if "muster exited with 1" not in str(error):
            raise
        return f"(refused: {str(error)[:400]})"


def require_within(predicate, description, timeout_s=SETTLE_TIMEOUT_S):
    """Like `wait_until`, but a timeout is a broken promise."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise BrokenPromise(f"after {timeout_s} s, {description() if callable(description) else description}")
        time.sleep(0.1)


def require_verdicts(device, timeout_s=SETTLE_TIMEOUT_S):
    """Requires that the server applies or rejects every pending write of `device` within `timeout_s`."""
    def describe_queue():
        status = device.get_status()
        return f"{status['pending_write_count']} writes are pending; blocked_write is {status.get('blocked_write')}"
    require_within(lambda: device.get_status()["pending_write_count"] == 0, describe_queue, timeout_s)


def require_settled(device, timeout_s=SETTLE_TIMEOUT_S, is_error_allowed=False):
    """Requires that every subscribed query is current and equals PostgreSQL's result within `timeout_s`."""
    def find_problem():
        queries = [query for query in device.subscriptions
                   if not (is_error_allowed and device.last_results[query]["status"] == "error")]
        return "; ".join(filter(None, map(device.find_difference, queries)))
    require_within(lambda: not find_problem(), find_problem, timeout_s)


def require_no_wrong_current_result(device, delay_s=6):
    """After `delay_s` without a commit, which exceeds the 5 s that a `current` result may lag, no `current` result differs from PostgreSQL's."""
    time.sleep(delay_s)
    for query in device.subscriptions:
        difference = device.find_difference(query)
        if difference and " is current, " in difference:
            raise BrokenPromise(f"{delay_s} s after the last commit, {difference}")


def list_rejection_codes(device):
    return [rejection["code"] for rejection in device.get_rejections()]


def push_backlog(device, *writes):
    """Makes `writes`, which are pairs of a mutation's name and its arguments, offline, and reconnects."""
    device.set_online(False)
    for mutation, arguments in writes:
        device.run_mutation(mutation, **arguments)
    device.set_online(True)


def wait_for_verdict_or_wait(device):
    """Returns when no write is pending, or when the first pending write waits."""
    def has_outcome():
        status = device.get_status()
        return status["pending_write_count"] == 0 or status.get("blocked_write")
    wait_until(has_outcome, "a verdict or a blocked_write")
