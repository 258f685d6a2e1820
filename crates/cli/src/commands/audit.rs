//! `coreguard audit`.

use std::sync::Arc;

use anyhow::Result;
use coreguard_refine::BuiltinRefiner;

use crate::{inputs::PackageArgs, output::Report};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    package: PackageArgs,
}

pub async fn run(Args { package }: Args) -> Result<Report> {
    package
        .run_with_guarantee(async |client, guarantee| {
            client.audit(&guarantee, Arc::new(BuiltinRefiner)).await?;
            Ok(Report::from_guarantee(client.parameters(), &guarantee).with("is_valid", true))
        })
        .await
}
