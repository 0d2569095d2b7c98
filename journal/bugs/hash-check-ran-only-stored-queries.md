# The check of a hash ran only the plans that the device had stored

**Found by** an independent test, by a model.

**How it showed.** A write was rejected as `attachment_denied` if its query was adapted or retired, if it was the ninth large set, or
if the device's catalog predated the declaration.

**Cause.** The proof had at most eight plan ids from the time of the write, and an older application has none.

**Fix.** The node runs the plan that serves each query at present, and then the connection's subscriptions. A write's proof has every
large set.

**Cost.** A session keeps the arguments of its subscriptions. A denial runs each query that selects an attachment column.

**Test.** `added_enum_label_rejects_write_with_attachment.py`, `retired_query_rejects_write_with_attachment.py`,
`ninth_large_set_denies_attachment.py`, `declared_attachment_rejects_write_of_old_application.py`.
