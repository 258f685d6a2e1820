//! `coreguard demo`: the whole job, on a temporary network of real processes.

use std::{sync::Arc, time::Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use coreguard_client::{Client, PackageBuilder, Source};
use coreguard_protocol::{
    CoreIndex, Receipt, SEGMENT_LEN, SigningKey, ValIndex, VerifiedGuarantee, hex::to_hex,
    messages::GuaranteeKey,
};
use coreguard_refine::BuiltinRefiner;
use rand::{RngCore, seq::SliceRandom};

use crate::{
    devnet::{Devnet, DevnetOptions},
    inputs::{load_seed, parse_validator_count},
    output::{Report, print_progress},
    process::wait_for_signal_handlers,
};

const FIRST_FILE_LEN: usize = 12_000_000;
const SECOND_FILE_LEN: usize = 100_000;
const IMPORT_COUNT: u16 = 64;

#[derive(clap::Args)]
pub struct Args {
    /// The number of validator processes
    #[arg(long, value_name = "COUNT", default_value_t = 12, value_parser = parse_validator_count)]
    validators: ValIndex,
}

pub async fn run(Args { validators }: Args) -> Result<Report> {
    wait_for_signal_handlers().await;
    let directory = tempfile::Builder::new().prefix("coreguard-demo-").tempdir()?;
    let options = DevnetOptions { validators: Some(validators), ..DevnetOptions::default() };
    let start_time = Instant::now();
    let mut devnet = Devnet::start(directory.path(), &options).await?;
    print_step(start_time, format!("Started {validators} validator processes"));
    let client = devnet.client().clone();
    let key = load_seed(&devnet.layout().get_builder_key_path())?.derive_signing_key();

    let files = [FIRST_FILE_LEN, SECOND_FILE_LEN].map(generate_file);
    let builder = PackageBuilder::publish(files[0].clone());
    let first = certify(&client, &key, 0, builder, "a 12 MB file").await?;
    let builder = (0..IMPORT_COUNT)
        .fold(PackageBuilder::publish(files[1].clone()), |builder, index| {
            builder.import(first.segments_root(), index)
        });
    let description = format!("a package that imports {IMPORT_COUNT} segments of it");
    let second = certify(&client, &key, 1, builder, &description).await?;

    let start_time = Instant::now();
    let killed = choose_validators_to_kill(&client, &first).await?;
    killed.iter().try_for_each(|&index| devnet.kill_validator(index))?;
    print_step(
        start_time,
        format!("Killed validators {killed:?}, starting with the file's guarantors"),
    );

    // A new client knows nothing but network.json and the package hashes.
    let reader = Client::connect(client.network().clone())?;
    let mut imports = Vec::new();
    for (guarantee, file) in [&first, &second].into_iter().zip(&files) {
        let start_time = Instant::now();
        let guarantee =
            reader.find_guarantee(GuaranteeKey::Package(guarantee.package_hash())).await?;
        let rebuilt_file = reader.fetch_file(&guarantee, Source::Shards).await?;
        ensure!(rebuilt_file == file, "the rebuilt file differs from the submitted one");
        let bundle = reader.audit(&guarantee, Arc::new(BuiltinRefiner)).await?.bundle;
        imports.extend_from_slice(bundle.imports().as_flattened());
        let (core, file_len) = (guarantee.core(), file.len());
        print_step(
            start_time,
            format!(
                "Core {core}: rebuilt bundle and file ({file_len} bytes) from shards, and reran refine"
            ),
        );
    }
    let expected_imports = &files[0][..usize::from(IMPORT_COUNT) * SEGMENT_LEN];
    ensure!(imports == expected_imports, "the imported segments differ from the exported ones");

    let summary = format!(
        "Both packages were rebuilt byte-exact with {} of {validators} validators killed.\n",
        killed.len()
    );
    let packages = [&first, &second]
        .map(|guarantee| Report::from_guarantee(client.parameters(), guarantee).into_json());
    Ok(Report::default()
        .with("packages", packages)
        .with("killed_validators", killed)
        .with_text(summary))
}

/// Submits the package, and verifies its receipt as a third party would.
async fn certify(
    client: &Client,
    key: &SigningKey,
    core: CoreIndex,
    builder: PackageBuilder,
    description: &str,
) -> Result<VerifiedGuarantee> {
    let start_time = Instant::now();
    let receipt = client.submit_work(&builder.build()?, key, core, &[], Default::default()).await?;
    let receipt =
        Receipt::from_bytes(&receipt.to_receipt().to_bytes())?.verify(client.network())?;
    let guarantee = receipt.guarantee();
    print_step(start_time, format!("Core {core}: certified {description}"));
    print_progress(format_args!(
        "          package {}\n          guaranteed by validators {:?}, assured by {}; the receipt verifies offline",
        to_hex(&guarantee.package_hash()),
        guarantee.signers().collect::<Vec<_>>(),
        receipt.certificate().assurances.len(),
    ));
    Ok(guarantee.clone())
}

/// Returns a third of the validators: the guarantors of `guarantee`, then random others.
async fn choose_validators_to_kill(
    client: &Client,
    guarantee: &VerifiedGuarantee,
) -> Result<Vec<ValIndex>> {
    let parameters = client.parameters();
    let epoch = client.fetch_epoch(parameters.get_epoch_index(guarantee.slot())).await?;
    let group = epoch.get_guarantors(guarantee.core(), guarantee.slot()).unwrap_or_default();
    let mut indices: Vec<_> = (0..parameters.validator_count).collect();
    indices.shuffle(&mut rand::rng());
    indices.sort_by_key(|index| !group.contains(index));
    indices.truncate(indices.len() / 3);
    Ok(indices)
}

fn generate_file(len: usize) -> Bytes {
    let mut file = vec![0; len];
    rand::rng().fill_bytes(&mut file);
    file.into()
}

fn print_step(start_time: Instant, description: String) {
    print_progress(format_args!("{:5} ms  {description}", start_time.elapsed().as_millis()));
}
