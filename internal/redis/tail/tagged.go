package tail

import (
	"sync"

	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const (
	// maxTailBytes limits the tag and the encoded arguments of one XTAIL.
	maxTailBytes = 4 << 10
	// smallTailBytes is the size up to which only maxTailCount limits them, and not the memory budget.
	smallTailBytes = pipeline.ExemptPayloadBytes
)

var xreadSpec = command.FindSpec([]byte("xread"))

// Session holds a connection's waiting XTAIL commands.
type Session struct {
	set    *Set
	output backend.Output
	// mutex is held while a result is written, so none follows the reply to XUNTAIL or RESET.
	mutex sync.Mutex
	byTag map[string]*taggedTail
}

type taggedTail struct {
	tail
	releaseMemory func()
	// stopTimer is nil until the read has blocked.
	stopTimer func() bool
}

// NewSession returns the Session of a connection whose pushes go to output.
func (s *Set) NewSession(output backend.Output) *Session { return &Session{set: s, output: output} }

// removeTail ends the tail with tag. The caller holds the mutex.
func (s *Session) removeTail(tag string) (existed bool) {
	removed := s.byTag[tag]
	if removed == nil {
		return false
	}
	delete(s.byTag, tag)
	removed.releaseMemory()
	removed.end()
	if removed.stopTimer != nil {
		removed.stopTimer()
	}
	return true
}

// Reset ends all tails.
func (s *Session) Reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for tag := range s.byTag {
		s.removeTail(tag)
	}
}

// Start runs XTAIL: an XREAD that does not block the connection, and whose reply or error arrives as a push with the tag. It
// returns the reply to the command, or the first read, which the caller must give a deadline and add to the connection's pipeline.
func (s *Session) Start(protocol resp.Protocol, arguments [][]byte, isBackground bool, hasRequestFor func(shard string) bool) (reply []byte, firstRead *pipeline.Request) {
	tag, added := string(arguments[0]), &taggedTail{tail: tail{set: s.set}}
	timeout := xreadSpec.BlockTimeout(arguments)
	added.onBlocked = func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.byTag[tag] == added {
			added.stopTimer = s.set.Timers.AfterFunc(timeout, func() { added.finishAtTimeout(protocol.AppendNullArray(nil)) })
		}
	}
	added.onReply = func(reply []byte) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.byTag[tag] == added {
			s.removeTail(tag)
			s.pushTailReply(protocol, tag, reply)
		}
	}
	// The tag has the index of the name of XREAD.
	err := xreadSpec.Encode(&added.request, protocol, arguments)
	added.request.IsBackground = isBackground
	if byteCount := len(tag) + len(added.request.Payload); err == nil && byteCount > maxTailBytes {
		err = spec.Errorf("ERR XTAIL of %d bytes exceeds the limit of %d", byteCount, maxTailBytes)
	}
	if err == nil {
		added.releaseMemory, err = s.set.ReserveWait(len(tag)+command.ComputeMaxResumedBytes(added.request.Payload), smallTailBytes)
	}
	if err != nil {
		return resp.AppendOK(resp.AppendError(resp.AppendBulk(protocol.AppendPush(nil, 3, "xtail"), tag), err.Error())), nil
	}
	s.mutex.Lock()
	s.removeTail(tag)
	if s.byTag == nil {
		s.byTag = make(map[string]*taggedTail)
	}
	s.byTag[tag] = added
	s.mutex.Unlock()
	if !added.register() || !hasRequestFor(added.request.Shard) && added.tryRead() {
		return resp.AppendOK(nil), nil
	}
	return nil, &pipeline.Request{Request: added.request, OnResult: added.handleResult}
}

// pushTailReply is safe for concurrent use.
func (s *Session) pushTailReply(protocol resp.Protocol, tag string, reply []byte) {
	reservedBytes, isAdmitted := s.set.Memory.ReserveReply(len(reply), budget.PipelinedReadPolicy)
	if s.output.BacklogBytes() > budget.MaxBacklogBytes || !isAdmitted {
		reply = s.set.Failures.ChooseReply(nil, budget.ErrNoMemory)
	}
	s.set.Memory.TransferReply(reservedBytes, func() {
		_, _ = s.output.Write(append(resp.AppendBulk(protocol.AppendPush(nil, 3, "xtail"), tag), reply...))
	})
}

// Stop ends the tails with tags, and returns how many existed.
func (s *Session) Stop(tags [][]byte) (removedCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, tag := range tags {
		if s.removeTail(string(tag)) {
			removedCount++
		}
	}
	return removedCount
}
