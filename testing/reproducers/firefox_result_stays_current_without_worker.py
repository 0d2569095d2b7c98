"""`web_result_stays_current_without_worker.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_result_stays_current_without_worker")
