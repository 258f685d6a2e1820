//! `coreguard commit`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use coreguard_client::PackageBuilder;
use coreguard_coding::{EncodedPackage, Exports};
use coreguard_protocol::{Parameters, ValIndex};

use crate::{
    inputs::{parse_validator_count, read_bytes},
    output::Report,
};

#[derive(clap::Args)]
pub struct Args {
    /// The number of shards
    #[arg(long, value_name = "COUNT", value_parser = parse_validator_count)]
    validators: ValIndex,
    /// The encoded bundle
    #[arg(long, value_name = "FILE")]
    bundle: PathBuf,
    /// The exported segments, concatenated: a multiple of 4,104 bytes [default: none]
    #[arg(long, value_name = "FILE")]
    exports: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<Report> {
    let bundle = read_bytes(&args.bundle, jam_std_common::max_bundle_size())?;
    ensure!(!bundle.is_empty(), "the bundle {} is empty", args.bundle.display());
    let segments = args.exports.map(|path| read_bytes(&path, PackageBuilder::max_file_len()));
    let exports =
        Exports::new(segments.transpose()?.unwrap_or_default()).context("invalid --exports")?;
    let code = Parameters::new(args.validators, Duration::ZERO).code();
    Ok(Report::default()
        .with_hex("erasure_root", &EncodedPackage::encode(code, &bundle, &exports).erasure_root())
        .with_hex("segments_root", &exports.root())
        .with("export_count", exports.count()))
}
