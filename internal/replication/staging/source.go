package staging

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// snapshotLifetime is how long a stream reads one engine snapshot. A shorter pass yields an exact state, so a pass
	// that may be the final one gets finalSnapshotLifetime, in which it can scan a shard of about 100 GB.
	snapshotLifetime      = 30 * time.Second
	finalSnapshotLifetime = 5 * time.Minute
	// outgoingTimeout closes a stream without any pull or progress.
	outgoingTimeout = 10 * time.Second
	// A source that is behind looks again every pollInterval, for maxBehindWait, before it refuses.
	pollInterval  = 20 * time.Millisecond
	maxBehindWait = 200 * time.Millisecond

	maxOutgoingCount = 2048
	// maxBufferedBytes bounds the chunks that are being read or wait to be sent.
	maxBufferedBytes = 64 << 20
	// maxListedBytes bounds the lists of changed keys of all streams, apart from those being built. Further streams scan.
	maxListedBytes = 128 << 20
	// A chunk holds about chunkDuration of the stream's rate.
	chunkDuration       = 50 * time.Millisecond
	minChunkTargetBytes = 32 << 10
	maxChunkTargetBytes = 1<<20 - minChunkTargetBytes // With its last record, it fits a pooled buffer of 1 MiB.
)

// source serves passes over this node's replicas.
type source struct {
	config        Config
	senders       map[topology.NodeID]*sender
	multiplexers  map[string]*multiplexer
	streamCount   int
	bufferedBytes int
	listedBytes   int
	// fragmentBuffer holds each encoded fragment until the network has copied it.
	fragmentBuffer []byte
	// onServe reports that a pass over a shard is in progress.
	onServe func(shard.ID)
	// isDamaged is Service.IsDamaged.
	isDamaged func(shard.ID) bool
}

func newSource(config Config, onServe func(shard.ID), isDamaged func(shard.ID) bool) *source {
	return &source{
		config: config, onServe: onServe, isDamaged: isDamaged,
		senders: make(map[topology.NodeID]*sender), multiplexers: make(map[string]*multiplexer),
	}
}

// outgoingStream is one pass to one node.
type outgoingStream struct {
	id     uint64
	sender *sender
	rank   uint32
	// reader belongs to the worker while isReading.
	reader    *passReader
	isReading bool
	// listedBytes is the stream's part of source.listedBytes.
	listedBytes int
	// hasReadAll reports that the last of chunks ends the pass.
	hasReadAll bool
	isClosed   bool
	// chunks ends at readOffset. The first chunkSentBytes of it were sent, up to sentOffset.
	chunkSentBytes                int
	chunks                        [][]byte
	sentOffset, readOffset, limit uint64
	openTime, activeTime          mono.Time
	timer                         eventloop.Timer
}

func (s *outgoingStream) isFinalPass() bool { return class(s.rank) == classFinalPass }

// rate returns the bytes per second that the receiver last allowed for streams like s.
func (s *outgoingStream) rate() float64 {
	if s.isFinalPass() {
		return s.sender.finalPassRate
	}
	return s.sender.rate
}

func (s *outgoingStream) setRate(rate float64) {
	if s.isFinalPass() {
		s.sender.finalPassRate = rate
	} else {
		s.sender.rate = rate
	}
}

func (s *source) receivePull(message peer.Message) {
	var pull Pull
	if pull.UnmarshalVT(message.Payload) != nil {
		return
	}
	stream := s.senders[message.From].findStream(pull.StreamId)
	if pull.Limit == 0 {
		if stream != nil {
			s.closeStream(stream)
		}
		return
	}
	if stream == nil {
		target, isKnown := s.config.Topology.Node(message.From)
		if pull.Pass == nil || s.streamCount >= maxOutgoingCount {
			if pull.Pass != nil || pull.IsRetry {
				s.sendRefusal(message.From, &Fragment{StreamId: pull.StreamId, Refusal: Refusal_REFUSAL_UNAVAILABLE})
			}
			return
		}
		if !isKnown {
			target = topology.Node{ID: message.From}
		}
		stream = s.openStream(target, &pull)
	}
	stream.limit, stream.rank, stream.activeTime = max(stream.limit, pull.Limit), pull.Rank, s.config.Loop.Now()
	stream.setRate(float64(max(pull.Rate, 1)))
	s.readAhead(stream)
	stream.sender.multiplexer.sendFragments()
}

func (s *source) sendRefusal(to topology.NodeID, refusal *Fragment) {
	s.config.Network.Send(to, peer.ClassBulk, kindFragment, peer.Marshal(refusal))
}

func (s *source) openStream(target topology.Node, pull *Pull) *outgoingStream {
	// The region of a node that was unknown at first is corrected between streams.
	if existing := s.senders[target.ID]; existing == nil || len(existing.streams) == 0 && existing.to.Region != target.Region {
		s.senders[target.ID] = newSender(s, target)
	}
	stream := &outgoingStream{
		id: pull.StreamId, sender: s.senders[target.ID], openTime: s.config.Loop.Now(),
		reader: &passReader{engine: s.config.Engine, self: s.config.Topology.Self().ID, target: target, pass: pull.Pass},
	}
	stream.timer = s.config.Loop.NewTimer(func() {
		if s.config.Loop.Now().Sub(stream.activeTime) >= outgoingTimeout {
			s.closeStream(stream)
			return
		}
		stream.timer.Reset(outgoingTimeout / 2)
		s.readAhead(stream)
	})
	stream.timer.Reset(outgoingTimeout)
	stream.sender.addStream(stream)
	s.streamCount++
	return stream
}

func (s *source) closeStream(stream *outgoingStream) {
	stream.isClosed = true
	stream.timer.Stop()
	s.streamCount--
	s.listedBytes -= stream.listedBytes
	s.bufferedBytes -= int(stream.readOffset - stream.sentOffset)
	stream.sender.removeStream(stream)
	if !stream.isReading {
		s.releaseSnapshot(stream.reader)
	}
}

func (s *source) releaseSnapshot(reader *passReader) {
	if reader.snapshot != nil {
		s.config.Loop.Submit(eventloop.QueueScan, func() error { reader.closeSnapshot(); return nil }, nil)
	}
}

// readAhead reads the next chunk while the one before it is being sent.
func (s *source) readAhead(stream *outgoingStream) {
	if stream.isReading || stream.hasReadAll || len(stream.chunks) > 1 || stream.readOffset >= stream.limit {
		return
	}
	if s.bufferedBytes >= maxBufferedBytes {
		stream.timer.Reset(pollInterval)
		return
	}
	targetBytes := min(uint64(stream.rate()*chunkDuration.Seconds()), stream.limit-stream.readOffset, maxChunkTargetBytes)
	targetBytes = max(targetBytes, minChunkTargetBytes)
	stream.isReading, stream.reader.rate, stream.reader.maxListBytes = true, stream.rate(), maxListedBytes-s.listedBytes+stream.listedBytes
	s.bufferedBytes += int(targetBytes)
	now := s.config.Loop.Now()
	var result readResult
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		result, err = stream.reader.readChunk(int(targetBytes), now)
		return err
	}, func() {
		stream.isReading = false
		s.bufferedBytes -= int(targetBytes)
		s.finishRead(stream, result)
	})
}

func (s *source) finishRead(stream *outgoingStream, result readResult) {
	if s.isDamaged(shard.ID(stream.reader.pass.ShardId)) {
		result.refusal = Refusal_REFUSAL_UNAVAILABLE
	}
	switch {
	case stream.isClosed:
		s.releaseSnapshot(stream.reader)
	case result.refusal == Refusal_REFUSAL_BEHIND && s.config.Loop.Now().Sub(stream.openTime) < maxBehindWait:
		stream.timer.Reset(pollInterval)
	case result.refusal != Refusal_REFUSAL_NONE:
		s.sendRefusal(stream.sender.to.ID, &Fragment{StreamId: stream.id, Refusal: result.refusal, AppliedIndex: result.appliedIndex})
		s.closeStream(stream)
	default:
		s.onServe(shard.ID(stream.reader.pass.ShardId))
		stream.chunks, stream.hasReadAll = append(stream.chunks, result.chunk), result.isLast
		stream.readOffset += uint64(len(result.chunk))
		s.bufferedBytes += len(result.chunk)
		s.listedBytes, stream.listedBytes = s.listedBytes-stream.listedBytes+stream.reader.listBytes, stream.reader.listBytes
		s.readAhead(stream)
		stream.sender.multiplexer.sendFragments()
	}
}
