package command

import (
	"bytes"
	"regexp"
	"strings"

	"sunkv/internal/platform/boundedcache"
	"sunkv/internal/redis/spec"
)

// removalTraits describes how the commands of one request remove and return data.
type removalTraits uint8

const (
	// traitPop marks a command that returns what it removes or assigns.
	traitPop removalTraits = 1 << iota
	// traitRemoval marks a command that removes data without returning it.
	traitRemoval
	// traitStringRead marks GET and its variants, and traitElementRead a command that returns elements of a collection.
	traitStringRead
	traitElementRead
)

// maxCommandNameBytes exceeds the length of every name in traitsByOpcode.
const maxCommandNameBytes = 24

var traitsByOpcode = indexRemovalTraits(map[removalTraits][]string{
	traitPop: {
		"getdel", "getset", "hgetdel", "spop", "zpopmin", "zpopmax", "zmpop", "bzpopmin", "bzpopmax", "bzmpop", "lpop", "rpop", "lmpop",
		"lmove", "rpoplpush", "blpop", "brpop", "blmpop", "blmove", "brpoplpush", "xreadgroup",
	},
	traitRemoval: {
		"del", "unlink", "hdel", "srem", "zrem", "zremrangebyrank", "zremrangebyscore", "zremrangebylex", "lrem", "ltrim", "xdel", "xtrim",
	},
	traitStringRead: {"get", "mget", "getrange"},
	traitElementRead: {
		"hget", "hmget", "hgetall", "hvals", "hkeys", "hscan", "smembers", "srandmember", "sscan", "zrange", "zrevrange", "zrangebyscore",
		"zrevrangebyscore", "zrangebylex", "zrevrangebylex", "zscan", "lrange", "lindex", "xrange", "xrevrange", "xread",
	},
})

var setOpcode = FindSpec([]byte("set")).opcode

// argumentComparison marks a script that deletes a string only if the caller knows it. That releases a lock, which must also happen after
// its client has closed the connection.
var argumentComparison = regexp.MustCompile(`[=~]=\s*ARGV\b`)

// scriptTraits holds the traits of scripts by their code.
var scriptTraits = boundedcache.Cache[removalTraits]{MaxBytes: 16 << 20}

func indexRemovalTraits(namesByTrait map[removalTraits][]string) (byOpcode [256]removalTraits) {
	for trait, names := range namesByTrait {
		for _, name := range names {
			byOpcode[FindSpec([]byte(name)).opcode] = trait
		}
	}
	return byOpcode
}

// IsPop reports whether the reply to payload, a write, can be the only copy of data that it removes. That holds for the commands
// with traitPop, and for a block or a script that has one of them, or both reads and removes. A block with ONCE stores its reply.
func IsPop(payload []byte) bool {
	var traits removalTraits
	switch {
	case len(payload) == 0:
	case payload[0]&payloadKindMask == payloadSingle:
		traits = findCommandTraits(payload[1:])
	case payload[0]&payloadKindMask == payloadBlock && !HasToken(payload):
		for input := (decoder{data: payload[1:]}); input.hasMore(); {
			traits |= findCommandTraits(input.readChunk())
		}
	}
	return traits&traitPop != 0 || traits&traitRemoval != 0 && traits&(traitStringRead|traitElementRead) != 0
}

// IsPop implements kv.PopDetector.
func (Machine) IsPop(payload []byte) bool { return IsPop(payload) }

func findCommandTraits(encoded []byte) removalTraits {
	if len(encoded) == 0 {
		return 0
	}
	opcode, arguments := encoded[0], decoder{data: encoded[1:]}
	switch opcode {
	case setOpcode:
		for index := 0; arguments.hasMore(); index++ {
			if argument := arguments.readChunk(); index >= 2 && spec.IsKeyword(argument, "get") {
				return traitPop
			}
		}
	case opcodeEval:
		envelope := decodeScriptEnvelope(arguments.readChunk())
		traits := findScriptTraits(envelope.code)
		// The flag is also set for a script that can call any command, whose arguments may then name it.
		for envelope.flags&scriptMayPublish != 0 && arguments.hasMore() {
			traits |= findNameTraits(arguments.readChunk())
		}
		return traits
	}
	return traitsByOpcode[opcode]
}

func findNameTraits(name []byte) removalTraits {
	if len(name) <= maxCommandNameBytes {
		if called := FindSpec(name); called != nil {
			return traitsByOpcode[called.opcode]
		}
	}
	return 0
}

// findScriptTraits returns the traits of all commands whose names are string literals in code.
func findScriptTraits(code []byte) removalTraits {
	traits, found := scriptTraits.Get(code)
	if found || len(code) == 0 {
		return traits
	}
	source, _ := decodeSource(code) // Malformed code runs nothing.
	for literal := range bytes.FieldsFuncSeq(source, func(character rune) bool { return strings.ContainsRune(`'"[]`, character) }) {
		traits |= findNameTraits(literal)
	}
	if traits&traitStringRead != 0 && argumentComparison.Match(source) {
		traits &^= traitStringRead
	}
	scriptTraits.Put(code, traits, len(code)+loadedScriptOverheadBytes)
	return traits
}
