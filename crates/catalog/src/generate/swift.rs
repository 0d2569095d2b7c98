//! Structures for the Swift package.

use heck::ToLowerCamelCase;
use muster_plan::{EnumType, Type};

use super::{
    Application, Definition, HEADER, Member, NameCollision, create_identifiers,
    create_label_identifiers, require_letter, to_type_name,
};

/// Swift forbids these as the names of nested types and members, or they would shadow a name that
/// the generated code uses. They get a trailing underscore, which no converted name has.
const RESERVED_NAMES: &str =
    "Any Enums Foundation Muster Protocol Row Self Swift Type hashValue init self sourceRow";

pub(super) fn generate(application: &Application) -> Result<String, NameCollision> {
    let enums = application.list_enums();
    create_identifiers(enums.iter().map(|enum_type| &*enum_type.name.name), to_type_name)?;
    let enums: String = enums.iter().map(|item| format_enum(item)).collect::<Result<_, _>>()?;
    let queries: String = application.queries.iter().map(format_query).collect::<Result<_, _>>()?;
    let mutations: String = (application.mutations.iter())
        .map(|definition| format_definition(definition, "Mutation", ""))
        .collect::<Result<_, _>>()?;
    Ok(format!(
        "{HEADER}\nimport Foundation\nimport Muster\n\n\
         public enum Enums {{\n{enums}}}\n\n\
         public enum Queries {{\n{queries}}}\n\n\
         public enum Mutations {{\n{mutations}}}\n\n\
         public let catalog = {}\n",
        quote_string(&application.catalog_json)
    ))
}

fn avoid_reserved_name(name: String) -> String {
    if RESERVED_NAMES.split(' ').any(|part| part == name) { name + "_" } else { name }
}

fn name_type(name: &str) -> String {
    avoid_reserved_name(to_type_name(name))
}

/// Backticks allow names that are keywords.
fn name_member(name: &str) -> String {
    format!("`{}`", avoid_reserved_name(require_letter(name.to_lower_camel_case(), 'n')))
}

fn name_members(members: &[Member]) -> Result<Vec<String>, NameCollision> {
    create_identifiers(members.iter().map(|member| &*member.name), name_member)
}

/// It is no `enum`, so that it also holds a label that is added later.
fn format_enum(enum_type: &EnumType) -> Result<String, NameCollision> {
    let identifiers = create_label_identifiers(enum_type, name_member)?;
    let constants: String = (identifiers.iter().zip(&*enum_type.labels))
        .map(|(identifier, label)| {
            format!(
                "        public static let {identifier} = Self(label: {})\n",
                quote_string(label)
            )
        })
        .collect();
    Ok(format!(
        "    public struct {}: Muster.Labeled {{\n        public let label: Swift.String\n        \
         public init(label: Swift.String) {{ self.label = label }}\n{constants}    }}\n",
        name_type(&enum_type.name.name)
    ))
}

fn format_query(definition: &Definition) -> Result<String, NameCollision> {
    let getters: String = (name_members(&definition.columns)?.iter().zip(&definition.columns))
        .map(|(identifier, column)| {
            format!(
                "            public var {identifier}: Muster.Cell<{}> {{ sourceRow.getCell({}, typeFamily: {}) }}\n",
                format_member_type(column),
                quote_string(&column.name),
                quote_string(&column.value_type.get_family_name())
            )
        })
        .collect();
    let row = format!(
        "        public struct Row: Muster.QueryRow {{\n            \
         public let sourceRow: Muster.Row\n            \
         public init(sourceRow: Muster.Row) {{ self.sourceRow = sourceRow }}\n{getters}        }}\n"
    );
    Ok(definition.format_comment("    /// ", "") + &format_definition(definition, "Query", &row)?)
}

fn format_definition(
    definition: &Definition,
    protocol: &str,
    members: &str,
) -> Result<String, NameCollision> {
    let arguments = name_members(&definition.arguments)?.into_iter().zip(&definition.arguments);
    let (parameters, entries): (Vec<_>, Vec<_>) = arguments
        .map(|(identifier, argument)| {
            (
                format!("{identifier}: {}", format_member_type(argument)),
                format!("{}: {identifier}.coreValue", quote_string(&argument.name)),
            )
        })
        .unzip();
    let entries = if entries.is_empty() { ":".into() } else { entries.join(", ") };
    Ok(format!(
        "    public struct {}: Muster.{protocol} {{\n        public let call: Muster.Call\n        \
         public init({}) {{ self.call = Muster.Call({}, [{entries}]) }}\n{members}    }}\n",
        name_type(&definition.name),
        parameters.join(", "),
        quote_string(&definition.name),
    ))
}

fn format_member_type(member: &Member) -> String {
    let name = match member.is_attachment {
        true => "Muster.AttachmentHash".into(),
        false => format_type(&member.value_type),
    };
    name + if member.is_nullable { "?" } else { "" }
}

fn format_type(value_type: &Type) -> String {
    let name = match value_type {
        Type::Bool => "Swift.Bool",
        Type::Int2 | Type::Int4 | Type::Int8 => "Swift.Int",
        Type::Float4 | Type::Float8 => "Swift.Double",
        Type::Numeric(_) => "Foundation.Decimal",
        Type::Timestamp | Type::TimestampTz => "Foundation.Date",
        Type::Uuid => "Foundation.UUID",
        Type::Bytes => "Foundation.Data",
        Type::Json | Type::Jsonb => "Muster.JSONDocument",
        Type::Text(_)
        | Type::Char(_)
        | Type::Other(_)
        | Type::Date
        | Type::Time
        | Type::Interval => "Swift.String",
        Type::Enum(enum_type) => return format!("Enums.{}", name_type(&enum_type.name.name)),
        Type::Array(element) => return format!("[{}?]", format_type(element)),
    };
    name.into()
}

fn quote_string(text: &str) -> String {
    let characters = text.chars().map(|character| match character {
        '"' | '\\' => format!("\\{character}"),
        _ if character.is_control() => character.escape_unicode().to_string(),
        _ => character.into(),
    });
    format!("\"{}\"", characters.collect::<String>())
}
