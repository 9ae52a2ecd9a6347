package command

import (
	"encoding/binary"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const (
	// tokenTimerMilliseconds rounds tokens' expiry up, so that a shard spends one log entry a minute on it.
	tokenTimerMilliseconds = int64(time.Minute / time.Millisecond)
	// tokenLifetimeMilliseconds is spec.TokenRetention on a monotonic clock that runs 5% fast.
	tokenLifetimeMilliseconds = int64(spec.TokenRetention/time.Millisecond) * 105 / 100
)

func encodeTokenKey(token []byte) []byte { return append([]byte{prefixToken}, token...) }

var _ kv.TokenFinder = Machine{}

// FindTokenKey implements kv.TokenFinder.
func (Machine) FindTokenKey(payload []byte) []byte {
	once := findOnceCommand(payload)
	if once == nil {
		return nil
	}
	arguments := decoder{data: once[1:]}
	_, token := arguments.readChunk(), arguments.readChunk()
	return encodeTokenKey(token)
}

// EncodeDroppedTokenResult implements kv.TokenFinder.
func (Machine) EncodeDroppedTokenResult() []byte {
	return resp.AppendError(nil, "EXECABORT ONCE token was used before its shard was dropped, and the drop has erased its reply")
}

// retainToken schedules the deletion of a new token.
func (e *execution) retainToken(token []byte) {
	if e.version < 3 {
		e.addTimer(e.computeTokenDue(spec.TokenRetention.Milliseconds()), timerToken, token, nil)
		return
	}
	e.addTokenTimer(token, tokenLifetimeMilliseconds)
}

// addTokenTimer adds a timer that cluster time starts, with a deadline in elapsed time that decides the deletion. A step
// of cluster time therefore never shortens the retention.
func (e *execution) addTokenTimer(token []byte, remainingMs int64) {
	deadline := binary.AppendUvarint(nil, uint64(e.txn.ElapsedMs()+remainingMs))
	e.addTimer(e.computeTokenDue(remainingMs), timerToken, token, deadline)
}

func (e *execution) computeTokenDue(remainingMs int64) int64 {
	// Shard ids are random, so the offset spreads the shards' maintenance over the interval.
	offset := int64(e.reader.ShardID() % uint64(tokenTimerMilliseconds))
	return roundUp(e.now+remainingMs-offset, tokenTimerMilliseconds) + offset
}

// expireToken deletes a token whose deadline has passed, and otherwise adds another timer.
func (e *execution) expireToken(token, encodedDeadline []byte) {
	deadline, _ := binary.Uvarint(encodedDeadline)
	// The deadline is more than a lifetime away only in a restored shard, whose elapsed time has restarted.
	if remainingMs := min(int64(deadline)-e.txn.ElapsedMs(), tokenLifetimeMilliseconds); remainingMs > 0 {
		e.addTokenTimer(token, remainingMs)
		return
	}
	e.deleteRecord(encodeTokenKey(token))
}
