# The simulator's faults of a partition hit no device

**In the simulator. Found by** a model that read the fault matrix's reports.

**How it showed.** `partition_hang.toml` and `partition_overflow.toml` passed, and no device was delayed.

**Cause.** The fault always hit the first partition, on a node that was chosen by its open files. Nothing required an effect.

**Fix.** The node is chosen by its sessions, and the first partition that serves a device takes the fault. A run fails if [a fault that can miss the devices](../../docs/contributing/simulator.md#the-effect-of-a-fault) disturbs none.

**Test.** `fault_that_devices_must_notice_fails_without_a_disturbance_in_its_time`. [Both workloads](../heaviest-loads.md#the-fault-matrix) then delayed nearly every device, and passed.
