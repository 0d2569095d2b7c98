"""`web_failed_subscription_is_never_retried.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_failed_subscription_is_never_retried")
