# Two concurrent openings in Node.js both failed

Found by an independent test of the clients, by a model.

**How it showed.** Both got `store_in_use`, although nobody had the store open.

**Cause.** Each contender listened, found the other's socket and withdrew.

**Fix.** A socket's name starts with the time. A contender withdraws only from an earlier name, and waits until a later
one has gone. It still gets the lock only after it has seen every other socket closed. Retries after random delays would
only have made the failure rarer.

**Cost.** If a later contender gets the lock before an earlier one listens, the earlier one fails only after 10 s.

**Test.** `node_concurrent_openings_both_fail.py`.
