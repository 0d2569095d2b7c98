# A rejected write's `bigint` argument was not a string in the web SDK

**Found by** the independent test of the clients, by a model, as a lead.

**Symptom.** The SDK's types say that it is a string. It was a number, or from 2^53 on a plain object that printed as
`[object Object]`. Pending writes were the same, and a long number in a document lacked the class `RawJson`.

**Cause.** The device's JSON reached the tab unconverted.

**Fix.** The worker quotes the integers of each `bigint` parameter, and the tab decodes the raw values. A report stores no
types, so the argument of a mutation that has left the catalog is still a number or a `RawJson`. `String` gives its digits.

**Cost.** Code that relied on the number must convert the string.

**Test.** `web_bigint_has_several_forms.py`.
