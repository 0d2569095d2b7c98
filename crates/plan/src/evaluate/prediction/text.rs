//! `concat`, `concat_ws`, `format`, and `||` of a text and another type.

use crate::{SqlCall, Value};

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
                FormatPart::Text(text) => Some(text),
                FormatPart::Argument(index) => Some(others.get(index)?.as_deref().unwrap_or("")),
            };
            parse_format(template)?.into_iter().map(format_part).collect::<Option<_>>()?
        }
        _ => return Some(Value::Null),
    };
    Some(Value::Text(text.into()))
}

enum FormatPart<'a> {
    Text(&'a str),
    /// Index into the arguments after the template.
    Argument(usize),
}

/// Returns `None` if `template` has a specifier other than `%s`, `%n$s` and `%%`.
fn parse_format(mut template: &str) -> Option<Vec<FormatPart<'_>>> {
    let (mut parts, mut next_index) = (Vec::new(), 0);
    while let Some((text, specifier)) = template.split_once('%') {
        parts.push(FormatPart::Text(text));
        if let Some(rest) = specifier.strip_prefix('%') {
            parts.push(FormatPart::Text("%"));
            template = rest;
            continue;
        }
        let position;
        (position, template) = specifier.split_once('s')?;
        if !position.is_empty() {
            let digits = position.strip_suffix('$').filter(|digits| !digits.starts_with('+'))?;
            next_index = digits.parse::<usize>().ok()?.checked_sub(1)?;
        }
        parts.push(FormatPart::Argument(next_index));
        next_index += 1;
    }
    parts.push(FormatPart::Text(template));
    Some(parts)
}

/// The indexes of the arguments after `template` that `format` prints, if a device supports `template`.
pub fn list_format_arguments(template: &str) -> Option<Vec<usize>> {
    let indexes = parse_format(template)?.into_iter().filter_map(|part| match part {
        FormatPart::Argument(index) => Some(index),
        FormatPart::Text(_) => None,
    });
    Some(indexes.collect())
}
