package server

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

const (
	// maxTailBytes limits the tag and the encoded arguments of one XTAIL.
	maxTailBytes = 4 << 10
	// smallTailBytes is the size up to which only maxTailCount limits them, and not the memory budget.
	smallTailBytes = 256
)

var xreadSpec = command.FindSpec([]byte("xread"))

// taggedTails holds a connection's waiting XTAIL commands.
type taggedTails struct {
	// mutex is held while a result is written, so none follows the reply to XUNTAIL or RESET.
	mutex sync.Mutex
	byTag map[string]*taggedTail
}

type taggedTail struct {
	tail
	releaseMemory func()
	// timer is nil until the read has blocked.
	timer *time.Timer
}

// removeTail needs the mutex.
func (t *taggedTails) removeTail(tag string) (existed bool) {
	removed := t.byTag[tag]
	if removed == nil {
		return false
	}
	delete(t.byTag, tag)
	removed.releaseMemory()
	if removed.end(); removed.timer != nil {
		removed.timer.Stop()
	}
	return true
}

func (t *taggedTails) removeAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for tag := range t.byTag {
		t.removeTail(tag)
	}
}

// runXTail starts an XREAD that does not block the connection. Its reply or error arrives as a push with the tag.
// Its first read is ordered like any other, and OK follows it.
func (c *connection) runXTail(arguments [][]byte) error {
	tag, tails, protocol := string(arguments[0]), &c.tails, c.protocol
	added := &taggedTail{tail: tail{server: c.server}}
	timeout := xreadSpec.BlockTimeout(arguments)
	added.onBlocked = func() {
		tails.mutex.Lock()
		defer tails.mutex.Unlock()
		if tails.byTag[tag] == added {
			added.timer = time.AfterFunc(timeout, func() { added.finishAtTimeout(protocol.AppendNullArray(nil)) })
		}
	}
	added.onReply = func(reply []byte) {
		tails.mutex.Lock()
		defer tails.mutex.Unlock()
		if tails.byTag[tag] == added {
			tails.removeTail(tag)
			c.pushTailReply(protocol, tag, reply)
		}
	}
	// The tag has the index of the name of XREAD.
	err := xreadSpec.Encode(&added.request, protocol, arguments)
	if byteCount := len(tag) + len(added.request.Payload); err == nil && byteCount > maxTailBytes {
		err = command.Errorf("ERR XTAIL of %d bytes exceeds the limit of %d", byteCount, maxTailBytes)
	}
	if err == nil {
		added.releaseMemory, err = c.server.reserveWait(len(tag)+command.ComputeMaxResumedBytes(added.request.Payload), smallTailBytes)
	}
	if err != nil {
		c.replies = resp.AppendError(resp.AppendBulk(protocol.AppendPush(c.replies, 3, "xtail"), tag), err.Error())
		return c.replyOK()
	}
	tails.mutex.Lock()
	if tails.removeTail(tag); tails.byTag == nil {
		tails.byTag = make(map[string]*taggedTail)
	}
	tails.byTag[tag] = added
	tails.mutex.Unlock()
	if !added.register() || !c.pipeline.hasRequestFor(added.request.Shard) && added.tryRead() {
		return c.replyOK()
	}
	added.request.Deadline = c.receiptTime.Add(c.server.config.Deadline)
	return c.queueRequest(&operation{request: added.request, onResult: added.handleResult})
}

// pushTailReply is safe for concurrent use.
func (c *connection) pushTailReply(protocol resp.Protocol, tag string, reply []byte) {
	reservedBytes, isAdmitted := c.server.memory.reserveReply(len(reply), pipelinedReadPolicy)
	if c.socket.BacklogBytes() > maxBacklogBytes || !isAdmitted {
		reply = c.server.chooseReply(nil, errNoMemory)
	}
	c.server.transferReply(reservedBytes, func() {
		_, _ = c.stream.Write(append(resp.AppendBulk(protocol.AppendPush(nil, 3, "xtail"), tag), reply...))
	})
}

func (c *connection) runXUntail(arguments [][]byte) error {
	c.tails.mutex.Lock()
	defer c.tails.mutex.Unlock()
	var removedCount int64
	for _, tag := range arguments {
		if c.tails.removeTail(string(tag)) {
			removedCount++
		}
	}
	c.replies = resp.AppendInteger(c.replies, removedCount)
	return nil
}

// splitRead returns one tail for each shard of a valid XREAD, in the order of their first keys.
func (c *connection) splitRead(words [][]byte) ([]*tail, error) {
	keys, _, _ := xreadSpec.FindKeys(words)
	options, ids := words[:len(words)-2*len(keys)], words[len(words)-len(keys):]
	var shards []string
	keysByShard, idsByShard := make(map[string][][]byte), make(map[string][][]byte)
	for index, key := range keys {
		shard := command.FindShardName(key)
		if keysByShard[shard] == nil {
			shards = append(shards, shard)
		}
		keysByShard[shard], idsByShard[shard] = append(keysByShard[shard], key), append(idsByShard[shard], ids[index])
	}
	tails := make([]*tail, len(shards))
	for index, shard := range shards {
		tails[index] = &tail{server: c.server}
		if err := xreadSpec.Encode(&tails[index].request, c.protocol, slices.Concat(options, keysByShard[shard], idsByShard[shard])); err != nil {
			return nil, err
		}
	}
	return tails, nil
}

// mergedRead collects the replies of the shards of one XREAD.
type mergedRead struct {
	server *Server
	mutex  sync.Mutex
	// replies is indexed by shard. byteCount is their total size, of which the memory budget counts reservedBytes.
	replies                  [][]byte
	byteCount, reservedBytes int
	isClosed                 bool
	// emptyCount counts the shards whose final read has found no entry.
	emptyCount int
	// hasReply is closed at the first reply, or once emptyCount covers all shards.
	hasReply chan struct{}
}

// addReply leaves out a reply that does not fit, which the client's next XREAD gets. reply is nil for an empty final read.
func (m *mergedRead) addReply(index int, reply []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if reply == nil {
		if m.emptyCount++; m.emptyCount == len(m.replies) {
			close(m.hasReply)
		}
		return
	}
	if m.isClosed || m.byteCount > 0 && m.byteCount+len(reply) > command.MaxReplyBytes {
		return
	}
	reservedBytes, isAdmitted := m.server.memory.reserveReply(len(reply), soleReplyPolicy)
	if !isAdmitted {
		reply = m.server.chooseReply(nil, errNoMemory)
	}
	if m.byteCount == 0 {
		close(m.hasReply)
	}
	m.replies[index], m.byteCount, m.reservedBytes = reply, m.byteCount+len(reply), m.reservedBytes+reservedBytes
}

// awaitFinalReads returns once one of tails has a reply, or the final reads of all have found no entry.
func (m *mergedRead) awaitFinalReads(tails []*tail) {
	select {
	case <-m.hasReply:
	default:
		for _, expired := range tails {
			go expired.finishAtTimeout(nil)
		}
		<-m.hasReply
	}
}

// writeReply ends the collection, and writes its result.
func (m *mergedRead) writeReply(output io.Writer, protocol resp.Protocol) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.server.transferReply(m.reservedBytes, func() { _, _ = output.Write(m.encode(protocol)) })
}

// encode returns a shard's error only if no shard has entries, so that one failed shard does not stop the others.
func (m *mergedRead) encode(protocol resp.Protocol) []byte {
	var streams []byte
	streamCount, withoutEntries := 0, protocol.AppendNullArray(nil)
	for _, reply := range m.replies {
		if bytes.HasPrefix(reply, []byte("-")) {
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

// readAcrossShards serves an XREAD BLOCK whose keys are in several shards. It reads each shard at least once.
func (c *connection) readAcrossShards(words [][]byte, timeout time.Duration) error {
	tails, err := c.splitRead(words)
	if err != nil {
		return err
	}
	byteCount, hash := 0, sha256.New()
	for _, counted := range tails {
		byteCount += command.ComputeMaxResumedBytes(counted.request.Payload)
		hash.Write(resp.AppendBulk(nil, counted.request.Payload))
	}
	digest := payloadDigest(hash.Sum(nil))
	polledPayloads := c.takePoll(digest, len(tails))
	c.waitForEarlierCommands()
	release, err := c.reserveBlockingRead(byteCount)
	if err != nil {
		return err
	}
	defer release()
	defer c.restartDeadline()
	merged := &mergedRead{server: c.server, replies: make([][]byte, len(tails)), hasReply: make(chan struct{})}
	end := time.Now().Add(timeout)
	var firstReads sync.WaitGroup
	for index, started := range tails {
		firstReads.Add(1)
		started.polledPayload, started.onBlocked = polledPayloads[index], sync.OnceFunc(firstReads.Done)
		started.onReply = func(reply []byte) {
			merged.addReply(index, reply)
			started.onBlocked()
		}
		started.start()
		defer started.end()
	}
	firstReads.Wait()
	for {
		select {
		case <-time.After(blockInterval):
			if !c.isDisconnected() {
				continue
			}
		case <-merged.hasReply:
		case <-time.After(time.Until(end)):
		case <-c.server.draining:
		}
		if time.Until(end) <= 0 {
			merged.awaitFinalReads(tails)
		}
		if merged.writeReply(c.stream, c.protocol); !slices.ContainsFunc(merged.replies, func(reply []byte) bool { return len(reply) > 0 && reply[0] != '-' }) {
			for index, ended := range tails {
				polledPayloads[index] = ended.polledPayload
			}
			c.recordPoll(digest, polledPayloads...)
		}
		return nil
	}
}
