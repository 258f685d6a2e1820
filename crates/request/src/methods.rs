//! Every stream kind that consists of a request and its reply. [`kind`] documents each one.
//!
//! The streams that carry a bundle or a pushed shard are not here: their recipient acts on each
//! message, or reserves its memory, before the next arrives.

use std::collections::BTreeSet;

use coreguard_protocol::{
    AddressAnnouncement, Assurance, Certificate, CoreIndex, EpochIndex, ErasureRoot, Hash,
    MAX_ANNOUNCEMENT_LEN, MAX_PACKAGE_LEN, Public, ReportGuarantee, SegmentId, SegmentTreeRoot,
    Signature, Slot, ValIndex, WorkPackageHash, WorkReport, WorkReportHash, messages::*,
};

use crate::format::{Encoded, Format, Raw, Sequence};

/// A stream kind, with the formats of its two directions.
pub trait Method: Send + Sync + 'static {
    /// The stream's first byte.
    const KIND: u8;
    /// What the initiator sends before it finishes its direction.
    type Request: Format;
    /// What the acceptor sends. A few methods send it several times.
    type Reply: Format;
}

/// The decoded request of method `M`.
pub type RequestOf<M> = <<M as Method>::Request as Format>::Value;
/// The decoded reply of method `M`.
pub type ReplyOf<M> = <<M as Method>::Reply as Format>::Value;

type Small<T> = Encoded<T, MAX_SMALL_MESSAGE_LEN>;
type ReadRequests<T> = Sequence<T, MAX_READ_REQUEST_LEN>;
type Positions = Sequence<ListPosition, MAX_POSITIONS_LEN>;
type Justification = Raw<MAX_JUSTIFICATION_LEN>;
/// Encoded schedule records, which are too long to decode on the executor.
type Records = Raw<MAX_RECORD_LIST_LEN>;
/// The caller knows the length from a report, and lowers the limit to it.
type Data = Raw<MAX_DATA_LEN>;

macro_rules! define_methods {
    ($($(#[$doc:meta])* $name:ident = $kind:ident: $request:ty => $reply:ty;)+) => {$(
        #[doc = concat!("[`kind::", stringify!($kind), "`].")]
        $(#[$doc])*
        pub struct $name;

        impl Method for $name {
            const KIND: u8 = kind::$kind;
            type Request = $request;
            type Reply = $reply;
        }
    )+};
}

define_methods! {
    AnnounceGuarantee = ANNOUNCE_GUARANTEE: Encoded<ReportGuarantee, MAX_GUARANTEE_LEN> => ();
    /// The reply may cover the validators of two rosters.
    ExchangeAddresses = EXCHANGE_ADDRESSES: Small<(Option<AddressAnnouncement>, Option<Hash>)>
        => Encoded<Vec<AddressAnnouncement>, { 2_048 * MAX_ANNOUNCEMENT_LEN }>;
    GetReport = GET_REPORT: Small<WorkReportHash> => Encoded<WorkReport, MAX_GUARANTEE_LEN>;
    /// It has one reply per key.
    FindGuarantees = FIND_GUARANTEES:
        ReadRequests<GuaranteeKey> => Encoded<GuaranteeLookup, MAX_LOOKUP_LEN>;
    SurveyKey = SURVEY_KEY: Small<SurveyRequest> => Encoded<Vec<ListPosition>, MAX_HOLDINGS_LEN>;
    FindExpiredRoots = FIND_EXPIRED_ROOTS: Encoded<Vec<ExpiredKey>, MAX_EXPIRED_ROOTS_LEN>
        => Encoded<Vec<Vec<SegmentTreeRoot>>, MAX_EXPIRED_ROOTS_LEN>;
    CheckRepeatedHashes = CHECK_REPEATED_HASHES:
        Sequence<(Slot, WorkPackageHash), MAX_POSITIONS_LEN> => Encoded<Vec<bool>, MAX_POSITIONS_LEN>;
    FindDeletedExporter = FIND_DELETED_EXPORTER: Small<SegmentTreeRoot> => Small<Option<Slot>>;
    ListGuarantees = LIST_GUARANTEES:
        Small<ListRequest> => Encoded<ListResponse, MAX_LIST_RESPONSE_LEN>;
    GetAssurance = GET_ASSURANCE: Small<WorkReportHash> => Small<Assurance>;

    PushShards = PUSH_SHARDS:
        Raw<MAX_BATCH_LEN> => Encoded<Vec<(WorkReportHash, Assurance)>, MAX_BATCH_REPLY_LEN>;
    GetShard = GET_SHARD: Small<ShardRequest> => (Data, Data, Justification);
    /// It has one reply per position.
    CopyShards = COPY_SHARDS: Positions => Encoded<Option<ShardParts>, MAX_DATA_LEN>;
    /// It has one reply per target.
    RepairShards = REPAIR_SHARDS:
        Encoded<RepairRequest, MAX_REPAIR_REQUEST_LEN> => Encoded<RepairReply, MAX_DATA_LEN>;
    CheckShards = CHECK_SHARDS: Positions => Encoded<Vec<bool>, MAX_POSITIONS_LEN>;
    ConfirmHoldings = CONFIRM_HOLDINGS: Small<HoldingsRequest> => Small<bool>;
    OfferReceipt = OFFER_RECEIPT:
        Encoded<(ReportGuarantee, Certificate), { MAX_GUARANTEE_LEN + MAX_CERTIFICATE_LEN }> => Small<bool>;
    GetBundleShard = GET_BUNDLE_SHARD: Small<ShardRequest> => (Data, Justification);
    GetSegmentShards = GET_SEGMENT_SHARDS: ReadRequests<SegmentShardsRequest> => Data;
    /// The first reply has the segment shards, and each further one the justification of one.
    GetJustifiedSegmentShards = GET_JUSTIFIED_SEGMENT_SHARDS:
        ReadRequests<SegmentShardsRequest> => Data;
    GetHeldSegmentShards = GET_HELD_SEGMENT_SHARDS: ReadRequests<SegmentShardsRequest> => Data;
    GetPackage = GET_PACKAGE: Small<PackageRequest> => Raw<MAX_PACKAGE_LEN>;
    GetBundle = GET_BUNDLE: Small<ErasureRoot> => Data;
    GetSegments = GET_SEGMENTS: ReadRequests<SegmentsRequest> => (Data, Data);
    CopyImports = COPY_IMPORTS:
        Encoded<(WorkPackageHash, Vec<SegmentId>), MAX_COPY_REQUEST_LEN> => (Data, Data);
    /// It has one reply per part.
    ResumeShare = RESUME_SHARE: Small<(WorkPackageHash, u32)> => Data;

    GetNodeStatus = GET_NODE_STATUS: () => Small<NodeStatus>;
    GetNetworkTime = GET_NETWORK_TIME: () => Small<NetworkTime>;
    GetCustodyStatus = GET_CUSTODY_STATUS: () => Small<CustodyStatus>;
    GetRepairStatus = GET_REPAIR_STATUS: () => Encoded<RepairStatus, MAX_REPAIR_STATUS_LEN>;
    ConfirmHandover = CONFIRM_HANDOVER:
        Encoded<HandoverStatement, { MAX_POSITIONS_LEN + 4 }> => Small<HandoverReply>;
    CheckMayStop = CHECK_MAY_STOP: () => Small<bool>;
    FinishHandover = FINISH_HANDOVER: ReadRequests<TenureId> => Small<bool>;
    GetFormerHolders = GET_FORMER_HOLDERS: () => Encoded<FormerHolders, MAX_READ_REQUEST_LEN>;
    GetProcessInfo = GET_PROCESS_INFO: () => Small<ProcessInfo>;
    ListDisconnectedPeers = LIST_DISCONNECTED_PEERS:
        () => Encoded<BTreeSet<ValIndex>, MAX_INDEX_SET_LEN>;
    GetCoreQueue = GET_CORE_QUEUE: Small<CoreIndex> => Small<CoreQueue>;
    GetFaultStatus = GET_FAULT_STATUS: () => Small<FaultStatus>;
    GetBudgetUse = GET_BUDGET_USE: Small<(CoreIndex, Public)> => Small<BudgetUse>;
    GetGuarantorLoad = GET_GUARANTOR_LOAD: Small<Public> => Small<GuarantorLoad>;
    GetSchedule = GET_SCHEDULE: Small<EpochIndex> => Records;
    GetScheduleRange = GET_SCHEDULE_RANGE: Small<ScheduleRequest> => Records;
    OfferSchedule = OFFER_SCHEDULE: Records => Small<EpochIndex>;

    SubmitTicket = SUBMIT_TICKET: Small<TicketMessage> => ();
    ForwardTicket = FORWARD_TICKET: Small<TicketMessage> => ();
    ForwardAcknowledgedTicket = FORWARD_ACKNOWLEDGED_TICKET:
        Small<TicketMessage> => Small<Signature>;
    QueryTicket = QUERY_TICKET: Small<TicketQuery> => Small<Signature>;
    DelegateTicket = DELEGATE_TICKET:
        Encoded<Delegation, MAX_DELEGATION_LEN> => Encoded<ProxyReport, MAX_PROXY_REPORT_LEN>;
    FetchTickets = FETCH_TICKETS: Encoded<PoolRequest, MAX_POOL_REQUEST_LEN>
        => Encoded<Vec<TicketEnvelope>, MAX_FETCHED_TICKETS_LEN>;
    GetLotteryStatus = GET_LOTTERY_STATUS:
        Small<Option<EpochIndex>> => Encoded<LotteryStatus, MAX_LOTTERY_STATUS_LEN>;
}

/// A bound on a bundle, on all of a package's exports, and on one whole shard.
const MAX_DATA_LEN: usize = 16 << 20;
const MAX_LOOKUP_LEN: usize = MAX_GUARANTEES_PER_KEY * MAX_GUARANTEE_LEN;
/// At 255 tickets for each of 1,023 validators. The acceptor lowers it to its network's count.
const MAX_POOL_REQUEST_LEN: usize = 8 << 20;
