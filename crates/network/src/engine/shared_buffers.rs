//! The allocations that several received datagrams share.
//!
//! quinn keeps stream data as slices of its datagram, so one unread byte keeps the whole allocation,
//! while only its own datagram is charged. The total length of such allocations is therefore limited.

use std::collections::VecDeque;

use bytes::BytesMut;

/// Exceeds what arrives while the readers of a full link wait for the executor.
const MAX_SHARED_BYTES: usize = 8 << 20;
/// More buffers are checked than added, so that released ones do not accumulate.
const CHECKS_PER_CALL: usize = 2;

#[derive(Default)]
pub(super) struct SharedBuffers {
    /// An empty handle of each allocation, and the length of that.
    handles: VecDeque<(BytesMut, usize)>,
    total_len: usize,
}

impl SharedBuffers {
    /// Returns the concatenation of `datagrams`, or `None` if each needs its own allocation.
    pub fn try_concatenate<'a>(
        &mut self,
        datagrams: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> Option<BytesMut> {
        self.free_released_buffers();
        datagrams.clone().nth(1)?;
        let len = datagrams.clone().map(<[u8]>::len).sum();
        if self.total_len + len > MAX_SHARED_BYTES {
            return None;
        }
        let mut buffer = BytesMut::with_capacity(len);
        datagrams.for_each(|datagram| buffer.extend_from_slice(datagram));
        self.handles.push_back((buffer.split_off(len), len));
        self.total_len += len;
        Some(buffer)
    }

    fn free_released_buffers(&mut self) {
        for _ in 0..CHECKS_PER_CALL {
            let Some((mut handle, len)) = self.handles.pop_front() else { return };
            // It succeeds only if no slice of the allocation is left.
            match handle.try_reclaim(len) {
                true => self.total_len -= len,
                false => self.handles.push_back((handle, len)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_counts_against_the_limit_until_its_last_slice_is_dropped() {
        let (mut buffers, datagrams) = (SharedBuffers::default(), [&[0; 1_024][..]; 64]);
        let mut take_slice =
            || Some(buffers.try_concatenate(datagrams.into_iter())?.split_to(1).freeze());
        let slices = Vec::from_iter((0..1_000).map_while(|_| take_slice()));
        assert_eq!(slices.len(), MAX_SHARED_BYTES / (64 << 10));
        drop(slices);
        assert!((0..1_000).all(|_| take_slice().is_some()));
        assert_eq!(buffers.handles.len(), 1);
    }
}
