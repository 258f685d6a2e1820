//! `coreguard audit`.

use std::sync::Arc;

use anyhow::Result;
use coreguard_refine::BuiltinRefiner;

use crate::{
    inputs::PackageArgs,
    output::{Report, print_progress},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    package: PackageArgs,
}

pub async fn run(Args { package }: Args) -> Result<Report> {
    package
        .run_with_guarantee(async |client, guarantee| {
            let audit = client.audit(&guarantee, Arc::new(BuiltinRefiner)).await?;
            for key in &audit.unverified_dependencies {
                print_progress(format_args!(
                    "warning: the package depends on {key}, whose guarantee was not found: \
                     it may have expired, or may never have existed"
                ));
            }
            Ok(Report::from_guarantee(client.parameters(), &guarantee)
                .with("is_valid", true)
                .with("unverified_dependency_count", audit.unverified_dependencies.len()))
        })
        .await
}
