//! Runs a query plan by nested loops, exactly as the documentation of the plan types defines it.

use std::collections::BTreeMap;

use muster_plan::*;
use tokio_postgres::Client;
use tokio_postgres::types::{FromSql, Type as PostgresType};

pub type Rows = Vec<Vec<Value>>;

struct RawValue<'a>(&'a [u8]);

impl<'a> FromSql<'a> for RawValue<'a> {
    fn from_sql(
        _: &PostgresType,
        bytes: &'a [u8],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Self(bytes))
    }

    fn accepts(_: &PostgresType) -> bool {
        true
    }
}

pub async fn fetch_rows(
    client: &Client,
    sql: &str,
    types: &[Type],
) -> Result<Rows, tokio_postgres::Error> {
    let decode_row = |row: &tokio_postgres::Row| {
        assert_eq!(row.len(), types.len(), "{sql}");
        let decode = |(index, value_type)| match row.get(index) {
            Some(RawValue(bytes)) => Value::from_postgres_binary(value_type, bytes).expect(sql),
            None => Value::Null,
        };
        types.iter().enumerate().map(decode).collect()
    };
    Ok(client.query(sql, &[]).await?.iter().map(decode_row).collect())
}

pub async fn fetch_table(client: &Client, table: &Table) -> Rows {
    let names: Vec<_> = table.columns.iter().map(|column| quote_identifier(&column.name)).collect();
    let types: Vec<_> = table.columns.iter().map(|column| column.value_type.clone()).collect();
    let sql = format!("SELECT {} FROM {}", names.join(", "), table.name.to_sql());
    fetch_rows(client, &sql, &types).await.unwrap()
}

#[derive(Clone)]
pub struct Binding<'a> {
    pub sources: &'a [Source],
    pub tables: &'a [Rows],
    pub parameters: &'a [Value],
    /// The current row of each source.
    pub rows: Vec<Option<&'a Vec<Value>>>,
}

impl<'a> Binding<'a> {
    fn is_true(&self, conjuncts: &[Expr]) -> bool {
        evaluate_conjuncts(conjuncts, self).unwrap() == Truth::True
    }

    /// The rows of a source that match its link, its filter and, except for the root, its residual.
    fn find_matches(&self, index: usize) -> Vec<&'a Vec<Value>> {
        let source = &self.sources[index];
        let is_match = |row: &&'a Vec<Value>| {
            let scope = RowScope { row, parameters: self.parameters };
            if evaluate_conjuncts(&source.filter, &scope).unwrap() != Truth::True {
                return false;
            }
            let Some(link) = &source.link else { return true };
            assert!(link.parent < index);
            let mut binding = self.clone();
            binding.rows[index] = Some(row);
            link.columns.iter().all(|&(column, own)| {
                let value = self.get_column(ColumnRef { source: link.parent, column });
                value != Value::Null && value == row[own]
            }) && binding.is_true(&source.residual)
        };
        self.tables[index].iter().filter(is_match).collect()
    }

    fn bind_joins(&mut self) -> bool {
        for (index, source) in self.sources.iter().enumerate().skip(1) {
            let kind = source.link.as_ref().unwrap().kind;
            if kind != LinkKind::Subquery {
                let partners = self.find_matches(index);
                assert!(partners.len() <= 1, "a join has several partners");
                self.rows[index] = partners.first().copied();
                if kind == LinkKind::InnerJoin && partners.is_empty() {
                    return false;
                }
            }
        }
        true
    }
}

impl Scope for Binding<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.rows[column.source].map_or(Value::Null, |row| row[column.column].clone())
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.parameters[index].clone()
    }

    fn has_witness(&self, source: usize) -> Value {
        Value::Bool(!self.find_matches(source).is_empty())
    }
}

fn sort_and_limit(mut rows: Rows, order: &[SortKey], limit: Option<u32>) -> Rows {
    rows.sort_by_cached_key(|row| {
        let mut key = Vec::new();
        encode_sort_key(order, row, &mut key).unwrap();
        key
    });
    rows.truncate(limit.map_or(usize::MAX, |limit| limit as usize));
    rows
}

/// Returns the fields of each entry. `tables` has the rows of each source.
pub fn compute_entries(plan: &QueryPlan, tables: &[Rows], parameters: &[Value]) -> Rows {
    let rows = vec![None; plan.sources.len()];
    let empty = Binding { sources: &plan.sources, tables, parameters, rows };
    let entries = empty.find_matches(0).into_iter().filter_map(|root| {
        let mut binding = empty.clone();
        binding.rows[0] = Some(root);
        let is_member = binding.bind_joins() && binding.is_true(&plan.sources[0].residual);
        let evaluate = |field: &Field| {
            let value = field.expr.evaluate(&binding).unwrap();
            assert!(field.is_nullable || value != Value::Null, "{} is NULL", field.name);
            value
        };
        is_member.then(|| plan.fields.iter().map(evaluate).collect())
    });
    sort_and_limit(entries.collect(), &plan.order, plan.limit)
}

pub fn compute_result(plan: &QueryPlan, entries: Rows) -> Rows {
    let (group_fields, columns, order, limit) = match &plan.output {
        Output::Rows { column_count } => {
            return entries.iter().map(|entry| entry[..*column_count].to_vec()).collect();
        }
        Output::Groups { group_fields, columns, order, limit } => {
            (group_fields, columns, order, *limit)
        }
    };
    let mut groups: BTreeMap<Vec<u8>, Rows> = BTreeMap::new();
    if group_fields.is_empty() {
        groups.insert(Vec::new(), Vec::new());
    }
    for entry in entries {
        let mut key = Vec::new();
        group_fields.iter().for_each(|&field| encode_equality_key(&entry[field], &mut key));
        groups.entry(key).or_default().push(entry);
    }
    let rows =
        groups.values().map(|group| {
            let compute = |column: &GroupColumn| match column.value {
                GroupValue::Field(field) => group[0][field].clone(),
                GroupValue::Count => Value::Int(group.len() as i64),
                GroupValue::CountIf(field) => Value::Int(
                    group.iter().filter(|own| own[field] == Value::Bool(true)).count() as i64,
                ),
            };
            columns.iter().map(compute).collect()
        });
    sort_and_limit(rows.collect(), order, limit)
}

/// Gives each parameter its value from `arguments`, and writes the values into `sql`.
pub fn bind_arguments(
    parameters: &[Parameter],
    arguments: &[(&str, &str)],
    sql: &str,
) -> (Vec<Value>, String) {
    let (mut values, mut sql) = (Vec::new(), sql.to_owned());
    for Parameter { name, value_type, .. } in parameters {
        let text = arguments.iter().find(|(own, _)| *own == &**name).expect(name).1;
        values.push(Value::parse(value_type, text).unwrap());
        let constant = format!("CAST({} AS {})", quote_literal(text), value_type.to_sql());
        sql = sql.replace(&format!(":{name}"), &constant);
    }
    (values, sql)
}
