//! The length of a file's parts, and the core and start time of each.

use std::{collections::VecDeque, num::NonZeroU32, time::Duration};

use coreguard_protocol::{
    CoreBudget, CoreIndex, Parameters, Public, Quota, Roster, SEGMENT_LEN, SLOT_COST,
};
use coreguard_runtime::RateLimiter;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::FileError;
use crate::{PackageBuilder, admission::list_quotas};

/// A bundle has less than this beside its part.
const MAX_PACKAGE_OVERHEAD_LEN: usize = 16 << 10;
/// A bound on the report and the transposed layout's padding, which both count once for each shard.
const MAX_SHARD_OVERHEAD_LEN: usize = 2 << 10;
/// The client probes the groups of each fallback core.
const MAX_FALLBACK_CORE_COUNT: usize = 3;

/// The cores of one upload. Each takes one part at a time, at the rate that it admits.
pub(super) struct CorePool {
    /// The length of every part but the last.
    pub part_len: usize,
    cores: Vec<CoreIndex>,
    /// The least recently used core is first.
    idle_cores: Mutex<VecDeque<PacedCore>>,
}

struct PacedCore {
    core: CoreIndex,
    /// The time that one part takes of the core's budget and of the builder's quota.
    interval: Duration,
    limiter: RateLimiter,
}

impl CorePool {
    /// Selects `cores`, or if that is empty, every core that authorizes `builder`.
    pub fn new(
        parameters: &Parameters,
        roster: &Roster,
        builder: Public,
        cores: &[CoreIndex],
    ) -> Result<Self, FileError> {
        let mut quotas = list_quotas(parameters, roster, builder);
        quotas.retain(|(core, _)| cores.is_empty() || cores.contains(core));
        let unauthorized = cores.iter().find(|core| quotas.iter().all(|(other, _)| other != *core));
        let budget = CoreBudget::new(parameters, roster);
        let limits = quotas.iter().map(|&(core, quota)| (get_max_part_len(budget, quota), core));
        let part_len = match limits.min().filter(|_| unauthorized.is_none()) {
            None => return Err(FileError::Unauthorized(unauthorized.copied())),
            Some((0, core)) => return Err(FileError::InsufficientBudget(core)),
            Some((part_len, _)) => part_len,
        };
        let slot_duration = parameters.slot_duration();
        let idle_cores = quotas.iter().map(|&(core, quota)| PacedCore {
            core,
            interval: slot_duration.mul_f64(get_slot_share(budget, quota, part_len)),
            // Guarantors allow a backlog of two slots, which leaves one for jitter.
            limiter: RateLimiter::new(slot_duration),
        });
        Ok(Self {
            part_len,
            cores: quotas.iter().map(|&(core, _)| core).collect(),
            idle_cores: Mutex::new(idle_cores.collect()),
        })
    }

    pub fn core_count(&self) -> usize {
        self.cores.len()
    }

    /// Waits until an idle core admits a part, and runs `submit` with it and its fallback cores.
    /// That also returns whether the rate was exceeded. At most [`Self::core_count`] calls may run at once.
    pub async fn run_on_core<T, F: Future<Output = (T, bool)>>(
        &self,
        submit: impl FnOnce(CoreIndex, Vec<CoreIndex>) -> F,
    ) -> T {
        let mut paced = self.idle_cores.lock().pop_front().expect("each call has a core");
        sleep_until(paced.limiter.reserve(Instant::now(), paced.interval)).await;
        let index = self.cores.partition_point(|&core| core < paced.core);
        let (lower, higher) = self.cores.split_at(index);
        let fallback_cores = higher[1..].iter().chain(lower).take(MAX_FALLBACK_CORE_COUNT);
        let fallback_cores = fallback_cores.copied().collect();
        let (output, is_rate_limited) = submit(paced.core, fallback_cores).await;
        // The guarantors also count an earlier upload and other builders. At the full rate, that
        // backlog would never shrink, and every later part would be refused too.
        if is_rate_limited {
            paced.limiter.reserve(Instant::now(), paced.interval);
        }
        self.idle_cores.lock().push_back(paced);
        output
    }
}

/// A part counts twice: in the bundle, and as exports.
fn get_data_len(part_len: usize) -> usize {
    2 * part_len + MAX_PACKAGE_OVERHEAD_LEN
}

fn get_max_part_len(budget: CoreBudget, quota: Quota) -> usize {
    let max_data_len = (budget.bytes_per_slot as usize)
        .saturating_sub(budget.get_charged_len(0, MAX_SHARD_OVERHEAD_LEN))
        .min(quota.bytes_per_slot.map_or(usize::MAX, |len| len.get() as usize));
    let part_len = max_data_len.saturating_sub(MAX_PACKAGE_OVERHEAD_LEN) / 2;
    (part_len - part_len % SEGMENT_LEN).min(PackageBuilder::max_file_len())
}

/// Returns the fraction of a slot that a part uses of the lowest limit.
fn get_slot_share(budget: CoreBudget, quota: Quota, part_len: usize) -> f64 {
    let data_len = get_data_len(part_len);
    let cost = budget.get_cost(budget.get_charged_len(data_len, MAX_SHARD_OVERHEAD_LEN));
    let get_share = |amount: usize, limit: Option<NonZeroU32>| {
        limit.map_or(0.0, |limit| amount as f64 / f64::from(limit.get()))
    };
    (cost as f64 / SLOT_COST as f64)
        .max(get_share(1, quota.packages_per_slot))
        .max(get_share(data_len, quota.bytes_per_slot))
}
