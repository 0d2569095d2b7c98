//! Which claims the defaults, triggers, functions and policies of a mutation may read by themselves.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use muster_plan::DefinitionId;
use serde_json::Value as Json;
use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_postgres::types::Type;

use crate::ServerError;
use crate::control::ControlConnection;

/// Some issuers change a claim in every token, so each backlog of a storm asks.
const CACHE_LIFETIME: Duration = Duration::from_secs(1);

/// The result of `muster.find_claim_readers`, in lower case.
pub(crate) struct ClaimReaders {
    all_code: String,
    writing_code: String,
}

impl ClaimReaders {
    pub fn may_read_any(&self) -> bool {
        !self.all_code.is_empty()
    }

    pub fn may_read(&self, claim: &str) -> bool {
        names_claim(&self.all_code, claim)
    }

    /// Whether the change of `claim` between `values` may reach rows that are not those of the
    /// mutation's own statements.
    pub fn may_write_elsewhere(&self, claim: &str, values: [Option<&Json>; 2]) -> bool {
        let list_members = |value: Option<&Json>, name: &str| {
            let members = value?.as_object()?.iter().filter(|(key, _)| key.to_lowercase() == name);
            Some(Vec::from_iter(members.map(|(key, own)| (key.clone(), own.clone()))))
        };
        list_mentions(&self.writing_code, claim).into_iter().any(|rest| {
            find_member_name(rest).is_none_or(|name| {
                let [old, new] = values.map(|value| list_members(value, name));
                old.is_none() || old != new
            })
        })
    }
}

fn is_name_part(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

fn names_claim(code: &str, claim: &str) -> bool {
    !list_mentions(code, claim).is_empty()
}

/// Returns the rest of `code` after each mention of `claim`: in a literal, a path or a setting, or
/// as a field of a record that is filled from JSON.
fn list_mentions<'a>(code: &'a str, claim: &str) -> Vec<&'a str> {
    /// A key that is created or removed, and a column of a trigger's row.
    const OTHER_PREFIXES: [&str; 4] = ["build_object('", "- '", "new.\"", "old.\""];
    // A test of containment reads the keys of a created object.
    let has_containment = ["@>", "<@", "jsonb_contain"].iter().any(|own| code.contains(own));
    let other_prefixes = &OTHER_PREFIXES[usize::from(has_containment)..];
    let (claim, has_record) = (
        claim.to_lowercase(),
        ["to_record", "populate_record", "json_table"].iter().any(|own| code.contains(own)),
    );
    let parts =
        code.match_indices(&claim).map(|(index, _)| (&code[..index], &code[index + claim.len()..]));
    let mentions = parts.filter(|(before, rest)| {
        let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|own| before.ends_with(own));
        !rest.starts_with(is_name_part)
            && (has_prefix(&["'", "\"", "{", "$.", "claim."]) && !has_prefix(other_prefixes)
                || has_record && !before.ends_with(is_name_part))
    });
    mentions.map(|(_, rest)| rest).collect()
}

/// The member that `rest` selects from the claim before it, with an operator or in a path.
fn find_member_name(rest: &str) -> Option<&str> {
    let operand = || {
        let rest = rest.strip_prefix('\'')?.trim_start_matches("::text");
        let rest = rest.trim_start_matches(')').trim_start().strip_prefix("->")?;
        rest.trim_start_matches('>').trim_start().strip_prefix('\'')
    };
    let rest = rest.strip_prefix([',', '.']).or_else(operand)?;
    let (name, end) = rest.split_at(rest.find(|own| !is_name_part(own))?);
    (!name.is_empty() && end.starts_with(['\'', '}'])).then_some(name)
}

#[derive(Default)]
pub(crate) struct ClaimReaderCache(Mutex<HashMap<DefinitionId, (Instant, Arc<ClaimReaders>)>>);

impl ClaimReaderCache {
    /// Returns `None` while DDL has locked a table that the mutation can reach.
    pub async fn load_readers(
        &self,
        control: &ControlConnection,
        id: DefinitionId,
    ) -> Result<Option<Arc<ClaimReaders>>, ServerError> {
        let mut cache = self.0.lock().await;
        if let Some((_, readers)) =
            cache.get(&id).filter(|(time, _)| time.elapsed() < CACHE_LIFETIME)
        {
            return Ok(Some(readers.clone()));
        }
        let sql = "SELECT all_code, writing_code FROM muster.find_claim_readers($1)";
        let rows = control.query(sql, &[(&i64::from_be_bytes(id.0), Type::INT8)]).await?;
        let texts =
            [0, 1].map(|index| rows[0].get::<_, Option<&str>>(index).map(str::to_lowercase));
        let [Some(all_code), Some(writing_code)] = texts else { return Ok(None) };
        let readers = Arc::new(ClaimReaders { all_code, writing_code });
        cache.insert(id, (Instant::now(), readers.clone()));
        Ok(Some(readers))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_is_named_only_where_json_or_a_setting_is_read() {
        for code in [
            "c ->> 'depot'",
            "c #> '{depot,id}'",
            "'$.depot'",
            "'request.jwt.claim.depot'",
            "jsonb_to_record(c) as (depot int)",
        ] {
            assert!(names_claim(code, "Depot"), "{code}");
        }
        for code in
            ["new.depot", "c ->> 'depot_id'", "insert into t (depot)", "to_jsonb(new) - 'depot'"]
        {
            assert!(!names_claim(code, "depot"), "{code}");
        }
    }

    #[test]
    fn changed_member_matters_unless_every_mention_selects_another() {
        let values = [1, 2].map(|group| serde_json::json!({"Tenant": 1, "groups": [group]}));
        for (code, expected) in [
            ("c -> 'data' ->> 'tenant'", false),
            ("((c -> 'data'::text) ->> 'tenant'::text), c #>> '{data,tenant}'", false),
            ("c -> 'data' -> 'groups'", true),
            ("c -> 'data' ->> 'tenant', c -> 'data'", true),
            ("c -> 'data' ->> name", true),
        ] {
            let readers = ClaimReaders { all_code: code.into(), writing_code: code.into() };
            assert_eq!(
                readers.may_write_elsewhere("data", values.each_ref().map(Some)),
                expected,
                "{code}"
            );
        }
    }
}
