//! Keeps a host's validators running while the builders and readers of other hosts need them.

use std::{future::pending, io, net::SocketAddr, time::Duration};

use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::timeout,
};

/// The other hosts arrive by connecting to host 0, which closes the connections once all have.
pub enum Barrier {
    /// Its one task returns the connections of all other hosts.
    FirstHost(JoinSet<io::Result<Vec<TcpStream>>>),
    OtherHost(SocketAddr),
}

impl Barrier {
    /// Host 0 listens on `address`.
    pub async fn open(
        address: SocketAddr,
        host_index: usize,
        host_count: usize,
    ) -> io::Result<Self> {
        if host_index > 0 {
            return Ok(Self::OtherHost(address));
        }
        Ok(Self::accept_hosts(TcpListener::bind(address).await?, host_count - 1))
    }

    fn accept_hosts(listener: TcpListener, other_host_count: usize) -> Self {
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut streams = Vec::new();
            while streams.len() < other_host_count {
                streams.push(listener.accept().await?.0);
            }
            Ok(streams)
        });
        Self::FirstHost(task)
    }

    /// Returns once every host has called this. After an I/O error it waits for all of `max_wait`.
    pub async fn wait_for_hosts(self, max_wait: Duration) {
        let exchange = async {
            let result = match self {
                Self::FirstHost(task) => task.join_all().await.remove(0).map(drop),
                Self::OtherHost(address) => {
                    async { TcpStream::connect(address).await?.read(&mut [0]).await.map(drop) }
                        .await
                }
            };
            if let Err(error) = result {
                eprintln!("the end of the other hosts is unknown, so this one waits: {error}");
                pending().await
            }
        };
        let _ = timeout(max_wait, exchange).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, select_all};

    use super::*;

    #[tokio::test]
    async fn no_host_continues_before_the_last_has_arrived() -> io::Result<()> {
        for last_index in 0..3 {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let address = listener.local_addr()?;
            let first = Barrier::accept_hosts(listener, 2);
            let barriers = [first, Barrier::OtherHost(address), Barrier::OtherHost(address)];
            let mut waits =
                Vec::from(barriers.map(|barrier| Box::pin(barrier.wait_for_hosts(Duration::MAX))));
            let last_wait = waits.remove(last_index);
            assert!(timeout(Duration::from_millis(100), select_all(&mut waits)).await.is_err());
            tokio::join!(last_wait, join_all(waits));
        }
        Ok(())
    }
}
