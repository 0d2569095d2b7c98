//! Turns a device's push into the database's request.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use muster_plan::Value;
use muster_postgres::{Conditions, DecisionTime, EffectCheck, KnownState, Mutation, PushRequest};
use muster_protocol::{
    Dependency, ErrorCode, Position, Push, PushedMutation, Receipt, StreamCursor, WireError,
};
use tokio::sync::OwnedSemaphorePermit;

use crate::claims::{apply_claims, format_database_claims};
use crate::connections::session::{Session, lock};
use crate::effects::has_recorded_effect;
use crate::error::create_error;
use crate::node::Node;
use crate::receipts::ProvenClaims;
use crate::transactions::estimate_unshared_size;

/// Binds the mutations before the first one that must be retried, and returns that one's error.
pub(crate) fn bind_push(
    node: &Node,
    session: &Session,
    push: &Push,
    permit: &mut OwnedSemaphorePermit,
) -> Result<(PushRequest, Option<WireError>), WireError> {
    let token = session.token.load();
    node.check_access(&token, session.device_id)?;
    let (definitions, receipt_key) = (node.definitions.load(), node.receipt_key.load());
    let mut mutations = Vec::with_capacity(push.mutations.len());
    let mut conditions = BTreeMap::<usize, Conditions>::new();
    let mut unbound_error = None;
    let (mut verified_receipt, mut proven, mut is_foreign) = (None, None, false);
    let backlog_state = find_backlog_state(session, push);
    let positions = push.dependencies.iter();
    let positions = BTreeMap::from_iter(
        positions.filter_map(|position| Some((position.index, position.get_position()?))),
    );
    let is_earlier_epoch = |epoch| {
        epoch != push.epoch
            && !node.shards.as_ref().is_some_and(|shards| shards.is_foreign_epoch(epoch))
    };
    let last_older = positions
        .iter()
        .rfind(|(_, candidate)| candidate.lsn != 0 && is_earlier_epoch(candidate.epoch));
    for (index, pushed) in push.mutations.iter().enumerate() {
        let bound = match pushed {
            PushedMutation::Tombstone if push.replay.is_some() => Ok(Mutation::Reject {
                code: "lost".to_owned(),
                reason:
                    "the database lost this write in a restore, and the device no longer has it"
                        .to_owned(),
                call: None,
            }),
            _ if push.replay.is_some() => definitions.bind_mutation(pushed),
            _ => definitions.bind_mutation(pushed).map(reject_rounded_argument),
        };
        let mutation =
            match bound.and_then(|mutation| reserve_decoded_memory(node, mutation, permit)) {
                Ok(mutation) => mutation,
                Err(error) => {
                    unbound_error = Some(error);
                    break;
                }
            };
        let cursor = StreamCursor {
            stream_id: push.stream_id,
            sequence: push.first_sequence + index as u64,
        };
        let receipt = find_receipt(push, cursor.sequence);
        // A proof is as large as the effects of all its mutations, so it is verified once.
        if receipt.map(std::ptr::from_ref) != verified_receipt.map(std::ptr::from_ref) {
            verified_receipt = receipt;
            proven = receipt.and_then(|receipt| {
                receipt_key.verify_receipt(receipt, &token.subject, session.device_id)
            });
            is_foreign = (receipt.filter(|_| proven.is_none()).zip(node.shards.as_ref()))
                .is_some_and(|(item, shards)| {
                    shards.is_foreign_receipt(item, &token.subject, session.device_id)
                });
        }
        let mutation = if is_foreign { reject_foreign_replay(mutation) } else { mutation };
        let (mutation, recorded_parameters) = apply_claims(mutation, &token, proven.as_ref());
        let effect = match &mutation {
            Mutation::Run { plan, .. } if has_recorded_effect(plan) && push.replay.is_some() => {
                let effects = proven.as_mut().map(|proven| &mut proven.effects);
                Some(EffectCheck::Compare(
                    effects.and_then(|effects| effects.remove(&cursor.sequence)),
                ))
            }
            Mutation::Run { plan, .. } if has_recorded_effect(plan) => {
                session.effects.has_pushed.store(true, Ordering::Relaxed);
                Some(EffectCheck::Record(token.subject.clone(), cursor))
            }
            _ => None,
        };
        mutations.push(mutation);
        let known_state = match positions.range(..=index as u32).next_back() {
            Some((_, &Position { epoch, lsn: 0 })) if epoch != 0 => Some(KnownState::Epoch(epoch)),
            Some((_, &position)) if position.epoch != 0 => Some(KnownState::Position(position)),
            _ => backlog_state.filter(|_| session.is_backlog(cursor.stream_id, cursor.sequence)),
        };
        let known_state = known_state.filter(|state| match *state {
            KnownState::Position(Position { epoch, .. }) | KnownState::Epoch(epoch) => {
                is_earlier_epoch(epoch)
            }
            _ => true,
        });
        let known_state = known_state.or(last_older
            .filter(|(start, _)| index < **start as usize && push.replay.is_none())
            .map(|(_, &position)| KnownState::BeforeOlderWrite(position)));
        if recorded_parameters.is_some()
            || push.replay.is_some()
            || effect.is_some()
            || known_state.is_some()
        {
            let first_decision =
                push.replay.as_ref().map(|_| get_decision_time(receipt, proven.as_ref()));
            let mut known_commits = match known_state {
                Some(KnownState::Position(position) | KnownState::BeforeOlderWrite(position)) => {
                    session.history.list_commits_from(position)
                }
                _ => Vec::new(),
            };
            known_commits.retain(|commit| is_earlier_epoch(commit.position.epoch));
            let dependencies = Vec::new();
            conditions.insert(
                index,
                Conditions {
                    dependencies,
                    recorded_parameters,
                    recorded_claims: None,
                    lacks_claim_proof: false,
                    first_claims: None,
                    shown_rows: Vec::new(),
                    first_decision,
                    effect,
                    known_state,
                    known_commits,
                },
            );
        }
    }
    for dependency in push.dependencies.iter().filter(|dependency| {
        (dependency.index as usize) < mutations.len() && dependency.names_mutation()
    }) {
        conditions
            .entry(dependency.index as usize)
            .or_default()
            .dependencies
            .push(dependency.cursor);
    }
    for (index, rows) in Dependency::iter_shown_rows(&push.dependencies) {
        if (index as usize) < mutations.len() {
            conditions.entry(index as usize).or_default().shown_rows = rows;
        }
    }
    let plans = mutations.iter().filter_map(|mutation| match mutation {
        Mutation::Run { plan, .. } => Some(plan),
        _ => None,
    });
    node.record_usage(plans.flat_map(|plan| {
        let own_id = (!plan.is_transaction()).then_some(plan.id);
        own_id.into_iter().chain(plan.calls.iter().map(|call| call.id))
    }));
    let lost_after_us = push.replay.as_ref().map(|replay| {
        replay
            .receipts
            .iter()
            .map(|receipt| receipt.decided_at_us)
            .fold(replay.lost_after_us, i64::max)
    });
    // The declaration of any shard is enough for a replay that only reports the losses.
    let lost_after_us = lost_after_us.filter(|&time_us| {
        mutations.iter().any(|mutation| matches!(mutation, Mutation::Run { .. }))
            || !node.shards.as_ref().is_some_and(|shards| shards.has_other_restore_after(time_us))
    });
    let is_backlog = session.is_backlog(push.stream_id, push.first_sequence);
    let request = PushRequest {
        subject: token.subject.clone(),
        claims_json: format_database_claims(&node.config.auth, &token),
        device_id: session.device_id,
        contention_key: token.hash_claim(node.config.routing.contention_claim.as_deref()),
        epoch: Some(push.epoch),
        stream_id: push.stream_id,
        previous: push.previous,
        first_sequence: push.first_sequence,
        mutations,
        conditions,
        bases: Dependency::iter_bases(&push.dependencies, push.epoch)
            .map(|(index, item)| (index as usize, item))
            .collect(),
        lost_after_us,
        is_isolated: lock(&session.blocked_write).is_some(),
        pending_since: is_backlog.then_some(session.opened_at),
    };
    Ok((request, unbound_error))
}

/// What the device knew when it made the writes with which it connected, for those without a position.
fn find_backlog_state(session: &Session, push: &Push) -> Option<KnownState> {
    if let Some(replay) = &push.replay {
        // A device has no time for the writes that version 0.1.0 confirmed.
        if replay.lost_after_us > 0 {
            session.lost_after_us.get_or_init(|| replay.lost_after_us);
        }
        return None;
    }
    let epoch = session.known_epoch.get();
    let time = session.lost_after_us.get().map(|&item| KnownState::Time(item));
    time.or(epoch.map(|&epoch| KnownState::Epoch(epoch)))
}

/// The SDK of 5416902 has saved only the `real` of an argument that a `numeric` column needs whole.
fn reject_rounded_argument(mutation: Mutation) -> Mutation {
    let Mutation::Run { plan, parameters } = mutation else { return mutation };
    let is_ambiguous = |&index: &usize| plan.is_ambiguous_argument(index, &parameters[index]);
    let Some(index) = (0..parameters.len()).find(is_ambiguous) else {
        return Mutation::Run { plan, parameters };
    };
    Mutation::Reject {
        code: "invalid_arguments".to_owned(),
        reason: format!(
            "the device saved {} as a real, which lacks digits that its numeric column needs; upgrade the application",
            plan.parameters[index].name
        ),
        call: Some((plan, parameters)),
    }
}

/// This shard does not have the rows that the write changed.
fn reject_foreign_replay(mutation: Mutation) -> Mutation {
    let Mutation::Run { plan, parameters } = mutation else { return mutation };
    let reason =
        "a shard lost this write in a restore, and the device has changed to another shard";
    Mutation::Reject {
        code: "lost".to_owned(),
        reason: reason.to_owned(),
        call: Some((plan, parameters)),
    }
}

/// A device sends the receipts in order. A mutation whose receipt is out of order counts as having none.
pub(crate) fn find_receipt(push: &Push, sequence: u64) -> Option<&Receipt> {
    let receipts = &push.replay.as_ref()?.receipts;
    let receipt =
        receipts.get(receipts.partition_point(|receipt| receipt.last_sequence < sequence))?;
    let sequences = receipt.first_sequence..=receipt.last_sequence;
    (receipt.stream_id == push.stream_id && sequences.contains(&sequence)).then_some(receipt)
}

fn get_decision_time(receipt: Option<&Receipt>, proven: Option<&ProvenClaims>) -> DecisionTime {
    let Some(receipt) = receipt else { return DecisionTime::default() };
    DecisionTime {
        earliest_us: if receipt.is_time_exact { receipt.decided_at_us } else { 0 },
        latest_us: receipt.decided_at_us,
        epoch: proven.and_then(ProvenClaims::get_epoch),
    }
}

/// An array or a transaction takes many times more memory when it is decoded than the push was charged for.
fn reserve_decoded_memory(
    node: &Node,
    mutation: Mutation,
    permit: &mut OwnedSemaphorePermit,
) -> Result<Mutation, WireError> {
    if let Mutation::Run { plan, parameters }
    | Mutation::Reject { call: Some((plan, parameters)), .. } = &mutation
    {
        let arrays = parameters.iter().filter(|value| matches!(value, Value::Array(_)));
        // With the cap, one mutation always fits an idle node.
        let size_max = (node.config.limits.push_memory_mb << 20) / 2;
        let size = arrays.map(Value::estimate_size).sum::<usize>() + estimate_unshared_size(plan);
        permit.merge(reserve_memory(node, size.min(size_max) as u32)?);
    }
    Ok(mutation)
}

pub(crate) fn reserve_memory(node: &Node, size: u32) -> Result<OwnedSemaphorePermit, WireError> {
    let permit = node.admission.push_memory.clone().try_acquire_many_owned(size);
    permit.map_err(|_| create_error(ErrorCode::Overloaded, "the node's push queue is full"))
}
