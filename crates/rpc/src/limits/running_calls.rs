//! Bounds the running calls of one connection, and the memory of their messages.
//!
//! `jsonrpsee` keeps a whole message until its call returns, but shows only the parsed fields. Any other
//! bytes that the socket has delivered, such as whitespace, are therefore charged to the connection
//! until it has no running call.

use std::sync::Arc;

use parking_lot::Mutex;

use super::{Account, MAX_MESSAGE_LEN, MAX_RUNNING_CALLS, Reservation};
use crate::error::Error;

/// What an ordinary call has beside its fields: framing, HTTP headers and the JSON envelope.
const MAX_ENVELOPE_LEN: usize = 1 << 10;

/// Clones describe the same connection.
#[derive(Clone, Default)]
pub struct RunningCalls(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    call_count: usize,
    /// The received bytes that belong to no call's fields or envelope.
    excess_len: usize,
    /// The part of `excess_len` that preceded the start of the last call.
    parsed_len: usize,
    /// The length that is charged, with its reservation.
    reservation: Option<(usize, Reservation)>,
}

/// Counts a call until it is dropped.
pub struct RunningCall(RunningCalls);

impl RunningCalls {
    pub(super) fn record_read(&self, byte_count: usize) {
        self.0.lock().excess_len += byte_count;
    }

    /// Counts a call whose fields have `fields_len` bytes, which the caller charges.
    pub(super) fn start_call(
        &self,
        account: &Arc<Account>,
        fields_len: usize,
    ) -> Result<RunningCall, Error> {
        // It is declared first, so that a refusal drops it after the lock.
        let call = RunningCall(self.clone());
        let mut state = self.0.lock();
        state.call_count += 1;
        state.excess_len = state.excess_len.saturating_sub(fields_len + MAX_ENVELOPE_LEN);
        state.parsed_len = state.excess_len;
        if state.call_count > MAX_RUNNING_CALLS {
            let quantity = "running calls of a connection";
            return Err(Error::Busy { quantity, limit: MAX_RUNNING_CALLS });
        }
        // The next message may be arriving, and is charged when its own call starts.
        let charged_len = state.excess_len.saturating_sub(MAX_MESSAGE_LEN);
        let previous_len = state.reservation.take().map_or(0, |(len, _)| len);
        match account.reserve_request(charged_len) {
            Ok(reservation) => state.reservation = Some((charged_len, reservation)),
            Err(error) => {
                let reservation = account.reserve_request(previous_len).ok();
                state.reservation = reservation.map(|reservation| (previous_len, reservation));
                return Err(error);
            }
        }
        Ok(call)
    }
}

impl Drop for RunningCall {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.call_count -= 1;
        if state.call_count == 0 {
            let excess_len = state.excess_len - state.parsed_len;
            *state = State { excess_len, ..State::default() };
        }
    }
}
