"""WR5, P2: an undone write's value leaves a list, also after a restart.

Job 1 has a pending edit and is reassigned, so it stays with its task (DR3). Offline, the user sets the task's minutes from 5 to 99
and undoes that. The control does not reassign the job.
"""

from harness import require_promise, run_reproducer
from record_finds_support import open_device_with_edited_job


def get_minutes(device):
    return device.list_shown_values("my_tasks", 10, "minutes")[-1]


def check(cluster, has_trigger):
    device, _ = open_device_with_edited_job(cluster, "my_tasks", has_trigger)
    assert get_minutes(device) == 5, device.get_rows("my_tasks")
    mutation_id = device.send_request("mutate", mutation="set_minutes", args={"id": 10, "minutes": 99})["mutation_id"]
    assert get_minutes(device) == 99, device.get_rows("my_tasks")
    device.send_request("undo_write", mutation_id=mutation_id)
    values = [get_minutes(device)]
    device.restart("--offline")
    values.append(get_minutes(device))
    require_promise(values == [5, 5], f"task 10 shows minutes = {values[0]} after the undo of minutes = 99, and {values[1]} after a restart; expected 5")


run_reproducer(check)
