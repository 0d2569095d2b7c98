# An extension's function read tables unchecked

**Found by** an independent test, by a model.

**Symptom.** `crosstab` returned another tenant's amounts.

**Cause.** Every stable function of an extension was accepted without a declaration.

**Fix.** It needs `function:`, unless its shared library is one of PostgreSQL's own that read no table.

**Cost.** Queries with the stable functions of other extensions need that line.

**Test.** `extension_function_reads_unchecked.py`, and `function_of_an_extension_needs_a_declaration_unless_it_reads_no_table`.
