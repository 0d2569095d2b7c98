"""`web_resumed_tab_keeps_rows_of_lost_claim.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_resumed_tab_keeps_rows_of_lost_claim")
