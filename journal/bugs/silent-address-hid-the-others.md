# A device never tried the second address of a name

**Found by** the independent test of the clients, by a model.

**Symptom.** With one name for all nodes, a native device did not connect while the first address dropped its packets.

**Cause.** The addresses were tried in sequence, and every attempt timed out on the first.

**Fix.** The next address is dialled after 250 ms, and the first socket to connect is used. An address that accepts and then sends nothing, as a paused node does, is dialled last from
then on (`address_race.rs`).

**Cost.** On a link with a round trip above 250 ms, a name with several addresses gets further SYNs.

**Tests.** `silent_address_hides_other_addresses.py` and `an_address_that_accepts_and_sends_nothing_is_dialled_last`.
