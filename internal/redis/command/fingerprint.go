package command

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/version"
)

const fingerprintBytes = 8

// The reply of SCRIPT EXISTS depends on the node. From version 6 on, its literal therefore also has a hash of the digests, which changes
// only the last digestsHashBytes of a fingerprint.
const digestsHashBytes = 4

func hashDigests(digests [][]byte) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(xxhash.Sum64(appendChunks(nil, digests))))
}

// isScriptExists relies on the fact that no other literal is an array.
func isScriptExists(encoded []byte) bool {
	input := decoder{data: encoded[1:]}
	return encoded[0] == opcodeLiteral && bytes.HasPrefix(input.readChunk(), []byte("*"))
}

// findDigestsHash returns nil unless encoded is from Transaction.AddScriptExistsReply.
func findDigestsHash(encoded []byte) []byte {
	if encoded[0] != opcodeLiteral {
		return nil
	}
	input := decoder{data: encoded[1:]}
	if input.readChunk(); !input.hasMore() {
		return nil
	}
	return input.readChunk()
}

// addDigests returns the fingerprint that a block stores. isComplete is false, and the digests are omitted, if the client's node had not
// learned of version 6 yet.
func addDigests(fingerprint []byte, commands [][]byte) (stored []byte, isComplete bool) {
	var hashes []byte
	for _, encoded := range commands {
		hash := findDigestsHash(encoded)
		if hash == nil && isScriptExists(encoded) {
			return fingerprint, false
		}
		hashes = append(hashes, hash...)
	}
	if hashes == nil {
		return fingerprint, true
	}
	return binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(fingerprint)^uint64(uint32(xxhash.Sum64(hashes)))), true
}

// matchesFingerprint reports whether the record of a token belongs to commands.
func (e *execution) matchesFingerprint(record []byte, commands [][]byte) bool {
	fingerprint := e.computeFingerprint(commands, e.version)
	withDigests, isComplete := addDigests(fingerprint, commands)
	if !isComplete && e.version >= 6 {
		withDigests = withDigests[:fingerprintBytes-digestsHashBytes]
	}
	// A token from before an upgrade has the fingerprint of its version.
	return bytes.HasPrefix(record, withDigests) || bytes.HasPrefix(record, fingerprint) ||
		bytes.HasPrefix(record, e.computeFingerprint(commands, min(e.version, 5))) || bytes.HasPrefix(record, e.computeFingerprint(commands, 2))
}

// computeFingerprint identifies the valid commands of a block with ONCE. It leaves out the checks of WATCH, because
// clients lose them when they resend a block.
func (e *execution) computeFingerprint(commands [][]byte, storingVersion version.Number) []byte {
	fingerprint, isLegacy := uint64(e.protocol), storingVersion < 3
	if !isLegacy {
		commands = commands[1:] // The key of ONCE only selects the shard.
	}
	for _, encoded := range commands {
		var pairsHash uint64
		if !isLegacy {
			encoded, pairsHash = e.cutPairs(encoded, storingVersion)
		}
		var input [2 * fingerprintBytes]byte
		binary.BigEndian.PutUint64(input[:], fingerprint)
		binary.BigEndian.PutUint64(input[fingerprintBytes:], xxhash.Sum64(encoded)+pairsHash)
		fingerprint = xxhash.Sum64(input[:])
	}
	return binary.BigEndian.AppendUint64(nil, fingerprint)
}

// cutPairs removes the names and values, or the members, at the end of a command, and hashes them regardless of their order. Clients
// take them from maps, whose order can differ in a repeated call.
func (e *execution) cutPairs(encoded []byte, storingVersion version.Number) (rest []byte, pairsHash uint64) {
	arguments, _ := e.decodeCommand(encoded)
	if e.spec.IsScript() {
		// Only the digest of a script is the same at every node and in every form of the command.
		envelope := decodeScriptEnvelope(arguments[0])
		if pairsHash = envelope.digestHash; storingVersion >= 6 {
			// Another user may lack the permission for an undeclared key whose value is in the stored reply.
			pairsHash += xxhash.Sum64(envelope.userName)
		}
		return encoded[len(encoded)-countChunkBytes(arguments[1:]):], pairsHash
	}
	if isScriptExists(encoded) {
		if encoded = encoded[:len(encoded)-countChunkBytes(arguments[1:])]; storingVersion >= 6 {
			encoded = encoded[:len(encoded)-len(arguments[0])] // The length of the reply remains.
		}
		return encoded, 0
	}
	var pairs [][]byte
	step := 2
	switch e.spec.Name {
	case "sadd", "srem", "zrem":
		pairs, step = arguments[1:], 1
	case "zadd":
		_, pairs = parseZAddOptions(arguments[1:])
	case "hsetex":
		_, pairs, _ = cutFields(arguments[1:], 2)
	case "mset", "msetnx":
		pairs = arguments
	case "hset", "hmset":
		pairs = arguments[1:]
	case "xadd":
		_, _, pairs, _ = parseXAdd(arguments[1:])
	}
	for ; len(pairs) >= step; pairs = pairs[:len(pairs)-step] {
		start := len(encoded) - countChunkBytes(pairs[len(pairs)-step:])
		encoded, pairsHash = encoded[:start], pairsHash+xxhash.Sum64(encoded[start:])
	}
	return encoded, pairsHash
}
