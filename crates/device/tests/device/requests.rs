//! Requests before the catalog or the token has arrived, and changes of either.

use crate::script::*;

fn open_without_catalog() -> Script {
    Script::open_with(|config| config.catalog = None)
}

#[test]
fn requests_wait_in_order_for_the_first_catalog_which_is_then_stored() {
    let mut script = open_without_catalog();
    for request in [
        create_subscribe("missing"),
        create_subscribe("stock"),
        create_take_part(1),
        Request::SetOnline(false),
    ] {
        script.send_request(request);
    }
    script.connect();
    assert!(script.responses.is_empty());
    script.receive(ServerMessage::Catalog(CATALOG.to_served_json().into()));
    assert!(matches!(
        script.responses[..],
        [
            Err(Error::UnknownQuery(_)),
            Ok(Response::Subscribed { .. }),
            Ok(Response::Saved(1)),
            Ok(Response::Done)
        ]
    ));

    script.reopen(&[]);
    script.take_part(1);
    script.connect();
    assert_eq!(script.hello.unwrap().catalog, CatalogRequest::Newest(Some(CATALOG.id)));
}

#[test]
fn catalog_from_a_node_of_an_earlier_release_is_requested_again() {
    let mut script = Script::open_with(|config| config.catalog = None);
    script.connect();
    script.receive(ServerMessage::Catalog(CATALOG.to_json().into()));
    script.reopen(&[]);
    script.take_part(1);
    script.connect();
    assert_eq!(script.hello.unwrap().catalog, CatalogRequest::Newest(None));
}

#[test]
fn without_a_reachable_node_a_query_is_loading_and_a_write_fails_clearly() {
    let mut script = open_without_catalog();
    script.send_request(create_subscribe("stock"));
    script.disconnect();
    script.disconnect();
    script.subscribe("missing");
    script.send_request(create_take_part(1));
    script.advance_time(SECOND * 10);
    assert!(matches!(
        script.responses[..],
        [Ok(Response::Subscribed { .. }), Err(Error::NoCatalog)]
    ));
    script.set_online(false);
    assert_eq!(script.request(create_take_part(1)).err(), Some(Error::NoCatalog));

    script.reconnect();
    script.receive(ServerMessage::Catalog(CATALOG.to_json().into()));
    script.receive_checkpoint(&[0], vec![script.create_replacement("stock", &[(1, 5)])], &[]);
    assert_eq!(script.get_rows("stock"), [(1, 5)]);
    assert!(matches!(script.get_result("missing").status, QueryStatus::Error { .. }));
}

#[test]
fn a_query_made_before_the_first_token_is_subscribed_with_it() {
    let mut script = Script::open_with(|config| config.token = None);
    script.subscribe("stock");
    assert!(script.request(create_take_part(1)).unwrap_err().to_string().contains("depot_id"));
    assert_eq!(script.get_url(), None);
    script.request(Request::SetToken(create_token(json!({})))).unwrap();
    script.connect();
    assert!(script.subscriptions.contains_key("stock"));
}

#[test]
fn equal_subscriptions_share_one_query_until_the_last_one_ends() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    let response = script.request(create_subscribe("stock"));
    assert!(
        matches!(response, Ok(Response::Subscribed { result, is_shared: true }) if result.rows.len() == 1)
    );
    script.unsubscribe("stock");
    assert_eq!(script.sent, []);
    script.unsubscribe("stock");
    assert_eq!(script.sent, [ClientMessage::Unsubscribe(vec![script.subscriptions["stock"].id])]);
}

#[test]
fn an_upgraded_query_shows_its_old_rows_and_queued_writes_until_the_new_rows_arrive() {
    let mut script = Script::start(&[("stock", &[(1, 5), (2, 50)])]);
    script.take_part(1);
    let queries = "-- name: stock
        SELECT depot_id, part_id, quantity_on_hand FROM depot_stock
        WHERE depot_id = :auth_depot_id AND quantity_on_hand < 20 ORDER BY part_id;";
    script.config.catalog =
        Some(muster_catalog::fixtures::compile_with_wicklow_schema(queries, ""));
    script.reopen(&["stock"]);
    let pushes = filter_pushes(script.connect());
    assert!(
        matches!(pushes[0].mutations[..], [PushedMutation::Run { definition, .. }] if definition == CATALOG.mutations[0].id)
    );
    assert_eq!(script.subscriptions["other"].digest, None);

    script.receive_checkpoint(&[1, 0], vec![script.create_replacement("other", &[(1, 4)])], &[]);
    script.reopen(&["stock"]);
    assert_eq!(
        script.get_history("stock"),
        [vec![(1, 5), (2, 50)], vec![(1, 4), (2, 50)], vec![(1, 4)]]
    );
}

#[test]
fn a_write_that_a_node_would_refuse_to_decode_is_not_queued() {
    let sql = "-- name: delete_note\n-- access: public
               DELETE FROM notes WHERE id = :id AND 0 = ANY (CAST(:numbers AS numeric[]))";
    let catalog = muster_catalog::fixtures::compile_with_wicklow_schema("", sql);
    let mut script = Script::open_with(|config| config.catalog = Some(catalog));
    let mut delete_note = |number_count| {
        let arguments = json!({"id": "0".repeat(32), "numbers": vec!["1e-1000"; number_count]});
        let arguments = arguments.as_object().unwrap().clone();
        script.request(Request::Mutate { name: "delete_note".into(), arguments })
    };
    assert!(matches!(delete_note(100_000), Err(Error::LimitExceeded(_))));
    assert!(matches!(delete_note(1000), Ok(Response::Saved(1))));
}
