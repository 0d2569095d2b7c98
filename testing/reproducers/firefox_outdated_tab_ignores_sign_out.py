"""`web_outdated_tab_ignores_sign_out.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_outdated_tab_ignores_sign_out")
