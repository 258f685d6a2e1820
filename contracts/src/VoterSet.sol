// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {LibBit} from "solady/src/utils/LibBit.sol";

import {Bls} from "./Bls.sol";
import {Encoding} from "./Encoding.sol";

/// Stores the voters' BLS keys, and checks signatures against them.
///
/// The keys are the code of other contracts, called tables, which costs a third as much to write as
/// storage and a fiftieth to read. A bitmap has one little-endian word for each table.
abstract contract VoterSet {
    uint256 private constant KEYS_PER_TABLE = 256;
    uint256 private constant MAX_TABLE_COUNT = 4;
    uint256 private constant KEY_PROOF_LEN = 96;

    struct Summary {
        /// Its padding makes the first byte STOP.
        bytes32[4] negatedKeySum;
        address[MAX_TABLE_COUNT] tables;
        /// For each table, the voters that have a key.
        uint256[MAX_TABLE_COUNT] keyBitmaps;
    }

    uint256 public immutable voterCount;
    uint256 internal immutable tableCount;

    /// Each table that `storeKeys` has created, by the Keccak-256 hash of its keys.
    mapping(bytes32 => address) public tablesByHash;

    /// Its code is the present voters' `Summary`, which would cost 22,000 more gas to read from storage.
    address internal summaryAddress;

    error InvalidVoterCount();
    error InvalidTable();
    error VotersHashMismatch();
    error TooFewSigners(uint256 count, uint256 minCount);
    error TooFewKnownSigners(uint256 count, uint256 minCount);
    error UnknownSigner();
    error InvalidKeyProof();
    error InvalidSignature();

    constructor(uint256 count) {
        require(count != 0 && count <= MAX_TABLE_COUNT * KEYS_PER_TABLE, InvalidVoterCount());
        voterCount = count;
        tableCount = (count + KEYS_PER_TABLE - 1) / KEYS_PER_TABLE;
    }

    /// Creates the table of up to 256 `keys`, which has no effect until a header names them.
    ///
    /// No other creator is accepted, because a constructor can arrange for its code to be deleted.
    /// The code itself cannot do so: a key starts with a byte of at most 0x1a, which is STOP, invalid
    /// or a stack underflow.
    function storeKeys(bytes calldata keys) external {
        require(keys.length <= KEYS_PER_TABLE * Bls.KEY_LEN, InvalidTable());
        bytes32 hash = keccak256(keys);
        if (tablesByHash[hash] == address(0)) tablesByHash[hash] = storeAsCode(keys);
    }

    /// Returns 96 bytes for each voter, which are zero if it has no key.
    function getKeys() public view returns (bytes memory) {
        return readKeys(readSummary());
    }

    function readKeys(Summary memory summary) private view returns (bytes memory keys) {
        keys = new bytes(voterCount * Bls.KEY_LEN);
        for (uint256 index = 0; index < tableCount; ++index) {
            (address table, uint256 offset) = (
                summary.tables[index],
                index * KEYS_PER_TABLE * Bls.KEY_LEN
            );
            assembly ("memory-safe") {
                extcodecopy(table, add(add(keys, 32), offset), 0, extcodesize(table))
            }
        }
    }

    /// Replaces the voters by those that have `votersHash`, and returns their keys.
    function replaceVoters(
        bytes32 votersHash,
        bytes32 validatorsHash,
        bytes32[] calldata tableHashes
    ) internal returns (bytes memory keys) {
        require(tableHashes.length == tableCount, InvalidTable());
        Summary memory summary;
        for (uint256 index = 0; index < tableCount; ++index) {
            address table = summary.tables[index] = tablesByHash[tableHashes[index]];
            uint256 keyCount =
                index + 1 < tableCount ? KEYS_PER_TABLE : voterCount - index * KEYS_PER_TABLE;
            require(table.code.length == keyCount * Bls.KEY_LEN, InvalidTable());
        }
        keys = readKeys(summary);
        require(sha256(bytes.concat(validatorsHash, keys)) == votersHash, VotersHashMismatch());

        for (uint256 index = 0; index < voterCount; ++index) {
            if (hashKey(keys, index) != keccak256(abi.encode(0, 0, 0))) {
                summary.keyBitmaps[index / KEYS_PER_TABLE] |= 1 << (index % KEYS_PER_TABLE);
            }
        }
        bytes32[4] memory sum;
        for (uint256 index = 0; index < tableCount; ++index) {
            Bls.addKeys(sum, summary.tables[index], summary.keyBitmaps[index]);
        }
        summary.negatedKeySum = Bls.negatePoint(sum);
        summaryAddress = storeAsCode(abi.encode(summary));
    }

    /// Checks that more than two thirds of the voters, who are those of `bitmap`, have signed `message`.
    function verifySignature(
        bytes memory message,
        bytes calldata signature,
        bytes calldata bitmap
    ) internal view {
        // Most voters sign, so subtracting the others is cheaper than adding them.
        Summary memory summary = readSummary();
        bytes32[4] memory negatedSum = summary.negatedKeySum;
        uint256 signerCount;
        for (uint256 index = 0; index < tableCount; ++index) {
            uint256 signers = decodeBitmapWord(bitmap, index);
            uint256 keyBitmap = summary.keyBitmaps[index];
            require(signers & ~keyBitmap == 0, UnknownSigner());
            signerCount += LibBit.popCount(signers);
            Bls.addKeys(negatedSum, summary.tables[index], keyBitmap & ~signers);
        }
        uint256 quorum = (2 * voterCount) / 3 + 1;
        require(signerCount >= quorum, TooFewSigners(signerCount, quorum));
        require(Bls.isSigned(negatedSum, message, signature), InvalidSignature());
    }

    /// Checks that more than half of the voters are in `bitmap` and have kept their keys. That exceeds
    /// the faulty third together with the sixth that one record can retire, and every quorum after
    /// one record reaches it.
    ///
    /// Each other signer needs the next of `keyProofs`, or its key could cancel the known ones.
    function verifySuccession(
        bytes memory oldKeys,
        bytes memory newKeys,
        bytes calldata bitmap,
        bytes calldata keyProofs
    ) internal view {
        uint256 knownCount;
        for (uint256 tableIndex = 0; tableIndex < tableCount; ++tableIndex) {
            uint256 signers = decodeBitmapWord(bitmap, tableIndex);
            for (; signers != 0; signers &= signers - 1) {
                uint256 index = tableIndex * KEYS_PER_TABLE + LibBit.ffs(signers);
                require(index < voterCount, UnknownSigner());
                if (hashKey(oldKeys, index) == hashKey(newKeys, index)) {
                    ++knownCount;
                    continue;
                }
                require(keyProofs.length >= KEY_PROOF_LEN, InvalidKeyProof());
                bytes32[3] memory key;
                assembly ("memory-safe") {
                    mcopy(key, add(add(newKeys, 32), mul(index, 96)), 96)
                }
                require(Bls.isKeyProven(key, keyProofs[:KEY_PROOF_LEN]), InvalidKeyProof());
                keyProofs = keyProofs[KEY_PROOF_LEN:];
            }
        }
        require(keyProofs.length == 0, InvalidKeyProof());
        uint256 majority = voterCount / 2 + 1;
        require(knownCount >= majority, TooFewKnownSigners(knownCount, majority));
    }

    function storeAsCode(bytes memory data) private returns (address location) {
        // PUSH2 length, DUP1, PUSH1 10, PUSH0, CODECOPY, PUSH0, RETURN.
        bytes memory code = abi.encodePacked(
            hex"61",
            uint16(data.length),
            hex"80600a5f395ff3",
            data
        );
        assembly ("memory-safe") {
            location := create(0, add(code, 32), mload(code))
        }
        require(location != address(0), InvalidTable());
    }

    function readSummary() private view returns (Summary memory) {
        return abi.decode(summaryAddress.code, (Summary));
    }

    function decodeBitmapWord(bytes calldata bitmap, uint256 index) private pure returns (uint256) {
        return Encoding.decodeInteger(bitmap[32 * index:32 * index + 32]);
    }

    /// `index` must be below `voterCount`.
    function hashKey(bytes memory keys, uint256 index) private pure returns (bytes32 hash) {
        assembly ("memory-safe") {
            hash := keccak256(add(add(keys, 32), mul(index, 96)), 96)
        }
    }
}
