//! Readers and auditors of certified packages.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_client::{Error, Source};
use coreguard_protocol::messages::GuaranteeKey;
use coreguard_refine::BuiltinRefiner;
use futures::future::join_all;
use rand::Rng;

use crate::{Cluster, TestPackage, Violation};

/// Reads `packages` by each of their keys. They may be unavailable unless `must_succeed`, but never
/// wrong, unknown or disputed.
pub fn read_packages(
    cluster: &mut Cluster,
    packages: Vec<Arc<TestPackage>>,
    must_succeed: bool,
) -> impl Future<Output = ()> + use<> {
    let (reader, observer) = (cluster.create_client(), cluster.observer.clone());
    let source = if cluster.rng.random_bool(0.7) { Source::Shards } else { Source::Any };
    let mut packages_by_key = BTreeMap::new();
    for package in packages {
        packages_by_key.extend(package.list_keys().into_iter().map(|key| (key, package.clone())));
    }
    async move {
        let (reader, observer) = (&reader, &observer);
        let reads = packages_by_key.into_iter().map(|(key, package)| async move {
            match package.read_by_key(reader, key, source).await {
                Ok(true) => {}
                Ok(false) => observer.report(Violation::WrongData(package.hash())),
                Err(error)
                    if must_succeed || matches!(error, Error::NotFound(_) | Error::Disputed(_)) =>
                {
                    let (package, cause) = (package.hash(), format!("by {key}: {error}"));
                    observer.report(Violation::Unreadable { package, cause });
                }
                Err(_) => {}
            }
        });
        join_all(reads).await;
        reader.close().await;
    }
}

/// Requires that the audit of each of `packages` finds no fault.
pub async fn audit_packages(cluster: &mut Cluster, packages: &[Arc<TestPackage>]) {
    let reader = cluster.create_client();
    for package in packages {
        let audit = async {
            let guarantee =
                reader.find_guarantee(GuaranteeKey::Report(package.report.hash())).await?;
            reader.audit(&guarantee, Arc::new(BuiltinRefiner)).await
        };
        if let Err(error) = audit.await {
            let (package, cause) = (package.hash(), error.to_string());
            cluster.observer.report(Violation::FailedAudit { package, cause });
        }
    }
}
