//! Memory limits in bytes.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A number of bytes shared between tasks. Waiters are served in arrival order.
#[derive(Clone, Debug)]
pub struct ByteBudget {
    semaphore: Arc<Semaphore>,
    capacity: usize,
}

/// Bytes taken from a [`ByteBudget`] and returned on drop.
#[derive(Debug)]
#[must_use]
pub struct BytePermit {
    _permit: OwnedSemaphorePermit,
}

impl ByteBudget {
    /// Creates a budget of `capacity` bytes.
    pub fn new(capacity: usize) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(capacity)), capacity }
    }

    /// Returns the bytes of the whole budget.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Waits for `byte_count` bytes. A request above the capacity takes the whole budget.
    pub async fn acquire(&self, byte_count: usize) -> BytePermit {
        let permit = self.semaphore.clone().acquire_many_owned(self.clamp(byte_count)).await;
        BytePermit { _permit: permit.expect("the semaphore is never closed") }
    }

    /// Takes `byte_count` bytes if they are free now.
    pub fn try_acquire(&self, byte_count: usize) -> Option<BytePermit> {
        let permit = self.semaphore.clone().try_acquire_many_owned(self.clamp(byte_count)).ok()?;
        Some(BytePermit { _permit: permit })
    }

    fn clamp(&self, byte_count: usize) -> u32 {
        u32::try_from(byte_count.min(self.capacity)).unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn permits_return_their_bytes() {
        let budget = ByteBudget::new(100);
        let permit = budget.acquire(60).await;
        assert!(budget.try_acquire(41).is_none());
        drop(permit);
        let _oversize = budget.acquire(1_000).await;
        assert_eq!(budget.semaphore.available_permits(), 0);
    }
}
