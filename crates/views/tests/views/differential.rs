//! Random queries and change sequences against PostgreSQL. A device moves between two nodes while
//! a writer commits, and every membership that it receives must equal the query's SQL at that commit.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use muster_cluster::TestDatabase;
use muster_plan::{QueryPlan, Value};
use muster_protocol::{DeviceId, ServerMessage};
use rand::prelude::*;
use tokio_postgres::types::{FromSql, Type};
use tokio_postgres::{Client, Statement};

use crate::generator;
use crate::mirror::Mirror;
use crate::node::Node;

const QUERY_COUNT: usize = 24;
const TRANSACTION_COUNT: usize = 150;

/// For each subscription, its rows.
type Results = Vec<Vec<Vec<Value>>>;

struct RawValue<'a>(&'a [u8]);

impl<'a> FromSql<'a> for RawValue<'a> {
    fn from_sql(_: &Type, raw: &'a [u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(raw))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

async fn run_statements(client: &Client, statements: &[(Arc<QueryPlan>, Statement)]) -> Results {
    let mut results = Vec::new();
    for (plan, statement) in statements {
        let columns = plan.get_output_columns();
        let rows = client.query(statement, &[]).await.unwrap();
        let decode_row = |row: &tokio_postgres::Row| {
            let values = columns.iter().enumerate().map(|(index, (_, value_type))| {
                let raw = row.get::<_, Option<RawValue>>(index);
                raw.map_or(Value::Null, |raw| {
                    Value::from_postgres_binary(value_type, raw.0).unwrap()
                })
            });
            values.collect()
        };
        results.push(rows.iter().map(decode_row).collect());
    }
    results
}

async fn check_history(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let database = TestDatabase::start();
    let url = database.get_url();
    let mut client = muster_postgres::connect(&url).await.unwrap();
    let writes: Vec<String> = (0..1500).map(|_| generator::create_write(&mut rng, true)).collect();
    let collation = &generator::list_collations()[seed as usize % 4];
    let sql =
        format!("CREATE COLLATION texts ({collation}); {}{}", generator::SCHEMA, writes.join(";"));
    client.batch_execute(&sql).await.unwrap();

    let queries: Vec<String> =
        (0..QUERY_COUNT).map(|_| generator::create_query(&mut rng)).collect();
    let source: String = queries
        .iter()
        .enumerate()
        .map(|(index, sql)| {
            let keys = if index % 2 == 0 { "-- keys: all\n" } else { "" };
            let has_group_limit = sql.contains("GROUP BY") && sql.contains("LIMIT");
            let keys = if has_group_limit { "-- inputs: all\n" } else { keys };
            format!("-- name: q{index}\n-- access: public\n{keys}{sql};\n")
        })
        .collect();
    let mut schema = muster_catalog::load_schema(&client).await.unwrap();
    schema.access = muster_catalog::AccessDeclarations::allow_all();
    let compilation = muster_catalog::compile(&schema, &source, "");
    let catalog =
        compilation.catalog.unwrap_or_else(|| panic!("{:?}\n{source}", compilation.diagnostics));
    muster_postgres::deploy_catalog(&mut client, &catalog).await.unwrap();
    let node_catalog = muster_postgres::load_catalogs(&client).await.unwrap().remove(0);
    let catalog = catalog.into_device_form();

    let (mut mirrors, mut statements, mut sql_texts) = (Vec::new(), Vec::new(), Vec::new());
    for (index, sql) in queries.iter().enumerate() {
        let plan = catalog.find_query(&format!("q{index}")).unwrap();
        for zone in 0..generator::ZONE_COUNT {
            let sql = sql.replace(":auth_zone", &zone.to_string());
            mirrors.push(Mirror::new(plan.clone(), zone));
            statements.push((plan.clone(), client.prepare(&sql).await.unwrap()));
            sql_texts.push(sql);
        }
    }
    let initial = run_statements(&client, &statements).await;
    let expected = Arc::new(Mutex::new(HashMap::from([(None, initial.clone())])));
    let mut nodes = [Node::start(&url).await, Node::start(&url).await];

    let (recorded, mut writer_rng) = (expected.clone(), StdRng::from_rng(&mut rng));
    let writer = tokio::spawn(async move {
        let mut results = initial;
        for _ in 0..TRANSACTION_COUNT {
            let statement_count = writer_rng.random_range(1..6);
            let writes =
                (0..statement_count).map(|_| generator::create_write(&mut writer_rng, false));
            let sql = format!("BEGIN; {}", writes.collect::<Vec<_>>().join(";"));
            client.batch_execute(&sql).await.unwrap();
            let row = client.query_one("SELECT pg_current_xact_id()::text", &[]).await.unwrap();
            let xid: u32 = row.get::<_, &str>(0).parse().unwrap();
            results = run_statements(&client, &statements).await;
            recorded.lock().unwrap().insert(Some(xid), results.clone());
            client.batch_execute("COMMIT").await.unwrap();
        }
        results
    });

    let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
    let deadline = Instant::now() + Duration::from_secs(600);
    for session in 0.. {
        // A session's first checkpoint follows every earlier commit, so the last one must be final.
        let is_last = writer.is_finished();
        let active = rng.random_range(0..nodes.len());
        nodes[active].engine.open_session(
            session,
            "subject",
            DeviceId::default(),
            Vec::new(),
            None,
        );
        for (id, mirror) in (0..).zip(&mirrors) {
            let plan = node_catalog.find_query(&mirror.plan.name).unwrap().clone();
            let parameters = vec![Value::Int(mirror.zone)];
            nodes[active].engine.subscribe(session, id, plan, parameters, mirror.digest);
        }
        let mut is_confirmed = vec![false; mirrors.len()];
        let mut checkpoint_count = rng.random_range(1..8);
        while is_confirmed.contains(&false) || (checkpoint_count > 0 && !writer.is_finished()) {
            assert!(Instant::now() < deadline, "seed {seed}: the views did not become ready");
            for node in &mut nodes {
                node.run_step(&mut rng, |xid| expected.lock().unwrap().contains_key(&Some(xid)))
                    .await;
            }
            let node = &mut nodes[active];
            while let Some((xid, message)) = node.messages.pop_front() {
                let checkpoint = match message {
                    ServerMessage::Checkpoint(checkpoint) => checkpoint,
                    ServerMessage::RequestSummary(ids) => {
                        for id in ids {
                            node.engine.handle_summary(
                                session,
                                id,
                                mirrors[id as usize].get_summary(),
                            );
                        }
                        continue;
                    }
                    ServerMessage::Confirmation(_) | ServerMessage::LinkPositions(_) => continue,
                    other => panic!("seed {seed}: unexpected {other:?}"),
                };
                let mut ids = checkpoint.unchanged;
                for update in checkpoint.updates {
                    ids.push(update.id);
                    *counts.entry(mirrors[update.id as usize].apply_update(update)).or_default() +=
                        1;
                }
                let expected = expected.lock().unwrap();
                for index in ids.into_iter().map(|id| id as usize) {
                    let sql = &sql_texts[index];
                    assert_eq!(
                        mirrors[index].get_rows(),
                        expected[&xid][index],
                        "seed {seed}: {sql}"
                    );
                    is_confirmed[index] = true;
                }
                node.engine.handle_acknowledgement(session);
                checkpoint_count -= 1;
            }
        }
        nodes[active].engine.close_session(session);
        if is_last {
            break;
        }
    }
    let shown: Results = mirrors.iter().map(Mirror::get_rows).collect();
    assert_eq!(shown, writer.await.unwrap(), "seed {seed}");
    assert!(
        counts.contains_key("replace") && counts.contains_key("delta"),
        "seed {seed}: {counts:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn memberships_equal_postgresql_at_every_checkpoint() {
    let first_seed = std::env::var("MUSTER_TEST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in first_seed..first_seed + 4 {
        check_history(seed).await;
    }
}
