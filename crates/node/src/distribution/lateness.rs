//! Whether the co-guarantors are too slow to be left their shards. See `journal/slow-cosigner.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A healthy co-guarantor signs at most one round trip and this much later than this guarantor. Uploads
/// and refine vary by less, and only a longer wait predicts a slow scatter.
const SIGNATURE_MARGIN: Duration = Duration::from_millis(200);
/// A machine that is short of CPU time still signs a light package on time, so one late signature
/// counts for this long.
const LATENESS_LIFETIME: Duration = Duration::from_secs(3);

/// When the second signature of a package was last late.
#[derive(Default)]
pub struct CosignerLateness(Mutex<Option<Instant>>);

impl CosignerLateness {
    /// Records that the second signature took `wait`, from a signer at `round_trip_time`. Returns
    /// whether it or a recent one was late.
    pub fn record_wait(&self, wait: Duration, round_trip_time: Duration) -> bool {
        let mut late_instant = self.0.lock();
        if wait > round_trip_time + SIGNATURE_MARGIN {
            *late_instant = Some(Instant::now());
        }
        late_instant.is_some_and(|instant| instant.elapsed() < LATENESS_LIFETIME)
    }
}
