//! Verification of guarantees, certificates and receipts.

use coreguard_protocol::{
    Assurance, Certificate, CertificateError, ChainView, GuaranteeError, Receipt, ReceiptError,
    Schedule, ScheduleRecord, VerifiedGuarantee, VerifiedReceipt, WorkReport,
};

use crate::fixture::*;

#[test]
fn guarantee_needs_two_distinct_current_guarantors() {
    let schedule = build_schedule();
    let get_group = |slot| schedule.get_epoch(0).unwrap().get_guarantors(1, slot).unwrap();
    let ([first, second, third], next_group) = (get_group(2), get_group(4));
    let verify = |slot, signers: &[u16]| {
        VerifiedGuarantee::verify(&schedule, sign_report(build_report(&schedule, 2), slot, signers))
    };
    assert!(verify(2, &[first, third]).is_ok());
    assert!(verify(3, &[first, second, third]).is_ok());
    assert!(verify(4, &next_group[..2]).is_ok());
    assert!(matches!(verify(2, &[first]), Err(GuaranteeError::Signers)));
    assert!(matches!(verify(2, &[first, first]), Err(GuaranteeError::Signers)));
    assert!(matches!(verify(4, &[first, second]), Err(GuaranteeError::NotAssigned { .. })));
    let two_rotations = [first.min(next_group[0]), first.max(next_group[0])];
    assert!(matches!(verify(2, &two_rotations), Err(GuaranteeError::NotAssigned { .. })));
    assert!(matches!(verify(1, &[first, second]), Err(GuaranteeError::OutsideWindow { .. })));
    assert!(matches!(verify(10, &get_group(10)), Err(GuaranteeError::OutsideWindow { .. })));
}

#[test]
fn report_is_valid_up_to_each_limit_of_the_gray_paper() {
    let schedule = build_schedule();
    let group = schedule.get_epoch(0).unwrap().get_guarantors(1, 2).unwrap();
    // Each edit reaches a limit and adds `excess` to it.
    let edits: [fn(&mut WorkReport, u16); 9] = [
        |report, excess| {
            report.package_spec.exports_count = 1 - excess;
            report.results.truncate((1 - excess).into());
        },
        |report, excess| {
            report.results[0].accumulate_gas = 10_000_000;
            report.results[1].accumulate_gas = excess.into();
        },
        |report, excess| report.package_spec.exports_count += excess,
        |report, excess| report.results[1].refine_load.exports += excess,
        |report, excess| {
            report.package_spec.exports_count = 3_072 + excess;
            report.results[0].refine_load.exports = 3_071 + excess;
        },
        |report, excess| report.results[1].refine_load.imports = 3_072 + excess,
        |report, excess| report.results[1].refine_load.extrinsic_count = 128 + excess,
        |report, excess| {
            report.results[1].refine_load.extrinsic_size = 13_791_360 + u32::from(excess);
        },
        |report, excess| report.auth_gas_used = 50_000_000 + u64::from(excess),
    ];
    let validity = edits.map(|edit| {
        [0, 1].map(|excess| {
            let mut report = build_report(&schedule, 2);
            report.results.try_push(report.results[0].clone()).unwrap();
            report.package_spec.exports_count = 2;
            edit(&mut report, excess);
            VerifiedGuarantee::verify(&schedule, sign_report(report, 2, &group)).is_ok()
        })
    });
    assert_eq!(validity, [[true, false]; 9]);
}

#[test]
fn one_bad_guarantee_does_not_fail_its_batch() {
    let schedule = build_schedule();
    let valid = build_guarantee(&schedule, 2).guarantee().clone();
    let mut altered = valid.clone();
    altered.report.package_spec.exports_root.0[0] ^= 1;
    let results = VerifiedGuarantee::verify_all(&schedule, [valid.clone(), altered, valid]);
    assert!(matches!(results[..], [Ok(_), Err(GuaranteeError::Signature), Ok(_)]));
}

#[test]
fn certificate_needs_a_quorum_of_distinct_valid_assurances() {
    let schedule = build_schedule();
    let guarantee = build_guarantee(&schedule, 2);
    let verify = |alter: &dyn Fn(&mut Vec<Assurance>)| {
        let mut certificate = build_certificate(&schedule, &guarantee);
        alter(&mut certificate.assurances);
        certificate.verify(&schedule, &guarantee)
    };
    assert!(verify(&|_| ()).is_ok());
    assert!(matches!(
        verify(&|all| _ = all.pop()),
        Err(CertificateError::BelowQuorum { quorum: 9, actual: 8 })
    ));
    assert!(matches!(verify(&|all| all[4] = all[3]), Err(CertificateError::RepeatedSigner(3))));
    assert!(matches!(verify(&|all| all[8].validator = 9), Err(CertificateError::Signature(9))));
    assert!(matches!(verify(&|all| all[8].validator = 12), Err(CertificateError::Signature(12))));
    let other = build_certificate(&schedule, &build_guarantee(&schedule, 3));
    assert!(matches!(
        verify(&|all| all[5] = other.assurances[5]),
        Err(CertificateError::Signature(5))
    ));
}

#[test]
fn certificate_accepts_an_index_holder_of_its_epoch_or_the_next_only() {
    let schedule = build_schedule();
    for replaced in [0, 1] {
        schedule
            .extend(sign_record(
                &schedule,
                build_next_record(&schedule, &[replaced]),
                &get_authority(),
            ))
            .unwrap();
    }
    let guarantee = build_guarantee(&schedule, 2);
    let verify_successor = |index: u16, epoch| {
        let mut certificate = Certificate { epoch, ..build_certificate(&schedule, &guarantee) };
        for index in 0..=index {
            certificate.assurances[usize::from(index)] =
                Assurance::sign(schedule.network(), &guarantee, index, &get_key(100 + index));
        }
        certificate.verify(&schedule, &guarantee)
    };
    assert!(verify_successor(0, 0).is_ok());
    assert!(matches!(verify_successor(1, 0), Err(CertificateError::Signature(1))));
    assert!(verify_successor(1, 2).is_ok());
    assert!(matches!(verify_successor(1, 6), Err(CertificateError::EpochOutOfRange(6))));
}

#[test]
fn receipt_verifies_with_the_network_alone_across_a_change_of_authority() {
    let (schedule, successor) = (build_schedule(), get_key(500u32));
    let handover = ScheduleRecord {
        next_authority: Some(successor.public()),
        ..build_next_record(&schedule, &[])
    };
    schedule.extend(sign_record(&schedule, handover, &get_authority())).unwrap();
    for _ in 2..6 {
        schedule
            .extend(sign_record(&schedule, build_next_record(&schedule, &[]), &successor))
            .unwrap();
    }
    let guarantee = build_guarantee(&schedule, 3 * EPOCH_SLOTS);
    let certificate = build_certificate(&schedule, &guarantee);
    let mut receipt = VerifiedReceipt::new(&schedule, guarantee, certificate).unwrap().to_receipt();
    let epochs: Vec<_> = receipt.records.0.iter().map(|signed| signed.record.first_epoch).collect();
    assert_eq!(epochs, [1, 3, 4]);
    assert!(Receipt::from_bytes(&receipt.to_bytes()).unwrap().verify(schedule.network()).is_ok());
    receipt.records.0.remove(0);
    assert!(matches!(receipt.verify(schedule.network()), Err(ReceiptError::Schedule(_))));
}

#[test]
fn receipt_of_a_retired_authority_is_rejected_by_a_verifier_that_knows_the_handover() {
    let (known, forged, successor) = (build_schedule(), build_schedule(), get_key(500u32));
    let handover = ScheduleRecord {
        next_authority: Some(successor.public()),
        ..build_next_record(&known, &[])
    };
    known.extend(sign_record(&known, handover, &get_authority())).unwrap();
    let extend = |schedule: &Schedule, authority| {
        let record = ScheduleRecord { epoch_count: 3, ..build_next_record(schedule, &[]) };
        schedule.extend(sign_record(schedule, record, &authority)).unwrap();
    };
    let build_receipt = |schedule: &Schedule, epoch| {
        let guarantee = build_guarantee(schedule, epoch * EPOCH_SLOTS);
        let certificate = build_certificate(schedule, &guarantee);
        VerifiedReceipt::new(schedule, guarantee, certificate).unwrap().to_receipt()
    };
    (0..2).for_each(|_| extend(&forged, get_authority()));
    // The first forged record overlaps the handover, and the second is past the known records.
    for receipt in [1, 4].map(|epoch| build_receipt(&forged, epoch)) {
        assert!(receipt.clone().verify(known.network()).is_ok());
        assert!(matches!(receipt.verify_with_schedule(&known), Err(ReceiptError::Schedule(_))));
    }

    let newer = build_schedule();
    newer.extend(known.get_records(0, usize::MAX)).unwrap();
    extend(&newer, successor);
    for epoch in 0..4 {
        assert!(build_receipt(&newer, epoch).verify_with_schedule(&known).is_ok());
    }
    assert_eq!(known.end_epoch(), 2);
}

#[test]
fn every_altered_or_truncated_receipt_file_is_rejected() {
    let schedule = build_schedule();
    let guarantee = build_guarantee(&schedule, 2);
    let certificate = build_certificate(&schedule, &guarantee);
    let bytes =
        VerifiedReceipt::new(&schedule, guarantee, certificate).unwrap().to_receipt().to_bytes();
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert!(Receipt::from_bytes(&altered).is_err(), "byte {index}");
        assert!(Receipt::from_bytes(&bytes[..index]).is_err(), "length {index}");
    }
}
