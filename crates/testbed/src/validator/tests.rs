//! The effect of each fault that wraps a part of the node, and the history across a restart.

use std::{io::Write, path::Path};

use bytes::Bytes;
use coreguard_network::{Interceptor, MessageContext, PeerId};
use coreguard_node::{Config, Settings};
use coreguard_protocol::{
    Assurance, Mappings, Parameters, SEGMENT_LEN, codec, development, get_guarantee_message,
    messages::{GroupUpdate, ReportSignature, ShareHeader, kind},
};
use coreguard_runtime::{Clock, SystemClock, get_thread_cpu_time};
use tempfile::NamedTempFile;

use super::*;
use crate::{
    faults::Injection,
    history::{HistoryReader, ValidatorRecord},
    scenario::{FaultKind, SlotRange},
    timebase::Timebase,
};

const SUBJECT: [u8; 32] = [5; 32];

/// Returns a state in which the run has just started, and the fault lasts from `start_slot` on.
fn build_faults(
    kind: FaultKind,
    value: f64,
    start_slot: f64,
    awaits_signature: bool,
) -> Arc<FaultState> {
    let timebase = Timebase { start_time: get_timestamp(), first_slot: 0, slot_ms: 3_600_000 };
    let slots = SlotRange { start: start_slot, end: 2.0 };
    let injection = Injection { node: 0, index: 0, kind, slots, value, awaits_signature };
    Arc::new(FaultState::new(timebase, vec![injection], None))
}

fn build_interceptor(faults: Arc<FaultState>, history_path: &Path) -> FaultyInterceptor {
    let recorder = Arc::new(Recorder::open(history_path, 0, 0, None, faults.clone()).unwrap());
    let rng = Mutex::new(SmallRng::seed_from_u64(1));
    let key = get_seed(0).derive_signing_key();
    let meter = Arc::new(Meter::new());
    FaultyInterceptor { faults, recorder, meter, forger: None, key, segment_shard_len: 12, rng }
}

fn build_context(kind: u8, is_initiator: bool, message_index: usize) -> MessageContext {
    let peer = PeerId(get_seed(1).derive_signing_key().public());
    MessageContext { peer, kind, is_initiator, message_index, subject: Some(SUBJECT) }
}

/// Passes the first message of one side of a stream through `fault`.
fn intercept(
    fault: Arc<FaultState>,
    kind: u8,
    is_initiator: bool,
    message: Bytes,
) -> Option<Bytes> {
    let history = NamedTempFile::new().unwrap();
    build_interceptor(fault, history.path())
        .intercept(&build_context(kind, is_initiator, 0), message)
}

#[test]
fn mute_withholds_reads_only_and_in_its_range_only() {
    let passes = |start_slot, kind, is_initiator| {
        let faults = build_faults(FaultKind::Mute, 0.0, start_slot, false);
        intercept(faults, kind, is_initiator, Bytes::from_static(b"message")).is_some()
    };
    assert!(!passes(0.0, kind::GET_HELD_SEGMENT_SHARDS, false));
    assert!(passes(1.0, kind::GET_HELD_SEGMENT_SHARDS, false));
    assert!(passes(0.0, kind::GET_HELD_SEGMENT_SHARDS, true));
    assert!(passes(0.0, kind::PUSH_SHARD, false));
}

#[test]
fn corrupt_replies_alters_its_fraction_of_the_items() {
    for (kind, item_len) in [(kind::GET_SEGMENT_SHARDS, 12), (kind::GET_SEGMENTS, SEGMENT_LEN)] {
        let faults = build_faults(FaultKind::CorruptReplies, 0.3, 0.0, false);
        let reply = intercept(faults, kind, false, vec![0; 1_000 * item_len].into()).unwrap();
        let altered_count = reply.chunks(item_len).filter(|item| item.contains(&!0)).count();
        assert!((260..340).contains(&altered_count), "{altered_count}");
    }
}

#[test]
fn wrong_mapping_changes_the_roots_of_a_share() {
    let mappings = Mappings::from_iter([([1; 32].into(), [2; 32].into())]);
    let header = ShareHeader { core: 0, shard_count: 6, mappings };
    let faults = build_faults(FaultKind::WrongMapping, 0.0, 0.0, false);
    let sent = intercept(faults, kind::SHARE_BUNDLE, true, codec::encode(&header)).unwrap();
    let sent: ShareHeader = codec::decode(&sent).unwrap();
    assert!(sent.mappings.keys().eq(header.mappings.keys()) && sent != header);
}

#[test]
fn wrong_mapping_signs_another_report_for_co_guarantors() {
    let (key, report_hash) = (get_seed(0).derive_signing_key(), [9; 32].into());
    let signed =
        ReportSignature { report_hash, signature: key.sign(&get_guarantee_message(report_hash)) };
    let history = NamedTempFile::new().unwrap();
    let faults = build_faults(FaultKind::WrongMapping, 0.0, 0.0, false);
    let interceptor = build_interceptor(faults, history.path());
    let reply_context = build_context(kind::SHARE_PACKAGE, false, 0);
    let reply = interceptor.intercept(&reply_context, codec::encode(&signed)).unwrap();
    let sent: ReportSignature = codec::decode(&reply).unwrap();
    assert_ne!(sent.report_hash, report_hash);
    assert_eq!(sent.signature, key.sign(&get_guarantee_message(sent.report_hash)));
    let [update, expected] = [signed, sent].map(|each| codec::encode(&GroupUpdate::Signed(each)));
    let update_context = build_context(kind::UPDATE_GROUP, true, 1);
    assert_eq!(interceptor.intercept(&update_context, update), Some(expected));
}

#[test]
fn clock_skew_shifts_the_clock() {
    let clock = FaultyClock(build_faults(FaultKind::ClockSkew, -3_600_000.0, 0.0, false));
    let skewed_time = clock.now();
    assert_eq!((SystemClock.now() - skewed_time).as_secs() / 60, 60);
}

#[test]
fn disk_full_fails_writes_but_not_reads() {
    let mut existing = NamedTempFile::new().unwrap();
    existing.write_all(b"kept").unwrap();
    let inner: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    let faults = build_faults(FaultKind::DiskFull, 0.0, 0.0, false);
    let disk = FaultyDisk { inner, faults, meter: Arc::new(Meter::new()), sabotage: None };
    let file = disk.open(existing.path(), true).unwrap();
    let creation = disk.open(&existing.path().with_extension("new"), true).map(drop);
    for result in [file.write_at(b"lost", 0), file.set_len(5), creation] {
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
    assert_eq!(file.read_at(&mut [0; 8], 0).unwrap(), 4);
}

#[tokio::test]
async fn signature_is_recorded_and_triggers_its_fault_after_a_truncated_record() {
    let mut history = NamedTempFile::new().unwrap();
    let faults = build_faults(FaultKind::Mute, 0.0, 0.0, true);
    let refined = ValidatorEvent::Refined { package_hash: SUBJECT.into(), usage: Usage::default() };
    build_interceptor(faults.clone(), history.path()).recorder.append(refined.clone());
    io::Seek::seek(&mut history, io::SeekFrom::End(0)).unwrap();
    history.write_all(&[1, 2, 3]).unwrap();

    let restarted = build_interceptor(faults.clone(), history.path());
    assert!(restarted.recorder.was_refined_before_restart(&SUBJECT.into()));
    restarted.intercept(&build_context(kind::PUSH_SHARD, false, 0), Bytes::new());
    assert!(!faults.is_active(FaultKind::Mute));
    let (report_hash, signature) = ([9; 32].into(), get_seed(0).derive_signing_key().sign(b""));
    let update = GroupUpdate::Signed(ReportSignature { report_hash, signature });
    restarted.intercept(&build_context(kind::UPDATE_GROUP, true, 1), codec::encode(&update));
    assert!(faults.is_active(FaultKind::Mute));

    let records = HistoryReader::<ValidatorRecord>::open(history.path()).unwrap();
    let expected = [
        refined,
        ValidatorEvent::Assured { subject_prefix: [5; 8] },
        ValidatorEvent::ReportSigned { package_hash: Some(SUBJECT.into()), report_hash },
    ];
    assert_eq!(records.map(|record| record.event).collect::<Vec<_>>(), expected);
}

#[test]
fn forwarded_assurance_of_a_successor_is_not_recorded() {
    let addresses = (1..=6).map(|port| ([127, 0, 0, 1], port).into());
    let roster = development::build_roster(addresses, vec![Vec::new(); 2], Vec::new());
    let parameters = Parameters::new(6, Default::default());
    let network = development::build_network(parameters, roster, 1).unwrap();
    let [own_key, successor_key] = [0, 6].map(|id| get_seed(id).derive_signing_key());
    let shared_index = SharedIndex::new(network.clone(), own_key.public());
    shared_index.set_core(SUBJECT.into(), 0);
    let (history, faults) =
        (NamedTempFile::new().unwrap(), build_faults(FaultKind::Mute, 0.0, 1.0, false));
    let recorder = Recorder::open(history.path(), 0, 0, Some(shared_index), faults).unwrap();
    let send_update = |update: GroupUpdate| {
        recorder
            .record_message(&build_context(kind::UPDATE_GROUP, true, 1), &codec::encode(&update));
        let records = HistoryReader::<ValidatorRecord>::open(history.path()).unwrap();
        records.filter(|record| matches!(record.event, ValidatorEvent::Assured { .. })).count()
    };
    let report_hash = [9; 32].into();
    send_update(GroupUpdate::Signed(ReportSignature { report_hash, signature: own_key.sign(b"") }));
    let message = codec::encode(&(b"coreguard_assurance", network.id(), report_hash, 0u16));
    let assured_counts = [successor_key, own_key].map(|key| {
        send_update(GroupUpdate::Assured(vec![Assurance {
            validator: 0,
            signature: key.sign(&message),
        }]))
    });
    assert_eq!(assured_counts, [0, 1]);
}

#[test]
fn meter_attributes_cpu_time_to_its_pool_after_the_thread_has_ended() {
    let meter = Meter::new();
    let use_cpu = || {
        while get_thread_cpu_time() < Duration::from_millis(20) {}
        // The kernel updates `schedstat` when the thread leaves its CPU.
        std::thread::sleep(Duration::from_millis(1));
        meter.measure_usage();
        get_thread_cpu_time().as_micros() as u64
    };
    let thread_cpu_us = std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name("measured".into());
        builder.spawn_scoped(scope, use_cpu).unwrap().join().unwrap()
    });
    let usage = meter.measure_usage();
    assert!((20_000..thread_cpu_us + 10_000).contains(&usage.cpu_us["measured"]), "{usage:?}");
    assert!(usage.context_switch_count >= 2, "{usage:?}");
}

#[test]
fn only_settings_that_differ_from_the_defaults_are_listed() {
    let default_threads = Config::get_default_worker_threads().get();
    assert_eq!(list_changed_settings(&Settings::default(), default_threads), [""; 0]);
    let settings = Settings { mtu: Some(8_900), ..Settings::default() };
    assert_eq!(list_changed_settings(&settings, 7), ["mtu = 8900", "worker_threads = 7"]);
}
