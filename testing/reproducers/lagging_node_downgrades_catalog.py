"""A device that moves to a node which has not read the latest deployment must keep the newer catalog.

That node is paused during the deployment. Control: it is not.
"""

import signal
import time

from harness import find_free_port, require_promise, run_reproducer, wait_until

MUTATION = "UPDATE tickets SET note = NULL WHERE id = :id AND owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    first_node, second_node = cluster.start(), cluster.start_node()
    second_port, second_node.proxy.target_port = second_node.proxy.target_port, find_free_port()
    device = cluster.open_device("all_tickets")
    if has_trigger:
        second_node.process.send_signal(signal.SIGSTOP)
    cluster.deploy_application(mutations={**cluster.mutations, "clear_note": MUTATION})

    def has_new_catalog():
        device.set_online(False)
        device.set_online(True)
        time.sleep(0.3)
        return device.try_request("mutate", mutation="clear_note", args={"id": 1}).get("ok")

    wait_until(has_new_catalog, "the device has the new catalog")
    device.set_online(False)
    first_node.proxy.target_port, second_node.proxy.target_port = find_free_port(), second_port
    device.set_online(True)
    time.sleep(0.5)
    second_node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: device.get_status()["connection"] == "connected", "the device has moved")
    for _ in range(30):
        reply = device.try_request("mutate", mutation="clear_note", args={"id": 1})
        require_promise(reply.get("ok"), f"after the move, mutate answers {reply}")
        time.sleep(0.1)
    device.wait_until_settled()


run_reproducer(check)
