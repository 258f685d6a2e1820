//! `coreguard audit`.

use std::sync::Arc;

use anyhow::Result;
use coreguard_client::Audit;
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
    (package.network)
        .run_with_client(async |client| {
            let guarantee = package.find_guarantee(client, false).await?;
            let audit = client.audit(&guarantee, Arc::new(BuiltinRefiner)).await?;
            Ok(describe_audit(Report::from_guarantee(client.parameters(), &guarantee), &audit))
        })
        .await
}

/// Adds the fields of `audit` to `report`, and prints its warnings.
pub fn describe_audit(report: Report, audit: &Audit) -> Report {
    for key in &audit.unverified_dependencies {
        print_progress(format_args!(
            "warning: the package depends on {key}, which could not be verified: \
             it may have expired, may never have existed, or is disputed"
        ));
    }
    (report.with_package(Some(audit.bundle.package())))
        .with("is_valid", true)
        .with("unverified_dependency_count", audit.unverified_dependencies.len())
}
