"""`web_reports_saved_write_as_lost.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_reports_saved_write_as_lost")
