//! Converts WITH, UNION and subqueries in FROM, which all become a [`FromSubquery`].

use sqlparser::ast;

use super::statement::MUTATION_WITH_FIX;
use super::{Converter, DEPTH_MAX, FromItem, FromSubquery, Select, SelectItem};
use crate::diagnostic::{Problem, Result};

/// Each use of a WITH query is a copy, so their nesting multiplies the size of the tree.
const SUBQUERY_COUNT_MAX: usize = 40;

/// One query of a WITH clause.
pub(super) struct CommonTable {
    name: String,
    subquery: FromSubquery,
    subquery_count: usize,
    depth: usize,
}

impl Converter {
    pub(super) fn convert_with(&mut self, with: &ast::With) -> Result<()> {
        self.advance_to(with.with_token.0.span);
        self.refuse_if(!self.is_query, "WITH in this position", MUTATION_WITH_FIX)?;
        let fix = "select the rows of the whole tree, and follow the links in the application";
        self.refuse_if(with.recursive, "WITH RECURSIVE", fix)?;
        self.refuse_if(self.depth > 0, "WITH in a subquery", "move it to the start of the query")?;
        for cte in &with.cte_tables {
            let name = self.convert_identifier(&cte.alias.name);
            let subquery = self.convert_from_subquery(&cte.query, Some(&cte.alias), false)?;
            let subquery_count = std::mem::take(&mut self.subquery_count);
            let depth = std::mem::take(&mut self.greatest_depth);
            self.common_tables.push(CommonTable { name, subquery, subquery_count, depth });
        }
        Ok(())
    }

    /// Replaces `item` with the WITH query that it names, if there is one.
    pub(super) fn expand_common_table(&mut self, item: FromItem) -> Result<FromItem> {
        let Some(table) = self
            .common_tables
            .iter()
            .find(|common_table| item.name == [common_table.name.as_str()])
        else {
            return Ok(item);
        };
        let (subquery, count, depth) = (table.subquery.clone(), table.subquery_count, table.depth);
        self.count_subqueries(count)?;
        self.check_depth(self.depth + depth)?;
        Ok(FromItem::from_subquery(item.line, item.get_alias().to_owned(), subquery))
    }

    pub(super) fn convert_from_subquery(
        &mut self,
        query: &ast::Query,
        alias: Option<&ast::TableAlias>,
        is_lateral: bool,
    ) -> Result<FromSubquery> {
        self.count_subqueries(1)?;
        let branches = vec![self.convert_nested(|converter| converter.convert_query(query))?];
        let columns = alias.iter().flat_map(|item| &item.columns);
        let column_names = columns.map(|column| self.convert_identifier(&column.name)).collect();
        Ok(FromSubquery { branches, column_names, is_lateral })
    }

    /// `a UNION b` is `SELECT DISTINCT * FROM (a UNION ALL b)`.
    pub(super) fn convert_union(
        &mut self,
        body: &ast::SetExpr,
        quantifier: ast::SetQuantifier,
    ) -> Result<Select> {
        let (mut operands, mut rest) = (Vec::new(), body);
        while let ast::SetExpr::SetOperation {
            left,
            op: ast::SetOperator::Union,
            set_quantifier,
            right,
        } = rest
            && *set_quantifier == quantifier
        {
            operands.push(&**right);
            rest = left;
        }
        operands.push(rest);
        self.count_subqueries(operands.len())?;
        let branches = operands
            .iter()
            .rev()
            .map(|operand| self.convert_nested(|converter| converter.convert_body(operand)));
        let branches = branches.collect::<Result<Vec<_>>>()?;
        let line = branches[0].line;
        let subquery = FromSubquery { branches, column_names: Vec::new(), is_lateral: false };
        Ok(Select {
            line,
            is_distinct: quantifier != ast::SetQuantifier::All,
            items: vec![SelectItem::Wildcard { qualifier: Vec::new(), line }],
            from: vec![FromItem::from_subquery(line, "union".into(), subquery)],
            ..Select::default()
        })
    }

    pub(super) fn count_subqueries(&mut self, count: usize) -> Result<()> {
        self.subquery_count += count;
        if self.subquery_count > SUBQUERY_COUNT_MAX {
            let message = format!(
                "the query has more than {SUBQUERY_COUNT_MAX} subqueries in FROM, uses of WITH and branches of UNION"
            );
            return Err(Problem::new(self.line, message, "split it into several definitions"));
        }
        Ok(())
    }

    pub(super) fn convert_nested<T>(
        &mut self,
        convert: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.check_depth(self.depth + 1)?;
        self.depth += 1;
        let result = convert(self);
        self.depth -= 1;
        result
    }

    fn check_depth(&mut self, depth: usize) -> Result<()> {
        self.greatest_depth = self.greatest_depth.max(depth);
        if depth > DEPTH_MAX { Err(Problem::too_deep(self.line)) } else { Ok(()) }
    }
}
