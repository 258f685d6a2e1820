//! Finds reports whose package hash also has a report of another anchor slot (CE 219).
//!
//! A package names its anchor slot, so one of the two is false. A cursor cannot hold the hashes of a
//! whole retention period, but the validators' indexes do.

use coreguard_protocol::{
    VerifiedGuarantee,
    messages::{ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_recovery::Error::{Expired, InvalidEncoding};
use coreguard_refine::is_report_of;
use coreguard_request::{Decision, Fanout, methods::CheckRepeatedHashes};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::{disputes::Selection, order::MAX_CONCURRENT_FETCHES};
use crate::{Client, Error, RequestError, Source};

/// Compares each of `guarantees` with its package, unless two thirds of the validators deny that its
/// hash repeats. Those include an honest holder of every certified report. While too few answer, a false
/// report is neither accepted nor rejected, so that an outage does not change what a follower returns.
pub(super) async fn check_repetitions(
    client: &Client,
    guarantees: &[VerifiedGuarantee],
) -> Result<Selection, Error> {
    let (parameters, mut selection) = (client.parameters(), Selection::default());
    for page in guarantees.chunks(MAX_REQUESTED_POSITIONS) {
        let (answer_count, denial_counts) = count_denials(client, page).await?;
        let mut checks = Vec::new();
        for (guarantee, denial_count) in page.iter().zip(denial_counts) {
            let is_repeated = answer_count - denial_count >= parameters.confirmation_threshold();
            if is_repeated {
                selection.disputed.insert(ListPosition::from(guarantee));
            }
            if denial_count >= parameters.two_thirds() {
                selection.accepted.push(guarantee.clone());
            } else {
                let is_decided = is_repeated || answer_count >= parameters.two_thirds();
                let check = async move {
                    Ok((guarantee, is_refuted(client, guarantee).await?, is_decided))
                };
                checks.push(check.boxed());
            }
        }
        let results: Result<Vec<_>, Error> =
            stream::iter(checks).buffered(MAX_CONCURRENT_FETCHES).try_collect().boxed().await;
        for (guarantee, is_false, is_decided) in results? {
            if !is_false {
                selection.accepted.push(guarantee.clone());
            } else if is_decided {
                selection.rejected.push(guarantee.clone());
            }
        }
    }
    Ok(selection)
}

/// Returns the number of answers, and for each of `page` how many of them deny a repetition.
async fn count_denials(
    client: &Client,
    page: &[VerifiedGuarantee],
) -> Result<(usize, Vec<usize>), Error> {
    let packages =
        Vec::from_iter(page.iter().map(|each| (each.anchor_slot(), each.package_hash())));
    let (epoch, required) = (client.fetch_latest_epoch().await?, client.parameters().two_thirds());
    let validators = epoch.roster().validators.iter();
    let requests = Vec::from_iter(
        validators.map(|each| client.call::<CheckRepeatedHashes>(each.to_peer(), &packages)),
    );
    let (mut answer_count, mut denial_counts) = (0, vec![0; page.len()]);
    let add_reply = |reply: Result<Vec<bool>, RequestError>| {
        if let Some(flags) = reply.ok().filter(|flags| flags.len() == page.len()) {
            answer_count += 1;
            for (count, is_repeated) in denial_counts.iter_mut().zip(flags) {
                *count += usize::from(!is_repeated);
            }
        }
        Decision::stop_if(denial_counts.iter().all(|&count| {
            count >= required
                || answer_count - count >= client.parameters().confirmation_threshold()
        }))
    };
    Fanout::all(requests).run(add_reply).await;
    Ok((answer_count, denial_counts))
}

/// Returns whether the package that `guarantee` names is not in its bundle, or contradicts its report.
async fn is_refuted(client: &Client, guarantee: &VerifiedGuarantee) -> Result<bool, Error> {
    let options = client.prepare_read([guarantee], Source::Any).await?;
    match client.recovery.fetch_package_header(guarantee, options).await {
        Ok(package) => Ok(!is_report_of(&package, guarantee.report())),
        Err(InvalidEncoding { .. }) => Ok(true),
        Err(Expired { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
