# `assign` hid a lost write

An independent tester's lead, by a model, found it. A confirmed write was missing and unreported after three moves, restores, `fence` and
`assign`. The tester's run was not kept, so this cause is one that gives the same symptom.

**Cause.** A takeover reports a moved write as lost if the shard has the key with an older generation. `assign` raised the generation before
its takeovers. It also accepted a shard with frozen or outdated rows.

**Fix.** It takes the devices over first, and refuses such a shard while another has the key.

**Cost.** To return a key by hand, purge its former rows first.

**Tests.** `key_move_proof_cases.py`.
