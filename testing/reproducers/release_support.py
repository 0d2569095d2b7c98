"""A device whose store release 0.2.0 has written."""

import os

from harness import Device


class ReleasedDevice(Device):
    """Has the SDK of 0.2.0 until it restarts or goes online again, which it does after an update of its application."""

    is_updated = False

    def get_command(self):
        command = super().get_command()
        return command if self.is_updated else [os.environ["MUSTER_RELEASE"], *command[1:]]

    def restart(self, *options):
        self.is_updated = True
        super().restart(*options)

    def set_online(self, is_online):
        if is_online and not self.is_updated:
            self.restart()
        super().set_online(is_online)


def open_released_device(cluster, query, token=None):
    device = ReleasedDevice(cluster, 1, token or cluster.create_token(1))
    device.start()
    device.subscribe(query)
    device.wait_until_settled()
    return device
