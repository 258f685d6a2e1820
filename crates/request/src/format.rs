//! How a request or a reply maps to the messages of a stream. `()` is no message, and a tuple is
//! the messages of its elements.

use std::marker::PhantomData;

use bytes::Bytes;
use coreguard_network::ReceiveHalf;
use coreguard_protocol::codec::{self, Decode, Encode};

use crate::{CallError, progress::receive_message};

/// The encoding of a value as a fixed number of messages, each with a length limit.
pub trait Format {
    /// The decoded form.
    type Value: Send + Sync;

    /// Returns the messages of `value`.
    fn encode(value: &Self::Value) -> impl Iterator<Item = Bytes> + Send;

    /// Receives one value. `max_len` can lower the limit of its messages, but not raise it.
    fn receive(
        receiver: &mut ReceiveHalf,
        max_len: usize,
    ) -> impl Future<Output = Result<Self::Value, CallError>> + Send;
}

/// One message that the recipient parses or verifies itself.
pub struct Raw<const MAX_LEN: usize>;

/// One message with the canonical encoding of a `T`.
pub struct Encoded<T, const MAX_LEN: usize>(PhantomData<T>);

/// One message with any number of `T`, without a length prefix.
pub struct Sequence<T, const MAX_LEN: usize>(PhantomData<T>);

impl<const MAX_LEN: usize> Format for Raw<MAX_LEN> {
    type Value = Bytes;

    fn encode(value: &Bytes) -> impl Iterator<Item = Bytes> {
        std::iter::once(value.clone())
    }

    async fn receive(receiver: &mut ReceiveHalf, max_len: usize) -> Result<Bytes, CallError> {
        Ok(receive_message(receiver, max_len.min(MAX_LEN)).await?)
    }
}

impl<T: Encode + Decode + Send + Sync, const MAX_LEN: usize> Format for Encoded<T, MAX_LEN> {
    type Value = T;

    fn encode(value: &T) -> impl Iterator<Item = Bytes> {
        std::iter::once(codec::encode(value))
    }

    async fn receive(receiver: &mut ReceiveHalf, max_len: usize) -> Result<T, CallError> {
        Ok(codec::decode(&Raw::<MAX_LEN>::receive(receiver, max_len).await?)?)
    }
}

impl<T: Encode + Decode + Send + Sync, const MAX_LEN: usize> Format for Sequence<T, MAX_LEN> {
    type Value = Vec<T>;

    fn encode(values: &Vec<T>) -> impl Iterator<Item = Bytes> {
        std::iter::once(codec::encode_sequence(values))
    }

    async fn receive(receiver: &mut ReceiveHalf, max_len: usize) -> Result<Vec<T>, CallError> {
        Ok(codec::decode_sequence(&Raw::<MAX_LEN>::receive(receiver, max_len).await?)?)
    }
}

impl Format for () {
    type Value = ();

    fn encode((): &()) -> impl Iterator<Item = Bytes> {
        std::iter::empty()
    }

    async fn receive(_: &mut ReceiveHalf, _: usize) -> Result<(), CallError> {
        Ok(())
    }
}

macro_rules! implement_for_tuple {
    ($($element:ident $index:tt),+) => {
        impl<$($element: Format),+> Format for ($($element),+) {
            type Value = ($($element::Value),+);

            fn encode(value: &Self::Value) -> impl Iterator<Item = Bytes> {
                std::iter::empty()$(.chain($element::encode(&value.$index)))+
            }

            async fn receive(
                receiver: &mut ReceiveHalf,
                max_len: usize,
            ) -> Result<Self::Value, CallError> {
                Ok(($($element::receive(receiver, max_len).await?),+))
            }
        }
    };
}

implement_for_tuple!(A 0, B 1);
implement_for_tuple!(A 0, B 1, C 2);
