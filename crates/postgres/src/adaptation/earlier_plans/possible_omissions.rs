//! The plans from which release 5416902 can have omitted a construct. They fail while no deployment
//! with today's compiler has a query of their name.

use muster_plan::{
    Catalog, Expr, GroupValue, Output, QualifiedName, QueryPlan, SqlCall, Type, Value,
};
use tokio_postgres::Client;

use super::expressions::{has_template_text, is_generated};
use super::omissions::{
    COLLATION, DOMAIN_CAST, NULLABLE_COUNT, OVERLOAD, SUBQUERY_TEXT, WIDENED_CAST, has_precision,
};
use crate::error::Error;
use crate::schema::TableFacts;

/// The upgrade creates `muster.policy_texts`, so no old query names an object with a higher OID.
const OBJECTS_SQL: &str = "
    SELECT EXISTS (
               SELECT FROM pg_type AS own JOIN pg_type AS base ON base.oid = own.typbasetype
               WHERE own.oid BETWEEN 16384 AND upgrade_id AND own.typtypmod >= 0
                 AND ARRAY[base.oid, base.typelem]::regtype[] && '{time, timestamp, timestamptz, interval}'),
           EXISTS (SELECT FROM pg_collation WHERE oid < upgrade_id AND NOT collisdeterministic),
           ARRAY(SELECT proname::text FROM pg_proc WHERE oid BETWEEN 16384 AND upgrade_id GROUP BY proname
                 HAVING count(DISTINCT proargtypes::text) > 1 AND bool_or('varchar'::regtype = ANY (proargtypes)))
    FROM CAST('muster.policy_texts'::regclass AS oid) AS upgrade_id";

/// The objects of the database without which a construct could not be written.
pub(super) struct DatabaseObjects {
    has_time_domain: bool,
    has_nondeterministic_collation: bool,
    /// The functions that have a `varchar` in one of several overloads.
    overloaded_names: Vec<String>,
}

impl DatabaseObjects {
    pub async fn load(client: &Client) -> Result<Self, Error> {
        let row = client.query_one(OBJECTS_SQL, &[]).await?;
        Ok(Self {
            has_time_domain: row.get(0),
            has_nondeterministic_collation: row.get(1),
            overloaded_names: row.get(2),
        })
    }

    /// Describes a construct that the SQL of the query `name` can have had, and that would change its result.
    pub fn find_possible_omission<'a>(
        &self,
        catalog: &Catalog,
        name: &str,
        get_facts: &impl Fn(&QualifiedName) -> Option<&'a TableFacts>,
    ) -> Option<&'static str> {
        catalog.iter_parts(name).find_map(|plan| {
            let mut description = find_altered_column(catalog, plan, get_facts);
            for root in plan.iter_expressions() {
                root.visit(&mut |expr| {
                    description = description.or_else(|| self.describe_expression(plan, expr));
                });
            }
            description
        })
    }

    fn describe_expression(&self, plan: &QueryPlan, expr: &Expr) -> Option<&'static str> {
        let value_type = match expr {
            Expr::Column(column) => {
                &plan.sources[column.source].table.columns[column.column].value_type
            }
            Expr::Parameter(index) => &plan.parameters[*index].value_type,
            Expr::Literal(_, result_type)
            | Expr::Cast { to: result_type, .. }
            | Expr::Call { result_type, .. } => result_type,
            Expr::Sql(call) => &call.result_type,
            _ => &Type::Bool,
        };
        match expr {
            _ if self.has_time_domain && has_precision(value_type) => Some(DOMAIN_CAST),
            _ if is_generated(plan, expr) => None,
            Expr::Compare { comparison, .. } | Expr::CompareArray { comparison, .. } => {
                let uses_collation = comparison.operand_type.is_collatable()
                    && (comparison.operator.is_ordering() || self.has_nondeterministic_collation);
                uses_collation.then_some(COLLATION)
            }
            Expr::Sql(call)
                if self.overloaded_names.iter().any(|name| has_template_text(call, name)) =>
            {
                Some(OVERLOAD)
            }
            Expr::Literal(Value::Text(_), Type::Char(_)) => Some(SUBQUERY_TEXT),
            Expr::Sql(call) => may_have_converted_text(call).then_some(SUBQUERY_TEXT),
            _ => None,
        }
    }
}

/// Whether `call` has a string that would compare otherwise as a `text` than as its other operand's type.
fn may_have_converted_text(call: &SqlCall) -> bool {
    call.arguments.iter().any(|argument| matches!(argument, Expr::Literal(Value::Text(_), _)))
        && call.argument_types.iter().any(|argument_type| {
            argument_type.is_citext() || matches!(argument_type, Type::Char(_))
        })
        && !["concat", "format", "json"].iter().any(|item| call.name.starts_with(item))
}

fn find_altered_column<'a>(
    catalog: &Catalog,
    plan: &QueryPlan,
    get_facts: &impl Fn(&QualifiedName) -> Option<&'a TableFacts>,
) -> Option<&'static str> {
    let parent = catalog.queries.iter().find(|query| Some(query.id) == plan.parent);
    let is_derived_count = parent.is_some()
        && matches!(&plan.output, Output::Groups { columns, .. }
            if columns.iter().any(|column| !matches!(column.value, GroupValue::Field(_))));
    parent.map_or(plan, |parent| parent).sources.iter().find_map(|source| {
        source.table.columns.iter().find_map(|column| {
            let facts = get_facts(&source.table.name)?.columns.get(&column.name)?;
            let old_type = column.value_type.get_scalar_type();
            let can_round =
                !old_type.is_integer() && !matches!(old_type, Type::Enum(_) | Type::Other(_));
            let is_widened = can_round && facts.type_description.to_type() != column.value_type;
            let has_new_nulls = is_derived_count && facts.is_nullable && !column.is_nullable;
            is_widened.then_some(WIDENED_CAST).or(has_new_nulls.then_some(NULLABLE_COUNT))
        })
    })
}
