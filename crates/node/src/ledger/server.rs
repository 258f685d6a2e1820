//! Serves CE 226.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_ledger::{MAX_REQUEST_LEN, Position, Request};
use coreguard_network::TrafficClass;
use coreguard_protocol::{Hash, PeerId, Reason, codec, messages::MAX_SMALL_MESSAGE_LEN};
use futures::TryFutureExt;
use tokio::sync::oneshot;

use super::{Command, Ledger, Query};
use crate::{
    request::{Call, Request as Stream, RequestError},
    timing::PEER_REQUEST_TIMEOUT,
};

/// Sends `messages` with a timeout for each of their parts, and none for the whole.
async fn send_messages(call: Call<'_, Query>, messages: Vec<Bytes>) -> Result<(), RequestError> {
    call.request.is_reply_reserved = true;
    call.request.reply_all(messages).await
}

impl Ledger {
    /// A client may only read. After a halt, the voters may be older than the validators of the mesh.
    pub async fn handle_request(self: &Arc<Self>, stream: &mut Stream) -> Result<(), RequestError> {
        let peer = stream.peer;
        let is_client = !stream.is_validator
            && !self.retained_keys.lock().contains(&peer.0)
            && self.find_peer(&peer.0).is_none();
        stream.sender.set_class(TrafficClass::Reads);
        let mut call = Call::<Query>::new(stream);
        if peer.0 == self.handles.peers.chain.schedule.get_authority() && is_client {
            let request = call.receive_limited(MAX_REQUEST_LEN).await?;
            return send_messages(call, self.answer_authority(peer, request).await?).await;
        }
        let max_len = if is_client { MAX_SMALL_MESSAGE_LEN } else { MAX_REQUEST_LEN };
        let request = call.receive_limited(max_len).await?;
        // Only a message of the rounds is long, and the driver decodes that.
        let decoded = (request.len() <= MAX_SMALL_MESSAGE_LEN).then(|| codec::decode(&request));
        // The driver may be blocked on its disk, and a request that waits keeps a stream of its peer.
        match decoded.transpose()? {
            Some(Request::Read(read)) => {
                let cancellation = call.request.sender.watch_cancellation();
                // The client notices a dead validator, so a long poll needs no pings from this side.
                call.request.sender.set_dormant(true);
                let reply = tokio::select! {
                    biased;
                    reply = self.encode_read(peer, read) => reply,
                    () = cancellation => return Ok(()),
                };
                call.request.sender.set_dormant(false);
                call.reply(&reply?).await
            }
            // An earlier head than that of its last vote could let a peer confirm a stale one.
            Some(Request::GetHead) if !self.restoration.initialized() => {
                Err(Reason::NotSynced.into())
            }
            // A replaced validator that restarts must confirm its head, for its successor to inherit.
            Some(Request::GetHead) => call.reply(&codec::encode(&self.get_position())).await,
            Some(Request::GetHeadHash) => call.reply(&codec::encode(&self.get_head_id())).await,
            Some(Request::GetRosterProof(epoch)) => {
                call.reply(&self.encode_roster_proof(peer, epoch).await?).await
            }
            _ if is_client => Err(Reason::Forbidden.into()),
            Some(Request::GetLock | Request::Recover(_)) => Err(Reason::Forbidden.into()),
            Some(Request::Deliver(_)) | None => {
                let create_command = |done| Command::Deliver(peer.0, request, Box::new(done));
                let deliver = async || self.run_command::<()>(create_command).await;
                // The driver sends no reply to this command.
                let _ = self.deliveries.run_or_refuse(peer, PEER_REQUEST_TIMEOUT, deliver).await?;
                call.finish();
                Ok(())
            }
            Some(Request::GetUpdate(position, hash)) => {
                let reply = async {
                    self.check_claimed_head(peer, (position, hash)).await;
                    self.encode_update((position, hash)).await
                };
                self.serve_query(call, reply).await
            }
            Some(Request::GetUpdatePart { head, max_len, start }) => {
                let send_reply = async || {
                    self.check_claimed_head(peer, head).await;
                    let reply = self.encode_update_part(head, max_len, start, false).await?;
                    send_messages(call, reply.into()).await
                };
                self.queries.run_or_refuse(peer, PEER_REQUEST_TIMEOUT, send_reply).await?
            }
            Some(Request::GetSnapshotLen) => {
                let reply = codec::encode(&self.updates.lock().snapshot_len);
                call.reply(&reply).await
            }
            Some(Request::GetInherited(term_start)) => {
                let reply = self.encode_inherited(peer.0, term_start);
                self.serve_query(call, reply.inspect_err(|_| self.request_sync([peer.0]))).await
            }
            Some(Request::CheckRegistered(end_slot)) => {
                self.serve_query(call, self.encode_registered(end_slot)).await
            }
            Some(Request::GetEvents(queries)) => {
                call.request.sender.set_class(TrafficClass::Background);
                let send_reply = async || call.reply(&self.encode_events(queries).await?).await;
                self.event_queries.run_or_refuse(peer, PEER_REQUEST_TIMEOUT, send_reply).await?
            }
        }
    }

    /// Reports a fork before `peer` gets the update with which it leaves its branch.
    async fn check_claimed_head(&self, peer: PeerId, (position, hash): (Position, Hash)) {
        if self.has_other_block(position.height, &hash)
            && let Some(peer) = self.find_peer(&peer.0)
        {
            self.check_peer_head(&peer).await;
        }
    }

    /// Creates and sends `reply` after the earlier replies to the same peer.
    async fn serve_query(
        &self,
        call: Call<'_, Query>,
        reply: impl Future<Output = Result<Bytes, Reason>>,
    ) -> Result<(), RequestError> {
        let peer = call.request.peer;
        let send_reply = async || call.reply(&reply.await?).await;
        self.queries.run_or_refuse(peer, PEER_REQUEST_TIMEOUT, send_reply).await?
    }

    /// Returns the driver's reply to the command that `create_command` makes.
    pub(super) async fn run_command<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, Reason> {
        let (sender, receiver) = oneshot::channel();
        // The channel closes only at shutdown.
        self.commands.send(create_command(sender)).map_err(|_| Reason::LocalFailure)?;
        receiver.await.map_err(|_| Reason::LocalFailure)
    }
}
