package tail

import (
	"bytes"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// splitRead returns one tail for each shard of a valid XREAD, in the order of their first keys.
func (s *Set) splitRead(protocol resp.Protocol, words [][]byte) ([]*tail, error) {
	keys, _, _ := xreadSpec.FindKeys(words)
	options, ids := words[:len(words)-2*len(keys)], words[len(words)-len(keys):]
	var shards []string
	keysByShard, idsByShard := make(map[string][][]byte), make(map[string][][]byte)
	for index, key := range keys {
		shard := spec.FindShardName(key)
		if keysByShard[shard] == nil {
			shards = append(shards, shard)
		}
		keysByShard[shard], idsByShard[shard] = append(keysByShard[shard], key), append(idsByShard[shard], ids[index])
	}
	tails := make([]*tail, len(shards))
	for index, shard := range shards {
		tails[index] = &tail{set: s}
		if err := xreadSpec.Encode(&tails[index].request, protocol, slices.Concat(options, keysByShard[shard], idsByShard[shard])); err != nil {
			return nil, err
		}
	}
	return tails, nil
}

// MergedRead is an XREAD BLOCK whose keys are in several shards. It reads each shard at least once.
type MergedRead struct {
	// RequestBytes is the most that the requests take.
	RequestBytes int

	set      *Set
	protocol resp.Protocol
	tails    []*tail
	mutex    sync.Mutex
	// replies is indexed by shard. byteCount is their total size, of which the memory budget counts reservedBytes.
	replies                  [][]byte
	byteCount, reservedBytes int
	isClosed                 bool
	// emptyCount counts the shards whose final read has found no entry.
	emptyCount int
	// hasReply is closed at the first reply, or once emptyCount covers all shards.
	hasReply chan struct{}
}

// NewMergedRead encodes the words of a valid XREAD BLOCK.
func (s *Set) NewMergedRead(protocol resp.Protocol, words [][]byte, isBackground bool) (*MergedRead, error) {
	tails, err := s.splitRead(protocol, words)
	if err != nil {
		return nil, err
	}
	m := &MergedRead{set: s, protocol: protocol, tails: tails, replies: make([][]byte, len(tails)), hasReply: make(chan struct{})}
	for _, counted := range tails {
		counted.request.IsBackground = isBackground
		m.RequestBytes += command.ComputeMaxResumedBytes(counted.request.Payload)
	}
	return m, nil
}

// ListShards returns the shards that m reads.
func (m *MergedRead) ListShards() (shards []string) {
	for _, listed := range m.tails {
		shards = append(shards, listed.request.Shard)
	}
	return shards
}

// Run waits up to timeout for entries, and writes the reply to output.
func (m *MergedRead) Run(output io.Writer, timeout time.Duration, isDisconnected func() bool) {
	end := m.set.Clock.Now().Add(timeout)
	var firstReads sync.WaitGroup
	for index, started := range m.tails {
		firstReads.Add(1)
		started.onBlocked = sync.OnceFunc(firstReads.Done)
		started.onReply = func(reply []byte) {
			m.addReply(index, reply)
			started.onBlocked()
		}
		started.start()
		defer started.end()
	}
	firstReads.Wait()
	m.awaitReply(end, isDisconnected)
	m.writeReply(output)
}

func (m *MergedRead) awaitReply(end mono.Time, isDisconnected func() bool) {
	expiry, isExpired := m.set.Timers.After(end.Sub(m.set.Clock.Now())), false
	for {
		select {
		case <-m.set.Timers.After(BlockInterval):
			if !isDisconnected() {
				continue
			}
		case <-m.hasReply:
		case <-expiry:
			isExpired = true
		case <-m.set.Draining():
		}
		if isExpired || m.set.Clock.Now() >= end {
			m.awaitFinalReads()
		}
		return
	}
}

// addReply leaves out a reply that does not fit, which the client's next XREAD gets. reply is nil for an empty final read.
func (m *MergedRead) addReply(index int, reply []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if reply == nil {
		m.emptyCount++
		if m.emptyCount == len(m.replies) {
			close(m.hasReply)
		}
		return
	}
	if m.isClosed || m.byteCount > 0 && m.byteCount+len(reply) > spec.MaxReplyBytes && !command.IsHistoryError(reply) {
		return
	}
	reservedBytes, isAdmitted := m.set.Memory.ReserveReply(len(reply), budget.SoleReplyPolicy)
	if !isAdmitted {
		reply = m.set.Failures.ChooseReply(nil, budget.ErrNoMemory)
	}
	if m.byteCount == 0 {
		close(m.hasReply)
	}
	m.replies[index], m.byteCount, m.reservedBytes = reply, m.byteCount+len(reply), m.reservedBytes+reservedBytes
}

// awaitFinalReads returns once one tail has a reply, or the final reads of all have found no entry.
func (m *MergedRead) awaitFinalReads() {
	select {
	case <-m.hasReply:
	default:
		for _, expired := range m.tails {
			go expired.finishAtTimeout(nil)
		}
		<-m.hasReply
	}
}

// writeReply ends the collection, and writes its result.
func (m *MergedRead) writeReply(output io.Writer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.set.Memory.TransferReply(m.reservedBytes, func() { _, _ = output.Write(m.encode(m.protocol)) })
}

// encode returns a shard's error only if no shard has entries, so that one failed shard does not stop the others. A changed
// history is the exception, because the client's next read would not report it again.
func (m *MergedRead) encode(protocol resp.Protocol) []byte {
	var streams []byte
	streamCount, withoutEntries := 0, protocol.AppendNullArray(nil)
	for _, reply := range m.replies {
		if command.IsHistoryError(reply) {
			return reply
		} else if bytes.HasPrefix(reply, []byte("-")) {
			withoutEntries = reply
		} else if header, body, hasHeader := bytes.Cut(reply, []byte("\r\n")); hasHeader {
			count, _ := strconv.Atoi(string(header[1:]))
			streams, streamCount = append(streams, body...), streamCount+count
		}
	}
	switch {
	case streamCount == 0:
		return withoutEntries
	case protocol == resp.RESP3:
		return append(protocol.AppendMap(nil, streamCount), streams...)
	}
	return resp.InsertArray(streams, 0, streamCount)
}
