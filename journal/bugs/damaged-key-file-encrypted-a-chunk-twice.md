# Damage to the key file encrypted a chunk twice

The review of the encryption, by a model, found it.

**How it showed.** After a crash in a conversion and damage to the newest slot, up to 448 kB of a file were destroyed.

**Cause.** The older slot says that the next chunk is not converted, although it may be.

**Fix.** Each record has a 32-bit hash of each sector of the next chunk, and a resumed conversion leaves a sector that has changed. A record
also has a checksum without its chunk, because the next chunk overwrites that half of the time. Writing each chunk to both slots would have
cost a third copy of the store.

**Cost.** One more fsync per conversion. Release 0.4.0 ignores the additions. Damage to one record while the other is torn is not repaired.

**Test.** `a_conversion_survives_a_crash_and_any_damaged_part_of_the_key_file`
