"""Runs the scripts that were written for Chromium in Firefox too."""

from firefox_support import run_in_firefox
from harness import select_case

SCRIPT_NAMES = [
    "web_bigint_has_several_forms",
    "web_client_closes_on_resume_without_network",
    "web_eviction_of_frozen_tab_is_not_reported",
    "web_failed_subscription_is_never_retried",
    "web_full_quota_empties_set_on_connecting",
    "web_full_quota_empties_shown_set",
    "web_full_quota_refuses_write_despite_cached_data",
    "web_full_quota_stops_lists",
    "web_nan_in_document_array_is_stored_as_text",
    "web_outdated_tab_ignores_sign_out",
    "web_reports_saved_write_as_lost",
    "web_result_stays_current_without_worker",
    "web_resumed_tab_keeps_rows_of_lost_claim",
    "web_rows_keep_old_columns_after_update",
    "web_sign_out_on_full_quota_keeps_rows",
    "web_takeover_empties_derived_list",
    "web_takeover_repeats_set_revision",
]

run_in_firefox(select_case(SCRIPT_NAMES))
