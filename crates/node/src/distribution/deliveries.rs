//! The pushes of one scatter that are in flight.
//!
//! The first push of a small shard is a call, which costs neither a task nor a stream. All others,
//! and each retry, use streams, which recover losses and notice a dead peer.

use std::collections::BTreeMap;

use coreguard_network::{CallOutcome, CallSet, Endpoint, TrafficClass};
use coreguard_protocol::{ValIndex, messages::kind};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};

use super::{
    plan::{Completion, Push},
    push::Pusher,
};

pub struct Deliveries<'a> {
    pusher: &'a Pusher<'a>,
    /// Each call's tag is its target's index.
    calls: CallSet,
    /// By target index.
    unanswered_calls: Vec<Option<UnansweredCall>>,
    /// Each returns its target's index, and whether it has succeeded.
    streams: FuturesUnordered<BoxFuture<'a, (usize, bool)>>,
    abort_handles: BTreeMap<usize, AbortHandle>,
}

#[derive(Clone, Copy)]
struct UnansweredCall {
    validator: ValIndex,
    /// An overdue call has counted as completed, although its reply is still accepted.
    is_overdue: bool,
}

impl<'a> Deliveries<'a> {
    pub fn new(endpoint: &Endpoint, pusher: &'a Pusher<'a>) -> Self {
        let (unanswered_calls, streams, abort_handles) = Default::default();
        let calls = endpoint.create_call_set(kind::PUSH_SHARD);
        Self { pusher, calls, unanswered_calls, streams, abort_handles }
    }

    pub fn start(&mut self, push: Push, class: TrafficClass) {
        let target_index = push.target_index;
        if self.pusher.try_call(&self.calls, &push, class) {
            let call = UnansweredCall { validator: push.validators[0], is_overdue: false };
            self.unanswered_calls.resize(self.unanswered_calls.len().max(target_index + 1), None);
            self.unanswered_calls[target_index] = Some(call);
            return;
        }
        let (delivery, abort_handle) = abortable(self.pusher.deliver(push, class));
        self.abort_handles.insert(target_index, abort_handle);
        self.streams.push(delivery.map(move |result| (target_index, result == Ok(true))).boxed());
    }

    /// Ends the stream to `target_index`, if there is one.
    pub fn abort(&self, target_index: usize) {
        self.abort_handles.get(&target_index).inspect(|handle| handle.abort());
    }

    /// Returns the pushes that end next. It is cancel-safe.
    pub async fn wait_for_completions(&mut self) -> Vec<Completion> {
        let max_count = self.streams.len().max(1);
        let mut stream_results = self.streams.by_ref().ready_chunks(max_count);
        tokio::select! {
            biased;
            outcomes = self.calls.receive() => self.handle_outcomes(outcomes),
            Some(results) = stream_results.next() => {
                for &(target_index, is_delivered) in &results {
                    if is_delivered && matches!(self.unanswered_calls.get(target_index), Some(Some(_))) {
                        self.calls.record_loss();
                    }
                }
                results.into_iter().map(|(target_index, _)| Completion { target_index, is_overdue: false }).collect()
            }
        }
    }

    fn handle_outcomes(&mut self, outcomes: Vec<(u16, CallOutcome)>) -> Vec<Completion> {
        let (mut completions, mut answers) = (Vec::new(), Vec::new());
        for (tag, outcome) in outcomes {
            let entry = &mut self.unanswered_calls[usize::from(tag)];
            let Some(UnansweredCall { validator, is_overdue }) = entry.take() else { continue };
            let completion = Completion {
                target_index: tag.into(),
                is_overdue: outcome == CallOutcome::Overdue,
            };
            completions.extend((!is_overdue).then_some(completion));
            match outcome {
                CallOutcome::Overdue => {
                    *entry = Some(UnansweredCall { validator, is_overdue: true })
                }
                answer => answers.push((validator, answer)),
            }
        }
        self.pusher.collect_calls(answers);
        completions
    }
}
