//! Stream kinds: JAMNP-S's below 200, and coreguard's additions from 200.
//!
//! In each description, `->` is a message from the stream's initiator and `<-` one from its acceptor.

/// `-> TicketMessage`, from a ticket's sender to its primary proxy.
pub const SUBMIT_TICKET: u8 = 131;
/// `-> TicketMessage`, from a proxy to a current validator.
pub const FORWARD_TICKET: u8 = 132;
/// `-> Core Index ++ Work-Package`, `-> [Extrinsic]`.
pub const SUBMIT_PACKAGE: u8 = 133;
/// `-> ShareHeader`, `-> Bundle`, `<- ReportSignature`.
pub const SHARE_BUNDLE: u8 = 134;
/// `-> ReportGuarantee`.
pub const ANNOUNCE_GUARANTEE: u8 = 135;
/// `-> Work-Report Hash`, `<- WorkReport`.
pub const GET_REPORT: u8 = 136;
/// `-> ShardRequest`, `<- Bundle Shard`, `<- [Segment Shard]`, `<- Justification`.
pub const GET_SHARD: u8 = 137;
/// `-> ShardRequest`, `<- Bundle Shard`, `<- Justification`.
pub const GET_BUNDLE_SHARD: u8 = 138;
/// `-> [SegmentShardsRequest]`, `<- [Segment Shard]`.
pub const GET_SEGMENT_SHARDS: u8 = 139;
/// As [`GET_SEGMENT_SHARDS`], then `<- Justification` for each segment shard.
pub const GET_JUSTIFIED_SEGMENT_SHARDS: u8 = 140;
/// `-> Core Index ++ Mappings`, `-> Work-Package`, `-> [Extrinsic]`, `-> [Segment]`, `-> [Proof]`.
pub const SUBMIT_BUNDLE: u8 = 146;
/// `-> Erasure-Root`, `<- Bundle`.
pub const GET_BUNDLE: u8 = 147;
/// `-> [SegmentsRequest]`, `<- [Segment]`, `<- [Proof]`.
pub const GET_SEGMENTS: u8 = 148;

/// As [`SUBMIT_PACKAGE`], with `<- Status` from admission until `Available` or `Refused`.
/// A guarantor that already has the bundle stops the upload and still sends statuses.
pub const SUBMIT_AND_WATCH: u8 = 200;
/// `-> DirectHeader`, `-> Work-Package`, `-> [Extrinsic]`, from a builder to each guarantor at once. Then
/// `-> Validator Index` for each co-guarantor that the acceptor is to share the bundle with. The statuses
/// are those of [`SUBMIT_AND_WATCH`] and `Assured`. A split upload has only `-> Bundle Part` after the package.
pub const SUBMIT_DIRECT: u8 = 252;
/// `-> Work-Package Hash`, from a builder, and then `<- len++[Assurance]` as assurers send them.
/// An assurer sends `Work-Package Hash ++ Assurance` in a call of this kind, which has no reply.
pub const AGGREGATE_ASSURANCES: u8 = 255;
/// `-> Work-Package Hash`, then `<- Status` until `Available` or `Refused`.
pub const WATCH_PACKAGE: u8 = 201;
/// `-> Work-Package Hash ++ Received Length`, then `<- Bundle Part` for the rest of a chained share.
pub const RESUME_SHARE: u8 = 202;
/// `-> Work-Package Hash`, then any number of `-> GroupUpdate`, between co-guarantors.
pub const UPDATE_GROUP: u8 = 203;
/// `-> ShardClaims`, between co-guarantors. It exists only as a call, which has no reply.
pub const CLAIM_SHARDS: u8 = 239;
/// `-> ReportGuarantee`, `-> Bundle Shard`, `-> [Segment Shard]`, `-> Justification`, `<- Assurance`.
pub const PUSH_SHARD: u8 = 204;
/// `-> EarlyShardHeader`, `-> Bundle Shard`, `-> [Segment Shard]`, `-> Justification`,
/// `-> ReportGuarantee`, each as soon as it exists, and `<- Assurance`.
pub const PUSH_SHARD_EARLY: u8 = 241;
/// `-> [GuaranteeKey]`, then `<- GuaranteeLookup` for each key.
///
/// A validator's call is `-> [GuaranteeKey ++ ListPosition]`, with a report that it knows for each package
/// hash. The reply is one `GuaranteeLookup::Unknown` if the peer has no other report of those hashes and
/// anchor slots. Otherwise, and from release 0.4.0, it is a refusal.
pub const FIND_GUARANTEES: u8 = 205;
/// `-> Work-Report Hash`, `<- Assurance`.
pub const GET_ASSURANCE: u8 = 206;
/// `-> [SegmentShardsRequest]`, then one message that has, for each request, `0` if the shard is
/// not held or `1 ++ [Segment Shard]`. CE 139 would fail as a whole.
pub const GET_HELD_SEGMENT_SHARDS: u8 = 207;
/// `-> ListRequest`, `<- ListResponse`.
pub const LIST_GUARANTEES: u8 = 208;
/// `-> FIN`, `<- NodeStatus`.
pub const GET_NODE_STATUS: u8 = 209;
/// `-> Epoch Index`, `<- RecordList` that starts at that epoch and may stop before the end.
pub const GET_SCHEDULE: u8 = 210;
/// `-> RecordList`, `<- Epoch Index` at which the acceptor's durable schedule ends, once a block has
/// made the records final, or after a timeout.
pub const OFFER_SCHEDULE: u8 = 211;
/// `-> ReportGuarantee`, `-> len++[Validator Index ++ ShardParts]` for the acceptor's row, then any
/// number of `<- RelayReply`.
pub const RELAY_SHARDS: u8 = 212;
/// `-> [ReportGuarantee ++ ShardParts]`, `<- len++[Work-Report Hash ++ Assurance]` for those stored.
pub const PUSH_SHARDS: u8 = 213;

/// `-> Delegation`, `<- len++[Acknowledgement]` of the requested validators, from a ticket's
/// sender to any of its proxies. The sender repeats it to collect acknowledgements.
pub const DELEGATE_TICKET: u8 = 220;
/// As [`FORWARD_TICKET`], then `<- Ed25519 Signature` once the ticket is durable.
pub const FORWARD_ACKNOWLEDGED_TICKET: u8 = 221;
/// `-> Option<Epoch Index>`, `<- LotteryStatus`. The default is the epoch after the current one.
pub const GET_LOTTERY_STATUS: u8 = 222;
/// `-> PoolRequest`, `<- len++[Ticket]` that the initiator lacks, between validators.
pub const FETCH_TICKETS: u8 = 223;
/// `-> TicketQuery`, `<- Ed25519 Signature` once a ticket that the acceptor already has is durable.
pub const QUERY_TICKET: u8 = 254;

/// `-> Option<AddressAnnouncement> ++ Option<Digest>`, then `<- len++[AddressAnnouncement]`: all
/// of the acceptor's, if a digest was sent and theirs differs.
pub const EXCHANGE_ADDRESSES: u8 = 224;
/// `-> Request` of `coreguard_ledger`, whose first byte is a method ID, and `<-` its reply, if it has one.
pub const LEDGER: u8 = 226;
/// `-> SurveyRequest`, `<- len++[ListPosition]` in ascending order.
pub const SURVEY_KEY: u8 = 225;
/// `-> PackageRequest`, `<- Work-Package`.
pub const GET_PACKAGE: u8 = 247;

/// `-> FIN`, `<- CustodyStatus`.
pub const GET_CUSTODY_STATUS: u8 = 230;
/// `-> RepairRequest`, then `<- RepairReply` for each target, between validators.
pub const REPAIR_SHARDS: u8 = 216;
/// `-> FIN`, `<- RepairStatus`.
pub const GET_REPAIR_STATUS: u8 = 217;
/// `-> [ListPosition]`, then `<- Option<ShardParts>` for each position, between validators.
pub const COPY_SHARDS: u8 = 231;
/// `-> [ListPosition]`, `<- len++[Bool]`: whether each shard is held.
pub const CHECK_SHARDS: u8 = 232;
/// `-> ScheduleRequest`, `<- [RecordDelta]`, of which the first is based on `network.json`.
pub const GET_SCHEDULE_RANGE: u8 = 233;
/// `-> FIN`, `<- NetworkTime`.
pub const GET_NETWORK_TIME: u8 = 234;
/// `-> HandoverStatement`, `<- HandoverReply`, from a replaced validator to its successor.
pub const CONFIRM_HANDOVER: u8 = 235;
/// `-> FIN`, `<- Bool`: whether the acceptor is a replaced validator that may stop.
pub const CHECK_MAY_STOP: u8 = 236;
/// `-> [TenureId]`, `<- true`, from a replaced validator whose successor has all its shards. The
/// tenures are those that the initiator has released.
pub const FINISH_HANDOVER: u8 = 237;
/// `-> FIN`, `<- FormerHolders`.
pub const GET_FORMER_HOLDERS: u8 = 238;

/// `-> SharePlan`, `-> Work-Package`, then what the plan says; `<- ReportSignature`.
pub const SHARE_PACKAGE: u8 = 244;
/// `-> Work-Package Hash`, then `-> Bundle Part` repeatedly, from the middle of a chain to its end, or
/// from a guarantor that receives those parts of a split upload.
pub const FORWARD_SHARE: u8 = 245;
/// `-> Work-Package Hash ++ len++[Segments-Root ++ Segment Index]`, between co-guarantors. The reply
/// is that of [`GET_SEGMENTS`], once the acceptor has fetched those imports of the package.
pub const COPY_IMPORTS: u8 = 246;

/// `-> FIN`, `<- ProcessInfo`.
pub const GET_PROCESS_INFO: u8 = 249;
/// `-> FIN`, `<- len++[Validator Index]`: the other current validators to which the acceptor has no
/// working connection, in ascending order.
pub const LIST_DISCONNECTED_PEERS: u8 = 248;
/// `-> Core Index`, `<- CoreQueue`.
pub const GET_CORE_QUEUE: u8 = 242;
/// `-> FIN`, `<- FaultStatus`. Release 0.3.0 refuses that request as malformed.
pub const GET_FAULT_STATUS: u8 = 243;
/// `-> Core Index ++ Builder Key`, `<- BudgetUse`.
pub const GET_BUDGET_USE: u8 = 240;
/// `-> Builder Key`, `<- GuarantorLoad`.
pub const GET_GUARANTOR_LOAD: u8 = 250;
/// `-> HoldingsRequest`, `<- Bool`: whether the acceptor holds exactly those shards.
pub const CONFIRM_HOLDINGS: u8 = 251;
/// `-> len++[ExpiredKey]`, `<- len++[len++[Segments-Root]]`: for each key, up to two roots of expired
/// reports. They are those of the ledger's certified entries, or else of the shards that it held.
pub const FIND_EXPIRED_ROOTS: u8 = 253;
/// `-> [Anchor Slot ++ Work-Package Hash]`, `<- len++[Bool]`: whether the acceptor holds, or held until
/// its expiry, the shard of a report with that hash and another anchor slot.
pub const CHECK_REPEATED_HASHES: u8 = 219;
/// `-> Segments-Root`, `<- Option<Anchor Slot>`: that of the newest report with this root whose shard
/// the acceptor has deleted.
pub const FIND_DELETED_EXPORTER: u8 = 218;
/// `-> Guarantee ++ Certificate`, `<- Bool`: whether the acceptor lacks that report, and now repairs it
/// even beyond its group's quota.
pub const OFFER_RECEIPT: u8 = 228;
