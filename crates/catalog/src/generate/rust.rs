//! Types for `muster_client::typed`.

use heck::ToSnakeCase;
use muster_plan::{EnumType, Type};

use super::{
    Application, Definition, HEADER, Member, NameCollision, create_identifiers, require_letter,
    to_type_name,
};

const SERDE_CRATE: &str = "#[serde(crate = \"muster_client::typed::serde\")]";

pub(super) fn generate(application: &Application) -> Result<String, NameCollision> {
    let enums = application.list_enums();
    create_identifiers(enums.iter().map(|enum_type| &*enum_type.name.name), to_type_name)?;
    let modules = [
        (
            "enums",
            enums.iter().map(|enum_type| format_enum(enum_type)).collect::<Result<String, _>>()?,
        ),
        ("rows", application.queries.iter().map(format_row).collect::<Result<_, _>>()?),
        (
            "queries",
            application.queries.iter().map(|d| format_call(d, true)).collect::<Result<_, _>>()?,
        ),
        (
            "mutations",
            application
                .mutations
                .iter()
                .map(|d| format_call(d, false))
                .collect::<Result<_, _>>()?,
        ),
    ];
    let mut code = HEADER.to_owned();
    for (name, items) in modules {
        code += &format!(
            "\n#[allow(dead_code, unused_imports)]\npub mod {name} {{\n    use muster_client::typed;\n{items}}}\n"
        );
    }
    code += &format!(
        "\n/// The compiled plans, for `Options::catalog`.\n\
         pub fn load_catalog() -> muster_client::Catalog {{\n    \
             muster_client::Catalog::from_json({:?}.as_bytes())\n        \
             .expect(\"the catalog's format is outdated; run `muster generate` again\")\n}}\n",
        application.catalog_json
    );
    Ok(code)
}

fn format_enum(enum_type: &EnumType) -> Result<String, NameCollision> {
    let variants = super::create_label_identifiers(enum_type, to_item_name)?;
    let lines = (enum_type.labels.iter().zip(variants)).map(|(label, variant)| {
        format!("        #[serde(rename = {label:?})]\n        {variant},\n")
    });
    Ok(format!(
        "\n    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, typed::serde::Serialize, typed::serde::Deserialize)]\n    \
         {SERDE_CRATE}\n    pub enum {} {{\n{}    }}\n",
        to_item_name(&enum_type.name.name),
        lines.collect::<String>()
    ))
}

fn format_row(query: &Definition) -> Result<String, NameCollision> {
    let getters =
        create_identifiers(query.columns.iter().map(|column| &*column.name), to_member_name)?;
    let lines = query.columns.iter().zip(getters).map(|(column, getter)| {
        format!(
            "        pub fn {getter}(&self) -> typed::Column<{}> {{\n            self.0.get_column({:?}, {:?})\n        }}\n",
            format_member_type(column),
            column.name,
            column.value_type.get_family_name()
        )
    });
    Ok(format!(
        "\n    #[derive(Clone, Debug)]\n    pub struct {name}(pub typed::RowView);\n\n    impl {name} {{\n{}    }}\n",
        lines.collect::<String>(),
        name = to_item_name(&query.name)
    ))
}

/// The struct of a query's or a mutation's arguments.
fn format_call(definition: &Definition, is_query: bool) -> Result<String, NameCollision> {
    let (sql_name, name) = (&definition.name, to_item_name(&definition.name));
    let fields = create_identifiers(
        definition.arguments.iter().map(|argument| &*argument.name),
        to_member_name,
    )?;
    let lines = definition.arguments.iter().zip(fields).map(|(argument, field)| {
        let serializer = match argument.value_type.get_scalar_type() {
            Type::Json | Type::Jsonb => ", serialize_with = \"typed::serialize_document\"",
            _ => "",
        };
        format!(
            "        #[serde(rename = {:?}{serializer})]\n        pub {field}: {},\n",
            argument.name,
            format_member_type(argument)
        )
    });
    let (trait_name, row_items) = match is_query {
        true => (
            "Query",
            format!(
                "        type Row = super::rows::{name};\n        \
                 const WRAP_ROW: fn(typed::RowView) -> Self::Row = super::rows::{name};\n"
            ),
        ),
        false => ("Mutation", String::new()),
    };
    Ok(format!(
        "\n{}    #[derive(Clone, Debug, typed::serde::Serialize)]\n    {SERDE_CRATE}\n    pub struct {name} {{\n{}    }}\n\n    \
         impl typed::{trait_name} for {name} {{\n        const NAME: &'static str = {sql_name:?};\n{row_items}    }}\n",
        definition.format_comment("    /// ", ""),
        lines.collect::<String>()
    ))
}

fn format_member_type(member: &Member) -> String {
    let name = if member.is_attachment {
        "typed::AttachmentHash".into()
    } else {
        format_type(&member.value_type)
    };
    if member.is_nullable { format!("std::option::Option<{name}>") } else { name }
}

/// Types without a counterpart in the standard library are strings in their JSON form.
fn format_type(value_type: &Type) -> String {
    match value_type {
        Type::Bool => "bool".into(),
        Type::Int2 => "i16".into(),
        Type::Int4 => "i32".into(),
        Type::Int8 => "i64".into(),
        Type::Float4 | Type::Float8 => "typed::Float".into(),
        Type::Json | Type::Jsonb => "typed::Json".into(),
        Type::Enum(enum_type) => format!("super::enums::{}", to_item_name(&enum_type.name.name)),
        Type::Array(element) => format!("std::vec::Vec<{}>", format_type(element)),
        _ => "std::string::String".into(),
    }
}

fn to_item_name(name: &str) -> String {
    let identifier = to_type_name(name);
    if identifier == "Self" { identifier + "_" } else { identifier }
}

fn to_member_name(name: &str) -> String {
    const KEYWORDS: &str = "abstract as async await become box break const continue crate do dyn else \
        enum extern false final fn for gen if impl in let loop macro match mod move mut override priv pub \
        ref return self static struct super trait true try type typeof unsafe unsized use virtual where \
        while yield";
    let identifier = require_letter(name.to_snake_case(), 'n');
    if KEYWORDS.split(' ').any(|keyword| keyword == identifier) {
        identifier + "_"
    } else {
        identifier
    }
}
