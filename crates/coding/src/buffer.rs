//! Reuses the large buffers that hold a package's shards.
//!
//! The allocator returns such buffers to the operating system, and faulting 80 MB back in can take
//! longer than encoding into them. See `journal/shard-buffers.md`.

use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The allocator itself reuses smaller buffers.
const MIN_POOLED_LEN: usize = 16 << 20;
/// The bundle shards and segment shards of two maximum packages.
const MAX_POOLED_BYTES: usize = 192 << 20;

static POOL: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// Bytes whose allocation goes back to the process-wide pool on drop.
pub(crate) struct PooledBuffer(pub Vec<u8>);

impl PooledBuffer {
    /// Returns `len` zero bytes.
    pub fn new(len: usize) -> Self {
        if len < MIN_POOLED_LEN {
            return Self(vec![0; len]);
        }
        let Some(mut buffer) = take_best_fit(len) else { return Self(vec![0; len]) };
        buffer.clear();
        buffer.resize(len, 0);
        Self(buffer)
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if self.0.capacity() < MIN_POOLED_LEN {
            return;
        }
        let mut pool = lock_pool();
        pool.push(mem::take(&mut self.0));
        while pool.iter().map(Vec::capacity).sum::<usize>() > MAX_POOLED_BYTES {
            pool.remove(0);
        }
    }
}

/// Takes the smallest buffer that holds `len` bytes, or else the largest, which then has to grow.
fn take_best_fit(len: usize) -> Option<Vec<u8>> {
    let mut pool = lock_pool();
    let get_misfit = |buffer: &Vec<u8>| (buffer.capacity() < len, buffer.capacity().abs_diff(len));
    let index = (0..pool.len()).min_by_key(|&index| get_misfit(&pool[index]))?;
    let mut buffer = pool.remove(index);
    buffer.reserve_exact(len.saturating_sub(buffer.len()));
    Some(buffer)
}

fn lock_pool() -> MutexGuard<'static, Vec<Vec<u8>>> {
    POOL.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reused_buffer_is_zeroed_and_the_pool_is_bounded() {
        let mut buffers: Vec<_> = (0..16).map(|_| PooledBuffer::new(MIN_POOLED_LEN)).collect();
        buffers.iter_mut().for_each(|buffer| buffer.0[MIN_POOLED_LEN - 1] = 1);
        drop(buffers);
        let pooled_bytes: usize = lock_pool().iter().map(Vec::capacity).sum();
        assert!((MIN_POOLED_LEN..=MAX_POOLED_BYTES).contains(&pooled_bytes));
        let reused = PooledBuffer::new(MIN_POOLED_LEN + 1);
        assert_eq!(reused.0[MIN_POOLED_LEN - 1..], [0, 0]);
    }
}
