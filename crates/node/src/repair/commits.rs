//! Lets regained shards share their commits.

use coreguard_coding::Shard;
use coreguard_protocol::VerifiedGuarantee;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use crate::{
    custody::{Backlog, get_total_len},
    timing::Timing,
};

/// A commit and the recount after it cost more than the copy of a small shard. So shards wait for
/// each other, for `repair_commit_delay` or until they have this length.
const SUFFICIENT_COMMIT_LEN: usize = 256 << 10;
/// New shards may wait behind a commit, so it takes no more requests beyond this length.
const MAX_COMMIT_LEN: usize = 2 << 20;

struct Request {
    shards: Vec<(VerifiedGuarantee, Shard)>,
    is_urgent: bool,
    reply: oneshot::Sender<Vec<bool>>,
}

pub struct Committer(mpsc::UnboundedSender<Request>);

impl Committer {
    /// Also returns the future that commits.
    pub fn new(backlog: &Backlog, timing: Timing) -> (Self, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::unbounded_channel::<Request>();
        let commits = async move {
            while let Some(first) = receiver.recv().await {
                let mut deadline = Instant::now() + timing.repair_commit_delay;
                let (mut next, mut shards, mut len) = (Some(first), Vec::new(), 0);
                let mut replies = Vec::new();
                while let Some(request) = next.take() {
                    len += get_total_len(&request.shards);
                    if request.is_urgent || len >= SUFFICIENT_COMMIT_LEN {
                        deadline = deadline.min(Instant::now());
                    }
                    replies.push((request.reply, request.shards.len()));
                    shards.extend(request.shards);
                    if len < MAX_COMMIT_LEN {
                        next = timeout_at(deadline, receiver.recv()).await.ok().flatten();
                    }
                }
                let mut is_false = backlog.store_shards(shards).await.into_iter();
                for (reply, shard_count) in replies {
                    // Requests are dropped only at shutdown.
                    let _ = reply.send(is_false.by_ref().take(shard_count).collect());
                }
            }
        };
        (Self(sender), commits)
    }

    /// As [`Backlog::store_shards`].
    pub async fn store(
        &self,
        shards: Vec<(VerifiedGuarantee, Shard)>,
        is_urgent: bool,
    ) -> Vec<bool> {
        if shards.is_empty() {
            return Vec::new();
        }
        let (reply, is_false) = oneshot::channel();
        // Both channels close only at shutdown.
        let _ = self.0.send(Request { shards, is_urgent, reply });
        is_false.await.unwrap_or_default()
    }
}
