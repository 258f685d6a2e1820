// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {LibBit} from "solady/src/utils/LibBit.sol";

/// The ledger's integers, hashes and trees.
library Encoding {
    /// The path does not have the length that the leaf's index and the tree's size require.
    error InvalidPath();

    /// Decodes a little-endian integer of up to 32 bytes.
    function decodeInteger(bytes calldata encoded) internal pure returns (uint256) {
        return LibBit.reverseBytes(uint256(bytes32(encoded)));
    }

    /// Returns the 32 bytes at `offset`, which must be within `encoded`.
    function readWord(bytes memory encoded, uint256 offset) internal pure returns (bytes32 word) {
        assembly ("memory-safe") {
            word := mload(add(add(encoded, 32), offset))
        }
    }

    /// As `readWord`, but little-endian, so that a cast gives a shorter integer at `offset`.
    function readInteger(bytes memory encoded, uint256 offset) internal pure returns (uint256) {
        return LibBit.reverseBytes(uint256(readWord(encoded, offset)));
    }

    /// Follows the audit path of RFC 6962 with which `path` starts, and returns the rest of `path`.
    function computeRoot(
        bytes memory leaf,
        uint256 index,
        uint256 leafCount,
        bytes calldata path
    ) internal view returns (bytes32 root, bytes calldata rest) {
        require(index < leafCount, InvalidPath());
        root = sha256(bytes.concat(hex"00", leaf));
        uint256 offset;
        // `sha256` would allocate for each node, which costs twice as much.
        assembly ("memory-safe") {
            let node := mload(0x40)
            mstore8(node, 1)
            for {
                let last := sub(leafCount, 1)
            } last {
                last := shr(1, last)
            } {
                // The last node of a level has no sibling if its index is even.
                let isRight := and(index, 1)
                if or(isRight, lt(index, last)) {
                    mstore(add(node, add(1, shl(5, isRight))), root)
                    mstore(
                        sub(add(node, 33), shl(5, isRight)),
                        calldataload(add(path.offset, offset))
                    )
                    if iszero(staticcall(gas(), 0x02, node, 65, 0, 32)) {
                        revert(0, 0)
                    }
                    root := mload(0)
                    offset := add(offset, 32)
                }
                index := shr(1, index)
            }
        }
        require(offset <= path.length, InvalidPath());
        rest = path[offset:];
    }

    /// Returns the message with which a voter precommits a header. `fieldsHash` is the hash of the
    /// whole header, and the integers are in their encoded form.
    function encodePrecommit(
        bytes32 networkId,
        bytes32 parentHash,
        bytes4 voterEpoch,
        bytes32 eventsRoot,
        bytes32 fieldsHash,
        bytes4 round
    ) internal pure returns (bytes memory) {
        bytes32 hash = sha256(bytes.concat(networkId, voterEpoch, eventsRoot, fieldsHash));
        return bytes.concat("coreguard_ledger_ballot", parentHash, round, hex"01", hash);
    }
}
