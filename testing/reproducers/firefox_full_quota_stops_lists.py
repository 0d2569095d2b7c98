"""`web_full_quota_stops_lists.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_full_quota_stops_lists")
