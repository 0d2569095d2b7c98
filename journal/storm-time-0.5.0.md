# Where the storm's time goes at full size

## The questions

One 32-core machine holds a tenth of the fleet, and its standby answers in microseconds. So it cannot answer these:

| Question | Smallest set of machines that answers it |
|---|---|
| How far is T1 from the hardware's limit at 300 million rows and 40,000 devices, and why are the last devices last? | 4 shards with `plans/full.toml`: 36 machines, 240 cores |
| What stops one 8-core primary from taking the whole fleet's storm (T14)? | `plans/sustained.toml`: 13 machines, 100 cores |
| Does a shard stay right and keep its throughput with 500 writes on every device (T5)? | One shard of `plans/full.toml`: 9 machines, 60 cores |
| Does it stay right when its primary dies at the peak (T4)? | `plans/shard_failover.toml`: 8 machines, 64 cores |
