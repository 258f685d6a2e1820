//! Group commit. Shards that arrive during one fsync share the next, and one signature batch.

use std::sync::Arc;

use coreguard_coding::Shard;
use coreguard_protocol::{
    Assurance, Reason, ReportGuarantee, ValIndex, VerifiedGuarantee, WorkReportHash,
};
use coreguard_runtime::{Pool, run_blocking};
use tokio::sync::{mpsc, oneshot};

use crate::{
    Event,
    catalog::{VerifiedShard, build_record},
    context::Context,
    request::RequestError,
};

const MAX_DEPOSITS_PER_COMMIT: usize = 256;

pub enum DepositedGuarantee {
    Verified(VerifiedGuarantee),
    Unverified(Box<ReportGuarantee>),
}

pub type Outcome = Result<(WorkReportHash, Assurance), RequestError>;

/// Shards that arrived together, and where to send one outcome for each.
pub struct Deposit {
    pub shards: Vec<(DepositedGuarantee, Shard)>,
    pub reply: oneshot::Sender<Vec<Outcome>>,
}

pub async fn run(context: Arc<Context>, mut receiver: mpsc::Receiver<Deposit>) {
    let mut deposits = Vec::new();
    while receiver.recv_many(&mut deposits, MAX_DEPOSITS_PER_COMMIT).await > 0 {
        let shard_counts: Vec<usize> =
            deposits.iter().map(|deposit| deposit.shards.len()).collect();
        let batch = deposits.iter_mut().flat_map(|deposit| deposit.shards.drain(..)).collect();
        let context = context.clone();
        let mut outcomes =
            run_blocking(Pool::Short, move || commit(&context, batch)).await.into_iter();
        for (deposit, shard_count) in deposits.drain(..).zip(shard_counts) {
            // The shards stay stored if their sender has gone.
            let _ = deposit.reply.send(outcomes.by_ref().take(shard_count).collect());
        }
    }
}

/// Returns one outcome for each element of `batch`.
fn commit(context: &Context, batch: Vec<(DepositedGuarantee, Shard)>) -> Vec<Outcome> {
    let (guarantees, shards): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let mut records = Vec::new();
    let accepted: Vec<Result<_, RequestError>> = (verify_guarantees(context, guarantees)
        .zip(shards))
    .map(|(guarantee, shard)| {
        let guarantee = guarantee?;
        let shard = verify_shard(context, &guarantee, shard)?;
        let shard_index = shard.index;
        records.push(build_record(context.parameters(), &guarantee, Some(shard)));
        Ok((guarantee, shard_index))
    })
    .collect();
    let durability = context.catalog.store.append(&records).map_err(RequestError::from);
    let stored: Vec<Result<_, RequestError>> = (accepted.into_iter())
        .map(|outcome| {
            let (guarantee, shard_index) = outcome?;
            durability?;
            context.emit(Event::Stored { guarantee: guarantee.clone(), has_shard: true });
            let validator = get_signing_index(context, &guarantee, shard_index)?;
            Ok((guarantee, validator))
        })
        .collect();
    let signable: Vec<_> =
        stored.iter().flatten().map(|(guarantee, index)| (guarantee, *index)).collect();
    let mut assurances =
        Assurance::sign_all(context.chain.network(), &signable, &context.key).into_iter();
    (stored.into_iter())
        .map(|outcome| {
            let report_hash = outcome?.0.report_hash();
            Ok((report_hash, assurances.next().expect("there is one assurance per stored shard")))
        })
        .collect()
}

fn verify_guarantees(
    context: &Context,
    guarantees: Vec<DepositedGuarantee>,
) -> impl Iterator<Item = Result<VerifiedGuarantee, RequestError>> {
    let mut unverified = Vec::new();
    let already_verified: Vec<_> = (guarantees.into_iter())
        .map(|guarantee| match guarantee {
            DepositedGuarantee::Verified(guarantee) => Some(guarantee),
            DepositedGuarantee::Unverified(guarantee) => {
                unverified.push(*guarantee);
                None
            }
        })
        .collect();
    let mut results = VerifiedGuarantee::verify_all(&*context.chain, unverified).into_iter();
    already_verified.into_iter().map_while(move |guarantee| match guarantee {
        Some(guarantee) => Some(Ok(guarantee)),
        None => Some(results.next()?.map_err(RequestError::from)),
    })
}

fn verify_shard(
    context: &Context,
    guarantee: &VerifiedGuarantee,
    shard: Shard,
) -> Result<VerifiedShard, Reason> {
    let parameters = context.parameters();
    context.check_retained(guarantee)?;
    let own_index = context.get_own_index().ok_or(Reason::NotAssigned)?;
    let index = parameters.get_shard_index(guarantee.core(), own_index);
    let digest =
        shard.verify(&guarantee.get_commitment(parameters), index).map_err(|_| Reason::BadShard)?;
    Ok(VerifiedShard { index, shard, digest })
}

/// Signs for shard `shard_index`, which must be durable.
pub fn sign_assurance(
    context: &Context,
    guarantee: &VerifiedGuarantee,
    shard_index: u16,
) -> Result<Assurance, RequestError> {
    let validator = get_signing_index(context, guarantee, shard_index)?;
    Ok(Assurance::sign(context.chain.network(), guarantee, validator, &context.key))
}

/// Returns the validator index that holds `shard_index`, if this validator may sign now.
fn get_signing_index(
    context: &Context,
    guarantee: &VerifiedGuarantee,
    shard_index: u16,
) -> Result<ValIndex, RequestError> {
    let (parameters, slot) = (context.parameters(), context.get_current_slot());
    context.sync.get_first_signable_anchor()?;
    context.chain.get_epoch_at(slot).ok_or(Reason::UnknownEpoch)?;
    context.check_retained(guarantee)?;
    Ok(parameters.get_shard_holder(guarantee.core(), shard_index))
}
