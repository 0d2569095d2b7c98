# A damaged rejection report had other arguments

**Found by** a model's review of [the checksums of pending writes](damaged-pending-write-was-applied.md).

**Symptom.** After one flipped bit, the report of `part_id` 1 had `part_id` 9. An application that retries a rejection
would have applied that. Damage that broke the JSON kept the store from opening, with all its pending writes.

**Cause.** A report has its own copy of the arguments, which had no checksum.

**Fix.** One checksum covers the name and the arguments, and one the code and the reason. Damaged arguments are read
from the write while that is stored. Whatever cannot be repaired gives the code `damaged`. The report's stream and
sequence have a second copy in an index, like those of a write.

The independent test of the core then found that 25 of 120 flips around reports kept the store from opening. [A third copy](flipped-bit-kept-the-store-closed.md) repairs those.

**Cost.** About 35 bytes per report. The reports of 5416902 get their checksums at the upgrade.

**Tests.** `a_damaged_rejection_report_is_not_repeated_with_other_arguments` and
`no_flipped_bit_changes_or_drops_a_rejection_report`. Both fail if `has_checksum` accepts every value.
