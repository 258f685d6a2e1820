//! Chooses between a package's two remote sources: its guarantors' caches and its shards.

use std::{pin::pin, time::Duration};

use coreguard_protocol::VerifiedGuarantee;
use futures::future::{Either, select};
use tokio::time::Instant;

use crate::{Error, Recovery, peers::Holder};

/// Guarantors that deliver slower than the link rate divided by this are raced with shards.
pub(crate) const MAX_GUARANTOR_SLOWDOWN: u32 = 3;
/// It lets a second guarantor answer in place of a silent one.
const MIN_FALLBACK_DELAY: Duration = Duration::from_millis(60);
/// Hundreds of shards cost so many requests that one scheduling delay must not start them.
const FALLBACK_DELAY_PER_SHARD: Duration = Duration::from_micros(400);
/// A request and its reply pass several threads on both sides, and often wait behind a commit.
const QUEUEING_DELAYS_PER_REPLY: u32 = 20;
/// From this length per shard on, the bytes outweigh the handshakes with R validators.
const MIN_PREFERRED_SHARD_LEN: usize = 16 << 10;
/// How long preferred shards may deliver nothing before the guarantors are asked too.
const MAX_SHARD_IDLE_TIME: Duration = Duration::from_secs(2);

impl Recovery {
    /// Returns how long the ranked `guarantors` may deliver nothing before shards are fetched too.
    pub(crate) fn get_fallback_delay(&self, guarantors: &[Holder]) -> Duration {
        let wait = match guarantors.first() {
            Some(nearest) if nearest.is_connected => {
                MIN_FALLBACK_DELAY + nearest.round_trip.mul_f64(3.5)
            }
            // Its `round_trip` includes the handshake. A dial that has begun would have ended by now.
            Some(nearest) => 2 * nearest.round_trip,
            None => Duration::ZERO,
        };
        wait + FALLBACK_DELAY_PER_SHARD * self.parameters().recovery_threshold() as u32
            + 2 * self.get_load_allowance()
    }

    /// Returns how much later a reply is expected because CPU time is short. Hedging against that
    /// would only add requests.
    pub(crate) fn get_load_allowance(&self) -> Duration {
        let local = self.inner.local.as_ref();
        local.map_or(Duration::ZERO, |local| local.get_queueing_delay() * QUEUEING_DELAYS_PER_REPLY)
    }

    /// Returns `data_len` bytes from whichever source has them first. The second starts once the
    /// first has failed or is late, which for the guarantors is when `guarantors_late` ends.
    ///
    /// A client's large read starts with the shards. They are as many bytes as a guarantor's copy,
    /// but come from R validators, so a low total rate is the link's and needs no second source.
    pub(crate) async fn race_sources<T>(
        &self,
        data_len: usize,
        from_guarantors: impl Future<Output = Option<T>>,
        guarantors_late: impl Future<Output = ()>,
        from_shards: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let is_large = data_len / self.parameters().recovery_threshold() >= MIN_PREFERRED_SHARD_LEN;
        let (from_guarantors, from_shards) = (pin!(from_guarantors), pin!(from_shards));
        match self.downlink.as_ref().filter(|_| is_large) {
            None => race_with_fallback(from_guarantors, guarantors_late, from_shards).await,
            Some(downlink) => {
                match select(from_shards, pin!(downlink.wait_until_idle(MAX_SHARD_IDLE_TIME))).await
                {
                    Either::Left((Ok(value), _)) => Ok(value),
                    Either::Left((Err(error), _)) => from_guarantors.await.ok_or(error),
                    Either::Right(((), from_shards)) => race(from_guarantors, from_shards).await,
                }
            }
        }
    }

    /// Returns the error of a fetch that got `actual` of the R shards of `guarantee`.
    pub(crate) fn describe_shortage(&self, guarantee: &VerifiedGuarantee, actual: usize) -> Error {
        let (package, required) =
            (guarantee.package_hash(), self.parameters().recovery_threshold());
        let busy_count = self.inner.state.lock().history.count_busy(Instant::now());
        if actual + busy_count >= required {
            return Error::Busy { package, busy_count };
        }
        self.check_retention(guarantee).err().unwrap_or(Error::Unavailable {
            package,
            actual,
            required,
        })
    }
}

/// Returns the result of `primary` if it has one. Starts `fallback` when `primary` has failed or
/// `soft_timeout` ends, and then returns the first success, or else the fallback's error.
pub async fn race_with_fallback<T, E>(
    primary: impl Future<Output = Option<T>>,
    soft_timeout: impl Future<Output = ()>,
    fallback: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    match select(pin!(primary), pin!(soft_timeout)).await {
        Either::Left((Some(value), _)) => Ok(value),
        Either::Left((None, _)) => fallback.await,
        Either::Right(((), primary)) => race(primary, pin!(fallback)).await,
    }
}

async fn race<T, E>(
    optional: impl Future<Output = Option<T>> + Unpin,
    fallible: impl Future<Output = Result<T, E>> + Unpin,
) -> Result<T, E> {
    match select(optional, fallible).await {
        Either::Left((Some(value), _)) | Either::Right((Ok(value), _)) => Ok(value),
        Either::Left((None, fallible)) => fallible.await,
        Either::Right((Err(error), optional)) => optional.await.ok_or(error),
    }
}
