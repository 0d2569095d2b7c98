//! Shrunk histories that once violated a rule. The judge checks every rule at each of their steps.

use crate::history::assert_script_passes;

macro_rules! test_scripts {
    ($($(#[$attribute:meta])* $name:ident,)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            assert_script_passes(include_str!(concat!("scripts/", stringify!($name), ".txt")));
        }
    )*};
}

test_scripts! {
    accepted_copy_stays_when_its_origin_had_another_link,
    accepted_insert_stays_with_its_written_witness,
    assumed_link_at_a_later_position_removes_no_member,
    assumed_link_removes_no_member_behind_a_rejection,
    complete_list_excludes_the_unlinked_row_of_a_rejected_write,
    conjuncts_that_contradict_each_other_disprove_a_witness,
    copy_gets_its_values_when_a_write_loads_its_origin,
    copy_is_decided_again_when_its_origin_is_written,
    copy_leaves_with_its_origin,
    copy_of_a_deleted_witness_keeps_its_root,
    copy_shares_the_witnesses_of_its_origin,
    copy_stays_when_a_move_of_its_origin_is_rejected,
    copy_stays_when_an_increment_of_its_origin_is_rejected,
    copy_with_an_unknown_link_reaches_a_hidden_member,
    hashed_count_groups_a_retained_row_by_its_written_value,
    hashed_count_keeps_a_written_row_that_only_its_list_identifies,
    hashed_count_keeps_the_row_of_a_partner_with_two_writes,
    increment_of_an_outdated_sort_value_awaits_confirmation,
    inserted_row_keeps_its_link_when_its_partner_changes_a_computed_field,
    inserted_row_leaves_when_a_hashed_witness_is_inserted,
    inserted_row_stays_when_a_write_to_its_partner_is_rejected,
    inserted_witness_reaches_a_retained_row,
    list_without_spare_rows_awaits_confirmation,
    lookup_during_a_write_to_a_hashed_table_admits_no_row_later,
    member_behind_a_rejection_stays_when_its_evidence_is_gone,
    member_that_a_sibling_proves_stays_against_an_outdated_set,
    member_with_the_same_partner_proves_a_disjunction,
    moved_row_stays_when_a_write_to_its_new_witness_is_rejected,
    newer_image_changes_no_root_value_of_a_hashed_query,
    outdated_image_removes_no_row_of_a_large_set,
    outdated_set_that_contradicts_a_member_does_not_remove_it,
    position_of_a_copy_is_proven_again_when_its_origin_is_written,
    predicted_witness_keeps_a_row_when_another_is_rejected,
    prediction_removes_no_row_of_a_hashed_count,
    rejected_increment_of_zero_removes_no_row,
    rejected_insert_is_no_partner_of_a_confirmed_row,
    rejected_insert_leaves_although_it_has_a_pending_update,
    rejected_insert_leaves_although_its_partner_is_written,
    rejected_link_keeps_no_row_that_was_never_a_member,
    rejected_move_keeps_no_deleted_row_beyond_the_window,
    rejected_move_of_a_partner_keeps_no_deleted_row_beyond_the_window,
    rejected_move_returns_no_row_to_a_reopened_window,
    rejected_write_admits_no_row_to_a_lagging_list,
    rejected_write_to_the_partner_of_a_left_join_removes_no_row,
    rejection_admits_no_row_to_the_result_that_a_reopened_query_continues,
    reopened_query_continues_from_no_result_that_it_never_showed,
    reopened_query_continues_from_no_row_that_it_had_refused,
    reopened_query_continues_without_the_lookups_of_later_writes,
    reopened_query_keeps_a_refusal_from_before_its_last_write,
    reopened_query_keeps_a_written_row_behind_two_rejections,
    restart_admits_no_row_that_was_written_before_the_first_sync,
    restart_admits_no_row_through_a_write_with_an_unknown_link,
    restart_does_not_skip_the_absence_of_an_updated_row,
    restart_finds_no_further_value_through_a_new_link,
    restart_keeps_a_missing_partner_after_its_image_is_outdated,
    restart_keeps_a_relinked_member_whose_partner_is_written,
    restart_keeps_a_relinked_row_beyond_the_limit,
    restart_keeps_a_row_behind_a_rejection,
    restart_keeps_the_link_of_a_row_that_lost_its_partner,
    retained_row_follows_the_partner_of_another_member,
    retained_row_keeps_the_link_that_another_list_has_shown,
    retained_row_stays_when_the_list_that_linked_its_write_advances,
    rollback_that_relaxes_a_comparison_removes_no_row,
    row_leaves_although_a_nested_write_can_only_exclude_it,
    row_leaves_although_a_partner_is_inserted,
    row_leaves_although_an_unlinked_partner_is_deleted,
    row_leaves_although_an_unread_column_of_a_partner_is_written,
    row_leaves_when_a_move_links_it_to_a_written_row_that_fails,
    row_stays_when_a_copy_is_rejected_and_a_witness_remains,
    row_stays_when_a_later_write_replaces_a_rejected_value,
    row_stays_when_a_rejection_takes_its_only_image,
    row_stays_when_a_write_replaces_its_outdated_witness,
    row_stays_when_a_write_restores_its_moved_witness,
    row_stays_when_another_list_shows_it_just_beyond_the_window,
    row_stays_when_its_move_is_rejected_and_its_old_partner_is_written,
    row_that_a_sibling_proves_is_decided_again_when_it_leaves,
    row_that_moves_into_the_limit_has_its_position_proven_again,
    row_with_a_hashed_witness_leaves_when_other_lists_disprove_it,
    row_with_an_accepted_write_stays_when_a_rejection_takes_its_image,
    row_with_an_unproven_position_brings_no_spare_row_in,
    selected_sum_reveals_its_operand,
    settled_row_is_decided_again_after_a_write_to_a_linked_table,
    twin_can_differ_in_a_link_that_no_membership_has_shown,
    twin_can_have_the_values_of_an_outdated_large_set,
    twin_can_need_a_row_that_never_existed,
    twin_can_need_several_edits_at_once,
    twin_can_owe_a_row_to_an_earlier_rejection,
    twin_exists_for_a_witness_that_another_writer_moved,
    twin_of_a_lagging_list_can_differ_in_a_later_link,
    twin_of_a_moved_row_can_have_it_reassigned,
    undecided_insert_enters_when_a_later_write_stores_its_witness,
    values_that_another_list_allows_prove_a_comparison,
    write_outside_the_predicate_admits_no_row_at_a_restart,
    write_reaches_a_copy_through_the_new_link_of_its_origin,
    write_that_only_a_left_join_reads_admits_no_row_at_a_restart,
    write_to_a_hashed_table_brings_a_removed_member_back,
    written_row_behind_a_rejection_stays_when_its_evidence_is_gone,
    written_row_stays_when_its_witness_is_confirmed_elsewhere,
    written_witness_with_an_assumed_link_hides_no_pending_one,
}

// These show open bugs: see `journal/bugs/rare-histories-lose-or-keep-a-row.md`.
test_scripts! {
    #[should_panic(expected = "rule: Flicker")]
    row_stays_if_no_other_can_follow_the_window,
    #[should_panic(expected = "rule: Retention")]
    row_that_an_accepted_write_removes_leaves_although_another_witness_is_written,
    #[should_panic(expected = "rule: Restart")]
    reopening_finds_no_further_value_of_a_second_join,
    #[should_panic(expected = "rule: Restart")]
    restart_adds_no_pending_row_beyond_the_limit,
    #[should_panic(expected = "rule: Restart")]
    member_follows_a_hashed_partner_once_a_set_shows_its_link,
    #[should_panic(expected = "rule: Count")]
    count_with_hashed_keys_retains_the_same_undecided_rows_as_its_list,
}
