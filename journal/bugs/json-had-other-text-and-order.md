# The JSON of rows had another text, and distinct objects another order

Found by the independent test of SQL, by a model.

**How it showed.** `row_to_json(t)::text` had spaces. `jsonb_agg(DISTINCT jsonb_build_object(...))` was not sorted.

**Cause.** A row was built with `json_build_object`. A device had no order of `jsonb`.

**Fix.** PostgreSQL joins the row's members without spaces, and `json_agg` puts its line break between rows and between
arrays. A device sorts distinct documents as PostgreSQL does under `"C"`, which also reaches deployed plans. Under another
database collation, the plan first sorts by the object's scalar members, with ranks. Distinct whole rows sort by their columns.

**Limits.** Under such a collation, strings from the first array or document member on, and those of a plan of 5416902, are
compared by bytes. SQL does not define this order, and the manual says so. A device of 5416902 lacks the order of
documents and the line breaks. The device aggregates, and an old plan sends it no ranks, so a node could only fail the query.
That would take a valid result from installed applications.

**Attempt for old plans.** The query was deployed with 5416902 under the ICU locales `en` and `sv`, to find something in the
plan by which a device could sort. PostgreSQL gave `a, ä, B, z` and `a, B, z, ä`, but the two catalogs were equal byte for byte,
and their only fields are the object and the hash of its key. A device that bundles that catalog has the same inputs in both
cases, so no code on it can give both orders. A new deployment gave both to devices without a bundled catalog. The others need
the new release of the application that the changelog asks for.

**Cost.** A query with `json_agg(t)`, `to_json(t)` or `row_to_json(t)` gets a new plan, so its deployment needs `--keep-old`.
Under a linguistic collation, the members of distinct objects are sent twice.

**Tests.** `row_json_text_has_other_spaces.py`; `distinct_objects_have_other_order.py`; `converted_values_match.py`.
`released_plan_sorts_distinct_objects_by_bytes.py` is expected to fail.
