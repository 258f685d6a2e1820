//! Lotteries of development networks.

use std::{net::SocketAddr, time::Duration};

use coreguard_protocol::{
    EpochIndex, Parameters, Schedule, ValIndex, development, messages::TicketEnvelope,
};
use coreguard_tickets::{Lottery, RingProver};
use jam_std_common::bandersnatch::Secret;

pub const GENESIS_TIME: Duration = Duration::from_secs(1_000);

pub fn build_lottery(validator_count: ValIndex, epoch: EpochIndex) -> Lottery {
    build_lottery_with(Parameters::new(validator_count, GENESIS_TIME), epoch)
}

pub fn build_lottery_with(parameters: Parameters, epoch: EpochIndex) -> Lottery {
    let addresses =
        (0..parameters.validator_count).map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let authorizers = vec![Vec::new(); parameters.core_count().into()];
    let roster = development::build_roster(addresses, authorizers, Vec::new());
    let network = development::build_network(parameters, roster, 4).expect("the roster is valid");
    Lottery::new(&Schedule::new(network), epoch).expect("the first record covers the epoch")
}

pub fn get_secret(member: u32) -> Secret {
    development::get_seed(member).derive_keyset().bandersnatch
}

pub fn prove_ticket(lottery: &Lottery, member: u32, attempt: u8) -> TicketEnvelope {
    let prover = RingProver::new(&lottery.get_ring());
    prover.prove(member as usize, &get_secret(member), lottery.entropy(), attempt)
}
