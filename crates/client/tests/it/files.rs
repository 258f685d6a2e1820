//! Files of several parts. A small `bytes_per_slot` keeps the parts short.
#![allow(clippy::unwrap_used)]

use std::{
    collections::BTreeSet, fs, num::NonZeroU32, ops::Range, path::PathBuf, sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{
    AttemptError, Error, EventKind, FileError, FileJournal, FileOptions, FileReceipt, JournalError,
    Source, authority::ProgramId,
};
use coreguard_protocol::{
    Parameters, Quota, Reason, Receipt, SEGMENT_LEN, WorkPackageHash, codec::Encode, development,
};
use coreguard_refine::BuiltinRefiner;
use jam_std_common::hash_raw;
use tokio::{sync::Notify, time::Instant};

use crate::cluster::{
    Cluster, EventLog, Genesis, generate_file, get_builder_key, get_group, get_parameters,
    record_events,
};

const QUOTA_LEN: u32 = 100_000;
/// What `QUOTA_LEN` allows.
const PART_LEN: usize = 10 * SEGMENT_LEN;
/// The offsets in a receipt file, and the length of a row of its table.
const HEADER_OFFSET: usize = 23;
const TABLE_OFFSET: usize = HEADER_OFFSET + 76;
const ROW_LEN: usize = 74;

struct Fixture {
    cluster: Cluster,
    file: Bytes,
}

impl Fixture {
    async fn start(parameters: Parameters, file_len: usize) -> Self {
        let mut genesis = Genesis::new_simulated(parameters, ProgramId::get_builtins());
        // The client knows a limit on packages exactly, so its rate has no margin.
        let [packages_per_slot, bytes_per_slot] = [1, QUOTA_LEN].map(NonZeroU32::new);
        genesis.state.rollups[0].quota = Some(Quota { packages_per_slot, bytes_per_slot });
        let parameters = genesis.network.parameters().clone();
        let roster = genesis.state.to_roster(&parameters).unwrap();
        genesis.network = development::build_network(parameters, roster, 9).unwrap();
        let cluster = Cluster::start_with_refiner(genesis, Arc::new(BuiltinRefiner)).await;
        let fixture = Self { cluster, file: generate_file(file_len) };
        fixture.write_file("file", &fixture.file);
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.directory.path().join(name)
    }

    fn write_file(&self, name: &str, contents: &[u8]) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    fn open_receipt(&self) -> Result<FileReceipt, FileError> {
        FileReceipt::open(&self.get_path("receipt"), self.cluster.client.network())
    }

    /// Submits with the journal, which it keeps, and returns the saved receipt.
    async fn submit_file(
        &self,
        options: FileOptions,
        mut on_progress: impl FnMut(usize),
    ) -> Result<FileReceipt, FileError> {
        let (path, key) = (self.get_path("file"), get_builder_key());
        let journal = FileJournal::open(self.get_path("journal"))?;
        let submission =
            self.cluster.client.submit_file(&path, &key, &journal, options, |progress| {
                on_progress(progress.completed_len as usize);
            });
        submission.await?.save(&self.get_path("receipt"))?;
        self.open_receipt()
    }

    async fn list_package_hashes(&self) -> Vec<WorkPackageHash> {
        let receipt = self.submit_file(FileOptions::default(), drop).await.unwrap();
        receipt.verify(self.cluster.client.schedule(), Some(&self.read_file("file")[..])).unwrap();
        receipt.parts().iter().map(|part| part.package_hash).collect()
    }

    async fn download_range(&self, range: Range<usize>) -> Result<Vec<u8>, FileError> {
        let (receipt, path) = (self.open_receipt()?, self.get_path("copy"));
        let range = range.start as u64..range.end as u64;
        self.cluster.client.download_file(&receipt, range, Source::Any, &path, drop).await?;
        Ok(self.read_file("copy"))
    }

    fn verify_contents(&self, contents: &[u8]) -> Result<(), FileError> {
        self.write_file("receipt", contents);
        self.open_receipt()?.verify(self.cluster.client.schedule(), None::<&[u8]>)
    }
}

fn count_rate_refusals(events: &EventLog) -> usize {
    let is_rate_refusal = |kind: &EventKind| matches!(kind, EventKind::Failed(AttemptError::Refused(refusal)) if refusal.reason == Reason::RateLimited);
    events.lock().iter().filter(|(_, kind)| is_rate_refusal(kind)).count()
}

#[tokio::test(start_paused = true)]
async fn refusals_end_once_the_backlog_of_an_earlier_upload_has_passed() {
    let fixture = Fixture::start(get_parameters(6), 8 * PART_LEN).await;
    fixture.list_package_hashes().await;
    fixture.write_file("file", &generate_file(60 * PART_LEN));
    let (submit_options, events) = record_events();
    let mut counts = Vec::new();
    let options = FileOptions { submit_options, ..Default::default() };
    fixture.submit_file(options, |_| counts.push(count_rate_refusals(&events))).await.unwrap();
    assert!(counts[19] > 0 && counts[59] == counts[19], "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn parts_use_every_core_within_the_quota_and_any_range_is_exact() {
    let file_len = 30 * PART_LEN + 7;
    let fixture = Fixture::start(get_parameters(9), file_len).await;
    let ((submit_options, events), mut lens) = (record_events(), Vec::new());
    let (options, start_time) =
        (FileOptions { submit_options, ..Default::default() }, Instant::now());
    let receipt = fixture.submit_file(options, |len| lens.push(len)).await.unwrap();
    // The quota admits 31 parts on three cores in 11 slots.
    assert!(start_time.elapsed() < 12 * fixture.cluster.client.parameters().slot_duration());
    assert_eq!(count_rate_refusals(&events), 0);
    assert!(lens.is_sorted() && lens.len() == 31 && lens[30] == file_len);
    assert_eq!(BTreeSet::from_iter(receipt.parts().iter().map(|part| part.core)).len(), 3);
    assert_eq!(receipt.builder(), Some(get_builder_key().public()));

    let offsets =
        [0, 1, SEGMENT_LEN, PART_LEN - 1, PART_LEN, 2 * PART_LEN + 1, file_len - 1, file_len];
    for (index, &start) in offsets.iter().enumerate() {
        for &end in &offsets[index..] {
            let copy = fixture.download_range(start..end).await.unwrap();
            assert!(copy == fixture.file[start..end], "{start}..{end}");
        }
    }
    let error = fixture.download_range(0..file_len + 1).await.unwrap_err();
    assert!(matches!(error, FileError::Client(Error::InvalidRange { .. })), "{error}");
}

#[tokio::test(start_paused = true)]
async fn file_of_at_most_one_part_gets_the_receipt_of_a_package() {
    let fixture = Fixture::start(get_parameters(6), 0).await;
    // Equal parts, and parts that differ only in their length, have one segments root.
    for (len, part_count) in
        [(0, 1), (1, 1), (2, 1), (PART_LEN, 1), (PART_LEN + 1, 2), (5 * PART_LEN, 5)]
    {
        fixture.write_file("file", &vec![0; len]);
        assert_eq!(fixture.list_package_hashes().await.len(), part_count);
        assert_eq!(Receipt::from_bytes(&fixture.read_file("receipt")).is_ok(), part_count == 1);
        assert!(fixture.download_range(0..len).await.unwrap() == vec![0; len], "{len}");
        assert!(fixture.download_range(len..len).await.unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn resumed_upload_publishes_only_missing_changed_and_damaged_parts() {
    let fixture = Fixture::start(get_parameters(6), 12 * PART_LEN).await;
    let crash = Notify::new();
    let on_progress = |len| {
        if len >= 4 * PART_LEN {
            crash.notify_one();
        }
    };
    tokio::select! {
        biased;
        () = crash.notified() => {}
        _ = fixture.submit_file(FileOptions::default(), on_progress) => panic!("the upload has ended"),
    }
    assert!(!fixture.get_path("receipt").exists());
    let client = &fixture.cluster.client;
    let resume_slot = client.get_current_slot() + 1;
    let count_republished = async |previous: &[WorkPackageHash]| {
        client.wait_for_slot(client.get_current_slot() + 1).await;
        let hashes = fixture.list_package_hashes().await;
        (hashes.iter().filter(|hash| !previous.contains(hash)).count(), hashes)
    };
    let (_, hashes) = count_republished(&[]).await;
    let parts = fixture.open_receipt().unwrap().parts().to_vec();
    assert!((4..12).contains(&parts.iter().filter(|part| part.anchor_slot < resume_slot).count()));
    assert_eq!(count_republished(&hashes).await.0, 0);

    let mut journal = fixture.read_file("journal");
    journal[100] ^= 1;
    fixture.write_file("journal", &journal[..journal.len() - 1]);
    let (count, hashes) = count_republished(&hashes).await;
    assert_eq!(count, 2);

    let mut file = fixture.file.to_vec();
    file[7 * PART_LEN] ^= 1;
    fixture.write_file("file", &file);
    assert_eq!(count_republished(&hashes).await.0, 1);
    assert!(fixture.download_range(0..file.len()).await.unwrap() == file);
}

#[tokio::test(start_paused = true)]
async fn expired_parts_are_published_again() {
    let parameters = Parameters { rotation_slots: 10, retention_slots: 100, ..get_parameters(6) };
    let fixture = Fixture::start(parameters, 2 * PART_LEN).await;
    let (hashes, client) = (fixture.list_package_hashes().await, &fixture.cluster.client);
    client
        .wait_for_slot(fixture.open_receipt().unwrap().get_expiry_slot(client.parameters()) + 10)
        .await;
    assert!(fixture.list_package_hashes().await.iter().all(|hash| !hashes.contains(hash)));
}

#[tokio::test(start_paused = true)]
async fn parts_avoid_a_dead_group() {
    let mut fixture = Fixture::start(get_parameters(9), 6 * PART_LEN).await;
    for validator in get_group(&fixture.cluster.client, 1).into_iter().take(2) {
        fixture.cluster.stop_node(validator).await;
    }
    let receipt = fixture.submit_file(FileOptions::default(), drop).await.unwrap();
    assert!(receipt.parts().iter().all(|part| part.core != 1));
    assert!(fixture.download_range(0..6 * PART_LEN).await.unwrap() == fixture.file);

    fixture.write_file("file", b"other");
    let mut options = FileOptions { cores: vec![1], ..Default::default() };
    options.submit_options.timeout = Duration::from_secs(5);
    let error = fixture.submit_file(options, drop).await.unwrap_err();
    assert!(matches!(error, FileError::Submit { part_index: 0, .. }), "{error}");
}

#[tokio::test(start_paused = true)]
async fn file_that_is_modified_during_its_upload_gets_no_receipt() {
    let fixture = Fixture::start(get_parameters(6), 6 * PART_LEN).await;
    let modify_file = |_| fixture.write_file("file", &vec![1; 6 * PART_LEN]);
    let error = fixture.submit_file(FileOptions::default(), modify_file).await.unwrap_err();
    assert!(matches!(error, FileError::Modified(_)), "{error}");
}

/// A write through a memory mapping need not update any timestamp.
#[tokio::test(start_paused = true)]
async fn file_that_is_modified_without_a_new_timestamp_gets_no_receipt() {
    let fixture = Fixture::start(get_parameters(6), 6 * PART_LEN).await;
    let file = fs::File::options().write(true).open(fixture.get_path("file")).unwrap();
    let modification_time = file.metadata().unwrap().modified().unwrap();
    let modify_file = |_| {
        fixture.write_file("file", &vec![1; 6 * PART_LEN]);
        file.set_modified(modification_time).unwrap();
    };
    let error = fixture.submit_file(FileOptions::default(), modify_file).await.unwrap_err();
    assert!(matches!(error, FileError::Modified(_)), "{error}");
    fixture.list_package_hashes().await;
}

#[tokio::test(start_paused = true)]
async fn altered_receipts_and_files_are_refused() {
    let fixture = Fixture::start(get_parameters(6), 2 * PART_LEN).await;
    let receipt = fixture.submit_file(FileOptions::default(), drop).await.unwrap();
    let mut altered = fixture.file.to_vec();
    altered[PART_LEN] ^= 1;
    for file in [&altered, &fixture.file[..2 * PART_LEN - 1], &[&fixture.file, &[0][..]].concat()] {
        let error = receipt.verify(fixture.cluster.client.schedule(), Some(file)).unwrap_err();
        assert!(
            matches!(error, FileError::OtherFile(offset) if offset == PART_LEN as u64),
            "{error}"
        );
    }

    let contents = fixture.read_file("receipt");
    let mut parts = [0, 1].map(|index| receipt.read_part(index).unwrap());
    for offset in 0..contents.len() {
        let mut altered = contents.clone();
        altered[offset] ^= 1 << (offset % 8);
        assert!(fixture.verify_contents(&altered).is_err(), "{offset}");
        assert!(fixture.verify_contents(&contents[..offset]).is_err(), "{offset}");
    }
    assert!(fixture.verify_contents(&[&contents, &[0][..]].concat()).is_err());

    // Another key signs a table of the builder's parts.
    let (signature_offset, mut forged) = (TABLE_OFFSET + 2 * ROW_LEN, contents.clone());
    let key = development::get_seed(10_001).derive_signing_key();
    forged[HEADER_OFFSET + 32..][..32].copy_from_slice(&key.public().to_bytes());
    let table_hash = hash_raw(&[&[2], &forged[TABLE_OFFSET..signature_offset]].concat());
    let message =
        [&b"coreguard_file\x01"[..], &forged[HEADER_OFFSET..TABLE_OFFSET], &table_hash].concat();
    forged[signature_offset..][..64].copy_from_slice(&key.sign(&message).encode());
    let error = fixture.verify_contents(&forged).unwrap_err().to_string();
    assert!(error.contains("part 0 has another report, length or builder"), "{error}");

    // Each part's checksum is valid in both of these.
    let replace_parts = |parts: &[Receipt; 2]| {
        [&contents[..signature_offset + 64], &parts[0].to_bytes(), &parts[1].to_bytes()].concat()
    };
    fixture.verify_contents(&replace_parts(&parts)).unwrap();
    assert!(
        fixture.verify_contents(&replace_parts(&[parts[1].clone(), parts[0].clone()])).is_err()
    );
    parts[1].certificate.assurances[0].signature = key.sign(b"other");
    let error = fixture.verify_contents(&replace_parts(&parts)).unwrap_err();
    assert!(matches!(error, FileError::PartReceipt { part_index: 1, .. }), "{error}");
    assert!(fixture.download_range(0..PART_LEN).await.unwrap() == fixture.file[..PART_LEN]);
    assert!(fixture.download_range(0..PART_LEN + 1).await.is_err());
    assert!(fixture.read_file("copy") == fixture.file[..PART_LEN]);
}

#[test]
fn locked_journal_and_other_file_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let journal = FileJournal::open(&path).unwrap();
    assert!(matches!(FileJournal::open(&path), Err(JournalError::Locked(_))));
    journal.remove().unwrap();
    assert!(!path.exists());
    for contents in [&b"other"[..], b"coreguard-journal 1\n", &[0; 100]] {
        fs::write(&path, contents).unwrap();
        assert!(matches!(FileJournal::open(&path), Err(JournalError::Invalid(_))));
        assert_eq!(fs::read(&path).unwrap(), contents);
    }
}
