//! A file's receipt verifies only with its genuine parts, and any journal is opened or refused.
#![no_main]

use std::{
    fs,
    sync::{Arc, LazyLock},
};

use coreguard_client::{ChainJournal, FileJournal, FileOptions, FilePart, FileReceipt, Journal};
use coreguard_fuzz::define_target;
use coreguard_protocol::{BYTES_PER_SLOT_RANGE, ChainView, Schedule};
use coreguard_simulation::{Cluster, ClusterConfig, get_builder_key, simulate};
use tempfile::{NamedTempFile, tempdir};

/// With the least `bytes_per_slot`, this needs two parts.
const FILE_LEN: usize = 50_000;

struct Upload {
    schedule: Arc<Schedule>,
    parts: Vec<FilePart>,
    receipt_file: Vec<u8>,
    journal_file: Vec<u8>,
}

static UPLOAD: LazyLock<Upload> = LazyLock::new(|| {
    let config = ClusterConfig { epoch_count: 1, ..ClusterConfig::new(0, 6) };
    simulate(config, upload_file).output
});

async fn upload_file(cluster: &mut Cluster) -> Upload {
    cluster.append_record(1_000, |roster| {
        roster.set_bytes_per_slot(Some(*BYTES_PER_SLOT_RANGE.start()))
    });
    cluster.publish_schedule().await;
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(1)).await;
    let directory = tempdir().unwrap();
    let [path, journal_path] = ["file", "journal"].map(|name| directory.path().join(name));
    fs::write(&path, vec![7; FILE_LEN]).unwrap();
    let (client, journal) = (cluster.create_client(), FileJournal::open(&journal_path).unwrap());
    let (key, options) = (get_builder_key(), FileOptions::default());
    let receipt = client.submit_file(&path, &key, &journal, options, |_| ()).await.unwrap();
    assert_eq!(receipt.parts().len(), 2);
    let mut receipt_file = Vec::new();
    receipt.write_to(&mut receipt_file).unwrap();
    let (schedule, parts) = (cluster.schedule.clone(), receipt.parts().into());
    Upload { schedule, parts, receipt_file, journal_file: fs::read(journal_path).unwrap() }
}

fn check(data: &[u8]) -> Option<()> {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, data).unwrap();
    _ = Journal::open(file.path());
    _ = ChainJournal::open(file.path());
    let receipt = FileReceipt::open(file.path(), UPLOAD.schedule.network());
    _ = FileJournal::open(file.path()).map(|journal| assert!(journal.count_parts() <= 2));
    let receipt = receipt.ok()?;
    receipt.verify(&UPLOAD.schedule, None::<&[u8]>).ok()?;
    // The receipt of one part is valid by itself, and names no builder.
    match receipt.builder() {
        Some(_) => assert_eq!(data, UPLOAD.receipt_file),
        None => assert!(UPLOAD.parts.contains(&receipt.parts()[0])),
    }
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    assert!(check(&UPLOAD.receipt_file).is_some(), "the genuine receipt does not verify");
    let hash = format!("0x{}", "ab".repeat(32));
    let chain_lines = format!("0 none 1 2 {hash}\n1 package:{hash} 1 2 {hash}\n2 root:{hash} 1 3");
    vec![
        UPLOAD.receipt_file.clone(),
        UPLOAD.journal_file.clone(),
        format!("coreguard-journal 1\n1 2 {hash}\n").into(),
        format!("coreguard-chain-journal 1\n{chain_lines}").into(),
    ]
}

define_target!(check, build_seeds);
