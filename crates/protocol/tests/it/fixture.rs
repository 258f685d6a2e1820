//! A 12-validator network whose keys the tests hold.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use coreguard_protocol::{
    Assurance, Certificate, ChainView, Parameters, RecordList, ReportGuarantee, Schedule,
    ScheduleRecord, SigningKey, Slot, ValIndex, ValSignature, Validator, VerifiedGuarantee,
    WorkReport,
    development::{build_network, build_roster, get_authority_seed, get_seed},
    get_guarantee_message,
};
use jam_std_common::WorkPackageSpec;
use jam_types::{RefineContext, RefineLoad, WorkDigest};

pub const VALIDATOR_COUNT: ValIndex = 12;
pub const EPOCH_SLOTS: Slot = 20;

pub fn get_address(index: u16) -> SocketAddr {
    ([127, 0, 0, 1], 1_000 + index).into()
}

pub fn get_key(id: impl Into<u32>) -> SigningKey {
    get_seed(id.into()).derive_signing_key()
}

pub fn get_authority() -> SigningKey {
    get_authority_seed().derive_signing_key()
}

/// Returns a schedule that covers epoch 0.
pub fn build_schedule() -> Schedule {
    let parameters = Parameters {
        epoch_slots: EPOCH_SLOTS,
        rotation_slots: 4,
        retention_slots: 100,
        ..Parameters::new(VALIDATOR_COUNT, Duration::ZERO)
    };
    let roster =
        build_roster((0..VALIDATOR_COUNT).map(get_address), vec![Vec::new(); 4], Vec::new());
    Schedule::new(build_network(parameters, roster, 1).unwrap())
}

/// Returns the record of the next epoch, in which each of `replaced` has key `100 + index`.
pub fn build_next_record(schedule: &Schedule, replaced: &[ValIndex]) -> ScheduleRecord {
    let mut record = ScheduleRecord {
        first_epoch: schedule.end_epoch(),
        next_authority: None,
        ..schedule.get_last_record()
    };
    for &index in replaced {
        Arc::make_mut(&mut record.roster).validators[usize::from(index)] =
            Validator::new(&get_seed(100 + u32::from(index)), get_address(index));
    }
    record
}

pub fn sign_record(
    schedule: &Schedule,
    record: ScheduleRecord,
    authority: &SigningKey,
) -> RecordList {
    RecordList(vec![record.sign(&schedule.network().id(), authority)])
}

pub fn build_report(schedule: &Schedule, anchor_slot: Slot) -> WorkReport {
    let digest = WorkDigest {
        service: 0,
        code_hash: Default::default(),
        payload_hash: Default::default(),
        accumulate_gas: 0,
        result: Ok(Default::default()),
        refine_load: RefineLoad { exports: 1, ..Default::default() },
    };
    WorkReport {
        package_spec: WorkPackageSpec {
            hash: [1; 32].into(),
            len: 100,
            erasure_root: [2; 32].into(),
            erasure_shards: VALIDATOR_COUNT,
            exports_root: [3; 32].into(),
            exports_count: 1,
        },
        context: RefineContext {
            anchor: schedule.network().id().into(),
            anchor_slot,
            ..RefineContext::largest()
        },
        core_index: 1,
        authorizer_hash: Default::default(),
        auth_gas_used: 0,
        auth_output: Default::default(),
        sr_lookup: Default::default(),
        results: vec![digest].try_into().unwrap(),
    }
}

pub fn sign_report(report: WorkReport, slot: Slot, signers: &[ValIndex]) -> ReportGuarantee {
    let message = get_guarantee_message(report.hash());
    let signatures: Vec<_> = signers
        .iter()
        .map(|&val_index| ValSignature { val_index, signature: get_key(val_index).sign(&message) })
        .collect();
    ReportGuarantee { report, slot, signatures: signatures.try_into().unwrap() }
}

pub fn build_guarantee(schedule: &Schedule, slot: Slot) -> VerifiedGuarantee {
    let group = schedule.get_epoch_at(slot).unwrap().get_guarantors(1, slot).unwrap();
    VerifiedGuarantee::verify(
        schedule,
        sign_report(build_report(schedule, slot), slot, &group[..2]),
    )
    .unwrap()
}

/// Returns a certificate of exactly a quorum, signed with the original keys.
pub fn build_certificate(schedule: &Schedule, guarantee: &VerifiedGuarantee) -> Certificate {
    let assurances = (0..schedule.parameters().quorum() as ValIndex)
        .map(|index| Assurance::sign(schedule.network(), guarantee, index, &get_key(index)));
    Certificate { epoch: guarantee.slot() / EPOCH_SLOTS, assurances: assurances.collect() }
}
