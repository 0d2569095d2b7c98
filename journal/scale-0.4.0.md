# Version 0.4.0 on separate machines

## The questions

One 32-core machine holds a tenth of the fleet, its standby answers in microseconds, and its links lose no real packet. So it cannot answer these:

| Question | Smallest set of machines that answers it |
|---|---|
| Does T12 hold when the kernel retransmits real 1,500-byte packets? | One shard: `plans/shard.toml`, 8 machines |
| Does throughput grow linearly from 1 to 8 shards (T11)? | 8 shards with a one-core node each: `plans/shard_scaling.toml`, 32 small machines |
| Does T1 hold at 300 million rows and 40,000 devices, with a standby across a network? | 4 shards: `plans/shard.toml`, 32 machines |
| Can one 8-core primary take the whole fleet's storm for the whole minute (T14)? | `plans/sustained.toml`, 13 machines |
| How long does a move pause its key during a storm, on cores that nothing else uses (a tenth of T17)? | One 8-core machine |
