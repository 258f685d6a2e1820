//! `coreguard proof`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use coreguard_ledger::{FinalityProof, VerifiedFinality};
use coreguard_protocol::codec::Encode;

use crate::{
    inputs::{ArchiveArg, NetworkArg, read_receipt},
    output::{Report, check_output, write_output},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The package's receipt
    #[arg(long, value_name = "FILE")]
    receipt: PathBuf,
    /// Where to write the proof
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Write the short form that the EVM contract takes, without the voters' keys
    #[arg(long)]
    evm: bool,
    #[command(flatten)]
    archive: ArchiveArg,
}

pub async fn run(Args { network, receipt: path, output, evm, archive }: Args) -> Result<Report> {
    check_output(&output, &[&network.network_file.path, &path])?;
    let receipt = read_receipt(&path)?;
    network
        .run_with_client(async |client| {
            let client = &archive.extend_client(client)?;
            let receipt = (client.verify_receipt_signatures(receipt).await)
                .with_context(|| format!("cannot verify {}", path.display()))?;
            let (proof, contents) = if evm {
                let wait = client.wait_for_evm_proof(receipt.guarantee().into());
                client.offer_receipt_during(&receipt, wait).await?
            } else {
                let wait = client.wait_for_finality_proof(receipt.guarantee());
                let proof = client.offer_receipt_during(&receipt, wait).await?;
                let contents = proof.to_bytes();
                (proof, contents)
            };
            let verified = proof.verify(client.schedule())?;
            write_output(&output, &contents)?;
            Ok(describe_proof(&proof, &verified))
        })
        .await
}

pub fn describe_proof(proof: &FinalityProof, verified: &VerifiedFinality) -> Report {
    let VerifiedFinality { header, event, .. } = verified;
    Report::default()
        .with_hex("package_hash", &event.entry.package_hash)
        .with_hex("report_hash", &event.entry.report_hash)
        .with_hex("segments_root", &event.entry.segments_root)
        .with("core", event.entry.core)
        .with("anchor_slot", event.entry.anchor_slot)
        .with("height", event.height)
        .with("index", event.index)
        .with("head_height", header.height)
        .with_hex("head_hash", &header.compute_hash())
        .with("certification_len", proof.certification.encoded_size())
}
