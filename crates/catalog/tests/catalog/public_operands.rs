//! A join sends an unselected column of its partner only if every token can read that column anyway.

use muster_catalog::fixtures::compile_with_wicklow_schema;
use muster_plan::Expr;

const STOCK: &str = "FROM depot_stock s JOIN parts p ON p.id = s.part_id \
    WHERE s.depot_id = :auth_depot_id AND (s.quantity_on_hand > 0 OR NOT p.is_discontinued)";
const PARTS: &str = "SELECT id, is_discontinued FROM parts";

#[test]
fn join_sends_the_operand_of_its_condition_only_if_it_is_public() {
    let list = format!("SELECT s.part_id, s.quantity_on_hand {STOCK}");
    let cases = [
        (list.clone(), PARTS.to_owned(), true),
        (list.clone(), format!("{PARTS} WHERE list_price > 0"), false),
        (list.clone(), format!("{PARTS} WHERE id = :auth_part_id"), false),
        (list.clone(), format!("{PARTS} ORDER BY id LIMIT 10"), false),
        (list.clone(), "SELECT id, name FROM parts".to_owned(), false),
        (list.clone(), "SELECT is_discontinued FROM parts".to_owned(), false),
        // The partner's key is hashed.
        (format!("SELECT s.quantity_on_hand {STOCK}"), PARTS.to_owned(), false),
        // Each entry implies the value.
        (list.replace(" OR ", " AND "), PARTS.to_owned(), false),
    ];
    for (stock_sql, parts_sql, expected) in cases {
        let file = format!(
            "-- name: stock\n-- access: public\n{stock_sql};\n-- name: part_list\n-- access: public\n{parts_sql};"
        );
        let catalog = compile_with_wicklow_schema(&file, "");
        let plan = catalog.find_query("stock").unwrap();
        let is_sent = plan.fields.iter().any(|field| {
            matches!(field.expr, Expr::Column(column)
                if &*plan.sources[column.source].table.columns[column.column].name == "is_discontinued")
        });
        assert_eq!(is_sent, expected, "{file}");
    }
}
