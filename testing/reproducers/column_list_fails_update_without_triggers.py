"""Without the event triggers, a new publication with a column list fails the application's updates until a node's next poll.

Control: the event triggers are enabled.
"""

from harness import BrokenPromise, run_reproducer


def check(cluster, has_trigger):
    cluster.start()
    if has_trigger:
        cluster.run_sql("SELECT format('ALTER EVENT TRIGGER %I DISABLE', evtname) FROM pg_event_trigger \\gexec")
    try:
        cluster.run_sql("BEGIN; CREATE PUBLICATION reports FOR TABLE tickets (id, title); UPDATE tickets SET title = 'edited'; COMMIT")
    except AssertionError as error:
        raise BrokenPromise(f"the update failed: {error}") from error


run_reproducer(check, known_failure="cannot update table")
