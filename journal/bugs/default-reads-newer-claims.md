# A default or trigger reads newer claims

**Found by** the review of the manual's caveats, by a model.

**How it showed.** A part that was logged offline in depot 3 was charged to depot 4, with no rejection.

**Cause.** A write recorded only the claims of its parameters. The application's SQL read those of the pushing token.

**Fix.** A store keeps its earlier claims for as long as it has writes that were made under them, and the device sends them
before such a push. The node finds the code that the mutation can reach (`claims.sql`). If that names a changed claim, the
write has a trial under the earlier claims, as for a parameter. If code that writes other rows names it, the write is rejected.

**Options that were dropped.** Running the write under its earlier claims would let a demoted user keep them for ever.
A trial for every change would triple the work of each backlog for issuers that change a claim in every token. A node
cannot infer the claims from the connections alone, because a device also writes between a new token and its next connection.

**Limits.** Code is matched as text, so a claim whose name is computed, or a function that only an operator or a cast calls, is
missed. SQL that stores the whole token gets the pushing one. Devices of protocol 1 and 2 send no earlier claims, so the
bug stays open for them: the script `default_reads_newer_claims_of_old_device` is expected to fail.

**Why `muster.claim_sets` cannot fix those.** An offline device that writes and then gets a new token sends the same frames
as one that gets the token and then writes. The first write must be rejected and the second applied. The recorded sets
are equal too, so they could only reject both. A new device with the second history also speaks protocol 2, and would
lose its valid writes in the same way.

**Cost.** Protocol version 3, which only a frame with the new message has, and a table in the device's queue file.

**Tests.** The scripts `default_reads_newer_claims` and `changed_claims_reach_triggers_and_policies`.
