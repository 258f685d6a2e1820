//! Makes a real node lie in the ledger, with valid signatures.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use coreguard_ledger::{
    Body, Claim, Contribution, Entry, Message, Proposal, Request, SignedStatement, State,
    Statement, VoterSecret, VoterSignature,
};
use coreguard_protocol::{Seed, codec, messages::kind};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::false_messages::flip_bit;
use crate::{Observer, Rewrite};

/// Later than any wrong clock of the scenario.
const FUTURE_MS: u64 = 100 * 86_400_000;

/// Returns a rewrite for the host that has `seed`. As a voter, it makes false statements, hides its
/// lock, invents entries and sends invalid votes. As a leader, it proposes two blocks, and sends its
/// certificates to only some voters.
pub fn build_rewrite(observer: Arc<Observer>, seed: &Seed, mut rng: ChaCha8Rng) -> Rewrite {
    let secret = VoterSecret::new(seed);
    // A call that is dropped here is repeated on a stream, which must not deliver it.
    let mut withheld = BTreeSet::new();
    Box::new(move |context, message| {
        let is_request = context.kind == kind::LEDGER && context.is_initiator;
        let Some(Ok(Request::Deliver(mut envelope))) = is_request.then(|| codec::decode(&message))
        else {
            return Some(message);
        };
        let history = observer.ledger.lock();
        let state = history
            .state
            .as_ref()
            .filter(|state| state.header().get_position() == envelope.position);
        match (&mut envelope.message, state) {
            (Message::Contribution(contribution), Some(state)) => {
                falsify_contribution(contribution, state, &secret, &mut rng);
            }
            (Message::Proposal(proposal), Some(state)) if rng.random_ratio(1, 3) => {
                replace_block(proposal, state, &mut rng);
            }
            (Message::Vote(..), _) if rng.random_ratio(1, 16) => {
                return Some(flip_bit(Bytes::clone(&message), message.len() - 1));
            }
            (Message::Certificate(_), _) => {
                let key = (context.peer.0, Bytes::clone(&message));
                if withheld.contains(&key) || rng.random_ratio(1, 3) {
                    withheld.insert(key);
                    return None;
                }
            }
            _ => {}
        }
        Some(codec::encode(&Request::Deliver(envelope)))
    })
}

fn falsify_contribution(
    contribution: &mut Contribution,
    state: &State,
    secret: &VoterSecret,
    rng: &mut ChaCha8Rng,
) {
    let claim =
        *[Claim::Held, Claim::Denied, Claim::Denied].choose(rng).expect("there are choices");
    let statement = Statement {
        claims: state.get_listed_entries().iter().map(|_| claim).collect(),
        lagging_cores: (0..state.parameters().core_count()).map(|_| false).collect(),
        sealed_end: 0,
        has_deleted: true,
    };
    let has_listed_key = matches!(contribution.statement.common_signature, VoterSignature::Bls(_));
    contribution.statement = SignedStatement::new(statement, &state.hash(), secret, has_listed_key);
    contribution.lock = None;
    // An invented entry may have the report hash of a real one.
    let template = state.get_listed_entries().choose(rng).copied().unwrap_or_default();
    let anchor_slot = state.get_slot().saturating_sub(rng.random_range(0..20));
    let invented = [
        Entry { package_hash: rng.random(), ..template },
        Entry { anchor_slot, report_hash: rng.random(), ..template },
    ];
    contribution.entries = invented.into_iter().filter(|_| rng.random_ratio(1, 8)).collect();
}

/// Proposes a block without statements and entries, at the same time or in the future.
fn replace_block(proposal: &mut Proposal, state: &State, rng: &mut ChaCha8Rng) {
    let time_ms = proposal.block.header.time_ms + if rng.random() { FUTURE_MS } else { 0 };
    let draft =
        state.draft_block(time_ms, *state.get_running_range(time_ms).end(), Body::default());
    if let Ok((block, _)) = draft.and_then(|draft| draft.finish()) {
        (proposal.block, proposal.justification) = ((&block).into(), None);
    }
}
