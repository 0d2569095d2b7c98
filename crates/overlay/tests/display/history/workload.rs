//! The applications that histories run: the reference one, generated ones, and Wicklow.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use muster_plan::{Catalog, HashSecret, MutationPlan, Parameter, QueryPlan, Value};
use muster_reference::{Database, GeneratedApplication, RowChange, application};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

use crate::wicklow::{CATALOG, NOW, Wicklow, bind_mutation, bind_parameters, format_uuid};

/// Consecutive seeds share a generated application, because compiling one takes longer than a history.
const SEED_COUNT_PER_APPLICATION: u64 = 64;
/// From this seed on, the counts hash their keys, and the device has every row in other lists.
pub const FIRST_HASHED_COUNT_SEED: u64 = 1_000_000_000_000;
const WICKLOW_JOB_COUNT: u32 = 5;
const WICKLOW_STATUSES: [&str; 5] = ["unassigned", "assigned", "in_progress", "on_hold", "closed"];

pub type ChooseId<'a> = &'a mut dyn FnMut(&mut SmallRng, &str) -> Option<Value>;

#[derive(Clone)]
pub enum Workload {
    Reference,
    Generated(Rc<GeneratedApplication>),
    Wicklow,
}

/// Jobs 1 to 5, each with the tasks `10 * job + 1` and `10 * job + 2`.
static WICKLOW_DATABASE: LazyLock<Database> = LazyLock::new(|| {
    let mut wicklow = Wicklow::new();
    for id in 1..=WICKLOW_JOB_COUNT {
        let status = WICKLOW_STATUSES[id as usize % 4];
        let technician_id = (status != "unassigned").then_some(1);
        wicklow.put_job(id, json!({"status": status, "technician_id": technician_id, "site_id": 1 + id % 2, "asset_id": 1, "due_at": NOW, "scheduled_start": NOW}));
        (1..=2).for_each(|index| wicklow.put_task(10 * id + index, id));
    }
    wicklow.server.database
});

fn create_uuid(number: u32) -> Value {
    Value::Uuid(u128::from(number).to_be_bytes())
}

/// In every fourth application, the lists without a count hash the keys that they do not select.
fn generate_application(number: u64) -> GeneratedApplication {
    let mut application = GeneratedApplication::new(number);
    let has_hashed_counts = number >= FIRST_HASHED_COUNT_SEED / SEED_COUNT_PER_APPLICATION;
    if number % 4 == 3 || has_hashed_counts {
        let mut sql = application.queries_sql.clone();
        if has_hashed_counts {
            sql = sql.replace("_count\n-- keys: all", "_count");
        }
        for plan in &application.catalog.queries {
            let name = plan.name.trim_end_matches("_count");
            if !sql.contains(&format!("{name}_count")) {
                sql = sql.replace(&format!(" {name}\n-- keys: all"), &format!(" {name}"));
            }
        }
        let catalog = application.compile_definitions(&sql, &application.mutations_sql);
        application.catalog = Arc::new(catalog.with_secret(HashSecret([0; 32])));
        application.queries_sql = sql;
    }
    application
}

/// In every fourth application, some rows hold times between the server's clock and a fast device's.
pub fn add_future_times(seed: u64, workload: &Workload, database: &mut Database) {
    if !matches!(workload, Workload::Generated(_)) || seed / SEED_COUNT_PER_APPLICATION % 4 != 2 {
        return;
    }
    for (table, id) in [("t0", 1), ("t1", 1), ("t1", 2), ("t2", 0), ("t2", 2)] {
        let time = Value::Timestamp(86_400_000_000 + id);
        database.put_row(table, &[("id", Value::Int(id)), ("touched_at", time)]);
    }
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        thread_local!(static CACHE: RefCell<Option<(u64, Rc<GeneratedApplication>)>> = const { RefCell::new(None) });
        match seed / 4 % 8 {
            0 => Self::Wicklow,
            1 | 2 => Self::Reference,
            _ => Self::Generated(CACHE.with_borrow_mut(|cache| {
                let number = seed / SEED_COUNT_PER_APPLICATION;
                cache.take_if(|(cached, _)| *cached != number);
                cache
                    .get_or_insert_with(|| (number, Rc::new(generate_application(number))))
                    .1
                    .clone()
            })),
        }
    }

    pub fn get_catalog(&self) -> &Catalog {
        match self {
            Self::Reference => application::get_catalog(),
            Self::Generated(application) => &application.catalog,
            Self::Wicklow => &CATALOG,
        }
    }

    /// Whether a history may subscribe to `plan`.
    pub fn is_usable(&self, plan: &QueryPlan) -> bool {
        let is_written = |source: &muster_plan::Source| {
            matches!(&*source.table.name.name, "jobs" | "notes" | "depot_stock" | "sites")
        };
        plan.parent.is_none()
            && (!matches!(self, Self::Wicklow) || plan.sources.iter().any(is_written))
    }

    pub fn bind_query(&self, plan: &QueryPlan) -> Vec<Value> {
        plan.parameters.iter().map(|parameter| self.bind_parameter(parameter)).collect()
    }

    /// Returns the value of a claim or of a query's parameter.
    pub fn bind_parameter(&self, parameter: &Parameter) -> Value {
        match self {
            Self::Wicklow => bind_parameters(std::slice::from_ref(parameter), &json!({})).remove(0),
            _ => Value::Int(1),
        }
    }

    pub fn create_database(&self, rng: &mut SmallRng) -> Database {
        match self {
            Self::Reference => application::create_database(rng, 1),
            Self::Generated(application) => application.create_database(rng, 1),
            Self::Wicklow => WICKLOW_DATABASE.clone(),
        }
    }

    pub fn change_random_row(
        &self,
        rng: &mut SmallRng,
        database: &mut Database,
    ) -> Option<RowChange> {
        match self {
            Self::Reference => application::change_random_row(rng, database),
            Self::Generated(application) => application.change_random_row(rng, database),
            Self::Wicklow if rng.random_bool(0.25) => {
                let id = database
                    .get_key("job_tasks", database.iter_rows("job_tasks").choose(rng)?)
                    .remove(0);
                let completed_at =
                    if rng.random_bool(0.5) { Value::Timestamp(0) } else { Value::Null };
                Some(database.put_row("job_tasks", &[("id", id), ("completed_at", completed_at)]))
            }
            Self::Wicklow => {
                let id =
                    database.get_key("jobs", database.iter_rows("jobs").choose(rng)?).remove(0);
                let change = match rng.random_range(0..4) {
                    0 => ("status", Value::Text((*WICKLOW_STATUSES.choose(rng)?).into())),
                    1 => ("priority", Value::Int(rng.random_range(1..5))),
                    _ => ("technician_id", Value::Int(rng.random_range(1..3))),
                };
                Some(database.put_row("jobs", &[("id", id), change]))
            }
        }
    }

    /// The mutation stores `tag` in a column of that name if its table has one.
    pub fn create_mutation(
        &self,
        rng: &mut SmallRng,
        tag: i64,
        choose_id: ChooseId,
    ) -> (Arc<MutationPlan>, Vec<Value>) {
        match self {
            Self::Reference => application::create_mutation(rng, 1, tag, choose_id),
            Self::Generated(application) => application.create_mutation(rng, 1, tag, choose_id),
            Self::Wicklow => {
                let names = [
                    "claim_job",
                    "start_job",
                    "hold_job",
                    "close_job",
                    "complete_task",
                    "create_follow_up_job",
                    "create_note",
                    "log_part",
                ];
                let name = names[rng.random_range(0..names.len())];
                let (new_id, job) =
                    (format_uuid(tag as u32), rng.random_range(1..=WICKLOW_JOB_COUNT));
                let arguments = json!({
                    "job_id": new_id, "parent_job_id": new_id, "task_id": new_id, "note_id": new_id, "usage_id": new_id,
                    "part_id": 1, "quantity": 1, "priority": 2, "title": "Return", "task_label": "Fit", "due_at": NOW,
                });
                let (plan, mut parameters) = bind_mutation(name, &arguments);
                for (parameter, value) in plan.parameters.iter().zip(&mut parameters) {
                    *value = match (&*parameter.name, name == "create_follow_up_job") {
                        ("job_id", false) | ("parent_job_id", _) => {
                            choose_id(rng, "jobs").unwrap_or(create_uuid(job))
                        }
                        ("task_id", false) => {
                            choose_id(rng, "job_tasks").unwrap_or(create_uuid(10 * job + 1))
                        }
                        _ => continue,
                    };
                }
                (plan, parameters)
            }
        }
    }
}
