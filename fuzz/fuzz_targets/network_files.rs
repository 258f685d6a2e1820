//! A `network.json` that parses is safe to compute with, and survives a round trip. So does a key.
#![no_main]

use coreguard_fuzz::{FIXTURE, define_target};
use coreguard_protocol::{ChainView, Network, Schedule, Seed, Slot};

fn check(data: &[u8]) -> Option<()> {
    let text = str::from_utf8(data).ok()?;
    if let Ok(seed) = text.parse::<Seed>() {
        assert_eq!(seed.to_key_file().parse::<Seed>().unwrap(), seed);
    }
    let network = Network::from_json(text).ok()?;
    assert_eq!(Network::from_json(&network.to_json()).unwrap().id(), network.id());
    let schedule = Schedule::new(network);
    let parameters = schedule.parameters();
    for slot in [0, 1_000, Slot::MAX - 1] {
        assert_eq!(parameters.get_slot(parameters.get_slot_start(slot)), slot);
        assert!(parameters.get_rotation(slot).contains(&slot));
        assert!(parameters.get_oldest_retained_anchor(slot) <= slot);
        if let Some(epoch) = schedule.get_epoch_at(slot) {
            assert!(epoch.get_guarantors(0, slot).is_some());
        }
    }
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    vec![FIXTURE.schedule.network().to_json().into(), Seed::from([7; 32]).to_key_file().into()]
}

define_target!(check, build_seeds);
