# An invalid enum label was taken for a renamed one

Found by an independent test, by a model. An empty string for an enum member of an element waited for ever.

## Cause

The write was rejected only if a suffix on a word of an argument reappeared in the error. An empty label has no word.

## Fix

The rule is turned around: a label that fails at run time rejects the write, unless a label of the deployment gives exactly this error. A literal in a function's text still waits.

Tests: `empty_label_in_element_waits.py`, and `write_error_cases.py`.
