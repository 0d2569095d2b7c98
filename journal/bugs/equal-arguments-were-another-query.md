# Equal arguments in another form were another query

**Found by** the independent test of the clients, by a model, as a lead.

**Symptom.** A web application downloaded a query with `{id: 1}`. Offline, the same query with the `1n` of one of its rows
was `loading`. The same held in every SDK for `"1"`, or for a time with another offset.

**Cause.** A query's key was the JSON of its arguments.

**Fix.** The device compares the arguments by the types of the parameters, and takes the key of an equal open or stored
query (`queries/keys.rs`). `muster device` prints a result once for each subscribed form.

**Regression.** The independent test of this fix found that `"007"` and `"7"` stayed one query after a new catalog made their parameter `text`.
The SDKs hold a query's id, so it cannot be split. It now fails until it is subscribed again.

**Rejected.** A canonical key. Stored keys are in five tables, two of which have only a hash, and the types can change with
the catalog.

**Cost.** A subscription with new arguments parses the keys of that query's name, of which there are at most 2,000. No
time was measured.

**Tests.** `equal_arguments_share_stored_rows.py`, `web_bigint_has_several_forms.py`, `retyped_parameter_shares_rows_of_other_argument.py`.
