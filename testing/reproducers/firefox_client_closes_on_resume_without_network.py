"""`web_client_closes_on_resume_without_network.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_client_closes_on_resume_without_network")
