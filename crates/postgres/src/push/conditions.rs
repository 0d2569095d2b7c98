//! What must hold for a mutation to be applied, beyond its own guard.

use muster_plan::{MutationPlan, RowScope, Statement, Value};
use muster_protocol::{Commit, Position, ShownRow, StreamCursor};
use serde_json::json;

use crate::sql::escape_nul;

#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// Earlier mutations of the device, none of which may be rejected.
    pub dependencies: Vec<StreamCursor>,
    /// What its rejection records for the trials of the mutations that depend on it.
    pub shown_rows: Vec<ShownRow>,
    /// The parameters as the device recorded them, if their claims are not those that run. The
    /// mutation must have the same effect with both.
    pub recorded_parameters: Option<Vec<Value>>,
    /// What `request.jwt.claims` was when the device made the mutation, if the token has other claims.
    pub recorded_claims: Option<String>,
    /// No node has seen `recorded_claims`, so they get no trial.
    pub lacks_claim_proof: bool,
    /// What `request.jwt.claims` is for a replay whose receipt proves other claims than the token's.
    pub first_claims: Option<String>,
    /// The mutation is replayed, and must not overwrite a write that is later than this.
    pub first_decision: Option<DecisionTime>,
    /// Present if the arguments do not determine the rows that the mutation changes.
    pub effect: Option<EffectCheck>,
    /// The mutation may have been pending at a restore.
    pub known_state: Option<KnownState>,
    /// If the database has all of these, it has the position of `known_state` and all that the device has seen since.
    pub known_commits: Vec<Commit>,
}

/// What a device had seen of the database when it made a mutation.
#[derive(Clone, Copy, Debug)]
pub enum KnownState {
    Position(Position),
    /// The present epoch, but a later mutation of the push has this position, and may match this one's version.
    BeforeOlderWrite(Position),
    /// A device of an earlier version reports only the epoch that it had when it connected.
    Epoch(u64),
    /// The time of its last lost write, in Unix microseconds.
    Time(i64),
}

#[derive(Clone, Debug)]
pub enum EffectCheck {
    /// The effect is recorded in `muster.write_effects`, under this subject and cursor.
    Record(std::sync::Arc<str>, StreamCursor),
    /// The replay must have the recorded effect. Earlier versions recorded none.
    Compare(Option<serde_json::Value>),
}

/// A range of Unix microseconds on the database's clock. The default stands for an unknown time.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecisionTime {
    pub earliest_us: i64,
    pub latest_us: i64,
    /// The epoch of the decision, or a later one.
    pub epoch: Option<u64>,
}

impl Conditions {
    /// Whether the mutation needs no trial, unless a restore has ended a known epoch.
    fn is_ordinary(&self) -> bool {
        self.recorded_parameters.is_none()
            && self.first_decision.is_none()
            && self.effect.is_none()
            && !matches!(self.known_state, Some(KnownState::Time(_)))
    }

    /// The JSON that `checks.sql` describes, unless the mutation needs no check.
    pub(super) fn encode_checks(
        &self,
        plan: &MutationPlan,
        parameters: &[Value],
    ) -> Option<String> {
        let mut checks = match self.is_ordinary() {
            true if self.recorded_claims.is_none() => {
                if self.known_state.is_none() && self.shown_rows.is_empty() {
                    return None;
                }
                json!({})
            }
            _ => json!({"keys": list_target_keys(plan, parameters)}),
        };
        // jsonb cannot hold a NUL character.
        let shown_rows = json!(self.shown_rows);
        if !self.shown_rows.is_empty() && !shown_rows.to_string().contains("\\u0000") {
            checks["shown_rows"] = shown_rows;
        }
        if let Some(values) = &self.recorded_parameters {
            let texts = plan.parameters.iter().zip(values).map(|(parameter, value)| {
                value.to_postgres_text(&parameter.value_type).as_deref().map(escape_nul)
            });
            checks["recorded_arguments"] = texts.collect();
        }
        if let Some(claims) = &self.recorded_claims {
            checks["recorded_claims"] = claims.as_str().into();
        }
        if self.lacks_claim_proof {
            checks["lacks_claim_proof"] = true.into();
        }
        if let Some(claims) = &self.first_claims {
            checks["first_claims"] = claims.as_str().into();
        }
        if let Some(DecisionTime { earliest_us, latest_us, epoch }) = self.first_decision {
            checks["first_epoch"] = epoch.map(u64::cast_signed).into();
            (checks["earliest_us"], checks["latest_us"]) = (earliest_us.into(), latest_us.into());
        }
        match &self.effect {
            Some(EffectCheck::Record(subject, StreamCursor { stream_id, sequence })) => {
                let stream_id = uuid::Uuid::from_bytes(stream_id.0).to_string();
                checks["cursor"] =
                    json!({"subject": &**subject, "stream_id": stream_id, "sequence": sequence});
            }
            Some(EffectCheck::Compare(effect)) => checks["effect"] = json!(effect),
            None => {}
        }
        match self.known_state {
            Some(state @ (KnownState::Position(write) | KnownState::BeforeOlderWrite(write))) => {
                checks["known_epoch"] = write.epoch.cast_signed().into();
                checks["known_lsn"] = write.lsn.into();
                checks["known_commits"] = self.known_commits.iter().map(encode_commit).collect();
                if matches!(state, KnownState::BeforeOlderWrite(_)) {
                    checks["is_current"] = true.into();
                }
            }
            Some(KnownState::Epoch(epoch)) => checks["known_epoch"] = epoch.cast_signed().into(),
            Some(KnownState::Time(time_us)) => checks["known_at_us"] = time_us.into(),
            None => {}
        }
        Some(checks.to_string())
    }
}

fn encode_commit(&Commit { position, xid, time_us }: &Commit) -> serde_json::Value {
    json!({"epoch": position.epoch.cast_signed(), "lsn": position.lsn, "xid": xid, "time_us": time_us})
}

/// Per statement, an object with the text of each key column of its target. A value that cannot be
/// evaluated is `null`, and the statement fails too. The object is empty if the parameters give no key.
pub fn list_target_keys(plan: &MutationPlan, parameters: &[Value]) -> Vec<serde_json::Value> {
    let read_key = |statement: &Statement| {
        let Some(target) = statement.rows.first().filter(|_| statement.has_key()) else {
            return json!({});
        };
        let columns = target.table.key.iter().map(|&index| &target.table.columns[index]);
        let members = columns.zip(&target.key).map(|(column, expr)| {
            let value = expr.evaluate(&RowScope { row: &[], parameters }).unwrap_or(Value::Null);
            (&*column.name, value.to_postgres_text(&column.value_type).as_deref().map(escape_nul))
        });
        members.collect()
    };
    plan.statements.iter().map(read_key).collect()
}
