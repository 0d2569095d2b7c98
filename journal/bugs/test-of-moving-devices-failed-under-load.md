# The test of moving devices failed under load

Found by CI on a busy machine; traced, by a model.

**How it showed.** In `connected_devices_move_to_an_added_node_and_keep_their_lists`, no device moved.

**Cause.** The devices are sent away together. If the new node takes 0.3 s to answer, each returns to the old one and
stays, as designed. Pausing the new node for 4 s repeated it.

**Fix.** The old node's proxy refuses new connections. The test then passed with that pause.

**Cost.** None.

**Tests.** The test itself.
