"""`web_bigint_has_several_forms.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_bigint_has_several_forms")
