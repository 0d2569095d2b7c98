//! A written row that is no member follows the device's newest copy. Each test has a right and a wrong screen.

use muster_checker::Rule;
use muster_checker::log::Event;

use crate::DECREMENT_SQL;
use crate::harness::Run;

type Rows = &'static [(i64, i64)];

/// Item 1 runs out, and stays for its write. Another list then gets the verdict and a later quantity.
#[tokio::test]
async fn kept_row_takes_the_copy_of_a_list_that_has_every_verdict() {
    for (quantity, expected) in [(-7, &[][..]), (-6, &[Rule::Ghost])] {
        let mut run = Run::start_with_query("my_stocked_items").await;
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.save_write(1);
        run.show_rows(&[(1, 4), (2, 5)]);
        run.run_sql("UPDATE items SET quantity = 0 WHERE id = 1");
        run.result.is_awaiting_confirmation = true;
        run.show_checkpoint(0, &[(1, 4), (2, 5)]);
        run.decide_write(DECREMENT_SQL, false);
        run.run_sql("UPDATE items SET quantity = -7 WHERE id = 1");
        run.subscribe("my_items");
        run.result.is_awaiting_confirmation = false;
        run.show_checkpoint(1, &[(1, -7), (2, 5)]);
        run.select_subscription(0);
        run.show_rows(&[(1, quantity), (2, 5)]);
        assert_eq!(run.list_broken_rules().await, expected, "{quantity}");
    }
}

/// Items 1 and 3 run out, which only another list has seen. A derived query opens last.
#[tokio::test]
async fn admitted_row_takes_a_later_copy_that_does_not_match_and_a_member_does_not() {
    let cases: [(Rows, &[Rule]); 3] = [
        (&[(1, 5), (2, 5), (3, 0)], &[]),
        (&[(1, 5), (2, 5), (3, 1)], &[Rule::Visibility]),
        (&[(1, 0), (2, 5), (3, 0)], &[Rule::Visibility]),
    ];
    for (rows, expected) in cases {
        let mut run = Run::start_with_query("my_stocked_items").await;
        run.run_sql("INSERT INTO items VALUES (3, 8, 5)");
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.save_mutation("touch_item", 1);
        run.save_mutation("claim_item", 3);
        run.show_rows(&[(1, 5), (2, 5), (3, 5)]);
        run.run_sql("UPDATE items SET quantity = 0 WHERE id <> 2");
        run.subscribe("my_items");
        run.show_checkpoint(0, &[(1, 0), (2, 5), (3, 0)]);
        run.select_subscription(0);
        run.result.is_awaiting_confirmation = true;
        run.show_rows(rows);
        let position = run.result.position;
        run.subscribe("my_small_stock");
        run.result.position = position;
        run.show_rows(rows);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

/// Item 1 is reassigned, and gets the quantity 9. Each row is a quantity and its count.
#[tokio::test]
async fn kept_row_counts_once_in_the_group_of_a_copy() {
    let cases: [(i64, Rows, &[Rule]); 5] = [
        (1, &[(5, 2)], &[]),
        (1, &[(5, 1), (9, 1)], &[]),
        (1, &[(5, 2), (9, 1)], &[Rule::Membership]),
        (1, &[(5, 1), (7, 1)], &[Rule::Membership]),
        (2, &[(5, 1), (9, 1)], &[Rule::Membership]),
    ];
    for (written_id, rows, expected) in cases {
        let mut run = Run::start_with_query("my_item_counts_by_quantity").await;
        run.show_checkpoint(0, &[(5, 2)]);
        run.save_mutation("touch_item", written_id);
        run.run_sql("UPDATE items SET owner_id = 8, quantity = 9 WHERE id = 1");
        run.result.is_awaiting_confirmation = true;
        run.show_checkpoint(0, rows);
        assert_eq!(run.list_broken_rules().await, expected, "{written_id} {rows:?}");
    }
}

/// Item 3 becomes the device's, and one other list shows that. `all_items` is older, or has seen it leave again.
#[tokio::test]
async fn only_the_newest_list_disproves_an_admitted_row() {
    for (is_peer_newest, expected) in [(false, &[][..]), (true, &[Rule::Ghost])] {
        let mut run = Run::start_with_query("my_plentiful_stock").await;
        run.run_sql("INSERT INTO items VALUES (3, 8, 5)");
        run.show_checkpoint(0, &[]);
        run.log(Event::Unsubscribe { subscription: 0 });
        let position = run.result.position;
        run.subscribe("all_items");
        run.show_checkpoint(0, &[(1, 7), (2, 7), (3, 8)]);
        run.run_sql("UPDATE items SET owner_id = 7 WHERE id = 3");
        run.subscribe("my_items");
        run.show_checkpoint(0, &[(1, 5), (2, 5), (3, 5)]);
        run.save_mutation("restock_item", 3);
        run.show_rows(&[(1, 5), (2, 5), (3, 100)]);
        if is_peer_newest {
            run.run_sql("UPDATE items SET owner_id = 9 WHERE id = 3");
            run.select_subscription(1);
            run.show_checkpoint(0, &[(1, 7), (2, 7), (3, 9)]);
        }
        run.subscribe("my_plentiful_stock");
        run.result.position = position;
        run.show_rows(&[(3, 100)]);
        assert_eq!(run.list_broken_rules().await, expected, "{is_peer_newest}");
    }
}

/// Item 1 is reassigned, and a write with the copy of a trailing list then sorts it first.
#[tokio::test]
async fn reassigned_row_returns_only_to_a_full_window_that_awaits_confirmation() {
    let cases: [(i64, bool, &[Rule]); 3] =
        [(40, true, &[]), (40, false, &[Rule::Ghost]), (10, true, &[Rule::Ghost])];
    for (last_id, is_awaiting, expected) in cases {
        let mut run = Run::start().await;
        run.run_sql(&format!("INSERT INTO items SELECT generate_series(3, {last_id}), 7, 5"));
        let list_rows =
            |quantity| (1..=last_id).map(move |id| (id, if id == 1 { quantity } else { 5 }));
        run.show_checkpoint(0, &Vec::from_iter(list_rows(5)));
        run.run_sql("UPDATE items SET owner_id = 8 WHERE id = 1");
        run.subscribe("my_scarcest_item");
        run.show_checkpoint(0, &[(2, 5)]);
        run.save_write(1);
        run.log(Event::Unsubscribe { subscription: 0 });
        run.result.is_awaiting_confirmation = is_awaiting;
        run.show_rows(&[(1, 4), (2, 5)][..1 + usize::from(is_awaiting)]);
        assert_eq!(run.list_broken_rules().await, expected, "{last_id} {is_awaiting}");
    }
}

/// Item 1 runs out, and stays for its write. The only list that has its next quantity then falls behind.
#[tokio::test]
async fn kept_row_has_the_copy_of_a_list_that_is_behind() {
    for (quantity, expected) in [(-3, &[][..]), (-4, &[Rule::Ghost])] {
        let mut run = Run::start_with_query("my_stocked_items").await;
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.save_mutation("touch_item", 1);
        run.show_rows(&[(1, 5), (2, 5)]);
        run.run_sql("UPDATE items SET quantity = -3 WHERE id = 1");
        run.subscribe("my_items");
        run.show_checkpoint(0, &[(1, -3), (2, 5)]);
        run.run_sql("UPDATE items SET quantity = -4 WHERE id = 1");
        run.run_sql("UPDATE items SET quantity = -5 WHERE id = 1");
        run.select_subscription(0);
        run.result.is_awaiting_confirmation = true;
        run.show_checkpoint(0, &[(1, quantity), (2, 5)]);
        assert_eq!(run.list_broken_rules().await, expected, "{quantity}");
    }
}
