//! Descriptors for `@muster/web`, which converts the values at run time.

use heck::ToLowerCamelCase;
use muster_plan::Type;

use super::{Application, Definition, HEADER, Member, require_letter};

pub(super) fn generate(application: &Application) -> String {
    let format_entries = |definitions: &[Definition], is_query: bool| -> String {
        definitions.iter().map(|definition| format_definition(definition, is_query)).collect()
    };
    format!(
        "{HEADER}\nimport * as muster from '@muster/web';\n\n\
         export const queries = {{\n{}}};\n\n\
         export const mutations = {{\n{}}};\n\n\
         export const catalog = muster.defineCatalog({});\n",
        format_entries(&application.queries, true),
        format_entries(&application.mutations, false),
        quote_string(&application.catalog_json),
    )
}

fn format_definition(definition: &Definition, is_query: bool) -> String {
    let arguments = match definition.arguments.is_empty() {
        true => "muster.NoArguments".into(),
        false => format_object(&definition.arguments, true),
    };
    let call = match is_query {
        true => format!("defineQuery<{arguments}, {}>", format_object(&definition.columns, false)),
        false => format!("defineMutation<{arguments}>"),
    };
    let identifier = require_letter(definition.name.to_lower_camel_case(), 'n');
    definition.format_comment("  /** ", " */")
        + &format!("  {identifier}: muster.{call}({}),\n", quote_string(&definition.name))
}

fn format_object(members: &[Member], is_input: bool) -> String {
    let lines = members.iter().map(|member| {
        let null = if member.is_nullable { " | null" } else { "" };
        format!(
            "    {}: {}{null};\n",
            quote_string(&member.name),
            if member.is_attachment {
                "muster.AttachmentHash".into()
            } else {
                format_type(&member.value_type, is_input)
            }
        )
    });
    format!("{{\n{}  }}", lines.collect::<String>())
}

fn format_type(value_type: &Type, is_input: bool) -> String {
    let name = match (value_type, is_input) {
        (Type::Bool, _) => "boolean",
        (Type::Int2 | Type::Int4 | Type::Float4 | Type::Float8, _) => "number",
        (Type::Int8, true) => "muster.BigIntInput",
        (Type::Int8, false) => "bigint",
        (Type::Numeric(_), true) => "muster.DecimalInput",
        (Type::Numeric(_), false) => "muster.Decimal",
        (Type::Timestamp | Type::TimestampTz, true) => "muster.TimestampInput",
        (Type::Timestamp | Type::TimestampTz, false) => "muster.Timestamp",
        (Type::Bytes, _) => "Uint8Array",
        (Type::Json | Type::Jsonb, _) => "muster.Json",
        (
            Type::Text(_)
            | Type::Char(_)
            | Type::Other(_)
            | Type::Uuid
            | Type::Date
            | Type::Time
            | Type::Interval,
            _,
        ) => "string",
        (Type::Enum(enum_type), _) if enum_type.labels.is_empty() => "never",
        (Type::Enum(enum_type), _) => {
            return Vec::from_iter(enum_type.labels.iter().map(|label| quote_string(label)))
                .join(" | ");
        }
        (Type::Array(element), _) => {
            // No constraint that the catalog knows keeps NULL out of an array.
            return format!("ReadonlyArray<{} | null>", format_type(element, is_input));
        }
    };
    name.into()
}

fn quote_string(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}
