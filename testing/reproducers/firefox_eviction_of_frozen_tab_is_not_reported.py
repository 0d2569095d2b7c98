"""`web_eviction_of_frozen_tab_is_not_reported.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_eviction_of_frozen_tab_is_not_reported")
