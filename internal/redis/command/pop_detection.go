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
	// traitSet marks SET, which is a pop with its option GET. traitExpiry marks a command that removes data if its time has passed.
	traitSet
	traitExpiry

	readTraits = traitStringRead | traitElementRead
)

// maxCommandNameBytes exceeds the length of every name in traitsByOpcode.
const maxCommandNameBytes = 24

// maxLockScriptBytes limits the sources that comparesEveryRead examines.
const maxLockScriptBytes = 16 << 10

// The search of uncached sources takes up to 0.1 s per MiB. These limit it for one payload, which otherwise counts as a pop.
const (
	// maxConnectionSearchBytes fits the largest script.
	maxConnectionSearchBytes = 1 << 20
	// maxReplicaSearchBytes applies on the event loop and the apply worker, where a needless pop only takes a share of their windows.
	maxReplicaSearchBytes = 64 << 10
	// minSearchChargeBytes covers the regular expressions that a short source needs.
	minSearchChargeBytes = 512
)

// traitsByOpcode lists the exceptions to the rules of deriveTraits.
var traitsByOpcode = indexRemovalTraits(map[removalTraits][]string{
	traitPop:        {"getset", "lmove", "rpoplpush", "blmove", "brpoplpush", "xreadgroup"},
	traitStringRead: {"get", "mget", "getrange"},
	traitSet:        {"set"},
	// findExpiryTraits decides for these.
	traitExpiry:                    {"expire", "pexpire", "expireat", "pexpireat", "hexpire", "hpexpire", "hexpireat", "hpexpireat"},
	traitExpiry | traitStringRead:  {"getex"},
	traitExpiry | traitElementRead: {"hgetex"},
	0: {
		"once", "persist", "hpersist", "xack", "delifeq", "scan", "xinfo", "xpending", "sintercard", "lpos", "dbsize", "memory",
		"eval", "eval_ro", "evalsha", "evalsha_ro",
	},
})

var (
	// comparedRead matches a GET whose result is only compared with an argument, and assignedRead one whose result is assigned.
	comparedRead = regexp.MustCompile(`(?i:['"]get['"])[^()]*\)\s*[=~]=\s*ARGV\b`)
	assignedRead = regexp.MustCompile(`\blocal\s+(\w+)\s*=\s*[\w.]+\(\s*(?i:['"]get['"])`)
	// getOption matches GET as an option of a command.
	getOption = regexp.MustCompile(`,\s*(?i:['"]get['"])`)
)

// scriptTraits holds the traits of scripts by their code.
var scriptTraits = boundedcache.Cache[removalTraits]{MaxBytes: 16 << 20}

// deriveTraits assumes that a command with a large reply returns stored data, and that a write which stores none removes some.
func deriveTraits(commandSpec *Spec) removalTraits {
	switch returnsData := commandSpec.needsResource(replyMemory); {
	case returnsData && commandSpec.isNonGrowing:
		return traitPop
	case returnsData:
		return traitElementRead
	case commandSpec.isNonGrowing:
		return traitRemoval
	}
	return 0
}

func indexRemovalTraits(exceptions map[removalTraits][]string) (byOpcode [256]removalTraits) {
	for _, commandSpec := range publicSpecs {
		byOpcode[commandSpec.opcode] = deriveTraits(commandSpec)
	}
	for trait, names := range exceptions {
		for _, name := range names {
			byOpcode[FindSpec([]byte(name)).opcode] = trait
		}
	}
	return byOpcode
}

// IsPop reports whether the reply to payload, a write, can be the only copy of data that it removes. That holds for the commands
// with traitPop, and for a block or a script that has one of them, or both reads and removes. A block with ONCE stores its reply.
func IsPop(payload []byte) bool { return isPopWithinLimit(payload, maxConnectionSearchBytes) }

func isPopWithinLimit(payload []byte, remainingBytes int) bool {
	var traits removalTraits
	switch {
	case len(payload) == 0:
	case payload[0]&payloadKindMask == payloadSingle:
		traits = findCommandTraits(payload[1:], &remainingBytes)
	case payload[0]&payloadKindMask == payloadBlock && !HasToken(payload):
		for input := (decoder{data: payload[1:]}); traits&traitPop == 0 && input.hasMore(); {
			traits |= findCommandTraits(input.readChunk(), &remainingBytes)
		}
	}
	return traits&traitPop != 0 || traits&traitRemoval != 0 && traits&readTraits != 0
}

// IsPop implements kv.PopDetector.
func (Machine) IsPop(payload []byte) bool { return isPopWithinLimit(payload, maxReplicaSearchBytes) }

func findCommandTraits(encoded []byte, remainingBytes *int) removalTraits {
	if len(encoded) == 0 {
		return 0
	}
	opcode, arguments := encoded[0], decoder{data: encoded[1:]}
	switch traits := traitsByOpcode[opcode]; {
	case traits&traitExpiry != 0:
		return traits | findExpiryTraits(specsByOpcode[opcode], arguments)
	case traits == traitSet:
		for index := 0; arguments.hasMore(); index++ {
			if argument := arguments.readChunk(); index >= 2 && spec.IsKeyword(argument, "get") {
				return traitPop
			}
		}
	case opcode == opcodeEval || opcode == opcodeEvalReadOnly:
		envelope := decodeScriptEnvelope(arguments.readChunk())
		traits := findScriptTraits(envelope.code, remainingBytes)
		// The flag is also set for a script that can call any command, whose arguments may then name it.
		for mayCallAny := envelope.flags&scriptMayPublish != 0; (mayCallAny || traits&traitSet != 0) && arguments.hasMore(); {
			if argument := arguments.readChunk(); traits&traitSet != 0 && spec.IsKeyword(argument, "get") {
				traits |= traitPop
			} else if mayCallAny {
				traits |= findNameTraits(argument)
			}
		}
		return traits
	}
	return traitsByOpcode[opcode]
}

// findExpiryTraits returns traitRemoval if a command with traitExpiry sets an absolute time, or a duration that is not positive.
func findExpiryTraits(commandSpec *Spec, arguments decoder) removalTraits {
	arguments.readChunk() // The key.
	isAbsolute := strings.HasSuffix(commandSpec.Name, "at")
	if traitsByOpcode[commandSpec.opcode]&readTraits != 0 {
		option := arguments.readChunk()
		isAbsolute = spec.IsKeyword(option, "exat") || spec.IsKeyword(option, "pxat")
	}
	if duration, err := spec.ParseInteger(arguments.readChunk()); isAbsolute || err == nil && duration <= 0 {
		return traitRemoval
	}
	return 0
}

// findNameTraits returns the traits of a command whose arguments are unknown.
func findNameTraits(name []byte) (traits removalTraits) {
	if len(name) <= maxCommandNameBytes {
		if called := FindSpec(name); called != nil {
			traits = traitsByOpcode[called.opcode]
		}
	}
	if traits&traitExpiry != 0 && traits&readTraits != 0 {
		return traitPop
	}
	return traits
}

// findScriptTraits returns the traits of all commands whose names are string literals in code. It subtracts an uncached
// source from remainingBytes, and returns traitPop if that is too long.
func findScriptTraits(code []byte, remainingBytes *int) removalTraits {
	traits, found := scriptTraits.Get(code)
	if found || len(code) == 0 {
		return traits
	}
	source, _ := decodeSource(code, *remainingBytes+1) // Malformed code runs nothing.
	if len(source) > *remainingBytes {
		return traitPop
	}
	*remainingBytes -= max(len(source), min(minSearchChargeBytes, *remainingBytes))
	stringReadCount := 0
	for literal := range bytes.FieldsFuncSeq(source, func(character rune) bool { return strings.ContainsRune(`'"[]`, character) }) {
		literalTraits := findNameTraits(literal)
		if traits |= literalTraits; literalTraits == traitStringRead {
			stringReadCount++
		}
	}
	switch {
	case stringReadCount == 0:
	case traits&traitSet != 0 && getOption.Match(source):
		traits |= traitPop
	case len(source) <= maxLockScriptBytes && comparesEveryRead(source, stringReadCount):
		traits &^= traitStringRead
	}
	scriptTraits.Put(code, traits, len(code)+loadedScriptOverheadBytes)
	return traits
}

// comparesEveryRead reports whether source only compares the results of its readCount string reads with its arguments. Such a script
// releases a lock, which must also happen after its client has closed the connection.
func comparesEveryRead(source []byte, readCount int) bool {
	readCount -= len(comparedRead.FindAllIndex(source, -1))
	assignment := assignedRead.FindSubmatch(source)
	if readCount != 1 || assignment == nil {
		return readCount == 0
	}
	variable := string(assignment[1])
	condition := regexp.MustCompile(`\b` + variable + `\s*[=~]=\s*(ARGV|false|nil)\b|\b(not|if|elseif)\s+` + variable + `\b`)
	return len(regexp.MustCompile(`\b`+variable+`\b`).FindAllIndex(source, -1)) == 1+len(condition.FindAllIndex(source, -1))
}
