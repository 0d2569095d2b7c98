# A slow object store kept a large set loading

**Found by** the independent test of the clients, by a model. 5416902 has it too.

**How it showed.** A node with an empty disk could read a snapshot's index, but each of its parts took over 10 s or failed. The set stayed `loading` for as long as that lasted.

**Cause.** The node discarded the set, but remembered only a corrupt part as a reason to avoid that snapshot. So it restored the same one again, and never scanned the table.

**Fix.** A part that a device needs and the store does not deliver is such a reason too.

**Cost.** One such failure now costs a scan, where a second attempt might have succeeded.

**Test.** `slow_object_store_blocks_set.py`.
