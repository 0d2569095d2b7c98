//! Prints expressions as SQL, for the statements that hydrate views.

use crate::{
    Collation, ColumnRef, CompareOperator, Comparison, Expr, Function, SortKey, Type, quote_literal,
};

/// The SQL for the leaves of an expression. Each result must be typed, and usable as an operand
/// without further parentheses.
pub trait SqlNames {
    fn get_column_sql(&self, column: ColumnRef) -> String;
    fn get_parameter_sql(&self, index: usize) -> String;
    fn get_exists_sql(&self, source: usize) -> String;

    /// Whether built-in operators and functions get their schema. SQL that runs under the
    /// application's `search_path` needs that: its operands can have other types than those of the
    /// query's own SQL, so PostgreSQL could prefer an overload.
    fn qualifies_built_ins(&self) -> bool {
        false
    }

    /// The SQL of the built-in `operator`.
    fn format_operator(&self, operator: &str) -> String {
        match operator {
            _ if !self.qualifies_built_ins() => operator.to_owned(),
            "LIKE" => self.format_operator("~~"),
            "ILIKE" => self.format_operator("~~*"),
            _ => format!("OPERATOR(pg_catalog.{operator})"),
        }
    }
}

/// An operand of `IS DISTINCT FROM` or `nullif`, whose operator cannot be qualified. The result is
/// no domain and no `varchar`. Unlike a cast, it keeps the width of a widened integer column.
fn format_base_operand(sql: String, value_type: &Type, names: &impl SqlNames) -> String {
    match names.qualifies_built_ins() {
        true => format!("coalesce(CAST(NULL AS {}), {sql})", value_type.strip_modifier().to_sql()),
        false => sql,
    }
}

/// A `FROM` item with a column for each of the text arrays `$1` to `$array_count`.
pub fn format_unnested_arrays(array_count: usize) -> String {
    let calls = (1..=array_count).map(|number| format!("pg_catalog.unnest(${number}::text[])"));
    format!("ROWS FROM ({})", Vec::from_iter(calls).join(", "))
}

impl Expr {
    /// SQL that is usable as an operand. `Unknown` is printed as NULL.
    pub fn to_sql(&self, names: &impl SqlNames) -> String {
        let print_all = |operands: &[Expr]| {
            operands.iter().map(|operand| operand.to_sql(names)).collect::<Vec<_>>()
        };
        match self {
            Expr::Literal(value, value_type) => {
                let text = value
                    .to_postgres_text(value_type)
                    .map_or("NULL".to_owned(), |text| quote_literal(&text));
                format!("CAST({text} AS {})", value_type.to_sql())
            }
            Expr::Parameter(index) => names.get_parameter_sql(*index),
            Expr::Column(column) => names.get_column_sql(*column),
            Expr::Exists(source) => names.get_exists_sql(*source),
            Expr::Not(operand) => format!("(NOT {})", operand.to_sql(names)),
            Expr::And(operands) if operands.is_empty() => "true".to_owned(),
            Expr::Or(operands) if operands.is_empty() => "false".to_owned(),
            Expr::And(operands) => format!("({})", print_all(operands).join(" AND ")),
            Expr::Or(operands) => format!("({})", print_all(operands).join(" OR ")),
            Expr::IsNull(operand) => format!("({} IS NULL)", operand.to_sql(names)),
            Expr::Compare { comparison, left, right } => {
                let (left, right) = print_operands(comparison, left, right, names);
                if comparison.operator == CompareOperator::IsDistinctFrom {
                    let [left, right] = [left, right]
                        .map(|sql| format_base_operand(sql, &comparison.operand_type, names));
                    return format!("({left} IS DISTINCT FROM {right})");
                }
                format!("({left} {} {right})", names.format_operator(comparison.operator.to_sql()))
            }
            Expr::CompareArray { comparison, is_all, left, array } => {
                let (left, array) = print_operands(comparison, left, array, names);
                let quantifier = if *is_all { "ALL" } else { "ANY" };
                let operator = names.format_operator(comparison.operator.to_sql());
                format!("({left} {operator} {quantifier} ({array}))")
            }
            Expr::Cast { operand, to, .. } => {
                format!("CAST({} AS {})", operand.to_sql(names), to.to_sql())
            }
            Expr::Case { branches, otherwise } if branches.is_empty() => otherwise.to_sql(names),
            Expr::Case { branches, otherwise } => {
                let print_branch = |(condition, result): &(Expr, Expr)| {
                    format!("WHEN {} THEN {} ", condition.to_sql(names), result.to_sql(names))
                };
                let branches: String = branches.iter().map(print_branch).collect();
                format!("CASE {branches}ELSE {} END", otherwise.to_sql(names))
            }
            Expr::Sql(call) => call.to_sql(names),
            Expr::Call { function, arguments, result_type, collation } => {
                print_call(*function, print_all(arguments), result_type, collation, names)
            }
        }
    }
}

impl SortKey {
    /// The ORDER BY item that sorts by the expression `value_sql`.
    pub fn to_sql(&self, value_sql: &str) -> String {
        let mut sql = format!("({value_sql})");
        if self.value_type.is_collatable() {
            sql += &format!(" COLLATE {}", self.collation.to_sql());
        }
        let direction = if self.is_descending { "DESC" } else { "ASC" };
        format!("{sql} {direction} NULLS {}", if self.nulls_first { "FIRST" } else { "LAST" })
    }
}

impl CompareOperator {
    pub fn to_sql(self) -> &'static str {
        match self {
            CompareOperator::Equal => "=",
            CompareOperator::NotEqual => "<>",
            CompareOperator::Less => "<",
            CompareOperator::LessOrEqual => "<=",
            CompareOperator::Greater => ">",
            CompareOperator::GreaterOrEqual => ">=",
            CompareOperator::IsDistinctFrom => "IS DISTINCT FROM",
        }
    }
}

fn add_collation(operand: &str, collation: &Collation) -> String {
    format!("({operand} COLLATE {})", collation.to_sql())
}

fn print_operands(
    comparison: &Comparison,
    left: &Expr,
    right: &Expr,
    names: &impl SqlNames,
) -> (String, String) {
    use CompareOperator::{Equal, IsDistinctFrom, NotEqual};
    // A COLLATE clause can exclude an index. Exact equality needs one only between two columns,
    // whose collations may conflict.
    let needs_collation = comparison.operand_type.is_collatable()
        && (!matches!(comparison.operator, Equal | NotEqual | IsDistinctFrom)
            || !comparison.collation.is_exact()
            || (left.has_column() && right.has_column()));
    let print = |operand: &Expr| match operand.to_sql(names) {
        sql if needs_collation => add_collation(&sql, &comparison.collation),
        sql => sql,
    };
    (print(left), print(right))
}

fn print_call(
    function: Function,
    mut arguments: Vec<String>,
    result_type: &Type,
    collation: &Collation,
    names: &impl SqlNames,
) -> String {
    use Function::*;
    let has_collation =
        matches!(function, Like | ILike | Lower | Upper | Position | StartsWith | Replace)
            || (matches!(function, Contains | ContainedBy | Overlaps | ArrayRemove)
                && matches!(collation, Collation::Other { .. }))
            || (matches!(function, Greatest | Least | NullIf) && result_type.is_collatable());
    if has_collation {
        arguments.iter_mut().for_each(|argument| *argument = add_collation(argument, collation));
    }
    if function == NullIf {
        let format_operand = |sql| format_base_operand(sql, result_type, names);
        arguments = arguments.into_iter().map(format_operand).collect();
    }
    let print_operator = |operator: &str| {
        format!("({})", arguments.join(&format!(" {} ", names.format_operator(operator))))
    };
    let print_keyword = |name: &str| format!("{name}({})", arguments.join(", "));
    let schema = if names.qualifies_built_ins() { "pg_catalog." } else { "" };
    let print_function = |name: &str| format!("{schema}{}", print_keyword(name));
    let sql = match function {
        Add => print_operator("+"),
        Subtract => print_operator("-"),
        Multiply => print_operator("*"),
        Divide => print_operator("/"),
        Modulo => print_operator("%"),
        Concatenate => print_operator("||"),
        Like => print_operator("LIKE"),
        ILike => print_operator("ILIKE"),
        Contains => print_operator("@>"),
        ContainedBy => print_operator("<@"),
        Overlaps => print_operator("&&"),
        JsonGet => print_operator("->"),
        JsonGetText => print_operator("->>"),
        JsonHasKey => print_operator("?"),
        Negate => format!("({} {})", names.format_operator("-"), arguments.concat()),
        MakeArray => format!("CAST(ARRAY[{}] AS {})", arguments.join(", "), result_type.to_sql()),
        Abs => print_function("abs"),
        Round => print_function("round"),
        Truncate => print_function("trunc"),
        Floor => print_function("floor"),
        Ceiling => print_function("ceil"),
        Length => print_function("length"),
        OctetLength => print_function("octet_length"),
        Lower => print_function("lower"),
        Upper => print_function("upper"),
        Left => print_function("left"),
        Right => print_function("right"),
        Substring => print_function("substr"),
        Trim => print_function("btrim"),
        TrimLeft => print_function("ltrim"),
        TrimRight => print_function("rtrim"),
        Position => print_function("strpos"),
        StartsWith => print_function("starts_with"),
        Replace => print_function("replace"),
        Coalesce => print_keyword("coalesce"),
        NullIf => print_keyword("nullif"),
        Greatest => print_keyword("greatest"),
        Least => print_keyword("least"),
        Cardinality => print_function("cardinality"),
        ArrayLength => print_function("array_length"),
        ArrayAppend => print_function("array_append"),
        ArrayPrepend => print_function("array_prepend"),
        ArrayConcatenate => print_function("array_cat"),
        ArrayRemove => print_function("array_remove"),
    };
    // An explicit collation passes to the result, and two different ones cannot meet.
    if has_collation && result_type.is_collatable() {
        format!("({sql} COLLATE \"default\")")
    } else {
        sql
    }
}
