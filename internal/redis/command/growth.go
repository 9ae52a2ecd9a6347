package command

import (
	"slices"
	"strings"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

const (
	// metadataCopyCount bounds the copies of one argument in timers, expiry indexes and placeholders.
	metadataCopyCount = 2
	// metadataOverheadBytes covers, for one argument, the rest of those records or a status reply.
	metadataOverheadBytes = 64
	// storeSizeFactor bounds the records of a stored member relative to its shortest encoding. A STORE command stores each
	// distinct member of the shard at most once.
	storeSizeFactor = 64
	// replySizeFactor bounds the reply for an element relative to its shortest encoding.
	replySizeFactor = 16
)

// EstimateGrowth implements kv.WorkEstimator.
func (Machine) EstimateGrowth(payload []byte) (growth kv.Growth) {
	storesReply, repeatsMembers, replyBytes, storeCount, readCount := false, false, 0, 0, 0
	containsCommand(payload, func(spec *Spec, arguments [][]byte) bool {
		if spec.Write && !spec.isNonGrowing {
			growth.AddsData, growth.RecordCount = true, growth.RecordCount+len(arguments)
		}
		amplifiedBytes := spec.estimateAmplifiedBytes(arguments)
		if growth.AmplifiedBytes += amplifiedBytes; spec.isStore() {
			storeCount++
		}
		if storesReply = storesReply || spec.opcode == opcodeOnce; storesReply {
			if copiedBytes := spec.estimateReplyBytes(arguments); copiedBytes > 0 && !spec.deletesRepliedData() {
				replyBytes, readCount = replyBytes+copiedBytes, readCount+spec.countMaxRepetitions(arguments)
			}
			repeatsMembers = repeatsMembers || spec.Name == "srandmember" || spec.IsScript()
			growth.MetadataBytes += metadataOverheadBytes
		}
		growth.RewrittenBytes += spec.estimateRewrittenBytes(arguments, storesReply)
		if spec.storesMetadata() || storesReply && !spec.Write {
			growth.MetadataBytes += metadataCopyCount*countChunkBytes(arguments) + metadataOverheadBytes*len(arguments)
		}
		return false
	})
	growth.AddsData, growth.IsPop = growth.AddsData || replyBytes > 0, Machine{}.IsPop(payload)
	if !repeatsMembers && growth.AmplifiedBytes == storeCount*maxWorkBytes {
		growth.ShardSizeFactor = storeCount*storeSizeFactor + readCount*replySizeFactor
	}
	growth.AmplifiedBytes = min(growth.AmplifiedBytes, maxWorkBytes) + min(replyBytes, spec.MaxReplyBytes)
	growth.RewrittenBytes = min(growth.RewrittenBytes, maxWorkBytes/2)
	return growth
}

// estimateAmplifiedBytes bounds the data that a command adds beyond its arguments.
func (s *Spec) estimateAmplifiedBytes(arguments [][]byte) int {
	if !s.needsResource(extraDiskSpace) {
		return 0
	}
	switch s.Name {
	case "eval", "evalsha":
		return maxScriptStoredBytes
	case "xreadgroup":
		options, _ := spec.ParseXReadGroup(arguments)
		entryCount := min(int(min(options.Limit, maxDeliveryCount))*len(options.Keys), maxDeliveryCount)
		return estimatePendingBytes(entryCount+len(options.Keys), options.Consumer)
	case "xclaim":
		return estimatePendingBytes(len(arguments), arguments[2])
	case "xautoclaim":
		_, count, _ := parseAutoClaimOptions(new(claim), arguments[4:])
		return estimatePendingBytes(int(min(max(count, 0), maxDeliveryCount)), arguments[2])
	case "setrange":
		offset, _ := spec.ParseInteger(arguments[1])
		return int(min(max(offset, 0), spec.MaxValueBytes))
	}
	return maxWorkBytes
}

// isStore reports whether the command stores the result of set algebra, which the size of its shard bounds.
func (s *Spec) isStore() bool { return s.Write && strings.HasSuffix(s.Name, "store") }

// estimatePendingBytes bounds the two records of each of entryCount pending entries.
func estimatePendingBytes(entryCount int, consumerName []byte) int {
	return 2 * entryCount * (metadataOverheadBytes + min(len(consumerName), spec.MaxKeyBytes))
}

// estimateReplyBytes bounds the data in a command's reply, beyond a few bytes for each argument.
func (s *Spec) estimateReplyBytes(arguments [][]byte) int {
	if !s.needsResource(replyMemory) {
		return 0
	}
	switch s.Name {
	case "get", "getex", "getrange", "getset", "getdel", "hget", "lindex", "lmove", "rpoplpush", "blmove", "brpoplpush", "blpop", "brpop", "bzpopmin", "bzpopmax":
		return spec.MaxValueBytes
	case "mget", "hmget", "hgetex":
		return len(arguments) * spec.MaxValueBytes
	case "hgetdel":
		return len(arguments[3:]) * spec.MaxValueBytes
	case "set":
		if !slices.ContainsFunc(arguments[2:], func(option []byte) bool { return spec.IsKeyword(option, "get") }) {
			return 0
		}
		return spec.MaxValueBytes
	case "spop":
		return estimatePopCount(arguments) * spec.MaxKeyBytes
	case "lpop", "rpop", "lmpop", "blmpop", "zpopmin", "zpopmax", "zmpop", "bzmpop":
		return estimatePopCount(arguments) * spec.MaxValueBytes
	case "literal":
		return len(arguments[0])
	}
	return spec.MaxReplyBytes
}

// deletesRepliedData reports whether the data in the command's reply leaves the shard, so that a stored reply adds none.
func (s *Spec) deletesRepliedData() bool {
	return s.isNonGrowing && s.Name != "getex" && s.Name != "hgetex"
}

// countMaxRepetitions bounds how often a reply contains one element, for any command but SRANDMEMBER.
func (s *Spec) countMaxRepetitions(arguments [][]byte) int {
	switch s.Name {
	case "mget", "hmget", "hgetex", "xread", "xreadgroup", "xclaim":
		return len(arguments)
	}
	return 1
}

// estimateRewrittenBytes bounds the data that a command stores again: a whole string, what it deletes with its reply, or what
// the rollback of a script restores.
func (s *Spec) estimateRewrittenBytes(arguments [][]byte, storesReply bool) int {
	switch s.Name {
	case "expire", "pexpire", "expireat", "pexpireat", "persist", "getex", "append", "setrange", "rename", "renamenx", "lmove", "rpoplpush", "blmove", "brpoplpush", "ltrim":
		return spec.MaxValueBytes
	case "eval", "evalsha":
		return maxWorkBytes
	}
	if !storesReply || !s.deletesRepliedData() {
		return 0
	}
	return min(s.estimateReplyBytes(arguments), spec.MaxReplyBytes)
}

// estimatePopCount bounds the elements that a pop returns. Its count, if it has one, is its last argument.
func estimatePopCount(arguments [][]byte) int {
	count, _ := spec.ParseInteger(arguments[len(arguments)-1])
	return int(min(max(count, 1), spec.MaxReplyBytes))
}

// storesMetadata reports whether a command that adds no data can add a token, a timer, an expiry or a placeholder.
func (s *Spec) storesMetadata() bool {
	switch s.Name {
	case "once", "watch", "expire", "pexpire", "expireat", "pexpireat", "getex", "hexpire", "hpexpire", "hexpireat", "hpexpireat", "hgetex":
		return true
	}
	return false
}
