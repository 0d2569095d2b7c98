# A storm made a node send all its devices away

**Found by** a model that connected 5,000 simulated devices to one node. It was a regression, which 5416902 does not have.

**How it showed.** Five times in two runs, the node closed every session with "the node cannot read the revocations". The reconnects added to the load.

**Cause.** A node serves for only 10 s without having read the revocations. That read shared its database connection with the record of each new connection's claims, of which
any number could be ahead of it. The connection's task also ran on the threads of the devices' connections, behind their handshakes.

**Fix.** At most eight records are in the pipeline, and the others wait without a timeout. The connection runs on the stream's threads. One run with both changes, at a higher load,
had no such event. No run isolates either.

**Cost.** In a storm, claims are recorded later. No time was measured.

**Test.** `reconnects_delay_revocation_reads.py`, which had 115 records between two reads before and 49 after. The choice of threads has no test.
