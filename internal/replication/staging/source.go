package staging

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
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
	// A chunk holds about chunkDuration of the stream's rate.
	chunkDuration       = 50 * time.Millisecond
	minChunkTargetBytes = 32 << 10
	maxChunkTargetBytes = 1 << 20
)

// source serves passes over this node's replicas.
type source struct {
	config        Config
	senders       map[topology.NodeID]*sender
	multiplexers  map[string]*multiplexer
	streamCount   int
	bufferedBytes int
	// onServe reports that a pass over a shard is in progress.
	onServe func(shard.ID)
}

func newSource(config Config, onServe func(shard.ID)) *source {
	return &source{
		config: config, onServe: onServe,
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
	// hasReadAll reports that the last of chunks ends the pass.
	hasReadAll bool
	isClosed   bool
	// chunks holds the unsent bytes from sentOffset to readOffset.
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
		reader: &passReader{engine: s.config.Engine, target: target, pass: pull.Pass},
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
	stream.isReading = true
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
		s.readAhead(stream)
		stream.sender.multiplexer.sendFragments()
	}
}

// passReader reads the chunks of one pass, on a worker.
type passReader struct {
	engine storage.Engine
	target topology.Node
	// pass is advanced by each chunk.
	pass *Pass
	// readBytes counts the records of the chunks so far.
	readBytes uint64
	// state and horizon describe snapshot.
	snapshot     storage.Snapshot
	snapshotTime mono.Time
	state        *shard.State
	horizon      uint64
}

type readResult struct {
	chunk        []byte
	isLast       bool
	refusal      Refusal
	appliedIndex uint64
}

func (r *passReader) readChunk(targetBytes int, now mono.Time) (readResult, error) {
	lifetime := snapshotLifetime
	if r.pass.NeedsState && r.pass.BaseIndex > 0 {
		lifetime = finalSnapshotLifetime
	}
	if r.snapshot == nil || now.Sub(r.snapshotTime) > lifetime {
		r.closeSnapshot()
		r.snapshot, r.snapshotTime = r.engine.NewSnapshot(), now
		if refusal, err := r.checkSnapshot(); err != nil || refusal != Refusal_REFUSAL_NONE {
			r.closeSnapshot()
			return readResult{refusal: refusal, appliedIndex: r.state.GetIndex()}, err
		}
	}
	chunk := &Chunk{
		ShardId: r.pass.ShardId, BaseIndex: r.pass.BaseIndex, StartKey: r.pass.StartKey,
		Index: r.state.Index, Horizon: r.horizon, UserBytes: r.state.UserBytes,
		IsLoading: r.state.Config.Phase() == shard.Phase_PHASE_LOADING, IndexOffset: r.state.TxnIndex() - r.state.Index,
	}
	if isFound, err := r.skipRecords(chunk); err != nil || !isFound {
		return readResult{refusal: Refusal_REFUSAL_UNAVAILABLE}, err
	}
	if r.pass.LimitBytes > 0 {
		targetBytes = int(min(uint64(targetBytes), r.pass.LimitBytes-r.readBytes))
	}
	chunk.Records = takeBuffer(targetBytes + minChunkTargetBytes) // The last record ends beyond targetBytes.
	defer releaseBuffer(chunk.Records)
	if err := chunk.fillRecords(r.snapshot, targetBytes); err != nil {
		return readResult{}, err
	}
	r.readBytes += uint64(len(chunk.Records))
	r.pass.StartKey, r.pass.MinIndex = chunk.NextKey, chunk.Index
	isLast := len(chunk.NextKey) == 0 || r.pass.LimitBytes > 0 && r.readBytes >= r.pass.LimitBytes
	if isLast {
		r.closeSnapshot()
		if r.pass.NeedsState {
			chunk.State = peer.Marshal(r.state)
		}
	}
	return readResult{chunk: encodeChunk(chunk), isLast: isLast}, nil
}

// skipRecords moves the start of a stripe's first chunk by Pass.SkipBytes. It returns false if no record is left.
func (r *passReader) skipRecords(chunk *Chunk) (isFound bool, err error) {
	if r.pass.SkipBytes == 0 {
		return true, nil
	}
	skipped := chunk.CloneVT()
	err = skipped.fillRecords(r.snapshot, int(min(r.pass.SkipBytes, maxStripedBytes)))
	chunk.StartKey, r.pass.SkipBytes = skipped.NextKey, 0
	return len(skipped.NextKey) > 0, err
}

// checkSnapshot decides from the snapshot alone whether it can serve the pass, so that no concurrent installation,
// removal or sweep can invalidate the answer.
func (r *passReader) checkSnapshot() (refusal Refusal, err error) {
	id := shard.ID(r.pass.ShardId)
	var spool Cursor
	var tombstones Tombstones
	if r.state, err = shard.LoadState(r.snapshot, id); err != nil {
		return 0, err
	}
	if err := loadMessage(r.snapshot, id, suffixSpool, &spool); err != nil {
		return 0, err
	}
	if err := loadMessage(r.snapshot, id, suffixTombstones, &tombstones); err != nil {
		return 0, err
	}
	r.horizon = tombstones.Horizon
	switch {
	case r.state == nil || spool.IsInstalling:
		return Refusal_REFUSAL_UNAVAILABLE, nil
	case !r.state.Config.AllowsRegion(r.target.Region) && r.state.Config.FindNode(r.target.ID) == nil:
		return Refusal_REFUSAL_UNAVAILABLE, nil
	case r.state.Index < r.pass.MinIndex:
		return Refusal_REFUSAL_BEHIND, nil
	case r.pass.BaseIndex > 0 && r.horizon > r.pass.BaseIndex:
		return Refusal_REFUSAL_HORIZON, nil
	}
	return Refusal_REFUSAL_NONE, nil
}

func (r *passReader) closeSnapshot() {
	if r.snapshot != nil {
		r.snapshot.Close()
		r.snapshot = nil
	}
}
