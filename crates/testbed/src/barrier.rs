//! Keeps a host's validators running while the builders and readers of other hosts need them.
//!
//! A host that has finished sends empty datagrams to host 0, which answers once all have.

use std::{collections::BTreeSet, future::pending, io, net::SocketAddr, time::Duration};

use tokio::{net::UdpSocket, time::timeout};

use crate::cluster::Layout;

const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

/// Returns once every host has called this. After an I/O error or the loss of host 0's answer, it
/// waits for all of `max_wait`.
pub async fn wait_for_hosts(layout: &Layout, max_wait: Duration) {
    let exchange = async {
        let first_address = layout.get_barrier_address(0);
        match layout.host_index {
            0 => release_hosts(UdpSocket::bind(first_address).await?, layout.host_count - 1).await,
            index => {
                let socket = UdpSocket::bind((layout.get_barrier_address(index).ip(), 0)).await?;
                wait_for_release(socket, first_address).await
            }
        }
    };
    let wait = async {
        if let Err(error) = exchange.await {
            eprintln!("the end of the other hosts is unknown, so this one waits: {error}");
            pending().await
        }
    };
    if layout.host_count > 1 {
        let _ = timeout(max_wait, wait).await;
    }
}

async fn release_hosts(socket: UdpSocket, other_host_count: usize) -> io::Result<()> {
    let mut addresses = BTreeSet::new();
    while addresses.len() < other_host_count {
        addresses.insert(socket.recv_from(&mut []).await?.1);
    }
    for address in addresses {
        socket.send_to(&[], address).await?;
    }
    Ok(())
}

async fn wait_for_release(socket: UdpSocket, first_address: SocketAddr) -> io::Result<()> {
    loop {
        socket.send_to(&[], first_address).await?;
        if let Ok(result) = timeout(REPEAT_INTERVAL, socket.recv_from(&mut [])).await
            && result?.1 == first_address
        {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{
        FutureExt,
        future::{select_all, try_join_all},
    };

    use super::*;

    #[tokio::test]
    async fn no_host_continues_before_the_last_has_arrived() -> io::Result<()> {
        let bind = || UdpSocket::bind("127.0.0.1:0");
        for last_index in 0..3 {
            let first_socket = bind().await?;
            let first_address = first_socket.local_addr()?;
            let mut waits = vec![
                release_hosts(first_socket, 2).boxed(),
                wait_for_release(bind().await?, first_address).boxed(),
                wait_for_release(bind().await?, first_address).boxed(),
            ];
            let last_wait = waits.remove(last_index);
            assert!(timeout(2 * REPEAT_INTERVAL, select_all(&mut waits)).await.is_err());
            tokio::try_join!(last_wait, try_join_all(waits))?;
        }
        Ok(())
    }
}
