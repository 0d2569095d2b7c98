"""`web_takeover_repeats_set_revision.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_takeover_repeats_set_revision")
