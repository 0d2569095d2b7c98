# A write under policies chose a foreign key

**Found by** an independent test, by a model.

**Symptom.** A device starred another tenant's job, and read it through a view of the table's owner.

**Cause.** The values of a write to a table with policies were not checked, although a query relied on that foreign key without the parent's policies.

**Fix.** The check records each column whose value grants a row to which no policy applies, also through copies, and refuses a free value for it.

**Cost.** The check does not read `WITH CHECK`, so a policy that verifies the reference needs `-- unrestricted: TABLE.COLUMN`. The first version also refused the key of a new message in the Supabase application of the tests.

**Test.** `policy_mutation_chooses_foreign_key.py`, and `write_under_policies_chooses_no_value_that_grants_a_table_without_policies`.
