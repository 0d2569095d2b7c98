# A slow retry stopped every evaluation of its partition

**Found by** CI, in which `slow_statements_of_one_user.py` failed once.

**How it showed.** Another user's list with an expression of 0.4 s was `loading` after 30 s. On 424d2eb, 3 of 66 runs
failed. PostgreSQL ran one evaluation then, and the other two connections were idle.

**Cause.** If the slow user's lists were fetched at the same moment, their evaluations shared statements. The node cancelled
those and retried each list alone. The first retry got a slow permit, and kept its retry permit too. The pool of three
connections has only one of those. The next two retries waited for it, in the partition's other two slots, so no
evaluation could start for minutes. Usually a single list came first and took the user's slow permit, and no retry could get one.

**Fix.** A retry releases its retry permit when it gets a slow permit. Pools of fetches with up to three connections had the
same fault, also in the partition's slots. A partition now has one more slot for retries than there are slow permits.

**Cost.** None was measured. Slow statements and retries together take no more connections than they could before.

**Test.** `slow_retry_blocks_other_evaluations.py` fills ten lists in one transaction. It failed in each of three runs without the fix.
`slow_retry_leaves_a_slot_to_other_retries_in_a_small_pool` covers the fetches. With the fix, the first script passed 120 runs in a row.
