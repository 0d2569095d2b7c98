//! Row counts, conflict clauses, policy roles and the claims that SQL can read.

use muster_postgres::{Mutation, Options, PushOutcome, PushRequest, create_grant_sql};
use serde_json::json;

use crate::support::*;

const VERDICTS_SQL: &str = "SELECT string_agg(sequence || ':' || code, ' ' ORDER BY stream_id, sequence) FROM muster.rejections";

const GUARDED_MUTATIONS: &str = "
-- name: copy
INSERT INTO items (id, owner) SELECT :id, owner FROM items WHERE id = :source AND owner = ANY (:auth_teams)
ON CONFLICT DO NOTHING;
-- name: put
INSERT INTO items (id, owner) SELECT :id, owner FROM items WHERE id = :source AND owner = ANY (:auth_teams)
ON CONFLICT (id) DO UPDATE SET quantity = items.quantity + 10 WHERE items.owner = ANY (:auth_teams);
-- name: count_from
UPDATE items SET quantity = quantity + 1 WHERE id >= :id AND owner = ANY (:auth_teams);
-- name: require_from
-- rows: at least one
UPDATE items SET quantity = quantity + 1 WHERE id >= :id AND owner = ANY (:auth_teams);";

#[tokio::test(flavor = "multi_thread")]
async fn guards_reject_and_conflicts_do_not_with_equal_and_with_changed_claims() {
    let fixture = Fixture::start_with(SCHEMA, QUERIES, GUARDED_MUTATIONS).await;
    let node = fixture.start_node().await;
    for (number, recorded_teams, code) in [(1, None, "no_row"), (2, Some([1, 7]), "claims_changed")]
    {
        fixture
            .run_sql("TRUNCATE items, muster.rejections; INSERT INTO items VALUES (1, 1), (2, 2)");
        let calls = [
            ("copy", 3, 1),
            ("copy", 3, 1),
            ("copy", 4, 2),
            ("put", 3, 1),
            ("put", 2, 1),
            ("count_from", 1, 0),
            ("count_from", 9, 0),
            ("require_from", 1, 0),
            ("require_from", 9, 0),
        ];
        let mut request = create_push(number, 1, Vec::new());
        let mut add_call = |(name, id, source): (&str, i64, i64),
                            recorded_teams: Option<[i64; 2]>| {
            let create = |teams| {
                create_call(
                    &fixture.catalog,
                    name,
                    json!({"id": id, "source": source, "auth_teams": teams}),
                )
            };
            if let Some(Mutation::Run { parameters, .. }) = recorded_teams.map(create) {
                request
                    .conditions
                    .entry(request.mutations.len())
                    .or_default()
                    .recorded_parameters = Some(parameters);
            }
            request.mutations.push(create([1, 8]));
        };
        calls.into_iter().for_each(|call| add_call(call, recorded_teams));
        // Under these claims it would have changed other rows, and no row.
        [[1, 2], [7, 8]].into_iter().for_each(|teams| add_call(("count_from", 1, 0), Some(teams)));
        assert_eq!(
            node.database.push(request).await,
            PushOutcome::Committed(create_cursor(number, 11))
        );
        let expected = format!("3:{code} 5:{code} 9:{code} 10:claims_changed 11:claims_changed");
        assert_eq!(fixture.run_sql(VERDICTS_SQL), expected);
        assert_eq!(fixture.run_sql("SELECT id, quantity FROM items ORDER BY id"), "1|2\n2|0\n3|12");
    }
}

const POLICY_SCHEMA: &str = "
    CREATE ROLE member; CREATE SCHEMA auth; GRANT USAGE ON SCHEMA auth TO PUBLIC;
    CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE
        RETURN (current_setting('request.jwt.claims')::jsonb ->> 'sub')::uuid;
    CREATE TABLE todos (id integer PRIMARY KEY, user_id uuid NOT NULL DEFAULT auth.uid(), due_at timestamp);
    ALTER TABLE todos ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON todos TO member USING (user_id = auth.uid());
    CREATE TABLE audit (id integer, role_name text, user_id uuid);
    GRANT ALL ON todos, audit TO member;
    CREATE FUNCTION record_writer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO audit VALUES (NEW.id, current_user, auth.uid());
        PERFORM set_config('request.jwt.claims', '{}', true);
        RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON todos INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION record_writer();
    CREATE TRIGGER audit AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION record_writer()";

const POLICY_MUTATIONS: &str = "
-- name: add_item
-- access: public
INSERT INTO items (id) VALUES (:id);
-- name: add_todo
-- policies of: member
INSERT INTO todos (id, due_at) VALUES (:id, :due_at);
-- name: give_todo
-- policies of: member
UPDATE todos SET user_id = gen_random_uuid(), due_at = :due_at WHERE id = :id;";

#[tokio::test(flavor = "multi_thread")]
async fn each_mutation_of_concurrent_pushes_has_its_own_transaction_role_and_claims() {
    let fixture =
        Fixture::start_with(&format!("{SCHEMA} {POLICY_SCHEMA}"), QUERIES, POLICY_MUTATIONS).await;
    let grants = create_grant_sql(&fixture.connect().await, "node").await.unwrap();
    fixture.run_sql(&format!("CREATE ROLE node LOGIN PASSWORD 'node'; {grants}"));
    let url = format!("postgresql://node:node@127.0.0.1:{}/postgres", fixture.server.get_port());
    let node = Node::start(Options { push_connection_count: 1, ..Options::new(&url) }).await;
    let push = |number: u8, first_sequence, calls: &[(&str, u8)]| {
        let subject = format!("00000000-0000-0000-0000-{number:012}");
        let create = |&(name, id): &(&str, u8)| {
            create_call(&fixture.catalog, name, json!({"id": id, "auth_sub": subject}))
        };
        let request = create_push(number, first_sequence, calls.iter().map(create).collect());
        node.database.push(PushRequest {
            claims_json: json!({"sub": subject}).to_string().into(),
            contention_key: 0,
            ..request
        })
    };
    let check_pushes = async |first_sequence: u64| {
        fixture.run_sql("TRUNCATE items, todos, audit, muster.rejections");
        let pushes = (1..=4).map(|index| {
            let calls = [
                ("add_todo", index),
                ("add_item", index),
                ("give_todo", index),
                ("give_todo", index - 1),
                ("add_todo", index + 10),
            ];
            push(index, first_sequence, &calls)
        });
        for outcome in futures_util::future::join_all(pushes).await {
            assert!(matches!(outcome, PushOutcome::Committed(_)), "{outcome:?}");
        }
        let verdicts = format!("{}:42501 {}:no_row", first_sequence + 2, first_sequence + 3);
        assert_eq!(fixture.run_sql(VERDICTS_SQL), [verdicts.as_str(); 4].join(" "));
        let sql =
            "SELECT role_name, count(*) FROM audit WHERE right(user_id::text, 1)::integer = id % 10
                   GROUP BY 1 ORDER BY 1";
        assert_eq!(fixture.run_sql(sql), "member|8\nnode|4");
        assert_eq!(
            fixture.run_sql("SELECT count(DISTINCT rejected_at) FROM muster.rejections"),
            "8"
        );
    };
    check_pushes(1).await;
    // After the change of type, the statements run dynamically.
    fixture.run_sql("ALTER TABLE todos ALTER due_at TYPE timestamptz");
    check_pushes(6).await;
    for (sql, expected) in [
        ("REVOKE INSERT ON todos FROM member", "42501"),
        ("ALTER TABLE todos DISABLE ROW LEVEL SECURITY", "MU101"),
    ] {
        fixture.run_sql(sql);
        let outcome = push(9, 1, &[("add_todo", 9)]).await;
        assert!(
            matches!(&outcome, PushOutcome::Waiting { wait, .. } if wait.code == expected),
            "{outcome:?}"
        );
    }
}
