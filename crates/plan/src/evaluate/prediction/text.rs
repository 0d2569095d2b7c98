//! `concat`, `concat_ws`, `format`, and `||` of a text and another type.

use crate::{SqlCall, Value, quote_literal};

pub fn build_text(call: &SqlCall, values: &[Value]) -> Option<Value> {
    let arguments = || values.iter().zip(&call.argument_types);
    if arguments().any(|(value, value_type)| value_type.is_opaque() && *value != Value::Null) {
        return None;
    }
    let texts =
        Vec::from_iter(arguments().map(|(value, value_type)| value.to_postgres_text(value_type)));
    let join_texts = |texts: &[Option<String>], separator: &str| {
        Vec::from_iter(texts.iter().flatten().map(String::as_str)).join(separator)
    };
    let text = match (&*call.name, texts.as_slice()) {
        ("concat", _) | ("||", [Some(_), Some(_)]) => join_texts(&texts, ""),
        ("concat_ws", [Some(separator), others @ ..]) => join_texts(others, separator),
        ("format", [Some(template), others @ ..]) => {
            let format_part = |part| match part {
                FormatPart::Text(text) => Some(text.to_owned()),
                FormatPart::Argument(specifier) => {
                    Some(specifier.format_text(others.get(specifier.index)?.as_deref()))
                }
            };
            parse_format(template)?.into_iter().map(format_part).collect::<Option<_>>()?
        }
        _ => return Some(Value::Null),
    };
    Some(Value::Text(text.into()))
}

enum FormatPart<'a> {
    Text(&'a str),
    Argument(Specifier),
}

struct Specifier {
    /// Index into the arguments after the template.
    index: usize,
    width: u16,
    is_left_justified: bool,
    /// It is `%L`, and not `%s`.
    is_literal: bool,
}

impl Specifier {
    fn format_text(&self, text: Option<&str>) -> String {
        let text = match (text, self.is_literal) {
            (Some(text), true) => quote_literal(text),
            (None, true) => "NULL".to_owned(),
            (text, false) => text.unwrap_or_default().to_owned(),
        };
        let width = usize::from(self.width);
        if self.is_left_justified { format!("{text:<width$}") } else { format!("{text:>width$}") }
    }
}

/// Returns `None` if `template` has `%I`, or takes a width from an argument.
fn parse_format(mut template: &str) -> Option<Vec<FormatPart<'_>>> {
    let parse_number =
        |digits: &str| digits.parse::<u16>().ok().filter(|_| !digits.starts_with('+'));
    let (mut parts, mut next_index) = (Vec::new(), 0);
    while let Some((text, specifier)) = template.split_once('%') {
        parts.push(FormatPart::Text(text));
        if let Some(rest) = specifier.strip_prefix('%') {
            parts.push(FormatPart::Text("%"));
            template = rest;
            continue;
        }
        let (mut options, rest) = specifier.split_at(specifier.find(['s', 'L'])?);
        if let Some((position, others)) = options.split_once('$') {
            (next_index, options) = (usize::from(parse_number(position)?.checked_sub(1)?), others);
        }
        let digits = options.trim_start_matches('-');
        parts.push(FormatPart::Argument(Specifier {
            index: next_index,
            width: if digits.is_empty() { 0 } else { parse_number(digits)? },
            is_left_justified: options.starts_with('-'),
            is_literal: rest.starts_with('L'),
        }));
        (next_index, template) = (next_index + 1, &rest[1..]);
    }
    parts.push(FormatPart::Text(template));
    Some(parts)
}

/// The indexes of the arguments after `template` that `format` prints, if a device supports `template`.
pub fn list_format_arguments(template: &str) -> Option<Vec<usize>> {
    let indexes = parse_format(template)?.into_iter().filter_map(|part| match part {
        FormatPart::Argument(specifier) => Some(specifier.index),
        FormatPart::Text(_) => None,
    });
    Some(indexes.collect())
}
