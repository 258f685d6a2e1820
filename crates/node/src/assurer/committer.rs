//! Group commit. Shards that arrive during one fsync share the next, and one signature batch.

use std::sync::Arc;

use coreguard_coding::Shard;
use coreguard_protocol::{Assurance, Reason, ReportGuarantee, VerifiedGuarantee};
use coreguard_runtime::{Pool, run_blocking};
use tokio::sync::{mpsc, oneshot};

use crate::{
    Event,
    catalog::{VerifiedShard, build_record},
    context::Context,
    request::RequestError,
};

const MAX_BATCH_LEN: usize = 256;

pub enum DepositedGuarantee {
    Verified(VerifiedGuarantee),
    Unverified(Box<ReportGuarantee>),
}

pub struct Deposit {
    pub guarantee: DepositedGuarantee,
    pub shard: Shard,
    pub reply: oneshot::Sender<Result<Assurance, RequestError>>,
}

pub async fn run(context: Arc<Context>, mut deposits: mpsc::Receiver<Deposit>) {
    let mut batch = Vec::new();
    while deposits.recv_many(&mut batch, MAX_BATCH_LEN).await > 0 {
        let (contents, replies): (Vec<_>, Vec<_>) = batch
            .drain(..)
            .map(|deposit| ((deposit.guarantee, deposit.shard), deposit.reply))
            .unzip();
        let context = context.clone();
        let outcomes = run_blocking(Pool::Short, move || commit(&context, contents)).await;
        for (reply, outcome) in replies.into_iter().zip(outcomes) {
            // The shard stays stored if its sender has gone.
            let _ = reply.send(outcome);
        }
    }
}

/// Returns one outcome for each element of `batch`.
fn commit(
    context: &Context,
    batch: Vec<(DepositedGuarantee, Shard)>,
) -> Vec<Result<Assurance, RequestError>> {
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
    (accepted.into_iter())
        .map(|outcome| {
            let (guarantee, shard_index) = outcome?;
            durability?;
            let assurance = sign_assurance(context, &guarantee, shard_index);
            context.emit(Event::Stored { guarantee, has_shard: true });
            assurance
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
    let (parameters, slot) = (context.parameters(), context.get_current_slot());
    context.sync.get_first_signable_anchor()?;
    context.chain.get_epoch_at(slot).ok_or(Reason::UnknownEpoch)?;
    context.check_retained(guarantee)?;
    let validator = parameters.get_shard_holder(guarantee.core(), shard_index);
    Ok(Assurance::sign(context.chain.network(), guarantee, validator, &context.key))
}
