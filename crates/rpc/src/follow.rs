//! `coreguard_subscribePackages` and `coreguard_subscribeFinalPackages`: the client's followers, as
//! subscriptions.

use std::{collections::BTreeSet, str::FromStr};

use coreguard_client::{
    Cursor, FinalPackage, Follower, LedgerCursor, LedgerFollower, PackageFilter,
};
use coreguard_protocol::{CoreIndex, Network, Slot};
use jsonrpsee::{PendingSubscriptionSink, core::SubscriptionResult};
use serde::{Deserialize, Serialize};

use crate::{
    backend::Backend,
    error::Error,
    limits::{Call, Reservation},
    methods::{run_until_closed, send_item},
    views::{GuaranteeView, PackageHashParam},
};

/// A cursor grows by about 2 KB per busy core, and every item has one.
const MAX_FOLLOWED_CORES: usize = 16;

/// Where a subscription starts.
#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "expected {cores, from_slot?, builder?} or {cursor}")]
pub enum FollowParam {
    New {
        cores: BTreeSet<CoreIndex>,
        from_slot: Option<Slot>,
        builder: Option<PackageHashParam>,
        #[serde(default)]
        include_idle_cursors: bool,
    },
    Resumed {
        cursor: String,
        #[serde(default)]
        include_idle_cursors: bool,
    },
}

impl FollowParam {
    fn includes_idle_cursors(&self) -> bool {
        let (Self::New { include_idle_cursors, .. } | Self::Resumed { include_idle_cursors, .. }) =
            self;
        *include_idle_cursors
    }

    fn into_cursor<C: FromStr<Err = coreguard_client::Error>>(
        self,
        network: &Network,
        create_cursor: fn(&Network, PackageFilter, Slot) -> C,
        get_filter: fn(&C) -> &PackageFilter,
    ) -> Result<C, Error> {
        let cursor = match self {
            Self::Resumed { cursor, .. } => cursor.parse().map_err(Error::InvalidStart)?,
            Self::New { cores, from_slot, builder, .. } => {
                let filter = PackageFilter { cores, builder: builder.map(|key| key.0.0.into()) };
                create_cursor(network, filter, from_slot.unwrap_or(0))
            }
        };
        match get_filter(&cursor).cores.len() {
            1..=MAX_FOLLOWED_CORES => Ok(cursor),
            actual => Err(Error::CoreCount { limit: MAX_FOLLOWED_CORES, actual }),
        }
    }
}

/// A package of the final order, and the cursor that resumes after it.
#[derive(Serialize)]
pub struct FinalPackageView {
    guarantee: GuaranteeView,
    height: u64,
    index: u32,
    cursor: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_disputed: bool,
}

/// A certified package, and the cursor that resumes after it.
#[derive(Serialize)]
pub struct FollowedPackage {
    guarantee: GuaranteeView,
    cursor: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_disputed: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_order_uncertain: bool,
}

/// A cursor that replaces the last package's, which expires with that package.
#[derive(Serialize)]
struct IdleCursor {
    cursor: String,
}

impl Backend {
    /// Sends each certified package that `start` selects, until the subscriber leaves. With
    /// `include_idle_cursors`, it also sends a cursor that has moved without a package.
    pub async fn send_packages(
        &self,
        call: &Call,
        pending: PendingSubscriptionSink,
        start: FollowParam,
    ) -> SubscriptionResult {
        let include_idle_cursors = start.includes_idle_cursors();
        let (mut follower, _reservation) = match self.create_follower(call, start).await {
            Ok(created) => created,
            Err(error) => {
                pending.reject(error).await;
                return Ok(());
            }
        };
        let sink = pending.accept().await?;
        run_until_closed(&sink, async {
            loop {
                let Some(guarantee) = follower.advance_cursor().await? else {
                    if include_idle_cursors {
                        send_item(&sink, &IdleCursor { cursor: follower.cursor().to_string() })
                            .await?;
                    }
                    continue;
                };
                let guarantee =
                    GuaranteeView::fetch(self.get_client().await?, &guarantee, Some(true)).await;
                let item = FollowedPackage {
                    guarantee,
                    cursor: follower.cursor().to_string(),
                    is_disputed: follower.is_disputed(),
                    is_order_uncertain: follower.is_order_uncertain(),
                };
                send_item(&sink, &item).await?;
            }
        })
        .await
    }

    async fn create_follower(
        &self,
        call: &Call,
        start: FollowParam,
    ) -> Result<(Follower, Reservation), Error> {
        let (reservation, client) = (call.reserve_follower()?, self.get_client().await?);
        let cursor = start.into_cursor(client.network(), Cursor::new, Cursor::filter)?;
        Ok((client.follow(cursor).map_err(Error::InvalidStart)?, reservation))
    }

    /// As [`Self::send_packages`], in the final order.
    pub async fn send_final_packages(
        &self,
        call: &Call,
        pending: PendingSubscriptionSink,
        start: FollowParam,
    ) -> SubscriptionResult {
        let include_idle_cursors = start.includes_idle_cursors();
        let (mut follower, _reservation) = match self.create_ledger_follower(call, start).await {
            Ok(created) => created,
            Err(error) => {
                pending.reject(error).await;
                return Ok(());
            }
        };
        let sink = pending.accept().await?;
        run_until_closed(&sink, async {
            loop {
                let (package, cursor) =
                    (follower.advance_cursor().await?, follower.cursor().to_string());
                if let Some(FinalPackage { guarantee, height, index }) = package {
                    let guarantee =
                        GuaranteeView::fetch(self.get_client().await?, &guarantee, Some(true))
                            .await;
                    let is_disputed = follower.is_disputed();
                    let view = FinalPackageView { guarantee, height, index, cursor, is_disputed };
                    send_item(&sink, &view).await?;
                } else if include_idle_cursors {
                    send_item(&sink, &IdleCursor { cursor }).await?;
                }
            }
        })
        .await
    }

    async fn create_ledger_follower(
        &self,
        call: &Call,
        start: FollowParam,
    ) -> Result<(LedgerFollower, Reservation), Error> {
        let (reservation, client) = (call.reserve_follower()?, self.get_client().await?);
        let cursor =
            start.into_cursor(client.network(), LedgerCursor::new, LedgerCursor::filter)?;
        Ok((client.follow_ledger(cursor).map_err(Error::InvalidStart)?, reservation))
    }
}
