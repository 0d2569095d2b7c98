//! Classes for the Kotlin SDK. The SDK's names are imported with an underscore, which no converted
//! name contains, so a definition cannot shadow them.

use heck::{ToLowerCamelCase, ToShoutySnakeCase};
use muster_plan::{EnumType, Type};

use super::{
    Application, Definition, HEADER, Member, NameCollision, create_identifiers, require_letter,
    to_type_name,
};

/// A JVM string constant holds 65,535 bytes, and a character takes up to 6.
const LITERAL_CHARACTER_COUNT_MAX: usize = 10_000;

pub(super) fn generate(application: &Application) -> Result<String, NameCollision> {
    let enums = application.list_enums();
    create_identifiers(enums.iter().map(|enum_type| &*enum_type.name.name), to_type_name)?;
    let enums: String = enums.iter().map(|item| format_enum(item)).collect::<Result<_, _>>()?;
    let queries: String = application.queries.iter().map(format_query).collect::<Result<_, _>>()?;
    let mutations: String =
        application.mutations.iter().map(format_mutation).collect::<Result<_, _>>()?;
    let characters = Vec::from_iter(application.catalog_json.chars());
    let literals: String = (characters.chunks(LITERAL_CHARACTER_COUNT_MAX))
        .map(|chunk| format!("    {},\n", quote_string(&String::from_iter(chunk))))
        .collect();
    Ok(format!(
        "{HEADER}\npackage muster.generated\n\n\
         import muster.Codecs as Muster_Codecs\n\
         import muster.generated.Enums as Muster_Enums\n\n\
         object Enums {{\n{enums}}}\n\n\
         object Queries {{\n{queries}}}\n\n\
         object Mutations {{\n{mutations}}}\n\n\
         val catalog: String = listOf(\n{literals}).joinToString(\"\")\n"
    ))
}

fn format_enum(enum_type: &EnumType) -> Result<String, NameCollision> {
    let labels = enum_type.labels.iter().map(|label| &**label);
    let convert = |label: &str| require_letter(label.to_shouty_snake_case(), 'N');
    let identifiers = super::create_label_identifiers(enum_type, convert)?;
    // No label gives an identifier that ends with an underscore.
    let fallback = if identifiers.iter().any(|identifier| identifier == "UNRECOGNIZED") {
        "UNRECOGNIZED_"
    } else {
        "UNRECOGNIZED"
    };
    let entries: String = (identifiers.iter().zip(labels))
        .map(|(identifier, label)| format!("        {identifier}({}),\n", quote_string(label)))
        .collect();
    Ok(format!(
        "    enum class {}(override val label: kotlin.String) : muster.Labeled {{\n{entries}        \
         {fallback}(muster.Labeled.UNRECOGNIZED_LABEL),\n    }}\n",
        to_type_name(&enum_type.name.name)
    ))
}

fn format_query(definition: &Definition) -> Result<String, NameCollision> {
    let (parameters, call) = format_arguments(definition)?;
    let name = to_type_name(&definition.name);
    let getters: String = (name_members(&definition.columns)?.iter().zip(&definition.columns))
        .map(|(identifier, column)| {
            let (type_name, codec) = describe_member(column);
            format!(
                "        val {identifier}: muster.Cell<{type_name}> get() = source_row.getCell({}, {codec}, {})\n",
                quote_string(&column.name),
                quote_string(&column.value_type.get_family_name())
            )
        })
        .collect();
    Ok(definition.format_comment("    /** ", " */")
        + &format!(
            "    class {name}({parameters}) : muster.Query<{name}_Row>({call}, ::{name}_Row)\n\n    \
         data class {name}_Row(val source_row: muster.Row) {{\n{getters}    }}\n\n"
        ))
}

fn format_mutation(definition: &Definition) -> Result<String, NameCollision> {
    let (parameters, call) = format_arguments(definition)?;
    let name = to_type_name(&definition.name);
    Ok(format!("    class {name}({parameters}) : muster.Mutation({call})\n\n"))
}

/// Returns the constructor's parameters, and the name and arguments for the superclass.
fn format_arguments(definition: &Definition) -> Result<(String, String), NameCollision> {
    let (mut parameters, mut entries) = (Vec::new(), Vec::new());
    let arguments = &definition.arguments;
    for (identifier, argument) in name_members(arguments)?.iter().zip(arguments) {
        let (type_name, codec) = describe_member(argument);
        parameters.push(format!("{identifier}: {type_name}"));
        entries.push(format!("{} to {codec}.encode({identifier})", quote_string(&argument.name)));
    }
    let call = format!("{}, mapOf({})", quote_string(&definition.name), entries.join(", "));
    Ok((parameters.join(", "), call))
}

/// Backticks allow names that are keywords.
fn name_members(members: &[Member]) -> Result<Vec<String>, NameCollision> {
    let convert = |name: &str| format!("`{}`", require_letter(name.to_lower_camel_case(), 'n'));
    create_identifiers(members.iter().map(|member| &*member.name), convert)
}

fn describe_member(member: &Member) -> (String, String) {
    match (member.is_attachment, member.is_nullable) {
        (true, true) => {
            ("muster.AttachmentHash?".into(), "Muster_Codecs.attachment.allowNull()".into())
        }
        (true, false) => ("muster.AttachmentHash".into(), "Muster_Codecs.attachment".into()),
        (false, _) => describe_type(&member.value_type, member.is_nullable),
    }
}

/// Returns the Kotlin type and the expression of its codec.
fn describe_type(value_type: &Type, is_nullable: bool) -> (String, String) {
    if is_nullable {
        let (name, codec) = describe_type(value_type, false);
        return (format!("{name}?"), format!("{codec}.allowNull()"));
    }
    let (name, codec) = match value_type {
        Type::Bool => ("kotlin.Boolean", "boolean"),
        Type::Int2 | Type::Int4 => ("kotlin.Int", "int"),
        Type::Int8 => ("kotlin.Long", "long"),
        Type::Float4 | Type::Float8 => ("kotlin.Double", "double"),
        Type::Numeric(_) => ("java.math.BigDecimal", "decimal"),
        Type::Timestamp | Type::TimestampTz => ("java.time.Instant", "instant"),
        Type::Uuid => ("java.util.UUID", "uuid"),
        Type::Bytes => ("kotlin.ByteArray", "bytes"),
        Type::Json | Type::Jsonb => ("kotlin.String", "json"),
        Type::Text(_)
        | Type::Char(_)
        | Type::Other(_)
        | Type::Date
        | Type::Time
        | Type::Interval => ("kotlin.String", "text"),
        Type::Enum(enum_type) => {
            let name = format!("Muster_Enums.{}", to_type_name(&enum_type.name.name));
            let codec = format!("Muster_Codecs.createEnumCodec({name}.entries)");
            return (name, codec);
        }
        Type::Array(element) => {
            let (name, codec) = describe_type(element, true);
            return (format!("kotlin.collections.List<{name}>"), format!("{codec}.toListCodec()"));
        }
    };
    (name.into(), format!("Muster_Codecs.{codec}"))
}

/// Kotlin has string templates, and no `\f`.
fn quote_string(text: &str) -> String {
    let characters = text.chars().map(|character| match character {
        '"' | '\\' | '$' => format!("\\{character}"),
        _ if character.is_control() => format!("\\u{:04x}", u32::from(character)),
        _ => character.into(),
    });
    format!("\"{}\"", characters.collect::<String>())
}
