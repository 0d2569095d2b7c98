# Races in the reproducers and the browser tests

Found by a model, by reading and by amplification.

| Race | How it showed | Fix |
|---|---|---|
| `wait_for_nodes()` counted renewals, while another task loads the catalogs | `composite_null_test.py` failed in a whole run | A node's status has `schema_read_at_us`, the start of the last maintenance round whose catalogs it serves. The harness waits for that. |
| Three scripts slept after a revocation or its undoing, or did not wait | By reading | They call `wait_for_nodes()`. |
| The tutorial's ports were from 10,000 to 30,000, and concurrent Rust tests reserve ports below 16,384. Its servers are down for most of the test. | By reading | The range starts at 20,000. |
| A node divided the shard's connections by the live nodes, which are those that renewed within 3 s. If more than half of 30 starved nodes are late, the others exceed `max_connections`. | By reading. `thirty_nodes_share_300_connections.py` uses 257 of 300. | The divisor counts the nodes that renewed within 15 s. The survivors of a killed node get its part 12 s later than before. |
