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

/// All its threads start at once, so a later limit on threads cannot fail a job. They end after the
/// pool is dropped.
pub(crate) struct ThreadPool {
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// A stack, so that a light load keeps reusing one thread's caches and allocator pages.
    idle_threads: Vec<Thread>,
    is_closed: bool,
}

impl ThreadPool {
    pub fn start(name: &str, thread_count: usize, on_thread_start: fn()) -> io::Result<Self> {
        let pool = Self { queue: Arc::default() };
        for _ in 0..thread_count {
            let queue = pool.queue.clone();
            thread::Builder::new().name(name.into()).spawn(move || {
                on_thread_start();
                run_jobs(&queue);
            })?;
        }
        Ok(pool)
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
        let idle_thread = queue.idle_threads.pop();
        drop(queue);
        idle_thread.inspect(Thread::unpark);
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
        let pool = Arc::new(ThreadPool::start("test", 2, || ()).unwrap());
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
