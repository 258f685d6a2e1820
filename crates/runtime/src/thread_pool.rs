//! A fixed number of threads that run blocking jobs.

use std::{
    collections::VecDeque,
    io,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, Thread},
};

use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Its threads end after the pool is dropped.
pub(crate) struct ThreadPool {
    name: String,
    on_thread_start: fn(),
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// A stack, so that a light load keeps reusing one thread's caches and allocator pages.
    idle_threads: Vec<Thread>,
    unstarted_count: usize,
    is_closed: bool,
}

impl ThreadPool {
    /// Creates a pool that starts a thread only when a job finds none idle.
    pub fn new(name: &str, thread_count: usize, on_thread_start: fn()) -> Self {
        let queue = Queue { unstarted_count: thread_count, ..Queue::default() };
        Self { name: name.into(), on_thread_start, queue: Arc::new(queue.into()) }
    }

    /// Starts up to `max_count` more threads. Once all run, a limit on threads cannot fail a job.
    pub fn start_threads(&self, max_count: usize) -> io::Result<()> {
        let mut state = lock_queue(&self.queue);
        let count = state.unstarted_count.min(max_count);
        state.unstarted_count -= count;
        drop(state);
        for _ in 0..count {
            let (queue, on_thread_start) = (self.queue.clone(), self.on_thread_start);
            thread::Builder::new().name(self.name.clone()).spawn(move || {
                on_thread_start();
                run_jobs(&queue);
            })?;
        }
        Ok(())
    }

    /// Runs `job` and returns its result. A panic in `job` resumes in the caller. If `is_urgent`, the
    /// result ends the executor's sleep between wake-ups.
    pub async fn run<T: Send + 'static>(
        &self,
        is_urgent: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let caller = is_urgent.then(thread::current);
        let (sender, receiver) = oneshot::channel();
        self.push(Box::new(move || {
            if sender.send(panic::catch_unwind(AssertUnwindSafe(job))).is_ok()
                && let Some(caller) = caller
            {
                caller.unpark();
            }
        }));
        receiver.await.expect("every job runs").unwrap_or_else(|cause| panic::resume_unwind(cause))
    }

    fn push(&self, job: Job) {
        let mut queue = lock_queue(&self.queue);
        queue.jobs.push_back(job);
        let (idle_thread, is_complete) = (queue.idle_threads.pop(), queue.unstarted_count == 0);
        drop(queue);
        match idle_thread {
            Some(thread) => thread.unpark(),
            None if is_complete => {}
            None => self.start_threads(1).expect("the process may create threads"),
        }
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        let mut queue = lock_queue(&self.queue);
        queue.is_closed = true;
        queue.idle_threads.iter().for_each(Thread::unpark);
    }
}

fn lock_queue(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().expect("no job runs under the lock")
}

fn run_jobs(queue: &Mutex<Queue>) {
    let own_thread = thread::current();
    loop {
        let mut queue = lock_queue(queue);
        // It is still listed after a spurious wake-up.
        queue.idle_threads.retain(|thread| thread.id() != own_thread.id());
        if let Some(job) = queue.jobs.pop_front() {
            drop(queue);
            job();
        } else if queue.is_closed {
            return;
        } else {
            queue.idle_threads.push(own_thread.clone());
            drop(queue);
            thread::park();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn panicked_job_leaves_every_thread_usable() {
        let pool = Arc::new(ThreadPool::new("test", 2, || ()));
        let task_pool = pool.clone();
        let task = tokio::spawn(async move { task_pool.run(true, || panic!("job failed")).await });
        assert!(task.await.unwrap_err().is_panic());
        let barrier = Arc::new(Barrier::new(2));
        let [first, second] = [barrier.clone(), barrier]
            .map(|barrier| pool.run(true, move || barrier.wait().is_leader()));
        let (is_first_leader, is_second_leader) = tokio::join!(first, second);
        assert_ne!(is_first_leader, is_second_leader);
    }
}
