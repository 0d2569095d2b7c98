//! Which claims the defaults, triggers, functions and policies of a mutation may read by themselves.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use muster_plan::DefinitionId;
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
    pub fn may_read(&self, claim: &str) -> bool {
        names_claim(&self.all_code, claim)
    }

    /// Whether the claim may reach rows that are not those of the mutation's own statements.
    pub fn may_write_elsewhere(&self, claim: &str) -> bool {
        names_claim(&self.writing_code, claim)
    }
}

/// A claim is named in a literal, a path or a setting, or as a field of a record that is filled from JSON.
fn names_claim(code: &str, claim: &str) -> bool {
    let is_name_part = |own: char| own.is_alphanumeric() || own == '_';
    let (claim, has_record) = (
        claim.to_lowercase(),
        ["to_record", "populate_record", "json_table"].iter().any(|own| code.contains(own)),
    );
    code.match_indices(&claim).any(|(index, _)| {
        let before = &code[..index];
        !code[index + claim.len()..].starts_with(is_name_part)
            && (["'", "\"", "{", "$.", "claim."].iter().any(|own| before.ends_with(own))
                || has_record && !before.ends_with(is_name_part))
    })
}

#[derive(Default)]
pub(crate) struct ClaimReaderCache(Mutex<HashMap<DefinitionId, (Instant, Arc<ClaimReaders>)>>);

impl ClaimReaderCache {
    pub async fn load_readers(
        &self,
        control: &ControlConnection,
        id: DefinitionId,
    ) -> Result<Arc<ClaimReaders>, ServerError> {
        let mut cache = self.0.lock().await;
        if let Some((_, readers)) =
            cache.get(&id).filter(|(time, _)| time.elapsed() < CACHE_LIFETIME)
        {
            return Ok(readers.clone());
        }
        let sql = "SELECT lower(all_code), lower(writing_code) FROM muster.find_claim_readers($1)";
        let rows = control.query(sql, &[(&i64::from_be_bytes(id.0), Type::INT8)]).await?;
        let readers =
            Arc::new(ClaimReaders { all_code: rows[0].get(0), writing_code: rows[0].get(1) });
        cache.insert(id, (Instant::now(), readers.clone()));
        Ok(readers)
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
        for code in ["new.depot", "c ->> 'depot_id'", "insert into t (depot)"] {
            assert!(!names_claim(code, "depot"), "{code}");
        }
    }
}
