//! The link between two in-memory sockets, on a paused clock.

use std::net::Ipv4Addr;

use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{sleep, timeout},
};

use super::*;

const STRIDE: usize = 1_452;
const BATCH: [u8; 10 * STRIDE] = [7; 10 * STRIDE];
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

#[derive(Debug)]
struct ChannelSocket {
    sender: UnboundedSender<Vec<u8>>,
    receiver: Mutex<UnboundedReceiver<Vec<u8>>>,
}

impl AsyncUdpSocket for ChannelSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        unreachable!("a channel is always writable")
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.sender.send(transmit.contents.to_vec()).map_err(io::Error::other)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.receiver.lock().poll_recv(context).map(|contents| {
            let contents = contents.unwrap();
            buffers[0][..contents.len()].copy_from_slice(&contents);
            metas[0] = RecvMeta { len: contents.len(), stride: STRIDE, ..RecvMeta::default() };
            Ok(1)
        })
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(ADDRESS)
    }
}

fn connect_links(first: LinkProfile, second: LinkProfile) -> [Arc<Link>; 2] {
    let (forward, backward) = (unbounded_channel(), unbounded_channel());
    [(forward.0, backward.1, first), (backward.0, forward.1, second)].map(
        |(sender, receiver, profile)| {
            Link::new(Arc::new(ChannelSocket { sender, receiver: Mutex::new(receiver) }), profile)
                .unwrap()
        },
    )
}

fn build_path_profile(delay_ms: u64, loss: f64) -> LinkProfile {
    let paths = vec![Path { delay: Duration::from_millis(delay_ms), loss }];
    LinkProfile { paths, regions: vec![0], ..LinkProfile::default() }
}

fn send_batch(link: &Link) {
    let header = Header { destination: ADDRESS, ecn: None, stride: STRIDE, source_ip: None };
    link.try_send(&header.to_transmit(&BATCH)).unwrap();
}

/// Returns the next batch, or `None` after a second without one.
async fn receive_contents(link: &Link) -> Option<Vec<u8>> {
    let (mut buffer, mut metas) = ([0; BATCH.len()], [RecvMeta::default()]);
    while metas[0].len == 0 {
        let receive = poll_fn(|context| {
            link.poll_recv(context, &mut [IoSliceMut::new(&mut buffer)], &mut metas)
        });
        timeout(Duration::from_secs(1), receive).await.ok()?.unwrap();
    }
    Some(buffer[..metas[0].len].to_vec())
}

/// Returns the length of the next batch, which must be a prefix of [`BATCH`].
async fn receive_batch(link: &Link) -> Option<usize> {
    let contents = receive_contents(link).await?;
    assert!(BATCH.starts_with(&contents));
    Some(contents.len())
}

/// Offers 116 Mbit/s for two seconds. Returns the delivered Mbit/s and the final queueing delay.
async fn measure_overload([sender, receiver]: &[Arc<Link>; 2]) -> (f64, Duration) {
    let start = Instant::now();
    let offer = async {
        for _ in 0..2_000 {
            send_batch(sender);
            sleep(Duration::from_millis(1)).await;
        }
        Instant::now()
    };
    let drain = async {
        let (mut byte_count, mut last_arrival) = (0, start);
        while let Some(len) = receive_batch(receiver).await {
            (byte_count, last_arrival) = (byte_count + len, Instant::now());
        }
        (byte_count, last_arrival)
    };
    let (offer_end, (byte_count, last_arrival)) = tokio::join!(offer, drain);
    // A sender that a shared queue starves has its last arrival before `offer_end`.
    let duration = last_arrival.max(offer_end) - start;
    (byte_count as f64 / 125_000.0 / duration.as_secs_f64(), last_arrival - offer_end)
}

#[tokio::test(start_paused = true)]
async fn cap_limits_each_direction_and_bounds_the_queue() {
    let capped = LinkProfile { rate_mbit: Some(50.0), ..LinkProfile::default() };
    let mut links = connect_links(capped, LinkProfile::default());
    for _ in 0..2 {
        let (rate_mbit, queue_delay) = measure_overload(&links).await;
        assert!((48.0..=50.0).contains(&rate_mbit), "{rate_mbit}");
        assert!((45..=50).contains(&queue_delay.as_millis()), "{queue_delay:?}");
        links.reverse();
    }
}

#[tokio::test(start_paused = true)]
async fn round_trip_matches_the_path_and_batches_stay_whole() {
    let [first, second] = connect_links(build_path_profile(40, 0.0), build_path_profile(40, 0.0));
    let start = Instant::now();
    for (sender, receiver) in [(&first, &second), (&second, &first)] {
        send_batch(sender);
        assert_eq!(receive_batch(receiver).await, Some(BATCH.len()));
    }
    // A paused clock's timers are never late.
    assert_eq!(start.elapsed() + 2 * delay_line::TIMER_LATENESS, Duration::from_millis(80));
}

#[tokio::test(start_paused = true)]
async fn loss_drops_single_datagrams() {
    let [sender, receiver] = connect_links(build_path_profile(5, 0.1), LinkProfile::default());
    (0..1_000).for_each(|_| send_batch(&sender));
    let mut datagram_count = 0;
    while let Some(len) = receive_batch(&receiver).await {
        datagram_count += len / STRIDE;
    }
    assert!((8_900..9_100).contains(&datagram_count), "{datagram_count}");
}

#[tokio::test(start_paused = true)]
async fn impairments_apply_during_their_period_only() {
    let links = connect_links(LinkProfile::default(), LinkProfile::default());
    let [first, second] = &links;
    let impair = |impairment, duration_ms| {
        let now = Instant::now();
        first.add_impairment(now..now + Duration::from_millis(duration_ms), impairment);
    };

    impair(Impairment::Partition, 2_000);
    for (sender, receiver) in [(first, second), (second, first)] {
        send_batch(sender);
        assert_eq!(receive_batch(receiver).await, None);
    }

    impair(Impairment::Delay(Duration::from_millis(300)), 100);
    let start = Instant::now();
    send_batch(first);
    receive_batch(second).await.unwrap();
    assert_eq!(start.elapsed().as_millis(), 299);

    impair(Impairment::Throttle(10.0), 2_500);
    assert!((9.5..=10.0).contains(&measure_overload(&links).await.0));
    assert!(measure_overload(&links).await.0 > 110.0);
}

#[tokio::test(start_paused = true)]
async fn shared_link_caps_the_total_of_its_endpoints_in_each_direction() {
    let directory = tempfile::tempdir().unwrap();
    let shared_link = SharedLink { state_path: directory.path().join("state"), rate_mbit: 50.0 };
    let profile = LinkProfile { shared_link: Some(shared_link), ..LinkProfile::default() };
    for (is_incoming, expected_mbit) in
        [([false, false], 49.0), ([true, true], 49.0), ([false, true], 98.0)]
    {
        let [first, second] = is_incoming.map(|is_incoming| {
            let mut links = connect_links(profile.clone(), LinkProfile::default());
            links.rotate_left(is_incoming.into());
            links
        });
        let (first, second) = tokio::join!(measure_overload(&first), measure_overload(&second));
        let total_mbit = first.0 + second.0;
        assert!((total_mbit / expected_mbit - 1.0).abs() < 0.03, "{is_incoming:?}: {total_mbit}");
    }
}

#[tokio::test(start_paused = true)]
async fn jitter_reorders_the_datagrams_of_a_batch_within_its_bound() {
    let profile = LinkProfile { jitter: Duration::from_millis(10), ..build_path_profile(20, 0.0) };
    let [sender, receiver] = connect_links(profile, LinkProfile::default());
    let (start, sent) = (Instant::now(), Vec::from_iter(0..=u8::MAX));
    let header = Header { destination: ADDRESS, ecn: None, stride: 1, source_ip: None };
    sender.try_send(&header.to_transmit(&sent)).unwrap();
    let (mut received, mut delays_ms) = (Vec::new(), Vec::new());
    while let Some(contents) = receive_contents(&receiver).await {
        received.extend(contents);
        delays_ms.push(start.elapsed().as_millis());
    }
    assert_eq!((delays_ms.first(), delays_ms.last()), (Some(&20), Some(&29)));
    assert_ne!(received, sent);
    received.sort_unstable();
    assert_eq!(received, sent);
}
