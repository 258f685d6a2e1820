//! What a validator refuses, seen by a peer that speaks the wire protocol directly.

use std::{cell::Cell, time::Duration};

use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    Reason, ValIndex,
    codec::{self, Encode},
    development::get_seed,
    messages::{Delegation, LotteryStatus, MAX_LOTTERY_STATUS_LEN, TicketMessage, kind},
};
use coreguard_request::to_refusal;
use coreguard_runtime::{Pool, enable_inline_execution_with_latency};
use tokio::time::sleep;

use super::cluster::{Cluster, VALIDATOR_COUNT, prove_ticket};

/// A connection with any key, from a host of its own.
struct Peer<'a> {
    cluster: &'a Cluster,
    endpoint: Endpoint,
}

impl<'a> Peer<'a> {
    fn new(cluster: &'a Cluster, seed_id: u16) -> Self {
        Self { cluster, endpoint: cluster.start_endpoint(1_000 + seed_id, seed_id) }
    }

    /// Returns the reply, which is empty if there is no message.
    async fn send(
        &self,
        validator: ValIndex,
        kind: u8,
        message: &impl Encode,
    ) -> Result<Vec<u8>, Reason> {
        let peer = self.cluster.lottery.recipients().get_validator(validator).to_peer();
        let exchange = async {
            let (class, message) = (TrafficClass::Background, codec::encode(message));
            let mut stream = self.endpoint.open(&peer, kind, class).await?;
            stream.send(message).await?;
            stream.finish();
            stream.receive_optional(MAX_LOTTERY_STATUS_LEN).await
        };
        let reply = exchange.await.map_err(|error| to_refusal(error).reason)?;
        Ok(reply.unwrap_or_default().into())
    }
}

/// Keeps the ticket's ID, and so its proxies.
fn corrupt_proof(message: &TicketMessage) -> TicketMessage {
    let mut message = message.clone();
    message.ticket.signature.0[128] ^= 1;
    message
}

#[tokio::test(start_paused = true)]
async fn proxy_refuses_submissions_with_a_reason() {
    let cluster = Cluster::start().await;
    let message = prove_ticket(&cluster.lottery, 0, 0);
    let proxies = cluster.lottery.get_proxies(message.ticket.id());
    let (sender, non_validator) = (Peer::new(&cluster, 0), Peer::new(&cluster, 50));
    let submit = async |proxy, message: &TicketMessage| {
        sender.send(proxy, kind::SUBMIT_TICKET, message).await
    };

    let result = non_validator.send(proxies[0], kind::SUBMIT_TICKET, &message).await;
    assert_eq!(result, Err(Reason::Forbidden));
    let result = sender.send(proxies[0], kind::SUBMIT_TICKET, &message.ticket).await;
    assert_eq!(result, Err(Reason::Malformed));
    for epoch in [0, 2, u32::MAX] {
        let result = submit(proxies[0], &TicketMessage { epoch, ..message.clone() }).await;
        assert_eq!(result, Err(Reason::WrongTicketEpoch));
    }
    let third_attempt = prove_ticket(&cluster.lottery, 0, 2);
    assert_eq!(submit(proxies[0], &third_attempt).await, Err(Reason::BadTicket));
    assert_eq!(submit(proxies[0], &corrupt_proof(&message)).await, Err(Reason::BadTicket));
    assert_eq!(submit(proxies[1], &message).await, Err(Reason::WrongProxy));
    assert_eq!(submit(proxies[0], &message).await, Ok(Vec::new()));
    assert_eq!(submit(proxies[0], &message).await, Err(Reason::DuplicateTicket));

    cluster.advance_to(101).await;
    assert_eq!(cluster.list_announcers(message.ticket.id()).len(), usize::from(VALIDATOR_COUNT));
    assert_eq!(cluster.list_announcers(third_attempt.ticket.id()), [].into());
    assert_eq!(submit(proxies[0], &message).await, Err(Reason::LateTicket));
}

#[tokio::test(start_paused = true)]
async fn sender_refuses_invalid_duplicate_and_late_tickets() {
    let cluster = Cluster::start().await;
    let (node, message) = (cluster.get_node(0), prove_ticket(&cluster.lottery, 0, 0));
    assert_eq!(node.submit_ticket(corrupt_proof(&message)).await, Err(Reason::BadTicket.into()));
    assert_eq!(node.submit_ticket(message.clone()).await, Ok(()));
    assert_eq!(node.submit_ticket(message).await, Err(Reason::DuplicateTicket.into()));
    cluster.advance_to(50).await;
    let result = node.submit_ticket(prove_ticket(&cluster.lottery, 0, 1)).await;
    assert_eq!(result, Err(Reason::LateTicket.into()));
}

#[tokio::test(start_paused = true)]
async fn recipient_takes_plain_forwards_from_proxies_only() {
    let cluster = Cluster::start().await;
    let message = prove_ticket(&cluster.lottery, 0, 0);
    let proxies = cluster.lottery.get_proxies(message.ticket.id());
    let non_proxy = (0..VALIDATOR_COUNT).find(|index| !proxies.contains(index)).unwrap();
    let (proxy, non_proxy) = (Peer::new(&cluster, proxies[0]), Peer::new(&cluster, non_proxy));
    let forward = async |peer: &Peer<'_>, message| {
        peer.send(proxies[1], kind::FORWARD_TICKET, &message).await
    };

    assert_eq!(forward(&non_proxy, message.clone()).await, Err(Reason::WrongProxy));
    assert_eq!(forward(&proxy, corrupt_proof(&message)).await, Err(Reason::BadTicket));
    assert_eq!(cluster.list_announcers(message.ticket.id()), [].into());
    assert_eq!(forward(&proxy, message.clone()).await, Ok(Vec::new()));
    assert_eq!(forward(&proxy, message.clone()).await, Err(Reason::DuplicateTicket));
    assert_eq!(cluster.list_announcers(message.ticket.id()), [proxies[1]].into());
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_queued_ticket_is_not_verified_again() {
    let cluster = Cluster::start().await;
    let messages = [0, 1].map(|attempt| prove_ticket(&cluster.lottery, 0, attempt));
    let forward = async |message: &TicketMessage| {
        let proxy = cluster.lottery.get_proxies(message.ticket.id())[0];
        let peer = Peer::new(&cluster, proxy);
        let send = || peer.send(0, kind::FORWARD_TICKET, message);
        let mut results = <[_; 2]>::from(tokio::join!(send(), send()));
        results.sort();
        results
    };
    // The second ticket then waits for the next commit.
    assert!(forward(&messages[0]).await[0].is_ok());
    assert_eq!(forward(&messages[1]).await, [Ok(Vec::new()), Err(Reason::Overloaded)]);
}

#[tokio::test(start_paused = true)]
async fn peer_with_invalid_proofs_is_limited_and_others_are_not() {
    let cluster = Cluster::start().await;
    let message = prove_ticket(&cluster.lottery, 0, 0);
    let proxy = cluster.lottery.get_proxies(message.ticket.id())[0];
    let (peer, invalid) = (Peer::new(&cluster, 1), corrupt_proof(&message));
    let submissions = (0..40).map(|_| peer.send(proxy, kind::SUBMIT_TICKET, &invalid));
    let results = futures::future::join_all(submissions).await;
    let count = |reason| results.iter().filter(|&result| *result == Err(reason)).count();
    assert_eq!((count(Reason::BadTicket), count(Reason::TooManyBadTickets)), (4, 36));
    assert!(Peer::new(&cluster, 0).send(proxy, kind::SUBMIT_TICKET, &message).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn forwards_share_a_batch_and_the_peer_of_an_invalid_one_is_limited() {
    thread_local!(static JOB_COUNT: Cell<usize> = const { Cell::new(0) });
    let cluster = Cluster::start().await;
    let messages = [0, 1, 2].map(|member| prove_ticket(&cluster.lottery, member, 0));
    let proxies =
        messages.each_ref().map(|message| cluster.lottery.get_proxies(message.ticket.id()));
    let proxy = (1..VALIDATOR_COUNT).find(|index| proxies.iter().all(|list| list.contains(index)));
    let (peer, invalid) = (Peer::new(&cluster, proxy.unwrap()), corrupt_proof(&messages[2]));
    let forward = async |message, delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        peer.send(0, kind::FORWARD_TICKET, message).await.map(drop)
    };
    cluster.advance_to(1).await;
    enable_inline_execution_with_latency(|pool| {
        JOB_COUNT.set(JOB_COUNT.get() + usize::from(pool == Pool::Background));
        Duration::ZERO
    });
    let results =
        tokio::join!(forward(&messages[0], 0), forward(&invalid, 50), forward(&messages[1], 100));
    assert_eq!(results, (Ok(()), Err(Reason::BadTicket), Ok(())));
    assert_eq!(JOB_COUNT.get(), 1);

    for _ in 0..4 {
        assert_eq!(forward(&invalid, 0).await, Err(Reason::BadTicket));
    }
    assert_eq!(forward(&invalid, 0).await, Err(Reason::TooManyBadTickets));
    cluster.advance_to(10).await;
    assert_eq!(forward(&messages[2], 0).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn one_peer_cannot_fill_the_queue_of_proofs() {
    let cluster = Cluster::start().await;
    let message = prove_ticket(&cluster.lottery, 0, 0);
    let (proxy, invalid) =
        (cluster.lottery.get_proxies(message.ticket.id())[0], corrupt_proof(&message));
    cluster.advance_to(0).await;
    enable_inline_execution_with_latency(|_| Duration::from_secs(1));
    let connections: Vec<_> = (0..5)
        .map(|host| Peer { cluster: &cluster, endpoint: cluster.start_endpoint(2_000 + host, 1) })
        .collect();
    let flood = connections
        .iter()
        .cycle()
        .take(300)
        .map(|peer| peer.send(proxy, kind::SUBMIT_TICKET, &invalid));
    let submission = async {
        sleep(Duration::from_millis(500)).await;
        Peer::new(&cluster, 0).send(proxy, kind::SUBMIT_TICKET, &message).await
    };
    assert_eq!(tokio::join!(futures::future::join_all(flood), submission).1, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn proof_that_waits_for_a_cpu_delays_no_other_peer() {
    const STARVED_LATENCY: Duration = Duration::from_secs(60);
    let cluster = Cluster::start().await;
    let message = prove_ticket(&cluster.lottery, 0, 0);
    let (proxy, invalid) =
        (cluster.lottery.get_proxies(message.ticket.id())[0], corrupt_proof(&message));
    let [first, second] = [0, 1].map(|seed_id| Peer::new(&cluster, seed_id));
    cluster.advance_to(0).await;
    enable_inline_execution_with_latency(|pool| STARVED_LATENCY * u32::from(pool != Pool::Short));
    let later_submission = async {
        sleep(Duration::from_secs(1)).await;
        enable_inline_execution_with_latency(|_| Duration::ZERO);
        second.send(proxy, kind::SUBMIT_TICKET, &invalid).await
    };
    tokio::select! {
        result = first.send(proxy, kind::SUBMIT_TICKET, &message) => panic!("{result:?}"),
        result = later_submission => assert_eq!(result, Err(Reason::BadTicket)),
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_maker_of_a_ticket_instructs_its_proxies() {
    let cluster = Cluster::start().await;
    let message = prove_ticket(&cluster.lottery, 0, 0);
    let proxies = cluster.lottery.get_proxies(message.ticket.id());
    cluster.get_node(0).submit_ticket(message.clone()).await.unwrap();
    cluster.advance_to(10).await;

    let peer = Peer::new(&cluster, proxies[5]);
    // The second signature is the maker's, as a proxy would have received it.
    for (signer, proxy, should_forward) in [(proxies[5], proxies[0], false), (0, proxies[1], true)]
    {
        let secret = get_seed(signer.into()).derive_keyset().bandersnatch;
        let ownership = cluster.lottery.sign_ownership(message.ticket.body(), &secret);
        let delegation =
            Delegation { message: message.clone(), ownership, missing: [1].into(), should_forward };
        assert_eq!(
            peer.send(proxy, kind::DELEGATE_TICKET, &delegation).await,
            Err(Reason::BadTicket)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn delegation_with_an_index_out_of_range_is_malformed() {
    let cluster = Cluster::start().await;
    let message = prove_ticket(&cluster.lottery, 0, 0);
    let proxy = cluster.lottery.get_proxies(message.ticket.id())[0];
    let secret = get_seed(0).derive_keyset().bandersnatch;
    let ownership = cluster.lottery.sign_ownership(message.ticket.body(), &secret);
    let delegation = Delegation {
        message,
        ownership,
        missing: [1, VALIDATOR_COUNT].into(),
        should_forward: true,
    };
    let result = Peer::new(&cluster, 0).send(proxy, kind::DELEGATE_TICKET, &delegation).await;
    assert_eq!(result, Err(Reason::Malformed));
}

#[tokio::test(start_paused = true)]
async fn only_the_holder_of_the_key_learns_own_tickets() {
    let cluster = Cluster::start().await;
    cluster.get_node(0).submit_ticket(prove_ticket(&cluster.lottery, 0, 0)).await.unwrap();
    for (seed_id, expected_count) in [(0, Some(1)), (1, None), (50, None)] {
        let reply =
            Peer::new(&cluster, seed_id).send(0, kind::GET_LOTTERY_STATUS, &None::<u32>).await;
        let status: LotteryStatus = codec::decode(&reply.unwrap()).unwrap();
        assert_eq!(status.own_tickets.map(|tickets| tickets.len()), expected_count);
    }
}

/// Failure mode: tickets are verified with the previous epoch's entropy.
#[tokio::test(start_paused = true)]
async fn first_slot_of_an_epoch_uses_the_new_entropy() {
    let cluster = Cluster::start().await;
    let lottery = cluster.get_lottery(2);
    let stale = TicketMessage { epoch: 2, ..prove_ticket(&cluster.lottery, 0, 0) };
    cluster.sleep_until(lottery.timing().start).await;
    let node = cluster.get_node(0);
    assert_eq!(node.send_ticket_to_proxy(stale).await, Err(Reason::BadTicket.into()));
    assert_eq!(node.send_ticket_to_proxy(prove_ticket(&lottery, 0, 0)).await, Ok(()));
    assert_eq!(node.get_status().slot, 60);
}
