//! The claims that the device had when it made its stored mutations, if they have changed since.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::{Queue, encode_json};
use crate::{Error, JsonObject, MutationId};

/// A row covers the mutations after those of the previous row, and goes with the last of them.
pub(super) const MIGRATION: &str = "
    CREATE TABLE earlier_claims (through_id INTEGER PRIMARY KEY, claims TEXT NOT NULL);
    CREATE TRIGGER keep_earlier_claims AFTER UPDATE OF claims ON device
    WHEN old.claims <> new.claims AND NOT old.is_signed_out BEGIN
        INSERT OR IGNORE INTO earlier_claims SELECT id, old.claims FROM mutations ORDER BY id DESC LIMIT 1;
    END;
    CREATE TRIGGER expire_earlier_claims AFTER DELETE ON mutations BEGIN
        DELETE FROM earlier_claims WHERE through_id = old.id;
    END";

const TOKEN_COUNT_MAX: usize = 64;

/// The newest token for the JSON of each of the latest claims. They are never stored, because they grant access.
#[derive(Default)]
pub(crate) struct RecentTokens(VecDeque<(String, String)>);

impl RecentTokens {
    pub fn add_token(&mut self, claims: &JsonObject, token: &str) {
        let claims = encode_json(claims);
        self.0.retain(|(candidate, _)| *candidate != claims);
        self.0.truncate(TOKEN_COUNT_MAX - 1);
        self.0.push_front((claims, token.to_owned()));
    }

    pub fn find_token(&self, claims: &str) -> Option<String> {
        self.0.iter().find(|(candidate, _)| candidate == claims).map(|(_, token)| token.clone())
    }
}

impl Queue {
    /// The parts of `ids` that were made under other claims than the present ones, with their JSON.
    pub fn load_earlier_claims(
        &self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<Vec<(RangeInclusive<MutationId>, String)>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT through_id, nullif(claims, (SELECT claims FROM device)) FROM earlier_claims
             WHERE through_id >= ? ORDER BY through_id",
        )?;
        let (mut first_id, last_id) = ids.into_inner();
        let mut ranges = Vec::new();
        for row in statement.query_map([first_id], |row| row.try_into())? {
            let (through_id, claims): (MutationId, Option<String>) = row?;
            if first_id > last_id {
                break;
            }
            ranges.extend(claims.map(|claim| (first_id..=through_id.min(last_id), claim)));
            first_id = through_id + 1;
        }
        Ok(ranges)
    }
}
