//! A whole query plan as one SQL statement. It shares nothing with view maintenance, so it can
//! check a view and explain a result.

use futures_util::TryStreamExt;
use muster_plan::{
    ColumnRef, Expr, LinkKind, QueryPlan, SqlNames, Value, encode_row, quote_identifier,
};
use muster_stream::hash_unselected_values;
use tokio_postgres::Client;

use crate::Error;
use crate::fetch::Binary;
use crate::pool::APPLICATION_PATH_SQL;
use crate::sql::join;

struct PlanSql<'a> {
    plan: &'a QueryPlan,
    parameters: &'a [Value],
    /// The SQL is shown to an operator, and does not run.
    is_displayed: bool,
}

impl SqlNames for PlanSql<'_> {
    fn qualifies_built_ins(&self) -> bool {
        !self.is_displayed
    }

    fn get_column_sql(&self, ColumnRef { source, column }: ColumnRef) -> String {
        let name = &self.plan.sources[source].table.columns[column].name;
        format!("{}.{}", self.get_alias(source), quote_identifier(name))
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        let value_type = self.plan.parameters[index].value_type.strip_modifier();
        Expr::Literal(self.parameters[index].clone(), value_type).to_sql(self)
    }

    fn get_exists_sql(&self, source: usize) -> String {
        let (table, condition) = (self.get_table_sql(source), self.get_condition_sql(source));
        format!("EXISTS (SELECT FROM {table} WHERE {condition})")
    }
}

impl PlanSql<'_> {
    /// The table's name, numbered if an earlier source has the same one.
    fn get_alias(&self, source: usize) -> String {
        let name = &self.plan.sources[source].table.name.name;
        match self.plan.sources[..source].iter().any(|other| other.table.name.name == *name) {
            true => quote_identifier(&format!("{source}_{name}")),
            false => quote_identifier(name),
        }
    }

    fn get_table_sql(&self, source: usize) -> String {
        format!("{} AS {}", self.plan.sources[source].table.name.to_sql(), self.get_alias(source))
    }

    fn list_conjuncts(&self, source: usize) -> Vec<String> {
        let own_source = &self.plan.sources[source];
        let equalities = own_source.link.iter().flat_map(|link| {
            link.columns.iter().map(|&(parent_column, column)| {
                let parent = ColumnRef { source: link.parent, column: parent_column };
                let own = ColumnRef { source, column };
                let operator = self.format_operator("=");
                format!("{} {operator} {}", self.get_column_sql(own), self.get_column_sql(parent))
            })
        });
        equalities
            .chain(own_source.filter.iter().chain(&own_source.residual).map(|e| e.to_sql(self)))
            .collect()
    }

    fn get_condition_sql(&self, source: usize) -> String {
        let conjuncts = self.list_conjuncts(source);
        let source = &self.plan.sources[source];
        let link_count = source.link.as_ref().map_or(0, |link| link.columns.len());
        let exprs = Vec::from_iter(source.filter.iter().chain(&source.residual));
        let (fallible, infallible): (Vec<_>, Vec<_>) =
            (conjuncts.iter().enumerate()).partition(|(index, _)| {
                *index >= link_count && self.plan.can_fail(exprs[index - link_count])
            });
        let guard =
            infallible.iter().fold("true".to_owned(), |sql, (_, item)| format!("{sql} AND {item}"));
        // An error must not come from a row that the other conjuncts exclude.
        let guard_conjunct =
            |(_, item): &(usize, &String)| format!(" AND CASE WHEN {guard} THEN {item} END");
        guard.clone() + &String::from_iter(fallible.iter().map(guard_conjunct))
    }

    fn list_joins(&self) -> impl Iterator<Item = (usize, LinkKind)> {
        let sources = self.plan.sources.iter().enumerate();
        let links = sources.filter_map(|(index, source)| Some((index, source.link.as_ref()?.kind)));
        links.filter(|(_, kind)| *kind != LinkKind::Subquery)
    }

    fn get_from_sql(&self, keeps_unmatched_rows: bool) -> String {
        self.list_joins().fold(self.get_table_sql(0), |sql, (source, kind)| {
            let kind = if keeps_unmatched_rows || kind == LinkKind::LeftJoin { "LEFT" } else { "" };
            let (table, condition) = (self.get_table_sql(source), self.get_condition_sql(source));
            format!("{sql} {kind} JOIN {table} ON {condition}")
        })
    }

    fn get_order_sql(&self) -> String {
        join(&self.plan.order, |key| key.to_sql(&self.plan.fields[key.index].expr.to_sql(self)))
    }
}

/// Passes the encoded fields of each of the query's entries to `handle_row`. With a `row_limit`, it
/// passes the first ones, in order.
pub async fn run_query_plan(
    client: &Client,
    plan: &QueryPlan,
    parameters: &[Value],
    row_limit: Option<usize>,
    mut handle_row: impl FnMut(&[u8]),
) -> Result<(), Error> {
    client.batch_execute(APPLICATION_PATH_SQL).await?;
    let names = PlanSql { plan, parameters, is_displayed: false };
    let fields = join(&plan.fields, |field| {
        format!(
            "CAST({} AS {})",
            field.expr.to_sql(&names),
            field.value_type.strip_modifier().to_sql()
        )
    });
    let (from, condition) = (names.get_from_sql(false), names.get_condition_sql(0));
    let mut sql = format!("SELECT {fields} FROM {from} WHERE {condition}");
    if let Some(row_limit) = row_limit {
        sql += &format!(" ORDER BY {} LIMIT {row_limit}", names.get_order_sql());
    }
    let mut rows = std::pin::pin!(client.query_raw(&sql, [0i32; 0]).await?);
    let create_error = |problem: String| Error::UnsupportedTable {
        table: plan.sources[0].table.name.to_string(),
        problem,
    };
    while let Some(row) = rows.try_next().await? {
        let mut values = Vec::with_capacity(plan.fields.len());
        for (index, field) in plan.fields.iter().enumerate() {
            let value = match row.get(index) {
                None => Value::Null,
                Some(Binary(bytes)) => Value::from_postgres_binary(&field.value_type, bytes)
                    .map_err(|error| create_error(format!("field {}: {error}", field.name)))?,
            };
            values.push(value);
        }
        hash_unselected_values(plan, parameters, &mut values)
            .map_err(|error| create_error(error.to_string()))?;
        handle_row(&encode_row(&values));
    }
    Ok(())
}

/// A statement that returns a row if one of `fields` equals `text` in an entry of the membership.
pub(crate) fn create_search_sql(
    plan: &QueryPlan,
    parameters: &[Value],
    fields: &[usize],
    text: &str,
) -> String {
    let names = PlanSql { plan, parameters, is_displayed: false };
    let outputs =
        join(fields, |index| format!("{} AS f{index}", plan.fields[*index].expr.to_sql(&names)));
    let (from, condition) = (names.get_from_sql(false), names.get_condition_sql(0));
    let window = plan
        .get_window_size()
        .map(|size| format!("ORDER BY {} LIMIT {size}", names.get_order_sql()));
    let literal = muster_plan::quote_literal(text);
    let equalities =
        fields.iter().map(|index| format!("f{index} OPERATOR(pg_catalog.=) {literal}"));
    format!(
        "SELECT FROM (SELECT {outputs} FROM {from} WHERE {condition} {}) AS entries WHERE {} LIMIT 1",
        window.unwrap_or_default(),
        Vec::from_iter(equalities).join(" OR "),
    )
}

/// Where one row of a query's root table stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowExplanation {
    Missing,
    /// The SQL of the conditions that are not true for it.
    Excluded(Vec<String>),
    /// It matches. `rank` starts at 1, and may exceed the query's limit.
    Matching {
        rank: i64,
    },
}

/// `key` has one value for each primary key column of the root table.
pub async fn explain_row(
    client: &Client,
    plan: &QueryPlan,
    parameters: &[Value],
    key: &[Value],
) -> Result<RowExplanation, Error> {
    client.batch_execute(APPLICATION_PATH_SQL).await?;
    let names = PlanSql { plan, parameters, is_displayed: false };
    let table = &plan.sources[0].table;
    let equalities = table.key.iter().zip(key).map(|(&column, value)| {
        let literal = Expr::Literal(value.clone(), table.columns[column].value_type.clone());
        let column = names.get_column_sql(ColumnRef { source: 0, column });
        format!("{column} OPERATOR(pg_catalog.=) {}", literal.to_sql(&names))
    });
    let has_key = equalities.collect::<Vec<_>>().join(" AND ");
    let list_conditions = |names: &PlanSql| {
        let mut conditions = names.list_conjuncts(0);
        let inner_joins = names.list_joins().filter(|(_, kind)| *kind == LinkKind::InnerJoin);
        conditions.extend(inner_joins.map(|(source, _)| names.get_exists_sql(source)));
        conditions
    };
    let conditions = list_conditions(&PlanSql { is_displayed: true, ..names });
    let tests = join(list_conditions(&names), |condition| format!("({condition}) IS TRUE"));
    let sql = format!("SELECT {tests} FROM {} WHERE {has_key}", names.get_from_sql(true));
    let Some(row) = client.query_opt(&sql, &[]).await? else { return Ok(RowExplanation::Missing) };
    let failed = conditions.into_iter().enumerate().filter(|(index, _)| !row.get::<_, bool>(index));
    let failed: Vec<_> = failed.map(|(_, condition)| condition).collect();
    if !failed.is_empty() {
        return Ok(RowExplanation::Excluded(failed));
    }
    let sql = format!(
        "SELECT rank FROM (SELECT row_number() OVER (ORDER BY {}) AS rank, {has_key} AS has_key \
         FROM {} WHERE {}) AS ranked WHERE has_key",
        names.get_order_sql(),
        names.get_from_sql(false),
        names.get_condition_sql(0),
    );
    Ok(match client.query_opt(&sql, &[]).await? {
        Some(row) => RowExplanation::Matching { rank: row.get(0) },
        None => RowExplanation::Missing,
    })
}
