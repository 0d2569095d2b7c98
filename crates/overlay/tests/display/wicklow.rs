//! One technician's device with the 30 Wicklow queries, and a reference server.

use std::sync::{Arc, LazyLock};

use muster_catalog::fixtures::compile_with_wicklow_schema;
use muster_overlay::{Faults, MutationId, QueryId, QueryResult};
use muster_plan::{Catalog, HashSecret, MutationPlan, Parameter, Value};
use muster_reference::Database;
use serde_json::{Value as Json, json};

use crate::device::{Server, TestDevice, TestQuery};

const LARGE_SETS: [&str; 4] =
    ["region_sites", "region_assets", "parts_catalogue", "region_service_history"];
pub const NOW: &str = "2027-01-06T12:00:00Z";

pub static CATALOG: LazyLock<Catalog> = LazyLock::new(muster_catalog::fixtures::compile_wicklow);

pub struct Wicklow {
    pub server: Server,
    pub device: TestDevice,
    pub catalog: Catalog,
}

pub fn format_uuid(number: u32) -> String {
    format!("00000000-0000-0000-0000-{number:012x}")
}

pub fn bind_parameters(parameters: &[Parameter], arguments: &Json) -> Vec<Value> {
    let defaults = json!({
        "technician_id": 1, "depot_id": 1, "region_id": 1, "asset_id": 1, "site_id": 1,
        "week_start": "2027-01-04T00:00:00Z", "week_end": "2027-01-11T00:00:00Z",
        "day_start": "2027-01-06T00:00:00Z", "day_end": "2027-01-07T00:00:00Z",
        "counted_before": NOW, "occurred_at": NOW, "history_start": "2023-01-01",
        "name_start": "", "skills": ["gas"], "photo_keys": [], "is_customer_visible": false,
        "outcome": "completed", "resolution": "Fixed", "hold_reason": "No access", "body": "Text",
    });
    let bind_parameter = |parameter: &Parameter| {
        let argument = arguments.get(&*parameter.name).unwrap_or(&defaults[&*parameter.name]);
        Value::from_json(&parameter.value_type, argument).unwrap()
    };
    parameters.iter().map(bind_parameter).collect()
}

pub fn bind_mutation(name: &str, arguments: &Json) -> (Arc<MutationPlan>, Vec<Value>) {
    let plan = CATALOG.find_mutation(name).unwrap();
    (plan.clone(), bind_parameters(&plan.parameters, arguments))
}

pub fn get_query_id(name: &str) -> QueryId {
    find_query_id(&CATALOG, name)
}

fn find_query_id(catalog: &Catalog, name: &str) -> QueryId {
    catalog.queries.iter().position(|plan| &*plan.name == name).unwrap() as QueryId
}

impl Wicklow {
    /// The device has no membership until the first `synchronize`.
    pub fn new() -> Self {
        Self::with_catalog(CATALOG.clone())
    }

    /// Has these definitions in place of Wicklow's queries, and in addition to its mutations. Each
    /// query declares all its keys, unless its name starts with `hashed`.
    pub fn with_definitions(queries: &[(&str, &str)], mutations: &[(&str, &str)]) -> Self {
        let format_file = |definitions: &[(&str, &str)]| -> String {
            let format_definition = |(name, sql): &(&str, &str)| {
                let keys = if sql.starts_with("SELECT") && !name.starts_with("hashed") {
                    "-- keys: all\n"
                } else {
                    ""
                };
                format!("\n-- name: {name}\n{keys}-- access: public\n{sql};\n")
            };
            definitions.iter().map(format_definition).collect()
        };
        let mut catalog =
            compile_with_wicklow_schema(&format_file(queries), &format_file(mutations))
                .with_secret(HashSecret([0; 32]));
        catalog.mutations.extend(CATALOG.mutations.iter().cloned());
        Self::with_catalog(catalog)
    }

    pub fn with_catalog(catalog: Catalog) -> Self {
        let mut every_plan = catalog.clone();
        every_plan.queries.extend(CATALOG.queries.iter().cloned());
        let server = Server { database: Database::new(&every_plan), ..Server::default() };
        let mut wicklow =
            Self { server, device: TestDevice::new(Faults::default()), catalog: catalog.clone() };
        for plan in catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
            wicklow.subscribe(&plan.name);
        }
        wicklow.put_row("regions", json!({"id": 1, "name": "East", "time_zone": "UTC"}));
        wicklow.put_row("depots", json!({"id": 1, "region_id": 1, "name": "Bray", "phone": "1"}));
        wicklow.put_row("technicians", json!({"id": 1, "depot_id": 1, "is_active": true, "display_name": "One", "skills": ["gas"]}));
        for (id, name) in [(1, "Harbour"), (2, "Mill")] {
            wicklow.put_row("sites", json!({"id": id, "region_id": 1, "depot_id": id, "is_active": true, "name": name, "hazards": []}));
            wicklow.put_row("assets", json!({"id": id, "site_id": id, "region_id": 1, "is_retired": false, "model": format!("M{id}")}));
        }
        wicklow.put_stock(1, "Valve", 5, false);
        wicklow
    }

    pub fn subscribe(&mut self, name: &str) {
        self.replace_plan(name, name);
    }

    pub fn unsubscribe(&mut self, name: &str) {
        self.device.unsubscribe(find_query_id(&self.catalog, name));
    }

    pub fn set_open(&mut self, name: &str, is_open: bool) {
        self.device.set_open(find_query_id(&self.catalog, name), is_open);
    }

    /// Gives the query `query_name` the plan `name`, as a new catalog does.
    pub fn replace_plan(&mut self, query_name: &str, name: &str) {
        let plan = self.catalog.find_query(name).unwrap().clone();
        let parameters = bind_parameters(&plan.parameters, &json!({}));
        let mut query = TestQuery::new(plan, parameters);
        query.is_paged = LARGE_SETS.contains(&name);
        self.device.subscribe(find_query_id(&self.catalog, query_name), query);
    }

    pub fn put_row(&mut self, table_name: &str, row: Json) {
        let table = self.server.database.get_table(table_name).clone();
        let values = table.columns.iter().filter_map(|column| {
            Some((
                &*column.name,
                Value::from_json(&column.value_type, row.get(&*column.name)?).unwrap(),
            ))
        });
        self.server.database.put_row(table_name, &values.collect::<Vec<_>>());
    }

    pub fn put_stock(&mut self, part_id: u32, name: &str, quantity: i32, is_discontinued: bool) {
        self.put_row("parts", json!({"id": part_id, "name": name, "sku": format!("P{part_id}"), "unit": "each", "list_price": "9.50", "is_discontinued": is_discontinued}));
        self.put_row("depot_stock", json!({"depot_id": 1, "part_id": part_id, "quantity_on_hand": format!("{quantity}.000"), "reorder_level": "3.000"}));
    }

    /// Adds a job at site 1 with `changes` applied; it is assigned to this technician by default.
    pub fn put_job(&mut self, id: u32, mut changes: Json) {
        self.put_row("jobs", json!({
            "id": format_uuid(id), "job_number": id, "site_id": 1, "technician_id": 1, "region_id": 1, "depot_id": 1,
            "status": "assigned", "kind": "repair", "priority": 3, "title": "Leak", "required_skills": [],
        }));
        changes["id"] = format_uuid(id).into();
        self.put_row("jobs", changes);
    }

    pub fn put_task(&mut self, id: u32, job_id: u32) {
        self.put_row("job_tasks", json!({"id": format_uuid(id), "job_id": format_uuid(job_id), "step_number": 1, "is_required": true, "label": "Check"}));
    }

    pub fn mutate(&mut self, name: &str, arguments: Json) -> MutationId {
        let plan = self.catalog.find_mutation(name).unwrap().clone();
        let parameters = bind_parameters(&plan.parameters, &arguments);
        self.device.mutate(plan, parameters)
    }

    pub fn decide_mutation(&mut self, is_rejected: bool) {
        self.server.decide_mutation(&self.device, is_rejected);
    }

    pub fn reassign_job(&mut self, id: u32, technician_id: u32) {
        self.put_row(
            "jobs",
            json!({"id": format_uuid(id), "technician_id": technician_id, "status": "assigned"}),
        );
    }

    /// Sends a checkpoint for every open query except `excluded`.
    pub fn synchronize_except(&mut self, excluded: &[&str]) {
        let ids =
            self.device.queries.iter().filter(|(_, query)| !excluded.contains(&&*query.plan.name));
        let ids: Vec<QueryId> = ids.map(|(id, _)| *id).collect();
        self.device.apply_checkpoint(&self.server, &ids)
    }

    pub fn synchronize(&mut self) {
        self.synchronize_except(&[])
    }

    pub fn is_held(&self, query: &str) -> bool {
        self.device.queries[&find_query_id(&self.catalog, query)].is_held
    }

    pub fn get_result(&mut self, query: &str) -> Arc<QueryResult> {
        self.device.get_result(find_query_id(&self.catalog, query)).unwrap()
    }

    /// Returns one column of a result as a JSON array, with `"unknown"` for `Unknown`.
    pub fn get_column(&mut self, query: &str, column: &str) -> Json {
        let columns =
            self.device.queries[&find_query_id(&self.catalog, query)].plan.get_output_columns();
        let index = columns.iter().position(|(name, _)| &**name == column).unwrap();
        let to_json = |value: &Value| match value {
            Value::Unknown => json!("unknown"),
            Value::Uuid(bytes) => json!(u128::from_be_bytes(*bytes) as u64),
            _ => value.to_json(&columns[index].1),
        };
        self.get_result(query).rows.iter().map(|row| to_json(&row.get_values()[index])).collect()
    }

    pub fn get_ids(&mut self, query: &str) -> Json {
        self.get_column(query, "id")
    }
}
