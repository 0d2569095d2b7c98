# Where a node keeps its records

## The problem

A node remembers revocations, retirements, rejections and its last position, so that a restore cannot undo them. `data_directory` defaulted to a
temporary directory, so by default every restarted node had forgotten them. It also kept only the last 100,000 rejections, which one device could push out.

## The directory

| Option | Verdict |
|---|---|
| Require the setting | Safe, but every configuration without it stops working. |
| One fixed path | Two nodes of a machine would share it, and only root can create it. |
| A path per `listen` address in the user's data directory | Chosen. A restart finds it again. A changed address does not, which costs as much as an empty disk. |

The node locks the directory, so sharing one by a setting or a volume is an error. I first locked a file in it. The test of a disk without
free inodes showed that the node then could not start.

## The rejections

| Option | Verdict |
|---|---|
| A higher limit, or one by age | Still a limit that a restore can exceed without a sign. |
| A Bloom filter of the forgotten ones | It would reject valid writes for ever after any restore. |
| Keep all | Chosen: 16 bytes each, far less than the row that the database keeps for ever. The file is read only after a restore. |

## What no design closes

Take a backup, then a revocation, a rejection or a commit, then a restore, and nodes with empty disks. For a rejection, the device is restored too. Take a second
history without the event, in which everything merely restarts. The database, the nodes and the connecting device are equal in both. The first must refuse and the second must
serve. Only a synchronous record elsewhere, or an operator after every restart, separates them. These three cases are [conditions of the guarantees](../docs/guarantees.md#conditions).
