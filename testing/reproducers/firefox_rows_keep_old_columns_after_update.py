"""`web_rows_keep_old_columns_after_update.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_rows_keep_old_columns_after_update")
