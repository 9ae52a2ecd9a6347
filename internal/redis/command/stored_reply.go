package command

import (
	"bytes"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
)

// EncodeReplyLookups returns two reads for a block of which HasToken is true. Both are kv.ReadEmpty if the shard lacks the
// token. Otherwise the result of replyLookup is that of a repeat of the block. tokenLookup omits the commands, and is small.
func EncodeReplyLookups(block []byte) (tokenLookup, replyLookup []byte) {
	header := block[0]&^payloadKindMask | payloadReplyLookup
	return appendChunk([]byte{header}, findOnceCommand(block)), append([]byte{header}, block[1:]...)
}

// IsUnsupportedLookup reports whether result is that of a node which does not know the payloads of EncodeReplyLookups.
func IsUnsupportedLookup(result []byte) bool {
	return bytes.Equal(result, resp.AppendError(nil, errMalformedPayload.Error()))
}

// runReplyLookup executes a payload of EncodeReplyLookups, which is never logged.
func (e *execution) runReplyLookup(body []byte) {
	_, commands, _, ok := e.splitBlock(body)
	if !ok || e.txn != nil || len(commands) == 0 || commands[0][0] != opcodeOnce {
		e.replyError(errMalformedPayload)
		return
	}
	// The effects of pending writes do not describe tokens.
	e.reportConflictIf(true)
	e.runOnce(nil, commands, func() bool {
		e.status = kv.ReadEmpty
		return false
	})
}
