//! Errors of the client outside a submission.

use coreguard_protocol::{
    CoreIndex, EpochIndex, Refusal, ScheduleError, ValIndex, codec::DecodeError,
};

/// Why a call of the client failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot bind a UDP socket: {0}")]
    Socket(std::io::Error),
    #[error(transparent)]
    Transport(#[from] coreguard_network::Error),
    #[error("no validator answered; check that the network is running and network.json is current")]
    NoValidatorAnswered,
    #[error(
        "no schedule record covers epoch {epoch}: the schedule ends before epoch {end_epoch}; \
         check the local clock and that the network's authority is running"
    )]
    UnknownEpoch { epoch: EpochIndex, end_epoch: EpochIndex },
    #[error("core is {core}, but must be below the network's core count, {core_count}")]
    UnknownCore { core: CoreIndex, core_count: CoreIndex },
    #[error("validator is {validator}, but must be below the validator count, {validator_count}")]
    UnknownValidator { validator: ValIndex, validator_count: ValIndex },
}

/// Why one request to one validator failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum RequestError {
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error(transparent)]
    Transport(coreguard_network::Error),
    #[error("the request timed out")]
    Timeout,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
}

impl From<coreguard_network::Error> for RequestError {
    fn from(error: coreguard_network::Error) -> Self {
        parse_refusal(&error).map_or(Self::Transport(error), Self::Refused)
    }
}

/// Returns the refusal with which a validator ended a stream.
pub(crate) fn parse_refusal(error: &coreguard_network::Error) -> Option<Refusal> {
    use coreguard_network::Error::{Reset, Stopped};
    let (Reset(code) | Stopped(code)) = error else { return None };
    Refusal::from_stream_code(*code)
}
