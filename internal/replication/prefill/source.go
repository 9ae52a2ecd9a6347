package prefill

import (
	"cmp"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/storage"
)

// maxServedCount bounds the requests that a node reads or queues at once.
const maxServedCount = 256

// Source is a replica's state for one request.
type Source struct {
	// Snapshot has the replica's records. The Service closes it.
	Snapshot storage.Snapshot
	// LoadIndex returns the log index of the records in Snapshot. If ok is false, they must not be used. It runs on a worker.
	LoadIndex func() (index uint64, ok bool, err error)
	// RecentReads may be nil.
	RecentReads *RecentReads
}

func (s *Service) serveRequest(message peer.Message, sendReply func(payload []byte)) {
	received := &Request{}
	if received.UnmarshalVT(message.Payload) != nil || len(received.Parts) > maxRequestPartCount || s.servedCount >= maxServedCount {
		sendReply(nil)
		return
	}
	source, ok := s.config.OpenSource(message.From, received.ShardId, received.History)
	if !ok {
		sendReply(nil)
		return
	}
	s.servedCount++
	var payload []byte
	s.config.Loop.Submit(eventloop.QueueScan, func() error {
		defer source.Snapshot.Close()
		reply, err := source.readParts(s.config.WorkingSet, received)
		payload = peer.Marshal(reply)
		return err
	}, func() {
		s.servedCount--
		sendReply(payload)
	})
}

func (s *Source) readParts(workingSet kv.WorkingSet, received *Request) (*Reply, error) {
	index, ok, err := s.LoadIndex()
	if !ok || err != nil {
		return &Reply{}, err
	}
	records := storage.NewShardReader(s.Snapshot, received.ShardId)
	defer records.Release()
	limitBytes := int(min(max(received.LimitBytes, minReplyBytes), maxReplyBytes))
	recorder, reply := recordcache.NewRecorder(records, 8*maxReplyBytes), &Reply{Index: index}
	var listedBytes, readBytes int
	for _, encoded := range received.Parts {
		part, remainingBytes := decodePart(encoded), limitBytes-readBytes
		if reply.DoneCount > 0 && float64(remainingBytes) <= min(part.SizeBytes, float64(limitBytes))/2 || remainingBytes <= 0 || err != nil {
			break
		}
		var nextParts []kv.Part
		if isKeyList(part) {
			nextParts, err = s.readKeyList(workingSet, received.ShardId, part, remainingBytes)
		} else {
			nextParts, _ = workingSet.ReadPart(recorder, part, remainingBytes)
		}
		for _, next := range nextParts {
			listedBytes += len(next.Spec) + partOverheadBytes
		}
		reply.DoneCount, reply.NextParts = reply.DoneCount+1, append(reply.NextParts, encodeParts(nextParts)...)
		readBytes = recorder.SizeBytes() + listedBytes + recorder.OmittedBytes()/kv.OmittedCostDivisor
	}
	reply.Fill, reply.OmittedBytes = recorder.EncodeFill(), uint32(recorder.OmittedBytes())
	return reply, cmp.Or(err, records.Err())
}
