//! Binds an application's arguments and a token's claims to a definition's parameters.

use crate::format::raw_json::get_raw_text;
pub use crate::format::raw_json::{
    create_raw_json, format_json, get_raw_json, parse_json, simplify_json,
};
use crate::{ArgumentError, MutationPlan, Parameter, Type, Value, ValueError, is_rounding_type};

pub type JsonObject = serde_json::Map<String, serde_json::Value>;

/// The claims that differ between a token and its refresh.
pub const ISSUANCE_CLAIMS: [&str; 4] = ["exp", "iat", "jti", "nbf"];

/// The members of a token's payload, whose numbers keep their values.
pub fn parse_payload(payload: &[u8]) -> serde_json::Result<JsonObject> {
    let mut claims =
        parse_json(serde_json::from_slice::<&serde_json::value::RawValue>(payload)?.get())?;
    simplify_json(&mut claims);
    serde_json::from_value(claims)
}

/// Like [`parse_payload`]. A member of a claim is also a claim, such as `realm_access.roles`, unless the
/// payload has one of that name.
pub fn parse_claims(payload: &[u8]) -> serde_json::Result<JsonObject> {
    let mut claims = parse_payload(payload)?;
    let mut members = list_members(&claims);
    members.extend(list_members(&members));
    for (name, value) in members {
        claims.entry(name).or_insert(value);
    }
    Ok(claims)
}

impl Value {
    /// Reads a claim as a policy does: with `->` for a JSON type, and otherwise also with `->>` and a cast.
    pub fn from_claim(value_type: &Type, json: &serde_json::Value) -> Result<Self, ValueError> {
        if json.is_null() && matches!(value_type, Type::Json | Type::Jsonb) {
            return Self::parse(value_type, "null");
        }
        Self::from_json(value_type, json).or_else(|error| match (value_type, json.as_str()) {
            (Type::Bool, Some(text)) => Self::parse(value_type, text),
            (Type::Text(_), None) => {
                let text = Self::from_json(&Type::Jsonb, json)?.to_postgres_text(&Type::Jsonb);
                Self::parse(value_type, &text.ok_or(error)?)
            }
            _ => Err(error),
        })
    }
}

/// The members of the objects among `claims`, named `claim.member`.
fn list_members(claims: &JsonObject) -> JsonObject {
    let objects = claims.iter().filter_map(|(name, value)| Some((name, value.as_object()?)));
    // Each member repeats the name, so a long one would multiply the size of a token.
    let members = objects.filter(|(name, _)| name.len() <= 63).flat_map(|(name, object)| {
        object.iter().map(move |(key, value)| (format!("{name}.{key}"), value.clone()))
    });
    members.collect()
}

/// Whether [`list_members`] can have added the claim `name`.
fn is_member(claims: &JsonObject, name: &str) -> bool {
    name.match_indices('.').any(|(index, _)| {
        claims.get(&name[..index]).and_then(|claim| claim.get(&name[index + 1..]))
            == claims.get(name)
    })
}

/// The values of the parameters that are arguments, in plan order.
pub fn parse_arguments(
    parameters: &[Parameter],
    arguments: &JsonObject,
) -> Result<Vec<Value>, ArgumentError> {
    if get_raw_text(arguments).is_some() {
        return Err(ArgumentError::InvalidNames);
    }
    let parameters = parameters.iter().filter(|parameter| parameter.is_argument());
    let is_unexpected =
        |name: &&String| !parameters.clone().any(|parameter| *parameter.name == ***name);
    if let Some(name) = arguments.keys().find(is_unexpected) {
        return Err(ArgumentError::Unexpected(name.clone()));
    }
    parameters
        .map(|Parameter { name, value_type, .. }| {
            let json =
                arguments.get(&**name).ok_or_else(|| ArgumentError::Missing(name.clone()))?;
            Value::from_json(value_type, json)
                .map_err(|source| ArgumentError::Invalid { name: name.clone(), source })
        })
        .collect()
}

impl MutationPlan {
    /// Whether the parameter at `index` is a `real` that a statement assigns to a column with more digits.
    /// Its value can be any `double precision`. Release 5416902 deployed such mutations.
    pub fn is_widened_parameter(&self, index: usize) -> bool {
        !self.list_wider_types(index).is_empty()
    }

    /// The types of the columns that make the parameter at `index` a widened one.
    fn list_wider_types(&self, index: usize) -> Vec<&Type> {
        let Parameter { value_type, is_claim, .. } = &self.parameters[index];
        let mut types = Vec::new();
        for statement in self.statements.iter().filter(|_| *value_type == Type::Float4 && !is_claim)
        {
            let uses = statement.create_outline(&self.parameters).parameter_uses.into_iter();
            let names = uses
                .filter(|candidate| candidate.parameter == index)
                .filter_map(|item| item.column);
            for (name, _) in names.filter(|(_, relations)| *relations == [0]) {
                let columns = statement.get_table().into_iter().flat_map(|item| &item.columns);
                types.extend(
                    columns.filter(|column| column.name == name).map(|column| &column.value_type),
                );
            }
        }
        types.retain(|item| is_rounding_type(value_type, item));
        types
    }

    /// Whether `value`, for the parameter at `index`, is a `real` that stands for several values of a
    /// `numeric` column. Every `real` does at some scale, so this considers one more decimal place than
    /// its text has, and at least two.
    pub fn is_ambiguous_argument(&self, index: usize, value: &Value) -> bool {
        let Value::Float(number) = *value else { return false };
        let real = number as f32;
        if f64::from(real) != number || !real.is_finite() {
            return false;
        }
        self.list_wider_types(index).into_iter().any(|column_type| {
            let Type::Numeric(modifier) = column_type else { return false };
            let text = real.to_string();
            let scale = text.split_once('.').map_or(2, |(_, fraction)| fraction.len() as i32 + 1);
            let step = 10_f64.powi(-modifier.map_or(scale, |(_, item)| scale.min(item.into())));
            let decimal: f64 = text.parse().expect("the text of a float is one");
            [decimal - step, decimal + step].iter().any(|item| *item as f32 == real)
        })
    }

    /// The values of all parameters for a new write.
    pub fn bind_arguments(
        &self,
        arguments: &JsonObject,
        claims: &JsonObject,
    ) -> Result<Vec<Value>, ArgumentError> {
        let mut values = bind_parameters(
            &self.parameters,
            parse_arguments(&self.parameters, arguments)?,
            claims,
        )?;
        if let Some((name, source)) = self.find_invalid_elements(&values) {
            return Err(ArgumentError::Invalid { name, source });
        }
        for (index, value) in
            values.iter_mut().enumerate().filter(|(item, _)| self.is_widened_parameter(*item))
        {
            // A node of release 5416902 accepts only a `real`, so the value stays one if that determines it.
            let rounded = value
                .to_postgres_text(&Type::Float4)
                .and_then(|item| Value::parse(&Type::Float8, &item).ok());
            if let Ok(exact) =
                Value::from_json(&Type::Float8, &arguments[&*self.parameters[index].name])
                && (rounded.is_some_and(|rounded| rounded != exact)
                    || self.is_ambiguous_argument(index, value))
            {
                // A `real` has a shorter text, so its successor stands for it with all digits.
                *value = match exact {
                    Value::Float(number) if exact == *value => Value::Float(number.next_up()),
                    _ => exact,
                };
            }
        }
        Ok(values)
    }
}

/// The values of the arguments and claims. `arguments` may come from a device, so each one is checked.
pub fn bind_parameters(
    parameters: &[Parameter],
    arguments: Vec<Value>,
    claims: &JsonObject,
) -> Result<Vec<Value>, ArgumentError> {
    let expected = parameters.iter().filter(|parameter| parameter.is_argument()).count();
    if arguments.len() != expected {
        return Err(ArgumentError::WrongCount { expected, actual: arguments.len() });
    }
    let mut values = arguments;
    for (index, parameter) in
        parameters.iter().filter(|parameter| parameter.device_value.is_none()).enumerate()
    {
        let Parameter { name, value_type, is_claim, has_literal_dots, .. } = parameter;
        if *is_claim {
            let json =
                claims.get(&**name).filter(|_| !(*has_literal_dots && is_member(claims, name)));
            let json = json.ok_or_else(|| ArgumentError::MissingClaim(name.clone()))?;
            let claim = Value::from_claim(value_type, json)
                .map_err(|source| ArgumentError::InvalidClaim { name: name.clone(), source })?;
            values.insert(index, claim);
        } else {
            values[index]
                .check_type(value_type)
                .map_err(|source| ArgumentError::Invalid { name: name.clone(), source })?;
        }
    }
    Ok(values)
}
