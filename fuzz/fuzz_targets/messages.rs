//! Every message type decodes only its canonical encoding. The first byte selects the type.
#![no_main]

use coreguard_fuzz::{FIXTURE, build_announcement, decode_canonical as decode, define_target};
use coreguard_ledger::Request;
use coreguard_protocol::{
    AddressAnnouncement, Assurance, ChainView, Refusal, ReportGuarantee, Schedule, ValIndex,
    VerifiedGuarantee,
    codec::{self, Encode},
    messages::*,
};
use coreguard_refine::{Diagnosis, Fault, ProgramLog, PvmRun};

fn check(data: &[u8]) -> Option<()> {
    let ((selector, data), schedule) = (data.split_first()?, &*FIXTURE.schedule);
    match selector {
        0 => {
            let verified = VerifiedGuarantee::verify(schedule, decode(data)?).ok()?;
            assert_eq!(*verified.report(), FIXTURE.package.report);
        }
        1 => {
            let extended = Schedule::new(schedule.network().clone());
            let old_end_epoch = extended.end_epoch();
            // A records file is either a `RecordList` or a prefix and a page of deltas.
            if extended.load_records_file(data).is_ok() && extended.end_epoch() > old_end_epoch {
                assert_eq!(extended.get_last_record(), schedule.get_last_record());
            }
        }
        2 => {
            let code = decode(data)?;
            assert_eq!(Refusal::from_stream_code(code)?.to_stream_code(), code);
        }
        3 => _ = decode::<Status>(data),
        4 => _ = decode::<GroupUpdate>(data),
        5 => _ = decode::<GuaranteeLookup>(data),
        6 => _ = decode::<ShareHeader>(data),
        7 => _ = decode::<ReportSignature>(data),
        8 => _ = decode::<Assurance>(data),
        9 => _ = decode::<SegmentShardsRequest>(data),
        10 => _ = decode::<SegmentsRequest>(data),
        11 => _ = decode::<GuaranteeKey>(data),
        12 => _ = decode::<NodeStatus>(data),
        13 => _ = decode::<ListRequest>(data),
        14 => _ = decode::<ListResponse>(data),
        15 => _ = decode::<Delegation>(data),
        16 => _ = decode::<ProxyReport>(data),
        17 => {
            let encode_shard = |(validator, shard)| (validator, codec::encode(&shard));
            let expected = decode::<Vec<(ValIndex, ShardParts)>>(data)
                .map(|row| Vec::from_iter(row.into_iter().map(encode_shard)));
            assert_eq!(ShardParts::split_row(&data.to_vec().into()).ok(), expected);
        }
        18 => _ = decode::<(ReportGuarantee, ShardParts)>(data),
        19 => _ = decode::<EarlyShardHeader>(data)?.get_part_lens(schedule.parameters()),
        20 => _ = decode::<DirectHeader>(data),
        21 => _ = decode::<RepairRequest>(data)?.validate(schedule.parameters()),
        22 => _ = decode::<RepairReply>(data),
        23 => {
            let status = decode::<RepairStatus>(data)?;
            _ = (status.estimate_remaining_time(), count_fewest_holders([&status]));
        }
        24 => _ = decode::<AddressAnnouncement>(data)?.address?.get_port(),
        25 => _ = decode::<HandoverStatement>(data),
        26 => _ = decode::<HandoverReply>(data),
        27 => _ = decode::<NetworkTime>(data),
        28 => _ = decode::<CoreQueue>(data),
        29 => _ = decode::<CustodyStatus>(data),
        30 => _ = decode::<ProcessInfo>(data),
        31 => _ = RelayReply::decode(data),
        // A PVM worker's reply.
        32 => _ = decode::<Result<PvmRun, String>>(data)?.ok()?.result.err()?.to_string(),
        33 => _ = decode::<BudgetUse>(data),
        34 => _ = decode::<Request>(data),
        _ => _ = decode::<LotteryStatus>(data),
    }
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    let guarantee: &ReportGuarantee = FIXTURE.receipt.guarantee().guarantee();
    let diagnosis =
        Diagnosis { fault: Fault::RustPanic { message: "text".into() }, program_counter: Some(1) };
    let log = ProgramLog { dropped_count: 0, entries: [(1, b"text".to_vec())].into() };
    let run = PvmRun { result: Err(diagnosis), gas_used: 1, export_count: 1, log };
    vec![
        (0_u8, guarantee).encode(),
        (1_u8, FIXTURE.schedule.get_records(0, 1)).encode(),
        [vec![1], FIXTURE.schedule.encode_records_file()].concat(),
        (3_u8, Status::Available(FIXTURE.receipt.certificate().clone())).encode(),
        (4_u8, GroupUpdate::Guaranteed(Box::new(guarantee.clone()))).encode(),
        (5_u8, GuaranteeLookup::Found(vec![guarantee.clone()])).encode(),
        [vec![15], vec![0; 886]].concat(),
        (17_u8, vec![(1_u16, [vec![1_u8; 200], vec![], vec![2; 3]])]).encode(),
        (20_u8, 0_u16, vec![guarantee], Some(1_u16), true).encode(),
        (21_u8, 0_u16, true, vec![RepairTarget::from(FIXTURE.receipt.guarantee())]).encode(),
        (22_u8, 1_u8, [vec![1_u8; 20], vec![], vec![2; 3]]).encode(),
        (23_u8, vec![0..8_u32, 9..10], [1_u64; 4]).encode(),
        (24_u8, build_announcement()).encode(),
        (32_u8, Ok::<_, String>(run)).encode(),
    ]
}

define_target!(check, build_seeds);
