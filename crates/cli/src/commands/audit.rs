//! `coreguard audit`.

use std::sync::Arc;

use anyhow::{Result, bail};
use coreguard_client::Audit;
use coreguard_refine::BuiltinRefiner;

use crate::{
    inputs::PackageArgs,
    output::{Report, print_progress},
};

const INCOMPLETE_MESSAGE: &str =
    "the audit is incomplete: it found no fault, but could not verify every dependency";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    package: PackageArgs,
}

pub async fn run(Args { package }: Args, is_json: bool) -> Result<Report> {
    (package.network)
        .run_with_client(async |client| {
            let guarantee = package.find_guarantee(client, false).await?;
            let audit = client.audit(&guarantee, Arc::new(BuiltinRefiner)).await?;
            let report =
                describe_audit(Report::from_guarantee(client.parameters(), &guarantee), &audit);
            if !audit.unverified_dependencies.is_empty() {
                report.print(is_json)?;
                bail!(INCOMPLETE_MESSAGE);
            }
            Ok(report)
        })
        .await
}

/// Adds the fields of `audit` to `report`, and prints its warnings.
pub fn describe_audit(report: Report, audit: &Audit) -> Report {
    for key in &audit.unverified_dependencies {
        print_progress(format_args!(
            "warning: the package depends on {key}, which could not be verified: \
             it may have expired, may never have been certified or guaranteed, or is disputed"
        ));
    }
    let is_complete = audit.unverified_dependencies.is_empty();
    let report = (report.with_package(Some(audit.bundle.package())))
        .with("is_valid", is_complete.then_some(true))
        .with("unverified_dependency_count", audit.unverified_dependencies.len());
    if is_complete { report } else { report.with("audit_error", INCOMPLETE_MESSAGE) }
}
