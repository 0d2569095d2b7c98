"""`web_nan_in_document_array_is_stored_as_text.py` and its control, in Firefox."""

from firefox_support import run_in_firefox

run_in_firefox("web_nan_in_document_array_is_stored_as_text")
