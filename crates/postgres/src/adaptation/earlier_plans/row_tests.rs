//! Finds what 0.3.0 may have compiled as if `IS NULL` tested a composite value as a whole.

use muster_plan::{BlockItem, Catalog, ColumnRef, Expr, QualifiedName, QueryPlan, Type};
use tokio_postgres::Client;

use crate::error::Error;

/// The composite types that are the type of a column, or the result of a function.
const COMPOSITE_TYPES_SQL: &str = "
    SELECT nspname::text, typname::text FROM pg_type AS t JOIN pg_namespace AS n ON n.oid = typnamespace
    WHERE t.oid >= 16384 AND typtype = 'c' AND EXISTS (
        SELECT FROM pg_depend WHERE (refclassid, refobjid, deptype) = ('pg_type'::regclass, t.oid, 'n'))
    UNION ALL SELECT 'pg_catalog', 'record'";

pub(super) struct CompositeTypes(Vec<QualifiedName>);

impl CompositeTypes {
    pub async fn load(client: &Client) -> Result<Self, Error> {
        let rows = client.query_typed(COMPOSITE_TYPES_SQL, &[]).await?;
        Ok(Self(rows.iter().map(|row| QualifiedName::new(row.get(0), row.get(1))).collect()))
    }

    fn contains(&self, value_type: &Type) -> bool {
        matches!(value_type, Type::Other(other) if self.0.contains(&other.name))
    }

    /// Describes a composite value that the query `name` tests for NULL. The plan does not say whether
    /// the SQL had `IS NULL`, `IS NOT NULL` or `count`.
    pub fn find_tested_value(&self, catalog: &Catalog, name: &str) -> Option<String> {
        let mut found = None;
        for plan in catalog.iter_parts(name) {
            let parent = catalog.queries.iter().find(|other| Some(other.id) == plan.parent);
            let mut inspect = |expr: &Expr| {
                if let Expr::IsNull(operand) = expr {
                    found = found.take().or_else(|| {
                        self.describe_operand(plan, parent.map(|parent| &**parent), operand)
                    });
                }
            };
            plan.iter_expressions().for_each(|root| root.visit(&mut inspect));
        }
        // The columns of a block have no types, so any of its tests can be of a part's text form.
        let mut has_test = false;
        if let Some(query) = catalog.find_composed_query(name) {
            query.block.visit_items(&mut |item| {
                has_test |= matches!(item, BlockItem::Expression(root) if root.contains(|item| matches!(item, Expr::IsNull(_))));
            });
        }
        let mut fields = catalog.iter_parts(name).flat_map(|plan| &plan.fields);
        let has_text_form = fields.any(|field| self.is_text_form(&field.expr));
        found.or_else(|| (has_test && has_text_form).then(|| "a composite value".into()))
    }

    fn is_text_form(&self, expr: &Expr) -> bool {
        expr.find_printed_type().is_some_and(|value_type| self.contains(value_type))
    }

    fn describe_operand(
        &self,
        plan: &QueryPlan,
        parent: Option<&QueryPlan>,
        operand: &Expr,
    ) -> Option<String> {
        match operand {
            &Expr::Column(ColumnRef { source, column: index }) => {
                let column = &plan.sources[source].table.columns[index];
                let is_text_form =
                    parent.is_some_and(|parent| self.is_text_form(&parent.fields[index].expr));
                (is_text_form || self.contains(&column.value_type))
                    .then(|| format!("the composite column {}", column.name))
            }
            Expr::Sql(call) => self.contains(&call.result_type).then(|| "a composite value".into()),
            Expr::Case { branches, otherwise } => {
                let mut results = branches.iter().map(|branch| &branch.1).chain([&**otherwise]);
                results.find_map(|result| self.describe_operand(plan, parent, result))
            }
            Expr::Call { function: muster_plan::Function::Coalesce, arguments, .. } => {
                arguments.iter().find_map(|argument| self.describe_operand(plan, parent, argument))
            }
            _ => None,
        }
    }
}
