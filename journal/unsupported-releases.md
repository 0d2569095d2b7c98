# Which programs of earlier releases a node still serves

## Problem

About 600 lines served only the binaries of 0.1.0 and 0.2.0: protocol 1, and a schema that both a node of 0.1.0 and a new one
could use. Their stored data must still open, and the tablets of 0.3.0 must keep syncing.

## Options

| Option | Result |
|---|---|
| Raise the lowest frame version to 3 | My first plan, and wrong. A device of 0.3.0 sends version 2 unless a frame has one of its two new messages, so its `Hello` equals that of 0.2.0 byte for byte. |
| Raise it to 2, and serve 0.2.0 unchanged | It keeps the epochs of backlogs and the inferred claims, which exist only because that SDK stores no position and no claims with a write. |
| Raise it to 2, and refuse a push without a position | Chosen. Every push of 0.3.0 has one. A device of 0.2.0 can read until its first push, which gets `UnsupportedVersion`. |

A device of 0.1.0 cannot decode the node's refusal, and reports that the frame has another protocol version. Encoding one
message in protocol 1 would have kept a part of that codec.

The removal of 0.1.0's objects ran at every deployment, unless such a node was live. It is now migration 13.

## Stored data

The fixtures now have what 0.2.0 and 0.3.0 wrote: a database with its device, a store with a large set and closed queries, and a
store from Chromium whose worker ended without closing its files. All opened without a change to the product. The browser
stores are opened only offline, because a store belongs to the database that it has synchronized with.

The reproducers that pushed with the SDK of 0.2.0 now update the application first, so they test migrated writes. Three that
could only concern the old binary are gone.
