# NaN in a top-level `jsonb` array was stored as a string

Found by the independent test of the clients, by a model.

**How it showed.** `[1.5, NaN]` became `[1.5, "NaN"]`.

**Cause.** The web SDK does not know a parameter's type, and encoded the elements as for a `float8[]`.

**Fix.** It sends the raw value `NaN`, which is not JSON, so only a number type accepts it. A query's key keeps the
string, so stored results are still found.

**Cost.** None.

**Tests.** `web_nan_in_document_array_is_stored_as_text.py`; `long numbers and -0 are exact, and other values are
refused`.
