# The memory cases under a cap, and a bulk deletion

The three memory reproducers only compare a peak with the sizing formula. I also ran them on a test build of e051899, once each, with ten times their input, and with the node's
`RLIMIT_DATA` at the formula's 1,604 MB. [The variables](../docs/contributing/reproducers.md#environment) repeat that.

| Case | Input | Result |
|---|---|---|
| One list for slow devices | 800 devices | Holds, with a peak of 455 MB |
| One insert into 60 sets | 500 MB | Holds |
| A paused peer | 30,000 rows of 1 MB | Holds |

All three held again on a test build of 424d2eb with the fix in `bugs/slow-retry-blocked-evaluations.md`, with peaks of 390, 126 and 194 MB.

That limit counts reserved memory too, so it is stricter than a control group's, except that it ignores the page cache and the sockets' buffers.

An independent test had once seen devices reconnect during a `DELETE` of 1,200,000 rows, with the nodes' public URLs closed. With three nodes whose URLs were open, and six devices that had been
placed for 15 s, three runs had no new connection. Writes applied within 0.1 s, and the lists settled in 4 to 7 s. A move to another node is the likely cause of the first sighting.
`stream_is_not_interrupted_while_the_server_decodes_a_bulk_transaction` tests that such a transaction gives a node no reason to send its devices away.
