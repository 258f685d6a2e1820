// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {LibBit} from "solady/src/utils/LibBit.sol";

/// BLS12-381 through the precompiles of EIP-2537, with keys in G1 and signatures in G2.
///
/// A key is 96 bytes: x and y, big-endian, or zeros for the identity. A `bytes32[4]` is the same with the
/// precompiles' padding.
library Bls {
    uint256 internal constant KEY_LEN = 96;
    uint256 internal constant SIGNATURE_LEN = 192;

    uint256 private constant MODEXP = 0x05;
    uint256 private constant G1_ADD = 0x0b;
    uint256 private constant G1_MSM = 0x0c;
    uint256 private constant G2_ADD = 0x0d;
    uint256 private constant PAIRING_CHECK = 0x0f;
    uint256 private constant MAP_FP2_TO_G2 = 0x11;

    uint256 private constant GROUP_ORDER =
        0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;
    uint256 private constant MODULUS_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant MODULUS_LOW =
        0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    bytes private constant GENERATOR =
        hex"0000000000000000000000000000000017f1d3a73197d7942695638c4fa9ac0f"
        hex"c3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
        hex"0000000000000000000000000000000008b3f481e3aaa0f1a09e30ed741d8ae4"
        hex"fcf5e095d5d00af600db18cb2c04b3edd03cc744a2888ae40caa232946c5e7e1";
    /// The ciphersuite, followed by its length.
    bytes private constant DOMAIN = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_\x2b";

    /// A point is not in its group, the gas is too low, or the chain lacks EIP-2537.
    error PrecompileFailed();

    /// Adds to `sum` the key at each index of the code of `table` whose bit is set in `indices`.
    function addKeys(bytes32[4] memory sum, address table, uint256 indices) internal view {
        bytes32[8] memory input;
        bool hasSucceeded = true;
        assembly ("memory-safe") {
            mcopy(input, sum, 128)
        }
        while (indices != 0) {
            uint256 index = LibBit.ffs(indices);
            assembly ("memory-safe") {
                indices := and(indices, sub(indices, 1))
                // One copy, after which y moves by 16 bytes and zeros fill the gap.
                extcodecopy(table, add(input, 144), mul(index, 96), 96)
                mcopy(add(input, 208), add(input, 192), 48)
                mstore(add(input, 192), shr(128, mload(add(input, 192))))
                hasSucceeded := and(hasSucceeded, staticcall(gas(), G1_ADD, input, 256, input, 128))
            }
        }
        require(hasSucceeded, PrecompileFailed());
        assembly ("memory-safe") {
            mcopy(sum, input, 128)
        }
    }

    function negatePoint(bytes32[4] memory point) internal view returns (bytes32[4] memory) {
        bytes memory input = abi.encodePacked(point, GROUP_ORDER - 1);
        return abi.decode(callPrecompile(G1_MSM, input, 128), (bytes32[4]));
    }

    /// Returns whether `signature` is that of `message` by the negation of `negatedKey`. Its
    /// coordinates are x.c1, x.c0, y.c1 and y.c0.
    function isSigned(
        bytes32[4] memory negatedKey,
        bytes memory message,
        bytes calldata signature
    ) internal view returns (bool) {
        bytes16 padding;
        bytes memory x = bytes.concat(padding, signature[48:96], padding, signature[:48]);
        bytes memory y = bytes.concat(padding, signature[144:], padding, signature[96:144]);
        bytes memory input = abi.encodePacked(negatedKey, hashToG2(message), GENERATOR, x, y);
        return bytes32(callPrecompile(PAIRING_CHECK, input, 32)) != 0;
    }

    /// Returns whether `proof` is a Schnorr proof of the secret of `key`. It has the hash of a
    /// context, the challenge and the response.
    function isKeyProven(bytes32[3] memory key, bytes calldata proof) internal view returns (bool) {
        (bytes32 context, uint256 challenge, uint256 response) = abi.decode(
            proof,
            (bytes32, uint256, uint256)
        );
        if (challenge >= GROUP_ORDER) return false;
        bytes memory point = abi.encodePacked(bytes16(0), key[0], bytes16(key[1]));
        point = abi.encodePacked(point, uint256(uint128(uint256(key[1]))), key[2]);
        bytes memory input = abi.encodePacked(GENERATOR, response, point, GROUP_ORDER - challenge);
        uint256[4] memory sum = abi.decode(callPrecompile(G1_MSM, input, 128), (uint256[4]));
        bytes memory commitment = abi.encodePacked(
            uint128(sum[0]),
            sum[1],
            uint128(sum[2]),
            sum[3]
        );
        bytes32 hash = sha256(abi.encodePacked("coreguard_bls_proof", context, key, commitment));
        return uint256(hash) % GROUP_ORDER == challenge;
    }

    /// `hash_to_curve` of RFC 9380, with `expand_message_xmd`.
    function hashToG2(bytes memory message) private view returns (bytes memory) {
        bytes32 seed = sha256(bytes.concat(bytes32(0), bytes32(0), message, hex"010000", DOMAIN));
        bytes memory blockInput = bytes.concat(bytes32(0), bytes1(0), DOMAIN);
        bytes32[8] memory blocks;
        bytes32 previous;
        for (uint256 index = 0; index < 8; ++index) {
            assembly ("memory-safe") {
                mstore(add(blockInput, 32), xor(seed, previous))
                mstore8(add(blockInput, 64), add(index, 1))
            }
            previous = blocks[index] = sha256(blockInput);
        }
        bytes memory points;
        for (uint256 index = 0; index < 8; index += 4) {
            bytes memory element = bytes.concat(
                reduceToField(blocks[index], blocks[index + 1]),
                reduceToField(blocks[index + 2], blocks[index + 3])
            );
            points = bytes.concat(points, callPrecompile(MAP_FP2_TO_G2, element, 256));
        }
        return callPrecompile(G2_ADD, points, 256);
    }

    function reduceToField(bytes32 high, bytes32 low) private view returns (bytes memory) {
        bytes memory input = abi.encode(64, 32, 64, high, low, 1, MODULUS_HIGH, MODULUS_LOW);
        return callPrecompile(MODEXP, input, 64);
    }

    /// A call to a missing precompile succeeds without output.
    function callPrecompile(
        uint256 precompile,
        bytes memory input,
        uint256 expectedLen
    ) private view returns (bytes memory) {
        (bool hasSucceeded, bytes memory output) = address(uint160(precompile)).staticcall(input);
        require(hasSucceeded && output.length == expectedLen, PrecompileFailed());
        return output;
    }
}
