package recordstream

import (
	"math"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// A source that is behind looks again every pollInterval, for maxBehindWait, before it refuses.
	pollInterval  = 20 * time.Millisecond
	maxBehindWait = 200 * time.Millisecond

	// An idle reliable stream is probed every probeInterval, because its reader keeps deleted data on disk. It is closed after
	// silentReceiverTimeout if its receiver is silent, which is when a Download that waits for it has failed too.
	probeInterval         = 10 * time.Second
	silentReceiverTimeout = maxTimeoutCount * retransmissionTimeout
	// probeAttempt marks a Fragment that every Download ignores. A Downloader without that stream closes it.
	probeAttempt = math.MaxUint32

	// maxBufferedBytes bounds the chunks of one Endpoint that are being read or wait to be sent. A reliable stream may always
	// have one chunk, because those of a crashed receiver keep theirs for much longer than a Download waits.
	maxBufferedBytes = 64 << 20
	// A chunk holds about chunkDuration of the stream's rate.
	chunkDuration = 50 * time.Millisecond
	// MinChunkTargetBytes and MaxChunkTargetBytes bound ReadOptions.TargetBytes.
	MinChunkTargetBytes = 32 << 10
	MaxChunkTargetBytes = 1<<20 - MinChunkTargetBytes // With its last record, it fits a pooled buffer of 1 MiB.
)

// Sender sends all record streams of a node, so that they share the pacing of each link. Its methods must be called on the event loop.
type Sender struct {
	loop         eventloop.Loop
	network      peer.Network
	clusterView  topology.Topology
	destinations map[topology.NodeID]*destination
	multiplexers map[string]*multiplexer
	// fragmentBuffer holds each encoded fragment until the network has copied it.
	fragmentBuffer []byte
}

// NewSender returns a Sender without any Endpoint.
func NewSender(loop eventloop.Loop, network peer.Network, clusterView topology.Topology) *Sender {
	return &Sender{
		loop: loop, network: network, clusterView: clusterView,
		destinations: make(map[topology.NodeID]*destination), multiplexers: make(map[string]*multiplexer),
	}
}

// Serve starts to accept the streams of endpoint.
func (s *Sender) Serve(endpoint Endpoint) {
	served := &servedEndpoint{Endpoint: endpoint}
	endpoint.Network.Handle(endpoint.PullKind, func(message peer.Message) { s.receivePull(served, message) })
}

// servedEndpoint counts the resources of an Endpoint, so that its stalled streams block no other's.
type servedEndpoint struct {
	Endpoint
	streamCount, bufferedBytes, memoryBytes int
}

func (e *servedEndpoint) sendRefusal(to topology.NodeID, refusal *Fragment) {
	e.Network.Send(to, peer.ClassBulk, e.FragmentKind, peer.Marshal(refusal))
}

func (s *Sender) receivePull(endpoint *servedEndpoint, message peer.Message) {
	var pull Pull
	if pull.UnmarshalVT(message.Payload) != nil {
		return
	}
	stream := s.destinations[message.From].findStream(endpoint, pull.StreamId)
	if pull.Limit == 0 {
		if stream != nil {
			s.closeStream(stream)
		}
		return
	}
	if stream == nil {
		if stream = s.openStream(endpoint, message.From, &pull); stream == nil {
			if pull.Request != nil || pull.IsRetry {
				endpoint.sendRefusal(message.From, &Fragment{StreamId: pull.StreamId, Refusal: Refusal_REFUSAL_UNAVAILABLE})
			}
			return
		}
	}
	if endpoint.IsReliable && !stream.acknowledge(&pull) {
		return
	}
	stream.limit, stream.rank, stream.activeTime = max(stream.limit, pull.Limit), pull.Rank, s.loop.Now()
	stream.setRate(float64(max(pull.Rate, 1)))
	s.readAhead(stream)
	stream.destination.multiplexer.sendFragments()
}

// openStream returns nil if pull has no valid request, or endpoint has too many streams.
func (s *Sender) openStream(endpoint *servedEndpoint, to topology.NodeID, pull *Pull) *outgoingStream {
	if pull.Request == nil || endpoint.streamCount >= endpoint.MaxStreamCount {
		return nil
	}
	target, isKnown := s.clusterView.Node(to)
	if !isKnown {
		target = topology.Node{ID: to}
	}
	reader := endpoint.OpenReader(target, pull.Request)
	if reader == nil {
		return nil
	}
	// The region of a node that was unknown at first is corrected between streams.
	if existing := s.destinations[target.ID]; existing == nil || len(existing.streams) == 0 && existing.to.Region != target.Region {
		s.destinations[target.ID] = newDestination(s, target)
	}
	stream := &outgoingStream{id: pull.StreamId, destination: s.destinations[target.ID], openTime: s.loop.Now(), endpoint: endpoint, reader: reader}
	if endpoint.IsReliable {
		stream.readerID = s.loop.Rand().Uint64()
	}
	stream.timer = s.loop.NewTimer(func() { s.handleTimer(stream) })
	stream.resetTimer(endpoint.IdleTimeout)
	stream.destination.addStream(stream)
	stream.endpoint.streamCount++
	return stream
}

func (s *Sender) handleTimer(stream *outgoingStream) {
	endpoint, now, receiver := stream.endpoint, s.loop.Now(), stream.destination.to.ID
	idleDuration := now.Sub(stream.activeTime)
	if idleDuration >= endpoint.IdleTimeout || endpoint.IsReliable && idleDuration >= silentReceiverTimeout && s.clusterView.Health(receiver).IsSilent() {
		s.closeStream(stream)
		return
	}
	if endpoint.IsReliable && now.Sub(max(stream.activeTime, stream.probeTime)) >= probeInterval {
		stream.probeTime = now
		endpoint.Network.Send(receiver, peer.ClassBulk, endpoint.FragmentKind, peer.Marshal(&Fragment{StreamId: stream.id, ReaderId: stream.readerID, Attempt: probeAttempt}))
	}
	stream.resetTimer(endpoint.IdleTimeout / 2)
	s.readAhead(stream)
}

// resetTimer shortens delay to probeInterval in a reliable stream.
func (s *outgoingStream) resetTimer(delay time.Duration) {
	if s.endpoint.IsReliable {
		delay = min(delay, probeInterval)
	}
	s.timer.Reset(delay)
}

func (s *Sender) closeStream(stream *outgoingStream) {
	stream.isClosed = true
	stream.timer.Stop()
	stream.endpoint.streamCount--
	stream.endpoint.memoryBytes -= stream.memoryBytes
	stream.endpoint.bufferedBytes -= int(stream.readOffset - stream.sentOffset)
	stream.destination.removeStream(stream)
	if !stream.isReading {
		stream.reader.Close()
	}
}

// readAhead reads the next chunk while the one before it is being sent.
func (s *Sender) readAhead(stream *outgoingStream) {
	if stream.isReading || stream.hasReadAll || len(stream.chunks) > 1 || stream.readOffset >= stream.limit {
		return
	}
	if stream.endpoint.bufferedBytes >= maxBufferedBytes && (len(stream.chunks) > 0 || !stream.endpoint.IsReliable) {
		stream.timer.Reset(pollInterval)
		return
	}
	targetBytes := min(uint64(stream.rate()*chunkDuration.Seconds()), stream.limit-stream.readOffset, MaxChunkTargetBytes)
	targetBytes = max(targetBytes, MinChunkTargetBytes)
	stream.isReading = true
	stream.endpoint.bufferedBytes += int(targetBytes)
	options := ReadOptions{
		TargetBytes: int(targetBytes), Rate: stream.rate(), Now: s.loop.Now(),
		MaxMemoryBytes: memorybudget.ChangeLists.Bytes() - stream.endpoint.memoryBytes + stream.memoryBytes,
	}
	var result ReadResult
	s.loop.Submit(eventloop.QueueScan, func() (err error) {
		result, err = stream.reader.ReadChunk(options)
		return err
	}, func() {
		stream.isReading = false
		stream.endpoint.bufferedBytes -= int(targetBytes)
		s.finishRead(stream, result)
	})
}

func (s *Sender) finishRead(stream *outgoingStream, result ReadResult) {
	if stream.isClosed {
		stream.reader.Close()
		return
	}
	stream.reader.FinishRead(&result)
	endpoint := stream.endpoint
	switch {
	case result.Refusal == Refusal_REFUSAL_BEHIND && s.loop.Now().Sub(stream.openTime) < maxBehindWait:
		stream.timer.Reset(pollInterval)
	case result.Refusal != Refusal_REFUSAL_NONE:
		endpoint.sendRefusal(stream.destination.to.ID, &Fragment{StreamId: stream.id, Refusal: result.Refusal, AppliedIndex: result.AppliedIndex})
		s.closeStream(stream)
	default:
		stream.chunks, stream.hasReadAll = append(stream.chunks, result.Chunk), result.IsLast
		stream.readOffset += uint64(len(result.Chunk))
		endpoint.bufferedBytes += len(result.Chunk)
		endpoint.memoryBytes += result.MemoryBytes - stream.memoryBytes
		stream.memoryBytes = result.MemoryBytes
		s.readAhead(stream)
		stream.destination.multiplexer.sendFragments()
	}
}
