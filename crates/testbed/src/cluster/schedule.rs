//! The run's network and schedule records, and their delivery to the validators.

use std::{collections::BTreeMap, fmt::Display, net::SocketAddr, sync::Arc};

use coreguard_network::{Endpoint, EndpointConfig, Role, TrafficClass, bind_socket};
use coreguard_protocol::{
    ChainView, DEFAULT_PACKAGES_PER_SLOT, EpochIndex, Network, PeerDetails, RecordList, Schedule,
    ScheduleRecord, Seed, Validator, codec,
    development::{build_roster, get_authority_seed, select_block_ms},
    messages::{MAX_LISTED_RECORDS, MAX_SMALL_MESSAGE_LEN, kind},
};
use coreguard_refine::{Program, get_pvm_code_hash};

use super::NodeSpec;
use crate::{
    NotRunnable,
    faults::FaultPlan,
    scenario::{Rollup, Scenario},
    timebase::Timebase,
};

/// Epochs covered after the run, as a real authority keeps records signed ahead.
const HORIZON_EPOCHS: u32 = 24;

fn describe_error(error: impl Display) -> NotRunnable {
    NotRunnable(format!("the scenario's network is invalid: {error}"))
}

/// Returns a schedule in which `nodes` hold their indices throughout. Its guarantor assignment is
/// final, because entropy depends on the record's seed only.
pub(super) fn build_base_schedule(
    scenario: &Scenario,
    timebase: Timebase,
    nodes: &[NodeSpec],
    rollups: &[Rollup],
    host_count: usize,
) -> Result<Schedule, NotRunnable> {
    let genesis_time = timebase.get_time(-f64::from(timebase.first_slot));
    if genesis_time == 0 {
        return Err(describe_error("its first epoch would start before the Unix epoch"));
    }
    let parameters = scenario.get_parameters(genesis_time / 1_000);
    let mut authorizers = vec![Vec::new(); parameters.core_count().into()];
    for authorizer in rollups.iter().flat_map(Rollup::list_authorizers) {
        authorizers[usize::from(authorizer.core)].push(authorizer.hash());
    }
    let addresses = nodes.iter().map(|node| node.address);
    let code_hashes = Program::ALL.map(Program::code_hash).into_iter().chain([get_pvm_code_hash()]);
    let mut roster = build_roster(addresses, authorizers, code_hashes.collect());
    let default_block_ms = select_block_ms(&parameters, nodes.len().div_ceil(host_count));
    roster.set_block_ms(scenario.cluster.block_ms.unwrap_or(default_block_ms));
    roster.set_packages_per_slot(
        scenario.cluster.packages_per_slot.unwrap_or(DEFAULT_PACKAGES_PER_SLOT),
    );
    roster.set_bytes_per_slot(scenario.cluster.bytes_per_slot);
    let last_slot = timebase.get_network_slot(timebase.get_time(scenario.slots));
    let record = ScheduleRecord {
        first_epoch: 0,
        epoch_count: parameters.get_epoch_index(last_slot) + HORIZON_EPOCHS,
        seed: scenario.derive_seed("entropy"),
        next_authority: None,
        roster: Arc::new(roster),
    };
    let authority = get_authority_seed().derive_signing_key().public();
    Network::new(parameters, authority, record).map(Schedule::new).map_err(describe_error)
}

/// Splits the one record of `base_schedule` at each epoch in which `plan` replaces validators.
pub(super) fn add_replacements(
    base_schedule: &Schedule,
    timebase: Timebase,
    plan: &FaultPlan,
    nodes: &[NodeSpec],
) -> Result<Schedule, NotRunnable> {
    let (network, parameters) = (base_schedule.network(), base_schedule.parameters());
    let mut successors_by_epoch = BTreeMap::<EpochIndex, Vec<&NodeSpec>>::new();
    for (injection, node) in
        plan.list_replacements().zip(&nodes[parameters.validator_count.into()..])
    {
        let slot = timebase.get_network_slot(timebase.get_time(injection.slots.start));
        successors_by_epoch.entry(parameters.get_epoch_index(slot)).or_default().push(node);
    }
    let (mut records, mut record) = (Vec::new(), network.first_record().clone());
    for (epoch, successors) in successors_by_epoch {
        records.push(ScheduleRecord { epoch_count: epoch - record.first_epoch, ..record.clone() });
        record.first_epoch = epoch;
        for node in successors {
            Arc::make_mut(&mut record.roster).validators[usize::from(node.index)] =
                Validator::new(&node.seed, node.address);
        }
    }
    records.push(record);

    let network = Network::new(parameters.clone(), network.authority(), records.remove(0));
    let schedule = Schedule::new(network.map_err(describe_error)?);
    let (network_id, key) = (schedule.network().id(), get_authority_seed().derive_signing_key());
    let records = records.into_iter().map(|record| record.sign(&network_id, &key));
    schedule.extend(RecordList(records.collect())).map_err(describe_error)?;
    Ok(schedule)
}

/// Offers the signed records of `schedule`, if any, to `validators`, until a block has made them final.
pub(super) async fn offer_records(
    schedule: &Schedule,
    local_address: SocketAddr,
    validators: &[PeerDetails],
) -> anyhow::Result<()> {
    let first_end_epoch = schedule.network().first_record().epochs().end;
    if first_end_epoch == schedule.end_epoch() {
        return Ok(());
    }
    let secret_key = Seed::generate().derive_signing_key().to_secret_bytes();
    let config = EndpointConfig::new(secret_key, schedule.network().id(), Role::Builder);
    let endpoint = Endpoint::new(config, bind_socket(SocketAddr::new(local_address.ip(), 0))?)?;
    let offer = async |validator| {
        let mut end_epoch = first_end_epoch;
        while end_epoch < schedule.end_epoch() {
            let mut stream =
                endpoint.open(validator, kind::OFFER_SCHEDULE, TrafficClass::Reads).await?;
            stream
                .send(codec::encode(&schedule.get_records(end_epoch, MAX_LISTED_RECORDS)))
                .await?;
            stream.finish();
            end_epoch = codec::decode(&stream.receive(MAX_SMALL_MESSAGE_LEN).await?)?;
        }
        anyhow::Ok(())
    };
    futures::future::try_join_all(validators.iter().map(offer)).await?;
    endpoint.close().await;
    Ok(())
}
