# A late receipt had newer claims than its write

Found by the independent test of the core, by a model.

**How it showed.** A write's reply was lost, and the device reconnected with other claims. After a restore, the uncontested
replay was `claims_changed`.

**Cause.** A receipt was signed with the token of the connection that delivered it.

**Fix.** For a write that was decided before the connection, the node reads the claims that the device had presented by
then. If that read fails, it uses the token's: a verdict matters more than a later replay.

**Cost.** One query when a device reconnects without some of its verdicts. It was not timed.

**Test.** `late_receipt_has_newer_claims.py`.
