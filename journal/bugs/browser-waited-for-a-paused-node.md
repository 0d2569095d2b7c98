# A browser never reached the node behind a paused one

**Found by** the independent test of the clients, by a model.

**Symptom.** A page that loaded while its best node was paused did not connect, if both nodes were behind one reverse proxy.

**Cause.** A browser runs one WebSocket handshake at a time per address. The second attempt had not started when the first one's timeout ended both. The device took that for
a dead link, and began again with the same node.

**Fix.** In a browser a timeout ends only the oldest attempt, and the next one's timeout starts then.

**Cost.** Each silent node before a healthy one takes 3 to 12 s.

**Test.** `web_client_waits_for_paused_node.py`.
