# What a copy of a shard may keep

## Problem

A copy has the original's history up to some point, and a restore of the original can go back before it. [Three finds](bugs/copied-shard-vouched-for-its-original.md)
showed the copy answering for writes and epochs that the original had lost.

## Options for the write streams

| Option | Verdict |
|---|---|
| Delete them at the separation | Not built. It is right while the original keeps its own. If a single database is split and the original is then restored or removed, the copy has the rows and no verdicts, so a write whose reply was lost runs twice. |
| Keep those of the keys that are fenced in the copy | Not built. The devices of a database that was never sharded have no key until they connect. |
| Keep all, with the original as their origin | Not built. Nothing is lost silently, but the original's own devices get `lost` for writes that they could replay. |
| Keep all until another shard takes the device | Chosen. That shard then sees an empty one. If the copy takes the device, it never runs a write again, and the origin reports what the original has lost. |

A device counts as inherited only while the copy has no key for it and its sequences are unchanged, so a node or a command of 0.4.0, which
knows no marker, cannot make the copy delete verdicts of its own.

Nothing shows whether rows that were assigned by hand are the copy's or were copied again. So after a restore of the original between
the copy and the assignment, the writes in question are reported as `lost`, although the copy may have them.

## Epochs

The copy's clock marks become source epochs, as after a move. Source epochs were kept for ever, which would have hidden an epoch that
their shard loses later, also on a shard that is no copy. Each now names its shard, and an assignment deletes those that it lacks.

## Copies of earlier releases

They have no record of their separation. Two shards with different ids and a common epoch are a copy and its original. The first plan
took the later URL for the copy, but a wrong guess would switch off the restore rule on the original. The row with a replaced id is
newer than its table's primary key, so that decides, and also dates the epochs that the original has lost already. After a dump of the
copy or 2^31 transactions, only the order and the common epochs remain. The repair has its own connections, because the nodes'
statements end after 4 s.

## A wrong guess

A node whose `database_url` differs from its entry in `shard_database_urls` releases each device on its own shard first. That would have
deleted the streams that it was about to use. Skipping shards with the own id is unsafe, because 0.2.0 allowed equal ids. The release names its caller instead.
