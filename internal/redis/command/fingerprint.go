package command

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/version"
)

const fingerprintBytes = 8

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
	if storingVersion >= 6 && encoded[0] == opcodeLiteral && bytes.HasPrefix(arguments[0], []byte("*")) {
		// Only SCRIPT EXISTS queues an array. Its elements depend on the node, and its length does not.
		return encoded[:len(encoded)-len(arguments[0])], 0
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
