package command

import (
	"slices"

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
		if growth.AmplifiedBytes += amplifiedBytes; amplifiedBytes == maxWorkBytes {
			storeCount++
		}
		if storesReply = storesReply || spec.opcode == opcodeOnce; storesReply {
			if copiedBytes := spec.estimateCopiedBytes(arguments); copiedBytes > 0 {
				replyBytes, readCount = replyBytes+copiedBytes, readCount+spec.countMaxRepetitions(arguments)
			}
			repeatsMembers = repeatsMembers || spec.Name == "srandmember"
			growth.MetadataBytes += metadataOverheadBytes
		}
		growth.RewrittenBytes += spec.estimateRewrittenBytes(arguments, storesReply)
		if spec.storesMetadata() || storesReply && !spec.Write {
			growth.MetadataBytes += metadataCopyCount*countChunkBytes(arguments) + metadataOverheadBytes*len(arguments)
		}
		return false
	})
	growth.AddsData = growth.AddsData || replyBytes > 0
	if !repeatsMembers && growth.AmplifiedBytes == storeCount*maxWorkBytes {
		growth.ShardSizeFactor = storeCount*storeSizeFactor + readCount*replySizeFactor
	}
	growth.AmplifiedBytes = min(growth.AmplifiedBytes, maxWorkBytes) + min(replyBytes, spec.MaxReplyBytes)
	growth.RewrittenBytes = min(growth.RewrittenBytes, maxWorkBytes/2)
	return growth
}

// estimateAmplifiedBytes bounds the data that a command adds beyond its arguments.
func (s *Spec) estimateAmplifiedBytes(arguments [][]byte) int {
	switch s.Name {
	case "sunionstore", "sinterstore", "sdiffstore", "zunionstore", "zinterstore", "zdiffstore":
		return maxWorkBytes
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
	return 0
}

// estimatePendingBytes bounds the two records of each of entryCount pending entries.
func estimatePendingBytes(entryCount int, consumerName []byte) int {
	return 2 * entryCount * (metadataOverheadBytes + min(len(consumerName), spec.MaxKeyBytes))
}

// estimateCopiedBytes bounds the data in a command's reply, unless the command is a deletion.
func (s *Spec) estimateCopiedBytes(arguments [][]byte) int {
	switch s.Name {
	case "get", "getex", "getrange", "getset", "hget", "lindex", "lmove", "rpoplpush", "blmove", "brpoplpush":
		return spec.MaxValueBytes
	case "mget", "hmget", "hgetex":
		return len(arguments) * spec.MaxValueBytes
	case "set":
		if slices.ContainsFunc(arguments[2:], func(option []byte) bool { return spec.IsKeyword(option, "get") }) {
			return spec.MaxValueBytes
		}
	case "xreadgroup", "xclaim", "xautoclaim":
		return spec.MaxReplyBytes
	case "literal":
		return len(arguments[0])
	}
	if s.isScanning && !s.Write {
		return spec.MaxReplyBytes
	}
	return 0
}

// countMaxRepetitions bounds how often a reply contains one element, for any command but SRANDMEMBER.
func (s *Spec) countMaxRepetitions(arguments [][]byte) int {
	switch s.Name {
	case "mget", "hmget", "hgetex", "xread", "xreadgroup", "xclaim":
		return len(arguments)
	}
	return 1
}

// estimateRewrittenBytes bounds the data that a command stores again: a whole string, or what it deletes with its reply.
func (s *Spec) estimateRewrittenBytes(arguments [][]byte, storesReply bool) int {
	deletedBytes := 0
	switch s.Name {
	case "expire", "pexpire", "expireat", "pexpireat", "persist", "getex", "append", "setrange", "rename", "renamenx", "lmove", "rpoplpush", "blmove", "brpoplpush", "ltrim":
		return spec.MaxValueBytes
	case "bzpopmin", "bzpopmax":
		deletedBytes = spec.MaxKeyBytes
	case "getdel", "blpop", "brpop":
		deletedBytes = spec.MaxValueBytes
	case "hgetdel":
		deletedBytes = len(arguments[3:]) * spec.MaxValueBytes
	case "spop", "zpopmin", "zpopmax", "zmpop", "bzmpop":
		deletedBytes = estimatePopCount(arguments) * spec.MaxKeyBytes
	case "lpop", "rpop", "lmpop", "blmpop":
		deletedBytes = estimatePopCount(arguments) * spec.MaxValueBytes
	}
	if !storesReply {
		return 0
	}
	return min(deletedBytes, spec.MaxReplyBytes)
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
