//! The enum labels that a definition names. A plan compares labels as texts, so nothing else fails
//! when one of them is gone.

use muster_plan::{
    Aggregate, Block, BlockInput, Catalog, Expr, Name, QualifiedName, QueryPlan, Type, Value,
    WindowFunction,
};

use crate::schema::TableFacts;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct LabelRequirement {
    enum_name: QualifiedName,
    label: Name,
    /// The tables and columns that had the enum when the plan was compiled.
    columns: Vec<(QualifiedName, Name)>,
    /// The derived or composed query, or the plan itself.
    query_name: String,
}

impl LabelRequirement {
    /// Fails with the reason if the label is gone. `facts` are those of table `name`, and are newer
    /// than `enum_types`, which only decide for an enum that no column has.
    pub fn check(
        &self,
        name: &QualifiedName,
        facts: &TableFacts,
        enum_types: &[Type],
    ) -> Result<(), String> {
        let Self { enum_name, label, columns, query_name } = self;
        let own_columns = columns.iter().filter(|(table, _)| table == name);
        let column_types = own_columns
            .filter_map(|(_, column)| Some(facts.columns.get(column)?.type_description.to_type()));
        let named_types = enum_types
            .iter()
            .filter(|enum_type| columns.is_empty() && has_name(enum_type, enum_name));
        let lacks_label = |value_type: Type| matches!(value_type.get_scalar_type(), Type::Enum(item) if !item.labels.contains(label));
        if column_types.chain(named_types.cloned()).any(lacks_label) {
            return Err(format!(
                "the enum {enum_name} no longer has the label \"{label}\", which the query \
                 {query_name} names; deploy a catalog for the new schema"
            ));
        }
        Ok(())
    }
}

fn has_name(value_type: &Type, name: &QualifiedName) -> bool {
    matches!(value_type.get_scalar_type(), Type::Enum(item) if item.name == *name)
}

/// The requirements of `plan`, of its composed query, and of those of its derived queries that
/// `is_served` selects. Only a node can fail them, and it never sees the last two.
pub(super) fn list_requirements(
    catalog: &Catalog,
    plan: &QueryPlan,
    is_served: impl Fn(&QueryPlan) -> bool,
) -> Vec<LabelRequirement> {
    let mut requirements = Vec::new();
    let mut add_labels = |query_name: &str, root: &Expr| {
        root.visit(&mut |expr| {
            let Expr::Literal(value, value_type) = expr else { return };
            let Type::Enum(enum_type) = value_type.get_scalar_type() else { return };
            let values = match value {
                Value::Array(elements) => elements,
                scalar => std::slice::from_ref(scalar),
            };
            for value in values {
                let Value::Text(label) = value else { continue };
                requirements.push(LabelRequirement {
                    enum_name: enum_type.name.clone(),
                    label: label.clone(),
                    columns: list_columns(plan, &enum_type.name),
                    query_name: query_name.into(),
                });
            }
        });
    };
    let derived =
        catalog.queries.iter().filter(|query| query.parent == Some(plan.id) && is_served(query));
    for item in derived.map(|derived| &**derived).chain([plan]) {
        item.iter_expressions().for_each(|expr| add_labels(item.get_definition_name(), expr));
    }
    for query in catalog.iter_composed_queries(plan.get_definition_name()) {
        list_block_exprs(&query.block).into_iter().for_each(|expr| add_labels(&query.name, expr));
    }
    requirements
}

fn list_columns(plan: &QueryPlan, enum_name: &QualifiedName) -> Vec<(QualifiedName, Name)> {
    let tables = plan.sources.iter().map(|source| &source.table);
    let columns = tables.flat_map(|table| table.columns.iter().map(move |column| (table, column)));
    let columns = columns.filter(|(_, column)| has_name(&column.value_type, enum_name));
    columns.map(|(table, column)| (table.name.clone(), column.name.clone())).collect()
}

pub(super) fn list_block_exprs(block: &Block) -> Vec<&Expr> {
    let mut exprs =
        Vec::from_iter(block.columns.iter().chain(&block.filter).chain(&block.distinct));
    exprs.extend(block.order.iter().map(|item| &item.expr));
    if let Some(grouping) = &block.grouping {
        exprs.extend(grouping.keys.iter().chain(&grouping.having));
        exprs.extend(grouping.aggregates.iter().flat_map(iter_aggregate_exprs));
    }
    for window in &block.windows {
        exprs.extend(window.order.iter().map(|item| &item.expr).chain(&window.partition));
        match &window.function {
            WindowFunction::Shift { value, default, .. } => exprs.extend([value, default]),
            WindowFunction::Aggregate { aggregate, .. } => {
                exprs.extend(iter_aggregate_exprs(aggregate));
            }
            WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => {}
        }
    }
    exprs.extend(block.subqueries.iter().flat_map(|subquery| list_block_exprs(&subquery.block)));
    if let BlockInput::Union(branches) = &block.input {
        exprs.extend(branches.iter().flat_map(list_block_exprs));
    }
    exprs
}

fn iter_aggregate_exprs(aggregate: &Aggregate) -> impl Iterator<Item = &Expr> {
    let order = aggregate.order.iter().map(|item| &item.expr);
    aggregate.arguments.iter().chain(&aggregate.filter).chain(order)
}
