"""`web_sign_out_on_full_quota_keeps_rows.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_sign_out_on_full_quota_keeps_rows")
