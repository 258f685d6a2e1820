//! A running authority whose clock is set back.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    fs,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use coreguard_client::{
    Client, ClientConfig,
    authority::{Authority, DesiredState, Planner},
};
use coreguard_protocol::{ChainView, Schedule, development};
use coreguard_runtime::{Clock, TokioClock};
use coreguard_simulation::{ClusterConfig, HostIndex};
use tempfile::TempDir;

use crate::support::*;

const AUTHORITY_HOST: HostIndex = 1_900;

struct LaggingClock {
    true_clock: TokioClock,
    lag_secs: AtomicU64,
}

impl Clock for LaggingClock {
    fn now(&self) -> Duration {
        self.true_clock.now() - Duration::from_secs(self.lag_secs.load(Ordering::Relaxed))
    }
}

#[test]
fn authority_signs_after_its_clock_is_set_back_to_validators_that_have_all_stopped() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let parameters = cluster.parameters().clone();
        let successors = Vec::from_iter((0..6).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(4, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors.clone()).await;
        cluster.wait_for_slot(parameters.get_epoch_start(10)).await;

        let directory = TempDir::new().unwrap();
        let state_path = directory.path().join("desired-state.toml");
        let validators = cluster.schedule.get_last_record().roster.validators.clone();
        let state = DesiredState::from_toml("validators = []").unwrap();
        fs::write(&state_path, DesiredState { validators, ..state }.to_toml()).unwrap();
        let true_clock = TokioClock::new(parameters.get_slot_start(cluster.get_slot()));
        let clock = Arc::new(LaggingClock { true_clock, lag_secs: AtomicU64::new(0) });
        let schedule = Arc::new(Schedule::new(cluster.schedule.network().clone()));
        let client = Client::new(ClientConfig {
            clock: clock.clone(),
            seed: development::get_seed(cluster.get_slot()),
            ..ClientConfig::new(schedule, cluster.network.bind(AUTHORITY_HOST, cluster.link))
        });
        let horizon_epochs = NonZeroU32::new(2).unwrap();
        let planner = Planner { seed: development::get_authority_seed(), horizon_epochs };
        let mut authority =
            Authority::open(client.unwrap(), planner, directory.path().join("records")).unwrap();
        let status = authority.watch_status();

        let set_clock_back = async {
            cluster.wait_slots(parameters.epoch_slots).await;
            assert!(status.borrow().published_end_epoch > Some(12));
            cluster.kill(0..6);
            clock.lag_secs.store(3_600, Ordering::Relaxed);
            cluster.wait_slots(5 * parameters.epoch_slots).await;
            let sync = cluster.get_host(successors[0]).get_status().unwrap().sync;
            let epoch_index = parameters.get_epoch_index(cluster.get_slot());
            assert!(sync.schedule_end_epoch > epoch_index, "the schedule has ended");
            assert_eq!(status.borrow().publication_error, None);
        };
        tokio::select! {
            biased;
            result = authority.run(&state_path) => panic!("the authority ended: {result:?}"),
            () = set_clock_back => {}
        }
    });
}
