# An application's transactions

## Problem

An application decides in code which mutations belong together, and needs all or none of them. A write passes many points at which a sequence of writes
can be divided: the device's queue, a push's size limit, the end of a database transaction, a wait, a discard, a checkpoint's watermark, a replay and a key's move.

## Decision

A transaction is one write whose plan is the concatenation of its calls' plans. None of those points has a new state, the protocol is unchanged, and
each rule for a mutation with several statements applies as it is: prediction, dependencies, changed claims, trials and the restore rule.

| Rejected | Why |
|---|---|
| One sequence number per call, with a flag that the next one belongs to it | Every point above must learn not to divide them, and a node that ignores the flag applies a part. |
| One savepoint around calls that are each checked alone | A trial, the comparison under changed claims and the restore rule judge a write's whole effect. Later calls would see earlier ones as foreign changes. |
| A row in `muster.mutations` for each combination | Devices could grow the table without bound, and a deployment would have to retire the rows. |

The costs: a transaction commits alone, its calls need the same policy role, and its description is composed in SQL whenever a check or an error needs it.

## Undo

An undone write keeps its id as a tombstone, so no id has two meanings. Only the newest write can be undone, because later ones hold copies of the rows
as it left them. A write of an earlier opening cannot be undone: to know that it was never sent would take an fsync before each push, and a copy of the store may have sent it.

## Elements and WITH

Both are reduced to forms that the checks already know. For the access check, an element is an unknown value. For the device, a statement over elements is
one statement for each. A `WITH` query becomes a subquery or a statement of its own, and the compiler refuses the forms for which that would change the meaning.
