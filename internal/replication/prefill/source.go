package prefill

import (
	"cmp"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// maxServedCount bounds the requests that a node reads or queues at once.
const maxServedCount = 256

// Source is a replica's state for one request.
type Source struct {
	// Read calls read with a snapshot, on a worker. If ok is false, what was read must be discarded.
	Read        func(read func(snapshot storage.Reader, state *shard.State) error) (origin *shard.FillOrigin, ok bool)
	RecentReads *RecentReads
}

func (s *Service) serveRequest(message peer.Message, sendReply func(payload []byte)) {
	received := &Request{}
	if received.UnmarshalVT(message.Payload) != nil || len(received.Parts) > maxRequestPartCount || s.servedCount >= maxServedCount {
		sendReply(nil)
		return
	}
	source, ok := s.config.OpenSource(shard.ID(received.ShardId), message.From)
	if !ok {
		sendReply(nil)
		return
	}
	s.servedCount++
	var payload []byte
	s.config.Loop.Submit(eventloop.QueueScan, func() error {
		payload = peer.Marshal(source.buildReply(s.config.WorkingSet, received))
		return nil
	}, func() {
		s.servedCount--
		sendReply(payload)
	})
}

func (s *Source) buildReply(workingSet kv.WorkingSet, received *Request) *Reply {
	reply := &Reply{}
	origin, ok := s.Read(func(snapshot storage.Reader, state *shard.State) error {
		return s.readParts(snapshot, state, workingSet, received, reply)
	})
	if reply.Origin = origin; !ok {
		reply.Reset()
	}
	return reply
}

// readPart is kv.WorkingSet.ReadPart for any part, including a key list. reader reads from snapshot.
func (s *Source) readPart(snapshot storage.Reader, workingSet kv.WorkingSet, reader kv.PartReader, part kv.Part, limitBytes int) ([]kv.Part, error) {
	if isKeyList(part) {
		return s.readKeyList(snapshot, workingSet, reader.ShardID(), part, limitBytes)
	}
	var nextParts []kv.Part
	err := kv.CatchRecordPanic(func() { nextParts, _ = workingSet.ReadPart(reader, part, limitBytes) })
	return nextParts, err
}

func (s *Source) readParts(snapshot storage.Reader, state *shard.State, workingSet kv.WorkingSet, received *Request, reply *Reply) (err error) {
	records := state.NewReader(snapshot, shard.ID(received.ShardId))
	defer records.Release()
	limitBytes := int(min(max(received.LimitBytes, minReplyBytes), maxReplyBytes))
	recorder := recordcache.NewRecorder(records, 8*maxReplyBytes)
	var listedBytes, readBytes int
	for _, encoded := range received.Parts {
		part, remainingBytes := decodePart(encoded), limitBytes-readBytes
		if reply.DoneCount > 0 && float64(remainingBytes) <= min(part.SizeBytes, float64(limitBytes))/2 || remainingBytes <= 0 || err != nil {
			break
		}
		var nextParts []kv.Part
		nextParts, err = s.readPart(snapshot, workingSet, recorder, part, remainingBytes)
		for _, next := range nextParts {
			listedBytes += len(next.Spec) + partOverheadBytes
		}
		reply.DoneCount, reply.NextParts = reply.DoneCount+1, append(reply.NextParts, encodeParts(nextParts)...)
		readBytes = recorder.SizeBytes() + listedBytes + recorder.OmittedBytes()/kv.OmittedCostDivisor
	}
	reply.Fill, reply.OmittedBytes = recorder.EncodeFill(), uint32(recorder.OmittedBytes())
	return cmp.Or(err, records.Err())
}
