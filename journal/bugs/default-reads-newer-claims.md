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

**Limits.** Code is matched as text, so a name that is data is missed: see
`indirect-code-read-newer-claims.md`. SQL that stores the whole token gets the pushing one.

**Earlier SDKs** send no earlier claims. A device that writes and then gets a new token sends the same frames as one that
gets the token and then writes, so no node can be right in both cases. The first order is the usual one, and stored a wrong
value silently. Nodes therefore record which writes were pending when a device presented new claims, and take those for
writes under the previous claims, unless a claim among their parameters refutes that. In the second order a valid write is
now rejected and reported: `old_device_write_under_new_claims_is_rejected.py` is expected to fail. A current SDK marks each
push with a position, and is exempt. Nothing is known of claims that a device presented only to nodes of 5416902.

**Cost.** Protocol version 3, which only a frame with the new message has, and a table in the device's queue file.
The mark is one dependency per push, and an old device's backlog needs two queries if its mutations can read claims.

**Tests.** The scripts `default_reads_newer_claims`, `default_reads_newer_claims_of_old_device` and `changed_claims_reach_triggers_and_policies`.
