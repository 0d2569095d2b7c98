//! Converts the calls of window functions.

use sqlparser::ast::{self, WindowFrameBound, WindowFrameUnits};

use super::{Converter, Node, NodeKind, Select, SelectItem, Window};
use crate::diagnostic::Result;
use crate::source::fold_identifier;

impl Converter {
    /// `function` is the call without its OVER clause.
    pub(super) fn convert_window(
        &mut self,
        function: NodeKind,
        over: &ast::WindowType,
    ) -> Result<NodeKind> {
        let specification = self
            .find_specification(over)
            .filter(|specification| specification.window_name.is_none());
        let Some(specification) = specification.cloned() else {
            return Err(self.create_refusal("this named window", "write its clauses after OVER"));
        };
        let partition_by = self.convert_list(&specification.partition_by)?;
        let mut order_by = self.convert_order(&specification.order_by)?;
        let mut includes_peers = true;
        // Only an aggregate reads the frame.
        if let Some(frame) =
            specification.window_frame.filter(|_| !matches!(function, NodeKind::Call(..)))
        {
            match (frame.start_bound, frame.end_bound) {
                (WindowFrameBound::Preceding(None), None | Some(WindowFrameBound::CurrentRow)) => {
                    includes_peers = frame.units != WindowFrameUnits::Rows;
                }
                (WindowFrameBound::Preceding(None), Some(WindowFrameBound::Following(None))) => {
                    order_by.clear()
                }
                _ => {
                    let fix = "select the values, and compute it in the application";
                    return Err(self.create_refusal("this window frame", fix));
                }
            }
        }
        Ok(NodeKind::Window(Window { function, partition_by, order_by, includes_peers }.into()))
    }

    fn find_specification<'a>(&'a self, over: &'a ast::WindowType) -> Option<&'a ast::WindowSpec> {
        let fold = |name: &ast::Ident| fold_identifier(&name.value, name.quote_style);
        match over {
            ast::WindowType::WindowSpec(specification) => Some(specification),
            ast::WindowType::NamedWindow(name) => {
                match &self
                    .named_windows
                    .iter()
                    .rfind(|named_window| fold(&named_window.0) == fold(name))?
                    .1
                {
                    ast::NamedWindowExpr::WindowSpec(specification) => Some(specification),
                    ast::NamedWindowExpr::NamedWindow(_) => None,
                }
            }
        }
    }

    /// Makes a subquery of a page's `count(*) OVER ()`, so that a new total changes only the page's rows.
    pub(super) fn separate_page_total(&self, select: &mut Select) {
        if self.depth > 0 || select.limit.is_none() || select.is_grouped() || select.from.is_empty()
        {
            return;
        }
        let (from, condition, line) = (select.from.clone(), select.condition.clone(), select.line);
        let total = select.items.iter_mut().find_map(|item| match item {
            SelectItem::Expression { node: Node { kind: NodeKind::Window(window), .. }, alias }
                if matches!(window.function, NodeKind::Count { argument: None, filter: None })
                    && window.includes_peers
                    && window.partition_by.is_empty()
                    && window.order_by.is_empty() =>
            {
                Some((window.function.clone(), alias.clone(), item))
            }
            _ => None,
        });
        let Some((kind, alias, item)) = total else { return };
        let items = vec![SelectItem::Expression { node: Node { kind, line }, alias: None }];
        let kind = NodeKind::ScalarSubquery(
            Select { line, items, from, condition, ..Select::default() }.into(),
        );
        *item = SelectItem::Expression {
            node: Node { kind, line },
            alias: alias.or(Some("count".into())),
        };
    }
}
