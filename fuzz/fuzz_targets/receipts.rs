//! A receipt that verifies is for the genuine report and has a quorum of genuine assurances.
#![no_main]

use coreguard_coding::hash_many;
use coreguard_fuzz::{FIXTURE, define_target};
use coreguard_protocol::{ChainView, Hash, Receipt};

/// The input lacks the checksum, which a fuzzer cannot guess.
fn check(data: &[u8]) -> Option<()> {
    _ = Receipt::from_bytes(data);
    let file = [data, &hash_many(&[data])[0]].concat();
    let receipt = Receipt::from_bytes(&file).ok()?;
    assert_eq!(receipt.to_bytes(), file);
    let verified = receipt.verify(FIXTURE.schedule.network()).ok()?;
    assert_eq!(*verified.guarantee().report(), FIXTURE.package.report);
    assert_eq!(verified.certificate().assurances, FIXTURE.receipt.certificate().assurances);
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    let file = FIXTURE.receipt.to_receipt().to_bytes();
    vec![file[..file.len() - size_of::<Hash>()].to_vec()]
}

define_target!(check, build_seeds);
