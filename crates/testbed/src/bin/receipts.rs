//! Prints the size and verification time of the receipts in a kept run directory, on one thread.
//!
//! Usage: `receipts RUN_DIRECTORY`

use std::{collections::HashSet, env, fs, path::PathBuf, sync::Arc, time::Instant};

use anyhow::Context;
use coreguard_protocol::{Network, Receipt, RootCache};

fn print_distribution(name: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let [p10, p50, p90, p99, max] =
        [10, 50, 90, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100]);
    println!(
        "{name}: mean {mean:.2} p10 {p10:.2} p50 {p50:.2} p90 {p90:.2} p99 {p99:.2} max {max:.2}"
    );
}

fn measure_verification_ms(
    receipts: &[Receipt],
    verify: impl Fn(Receipt) -> bool,
) -> anyhow::Result<Vec<f64>> {
    (receipts.iter().cloned())
        .map(|receipt| {
            let start = Instant::now();
            anyhow::ensure!(verify(receipt), "a receipt is invalid");
            Ok(start.elapsed().as_secs_f64() * 1e3)
        })
        .collect()
}

fn main() -> anyhow::Result<()> {
    let directory = PathBuf::from(env::args().nth(1).context("usage: receipts RUN_DIRECTORY")?);
    let network = Network::from_json(&fs::read_to_string(directory.join("network.json"))?)?;
    let (mut receipts, mut sizes) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(directory.join("receipts"))? {
        let bytes = fs::read(entry?.path())?;
        sizes.push(bytes.len() as f64 / 1e3);
        receipts.push(Receipt::from_bytes(&bytes)?);
    }
    anyhow::ensure!(!receipts.is_empty(), "{} has no receipts", directory.display());
    print_distribution("receipt_kb", sizes);
    let sample = &receipts[..receipts.len().min(200)];
    let times = measure_verification_ms(sample, |receipt| receipt.verify(&network).is_ok())?;
    print_distribution("verify_ms", times);

    let cache = Arc::<RootCache>::default();
    let verify =
        |receipt: Receipt| receipt.verify_with_cache(&network, Some(cache.clone())).is_ok();
    print_distribution("cached_verify_ms", measure_verification_ms(&receipts, verify)?);
    let (mut roots, mut roots_by_core) = (HashSet::new(), HashSet::new());
    let (mut sizes_by_assurance, mut sizes_by_root) = (Vec::new(), Vec::new());
    for receipt in &receipts {
        for assurance in &receipt.certificate.assurances {
            let (signature, size) =
                (assurance.signature.to_bytes(), assurance.path.leaf_count().into());
            sizes_by_assurance.push(size);
            sizes_by_root.extend(roots.insert(signature).then_some(size));
            roots_by_core.insert((receipt.guarantee.report.core_index, signature));
        }
    }
    let (assurance_count, root_count) = (sizes_by_assurance.len(), roots.len());
    let repeat_count = assurance_count - roots_by_core.len();
    println!(
        "{assurance_count} assurances, {root_count} roots, {repeat_count} repeats within a core"
    );
    print_distribution("batch_size_by_root", sizes_by_root);
    print_distribution("batch_size_by_assurance", sizes_by_assurance);
    Ok(())
}
