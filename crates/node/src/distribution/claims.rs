//! Moves shards from their owner to a guarantor that is much nearer to their assurer, or that has much
//! more CPU time (CE 239). See `journal/shard-claims.md`.
//!
//! An owner leaves a shard only to a guarantor that has announced its claim. So the group needs no
//! agreement: a lost or late message costs one package duplicates, or a takeover.

use std::{collections::BTreeMap, time::Duration};

use coreguard_network::{CallSet, Endpoint, IncomingCall, PeerId, TrafficClass, get_transfer_time};
use coreguard_protocol::{
    ChainView, Epoch, Group, ValIndex, codec,
    messages::{ShardClaims, kind},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    Distributor, Rows, ScatterTask,
    plan::{MAX_SCATTER_MBIT, MAX_SMALL_THIRD_TIME},
    targets::{Duty, Target, list_targets},
};
use crate::chain::Chain;

/// A smaller gain in round-trip time is not worth uneven shares.
const MIN_CLAIM_GAIN: Duration = Duration::from_millis(40);
/// A scatter waits for its guarantor's executor about this many times.
const QUEUEING_DELAY_FACTOR: u32 = 4;
/// An owner keeps the validators whose index is a multiple of this. Their replies set its timeouts.
const UNCLAIMABLE_INTERVAL: ValIndex = 16;
/// It covers the time between two packages of a core that has one in each slot.
const LIFETIME_SLOTS: u32 = 2;
/// The round trip to a validator that is not connected.
const NO_CONNECTION: u8 = u8::MAX;

/// By guarantor.
type Announcements = BTreeMap<ValIndex, ShardClaims>;

/// The latest claims of each co-guarantor, and of this validator.
pub struct ClaimTable {
    /// By sender, with the time at which they expire.
    entries: Mutex<BTreeMap<ValIndex, (Instant, ShardClaims)>>,
    notifications: CallSet,
}

impl ClaimTable {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self {
            entries: Mutex::default(),
            notifications: endpoint.create_call_set(kind::CLAIM_SHARDS),
        }
    }

    /// Keeps the claims in a call of CE 239, if they are well-formed and name both peers as guarantors.
    pub fn handle_call(&self, chain: &Chain, call: &IncomingCall) -> Option<()> {
        let [message] = call.split_messages()?;
        let claims: ShardClaims = codec::decode(&message).ok()?;
        let epoch = chain.get_epoch_at(chain.get_current_slot())?;
        let members = [epoch.find_validator(&call.peer.0)?, epoch.find_validator(&chain.own_key)?];
        let validator_count = usize::from(chain.parameters().validator_count);
        let is_valid = members.iter().all(|member| claims.group.contains(member))
            && claims.round_trips.len() == validator_count
            && claims.validators.len() <= validator_count;
        is_valid.then(|| self.insert_claims(chain, members[0], claims))
    }

    fn insert_claims(&self, chain: &Chain, sender: ValIndex, claims: ShardClaims) {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        entries.retain(|_, (expiry, _)| now < *expiry);
        entries.insert(sender, (now + chain.timing.slot * LIFETIME_SLOTS, claims));
    }
}

impl Distributor {
    /// Chooses this guarantor's claims, and announces them to `group`.
    pub fn announce_claims(&self, group: Group, own_index: ValIndex) {
        let (chain, table) = (&self.chain, &self.claim_table);
        let Some(epoch) = chain.get_epoch_at(chain.get_current_slot()) else { return };
        let members = self.list_reachable_members(group);
        let mut announcements = self.list_announcements(group, &members);
        let mut own = self.measure_delays(&epoch, group, own_index);
        let previous = announcements.insert(own_index, own.clone());
        // In an overload every guarantor looks slow, and claims would change with each package.
        if self.load.replies.get_delay().is_zero() {
            let targets = list_targets(chain.parameters(), 0, group, own_index, None);
            own.validators = select_claims(&targets, &members, &announcements, own_index);
        }
        // Healthy guarantors in a network of one region send nothing.
        if previous.iter().chain([&own]).any(can_move_shards) {
            let messages = [codec::encode(&own)];
            for &member in members.iter().filter(|&&member| member != own_index) {
                let peer = PeerId(epoch.get_validator(member).ed25519);
                table.notifications.notify(&peer, TrafficClass::Critical, &messages);
            }
        }
        table.insert_claims(chain, own_index, own);
    }

    /// Lists the targets of `task` in ascending order of this guarantor's duty. Rows cannot be claimed.
    pub(super) fn list_targets<G>(
        &self,
        task: &ScatterTask<'_, G>,
        rows: Option<Rows>,
    ) -> Vec<Target> {
        let (ScatterTask { header, group, own_index, .. }, parameters) =
            (task, self.chain.parameters());
        let mut targets = list_targets(parameters, header.core, *group, *own_index, rows);
        if rows.is_none()
            && let Some(part_lens) = header.get_part_lens(parameters)
        {
            let announcements =
                self.list_announcements(*group, &self.list_reachable_members(*group));
            reassign_targets(&mut targets, &announcements, part_lens.iter().sum(), *own_index);
        }
        targets
    }

    fn list_reachable_members(&self, group: Group) -> Vec<ValIndex> {
        let epoch = self.chain.get_epoch_at(self.chain.get_current_slot());
        let is_reachable = |&member: &ValIndex| {
            let peer = epoch.as_ref().map(|epoch| PeerId(epoch.get_validator(member).ed25519));
            peer.is_some_and(|peer| !self.endpoint.get_peer_state(&peer).is_unreachable)
        };
        group.into_iter().filter(is_reachable).collect()
    }

    /// Returns the claims that `members` have made for `group`, and that have not expired.
    fn list_announcements(&self, group: Group, members: &[ValIndex]) -> Announcements {
        let (entries, now) = (self.claim_table.entries.lock(), Instant::now());
        let find_claims = |member: &ValIndex| {
            let (expiry, claims) = entries.get(member)?;
            (now < *expiry && claims.group == group).then(|| (*member, claims.clone()))
        };
        members.iter().filter_map(find_claims).collect()
    }

    /// Returns this guarantor's announcement, without any claim.
    fn measure_delays(&self, epoch: &Epoch, group: Group, own_index: ValIndex) -> ShardClaims {
        let validators = &epoch.roster().validators;
        let ids = Vec::from_iter(validators.iter().map(|validator| PeerId(validator.ed25519)));
        let round_trips = self.endpoint.list_min_round_trips(&ids).into_iter();
        let mut round_trips =
            Vec::from_iter(round_trips.map(|time| time.map_or(NO_CONNECTION, to_units)));
        round_trips[usize::from(own_index)] = 0;
        let rate_mbit = self.link_mbit.min(self.endpoint.get_send_rate_mbit());
        let time_per_shard_byte =
            get_transfer_time(validators.len() / 3, rate_mbit.min(MAX_SCATTER_MBIT));
        ShardClaims {
            group,
            round_trips,
            queueing_delay: to_units(self.load.get_long_term_delay()),
            max_shard_len: MAX_SMALL_THIRD_TIME.div_duration_f64(time_per_shard_byte) as u32,
            validators: Vec::new(),
        }
    }
}

/// Returns the validators that `own_index` claims. Each goes to the first of the reachable `members`,
/// in the order of their duty, whose delay is within `MIN_CLAIM_GAIN` of the least.
fn select_claims(
    targets: &[Target],
    members: &[ValIndex],
    announcements: &Announcements,
    own_index: ValIndex,
) -> Vec<ValIndex> {
    let is_claimed = |target: &&Target| {
        let get_rank = |member| match target.duty {
            _ if member == target.owner => Duty::Own,
            duty if member == own_index => duty,
            Duty::FirstBackup => Duty::SecondBackup,
            _ => Duty::FirstBackup,
        };
        let Some(&pusher) = members.iter().min_by_key(|&&member| get_rank(member)) else {
            return false;
        };
        let delays = (announcements.iter())
            .map(|(&member, claims)| (member, get_delay(claims, target.validators.start)));
        let min_delay = delays.clone().map(|(_, delay)| delay).min().unwrap_or_default();
        let candidates = delays.filter(|&(_, delay)| delay < min_delay + MIN_CLAIM_GAIN);
        pusher != own_index
            && announcements.contains_key(&pusher)
            && candidates.map(|(member, _)| member).min_by_key(|&member| get_rank(member))
                == Some(own_index)
    };
    // Only a sender notices that a validator is down, so the others would claim it in turn.
    let is_connected = |target: &&Target| {
        let index = usize::from(target.validators.start);
        announcements.values().all(|claims| claims.round_trips[index] != NO_CONNECTION)
    };
    let claimable = targets.iter().filter(|target| is_claimable(target));
    let claimed = claimable.filter(is_connected).filter(is_claimed);
    claimed.map(|target| target.validators.start).collect()
}

/// Applies the claims that hold for shards of `shard_len` bytes to `targets`, which are single validators.
fn reassign_targets(
    targets: &mut [Target],
    announcements: &Announcements,
    shard_len: usize,
    own_index: ValIndex,
) {
    let Some(own) = announcements.get(&own_index) else { return };
    // The own claims come last, and replace any other.
    let claimers = BTreeMap::from_iter(
        (announcements.iter().chain([(&own_index, own)]))
            .filter(|(_, claims)| shard_len <= claims.max_shard_len as usize)
            .flat_map(|(&claimer, claims)| {
                claims.validators.iter().map(move |&index| (index, claimer))
            }),
    );
    if claimers.is_empty() {
        return;
    }
    for target in targets.iter_mut() {
        let validator = target.validators.start;
        if let Some(&claimer) = claimers.get(&validator).filter(|_| is_claimable(target))
            && claimer != target.owner
        {
            target.is_ceded = target.owner == own_index;
            target.duty = match claimer == own_index {
                true => Duty::Own,
                false if target.is_ceded => Duty::FirstBackup,
                false => Duty::SecondBackup,
            };
            target.owner = claimer;
        }
        let round_trips =
            [target.owner, validator].map(|index| own.round_trips[usize::from(index)]);
        let known = round_trips.into_iter().filter(|&units| units != NO_CONNECTION);
        target.min_reply_time = to_duration(known.max().unwrap_or(0));
    }
    targets.sort_by_key(|target| target.duty);
}

/// Returns whether `claims` takes any shard, or lets a co-guarantor take one.
fn can_move_shards(claims: &ShardClaims) -> bool {
    let is_slow = |(validator, &units)| {
        units != NO_CONNECTION && get_delay(claims, validator) >= MIN_CLAIM_GAIN
    };
    !claims.validators.is_empty() || (0..).zip(&claims.round_trips).any(is_slow)
}

fn is_claimable(target: &Target) -> bool {
    let validator = target.validators.start;
    validator != target.owner && !validator.is_multiple_of(UNCLAIMABLE_INTERVAL)
}

/// Returns the time that the sender of `claims` needs for an assurance of `validator`.
fn get_delay(claims: &ShardClaims, validator: ValIndex) -> Duration {
    to_duration(claims.round_trips[usize::from(validator)])
        + to_duration(claims.queueing_delay) * QUEUEING_DELAY_FACTOR
}

fn to_units(duration: Duration) -> u8 {
    (duration.div_duration_f64(ShardClaims::TIME_UNIT) as u8).min(NO_CONNECTION - 1)
}

fn to_duration(units: u8) -> Duration {
    ShardClaims::TIME_UNIT * units.into()
}
