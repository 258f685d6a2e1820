// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Bls} from "./Bls.sol";
import {Encoding} from "./Encoding.sol";
import {Certification, IFinalityVerifier} from "./IFinalityVerifier.sol";
import {VoterSet} from "./VoterSet.sol";

/// Verifies the finality proofs of one coreguard network, and follows the changes of its voters.
///
/// It trusts the header that its constructor gets, and no caller: it has no owner. `docs/evm.md` is
/// its manual, and `crates/ledger/src/history/evm.rs` encodes its arguments.
contract FinalityVerifier is IFinalityVerifier, VoterSet {
    using Encoding for bytes;

    uint256 private constant HEADER_LEN = 272;
    /// Where the precommits start in a proof.
    uint256 private constant PROOF_PREFIX_LEN = 215;
    /// Where the bitmap starts in the precommits, after the round and the signature.
    uint256 private constant BITMAP_OFFSET = 4 + Bls.SIGNATURE_LEN;
    uint256 private constant VOTERS_PER_CORE = 3;

    bytes32 public immutable networkId;
    uint256 public immutable epochSlots;
    /// The seconds after a head's time for which the voters that it names are trusted.
    uint256 public immutable trustingPeriod;

    /// The Unix time after which the contract accepts nothing, because retired keys may have leaked.
    /// It shares its storage slot with `summaryAddress`.
    uint64 public trustedUntil;
    /// The `next_voters_hash` of the last accepted head.
    bytes32 public votersHash;
    /// That head's `voter_epoch`, followed by 64 bits of its height.
    uint96 private headPosition;

    event HeadAccepted(uint64 height, bytes32 votersHash, uint64 trustedUntil);

    error InvalidLength();
    error WrongNetwork();
    error NotInitialized();
    error AlreadyInitialized();
    error TrustExpired(uint256 trustedUntil);
    error StaleHead();
    error NotCertified();
    error AnchorAfterVoterEpoch();

    constructor(
        bytes memory header,
        uint256 voterCount_,
        uint256 epochSlots_,
        uint32 trustingPeriod_
    ) VoterSet(voterCount_) {
        require(header.length == HEADER_LEN, InvalidLength());
        networkId = bytes32(header);
        epochSlots = epochSlots_;
        trustingPeriod = trustingPeriod_;
        acceptHeader(header);
    }

    modifier whileTrusted() {
        require(isInitialized(), NotInitialized());
        require(block.timestamp <= trustedUntil, TrustExpired(trustedUntil));
        _;
    }

    /// Supplies the keys that the constructor's header names, which exceed one transaction's gas.
    function initialize(bytes32 validatorsHash, bytes32[] calldata tableHashes) external {
        require(!isInitialized(), AlreadyInitialized());
        replaceVoters(votersHash, validatorsHash, tableHashes);
    }

    /// Returns the state in one call. Its third and fourth values are the last head's `voter_epoch`
    /// and height.
    function getStatus()
        external
        view
        returns (bytes32, bytes32, uint32, uint64, uint64, uint256, bool)
    {
        (uint32 voterEpoch, uint64 height) = (uint32(headPosition >> 64), uint64(headPosition));
        return (
            networkId,
            votersHash,
            voterEpoch,
            height,
            trustedUntil,
            trustingPeriod,
            isInitialized()
        );
    }

    /// @inheritdoc IFinalityVerifier
    function verifyProof(
        bytes calldata proof
    ) external view whileTrusted returns (Certification memory certification) {
        uint256 pathOffset = PROOF_PREFIX_LEN + BITMAP_OFFSET + 32 * tableCount;
        require(proof.length >= pathOffset, InvalidLength());
        certification = decodeCertification(proof[68:195]);
        // The parent block has listed the entry, and its time gives `voter_epoch`.
        uint256 voterEpoch = Encoding.decodeInteger(proof[32:36]);
        require(certification.anchorSlot / epochSlots <= voterEpoch, AnchorAfterVoterEpoch());

        (uint256 index, uint256 count) = (
            Encoding.decodeInteger(proof[195:203]),
            Encoding.decodeInteger(proof[207:215])
        );
        (bytes32 root, bytes calldata path) = Encoding.computeRoot(
            proof[68:195],
            index,
            count,
            proof[pathOffset:]
        );
        bytes memory summary = bytes.concat(proof[203:215], root);
        (root, path) = summary.computeRoot(certification.core, voterCount / VOTERS_PER_CORE, path);
        require(path.length == 0, Encoding.InvalidPath());

        verifyPrecommits(
            bytes32(proof),
            bytes4(proof[32:]),
            root,
            bytes32(proof[36:]),
            proof[PROOF_PREFIX_LEN:pathOffset]
        );
    }

    /// Extends the trust in the voters by a later `head` that names the same ones.
    function submitHead(bytes calldata head) external whileTrusted {
        verifyHead(head);
        require(bytes32(head[108:]) == votersHash, VotersHashMismatch());
        acceptHeader(head[:HEADER_LEN]);
    }

    /// Moves to the voters that a later `head` names. A quorum of them must have signed it, and that
    /// quorum must include a majority of the present ones.
    function submitVoters(
        bytes calldata head,
        bytes32 validatorsHash,
        bytes32[] calldata tableHashes,
        bytes calldata keyProofs
    ) external whileTrusted {
        require(head.length >= HEADER_LEN + BITMAP_OFFSET, InvalidLength());
        bytes memory oldKeys = getKeys();
        bytes memory newKeys = replaceVoters(bytes32(head[108:]), validatorsHash, tableHashes);
        verifySuccession(oldKeys, newKeys, head[HEADER_LEN + BITMAP_OFFSET:], keyProofs);
        verifyHead(head);
        acceptHeader(head[:HEADER_LEN]);
    }

    function isInitialized() private view returns (bool) {
        return summaryAddress != address(0);
    }

    function verifyHead(bytes calldata head) private view {
        require(head.length == HEADER_LEN + BITMAP_OFFSET + 32 * tableCount, InvalidLength());
        require(bytes32(head) == networkId, WrongNetwork());
        (bytes32 eventsRoot, bytes32 fieldsHash) = (bytes32(head[208:]), sha256(head[:HEADER_LEN]));
        verifyPrecommits(
            bytes32(head[40:]),
            bytes4(head[104:]),
            eventsRoot,
            fieldsHash,
            head[HEADER_LEN:]
        );
    }

    function verifyPrecommits(
        bytes32 parentHash,
        bytes4 voterEpoch,
        bytes32 eventsRoot,
        bytes32 fieldsHash,
        bytes calldata precommits
    ) private view {
        bytes memory message = Encoding.encodePrecommit(
            networkId,
            parentHash,
            voterEpoch,
            eventsRoot,
            fieldsHash,
            bytes4(precommits)
        );
        verifySignature(message, precommits[4:BITMAP_OFFSET], precommits[BITMAP_OFFSET:]);
    }

    /// Heads are ordered by their voters' epoch first, so a replay cannot restore retired keys.
    function acceptHeader(bytes memory header) private {
        uint64 height = uint64(header.readInteger(32));
        uint96 position = (uint96(uint32(header.readInteger(104))) << 64) | height;
        require(position > headPosition, StaleHead());
        uint256 time = uint64(header.readInteger(72)) / 1000;
        headPosition = position;
        votersHash = header.readWord(108);
        trustedUntil = uint64((time < block.timestamp ? time : block.timestamp) + trustingPeriod);
        emit HeadAccepted(height, votersHash, trustedUntil);
    }

    function decodeCertification(
        bytes calldata encoded
    ) private pure returns (Certification memory) {
        require(encoded[0] == 0, NotCertified());
        return
            Certification({
                core: uint16(Encoding.decodeInteger(encoded[1:3])),
                anchorSlot: uint32(Encoding.decodeInteger(encoded[3:7])),
                reportHash: bytes32(encoded[7:]),
                packageHash: bytes32(encoded[39:]),
                segmentsRoot: bytes32(encoded[71:]),
                height: uint64(Encoding.decodeInteger(encoded[103:111])),
                index: uint32(Encoding.decodeInteger(encoded[111:115])),
                timeMs: uint64(Encoding.decodeInteger(encoded[115:123]))
            });
    }
}
