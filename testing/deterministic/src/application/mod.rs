//! The applications on which histories run: their catalogs, their data and their writes.

mod extension;
mod wicklow;

use std::sync::{Arc, LazyLock, OnceLock};

pub(crate) use extension::FAVOURED_QUERIES;
use extension::{Extension, WIDE_QUERY};
use muster_plan::{
    Catalog, DefinitionId, JsonObject, MutationPlan, Name, Parameter, QueryPlan, Value,
};
use muster_reference::{Database, GeneratedApplication, RowChange, application};
use rand::Rng;
use rand::rngs::SmallRng;

/// Each is compiled once per process.
const GENERATED_COUNT: usize = 1000;

/// What a device bundles, and what the database would run for each of its queries.
pub(crate) struct Version {
    pub catalog: Catalog,
    /// For each derived query, an equivalent query on the tables.
    equivalents: Vec<Arc<QueryPlan>>,
}

impl Version {
    /// The plan whose fresh run the query `name` must equal.
    pub fn get_reference_plan(&self, name: &str) -> &Arc<QueryPlan> {
        let mut plans = self.equivalents.iter().chain(&self.catalog.queries);
        plans.find(|plan| &*plan.name == name).expect("the workload uses the catalog")
    }
}

enum Data {
    Reference,
    Generated(GeneratedApplication),
    /// Values that follow from the types of Wicklow's schema.
    Wicklow,
}

pub(crate) struct Application {
    pub name: String,
    /// They have the same mutations, and the same names of queries.
    pub versions: Vec<Version>,
    data: Data,
}

impl Application {
    pub fn choose(rng: &mut SmallRng) -> &'static Self {
        static REFERENCE: LazyLock<Application> = LazyLock::new(|| Application {
            name: "reference".into(),
            versions: Extension::REFERENCE
                .create_versions(application::get_catalog(), application::compile_definitions),
            data: Data::Reference,
        });
        static WICKLOW: LazyLock<Application> =
            LazyLock::new(|| Application::from_wicklow_catalog(wicklow::compile_catalog()));
        static GENERATED: [OnceLock<Application>; GENERATED_COUNT] =
            [const { OnceLock::new() }; GENERATED_COUNT];
        let index = rng.random_range(0..GENERATED_COUNT);
        match rng.random_range(0..10) {
            0..4 => &REFERENCE,
            4..6 => &WICKLOW,
            _ => GENERATED[index].get_or_init(|| Self::generate(index as u64)),
        }
    }

    fn generate(seed: u64) -> Self {
        let generated = GeneratedApplication::new(seed);
        let versions = Extension::GENERATED
            .create_versions(&generated.catalog, |queries, mutations| {
                generated.compile_definitions(queries, mutations)
            });
        let name = format!("generated {seed}:\n{}", generated.queries_sql);
        Self { name, versions, data: Data::Generated(generated) }
    }

    pub fn from_wicklow_catalog(catalog: Catalog) -> Self {
        let versions = vec![Version { catalog, equivalents: Vec::new() }];
        Self { name: "Wicklow".into(), versions, data: Data::Wicklow }
    }

    pub fn get_catalog(&self) -> &Catalog {
        &self.versions[0].catalog
    }

    pub fn find_plan(&self, id: DefinitionId) -> Option<&Arc<QueryPlan>> {
        let mut plans = self.versions.iter().flat_map(|version| &version.catalog.queries);
        plans.find(|plan| plan.id == id)
    }

    /// The queries among which a history chooses.
    pub fn list_query_names(&self, has_wide_rows: bool) -> Vec<Name> {
        let plans = self.get_catalog().queries.iter().filter(|plan| plan.parent.is_none());
        let names = plans.map(|plan| plan.name.clone());
        names.filter(|name| has_wide_rows || &**name != WIDE_QUERY).collect()
    }

    /// The query `name`, and the derived queries that are subscribed exactly while it is.
    pub fn list_subscribed_plans(&self, name: &str) -> Vec<&QueryPlan> {
        let plans = self.get_catalog().queries.iter().map(|plan| &**plan);
        let parent = plans.clone().find(|plan| &*plan.name == name);
        let derived = plans
            .filter(|plan| plan.parent.is_some() && plan.parent == parent.map(|parent| parent.id));
        parent.into_iter().chain(derived).collect()
    }

    pub fn create_database(&self, rng: &mut SmallRng, scale: i64) -> Database {
        match &self.data {
            Data::Reference => application::create_database(rng, scale),
            Data::Generated(generated) => generated.create_database(rng, scale),
            Data::Wicklow => wicklow::create_database(rng, self.get_catalog()),
        }
    }

    /// Changes one row, as a writer that is not a device.
    pub fn change_random_row(
        &self,
        rng: &mut SmallRng,
        tables: &mut Database,
    ) -> Option<RowChange> {
        match &self.data {
            Data::Reference => application::change_random_row(rng, tables),
            Data::Generated(generated) => generated.change_random_row(rng, tables),
            Data::Wicklow => wicklow::change_random_row(rng, self.get_catalog(), tables),
        }
    }

    /// `tag` is unique. `choose_id(rng, table)` may name a row that the device shows.
    pub fn create_mutation(
        &self,
        rng: &mut SmallRng,
        user_id: i64,
        tag: i64,
        choose_id: impl FnMut(&mut SmallRng, &str) -> Option<Value>,
    ) -> (Arc<MutationPlan>, Vec<Value>) {
        match &self.data {
            Data::Reference => application::create_mutation(rng, user_id, tag, choose_id),
            Data::Generated(generated) => generated.create_mutation(rng, user_id, tag, choose_id),
            Data::Wicklow => wicklow::create_mutation(rng, self.get_catalog(), user_id, tag),
        }
    }
}

/// A user has the same number in every claim.
pub(crate) fn create_claims(user_id: i64) -> JsonObject {
    let names = ["user_id", "technician_id", "depot_id", "region_id"];
    names.into_iter().map(|name| (name.to_owned(), user_id.into())).collect()
}

/// Every subscription of a query has the same arguments.
pub(crate) fn bind_query(plan: &QueryPlan, user_id: i64) -> Vec<Value> {
    let bind = |parameter: &Parameter| match parameter.is_claim {
        true => Value::Int(user_id),
        false => wicklow::get_query_argument(parameter),
    };
    plan.parameters.iter().map(bind).collect()
}

/// The values of the parameters that are not claims.
pub(crate) fn format_arguments(parameters: &[Parameter], values: &[Value]) -> JsonObject {
    let arguments = parameters.iter().zip(values).filter(|(parameter, _)| !parameter.is_claim);
    arguments
        .map(|(parameter, value)| {
            (parameter.name.to_string(), value.to_json(&parameter.value_type))
        })
        .collect()
}
