//! Whether a quorum of validators answers.

use std::time::Duration;

use coreguard_client::Client;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use crate::Failure;

/// A check sends a request to every validator, so its result is reused for this long.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub struct Readiness {
    client: Client,
    last_check: Mutex<Option<(Instant, Result<(), Failure>)>>,
}

impl Readiness {
    pub fn new(client: Client) -> Self {
        Self { client, last_check: Mutex::default() }
    }

    pub async fn check_quorum(&self) -> Result<(), Failure> {
        let mut last_check = self.last_check.lock().await;
        if let Some((time, result)) = &*last_check
            && time.elapsed() < CHECK_INTERVAL
        {
            return result.clone();
        }
        let result = self.client.check_quorum().await.map_err(Failure::from_outage);
        *last_check = Some((Instant::now(), result.clone()));
        result
    }

    /// Returns once a check fails, so that a batcher can fail over before the put's timeout.
    pub async fn wait_for_outage(&self) -> Failure {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Err(failure) = self.check_quorum().await {
                return failure;
            }
        }
    }
}
