//! The end of a fetch, which all its steps share.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A step that receives data postpones the deadline, so that the next step does not find it passed.
#[derive(Clone)]
pub(crate) struct Deadline(Arc<Mutex<Instant>>);

impl Deadline {
    pub fn get(&self) -> Instant {
        *self.0.lock()
    }

    pub fn postpone(&self, time: Instant) {
        let mut deadline = self.0.lock();
        *deadline = time.max(*deadline);
    }
}

impl From<Instant> for Deadline {
    fn from(time: Instant) -> Self {
        Self(Arc::new(Mutex::new(time)))
    }
}
