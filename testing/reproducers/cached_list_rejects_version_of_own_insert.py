"""Regression test: `cached_list_rejects_version_of_own_write.py` with an insert, which is in an earlier push than the edit.

Control: the device does not open the older list.
"""

import uuid

from cached_list_rejects_version_of_own_write import check
from harness import run_reproducer

PUSH_MUTATION_COUNT_MAX = 500


def create_and_edit(device):
    note_ids = [str(uuid.UUID(int=2 + index)) for index in range(PUSH_MUTATION_COUNT_MAX)]
    for note_id in note_ids:
        device.run_mutation("create_note", id=note_id)
    device.run_mutation("edit_note", id=note_ids[0], revision=1)


run_reproducer(lambda cluster, has_trigger: check(cluster, has_trigger, create_and_edit))
