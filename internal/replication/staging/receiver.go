package staging

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/topology"
)

const (
	// A source may send slackDuration of the rate beyond its last credit, so that a low estimate costs no round trip.
	slackDuration = 20 * time.Millisecond
	minSlackBytes = 32 << 10
	maxSlackBytes = 256 << 10
	// retryMargin, plus two round trips, is how long a stream is silent before its pull is repeated.
	retryMargin = 300 * time.Millisecond
	// incomingTimeout closes a stream that has received nothing for this long.
	incomingTimeout = 8 * time.Second
	// maxUnwrittenBytes is the amount of received data from which no more credit is given.
	maxUnwrittenBytes = 32 << 20
)

// incomingStream is one pass from one source.
type incomingStream struct {
	id       uint64
	transfer *transfer
	source   topology.NodeID
	link     *bandwidth.Link
	flow     *bandwidth.Flow
	pass     *Pass
	// chunk holds the fragments of the unfinished chunk, whose size is expected to be lastChunkBytes.
	chunk          []byte
	lastChunkBytes int
	// The offsets up to which bytes were received, were reserved on the link, and may be sent.
	receivedBytes, reservedBytes, limit int
	// expectedBytes is the current estimate of the stream's length, and initialBytes the first.
	expectedBytes, initialBytes int
	receiveTime, pullTime       mono.Time
	// repairBytes is the part of a repair copy that is in no complete chunk yet, and 0 for other transfers.
	repairBytes uint64
}

// countNeededBytes returns the credit that the stream lacks. It is positive until the last credit, which carries the
// slack, has been granted: a source sends whole fragments, so reservedBytes can pass expectedBytes before that.
func (s *incomingStream) countNeededBytes() int {
	if s.limit <= s.expectedBytes {
		return max(s.expectedBytes-s.reservedBytes, 1)
	}
	return s.expectedBytes - s.reservedBytes
}

// receiver runs the incoming streams.
type receiver struct {
	service      *Service
	streams      map[uint64]*incomingStream
	linkCounts   map[*bandwidth.Link]int
	lastStreamID uint64
	// unwrittenBytes counts the chunks that wait for the disk, and unsyncedBytes those written since the last sync.
	unwrittenBytes, unsyncedBytes int
	// stripedBytes is the sum of the stripes' limits.
	stripedBytes uint64
	// repairBytes is the sum of incomingStream.repairBytes.
	repairBytes uint64
	// compression is the recent ratio of bytes on the wire to user data.
	compression float64
	// fragmentBuffer is empty, and holds the data of each fragment while it is handled.
	fragmentBuffer []byte
}

func (r *receiver) initialize(service *Service) {
	// A random origin keeps fragments for an earlier boot from matching a stream of this one.
	*r = receiver{
		service: service, streams: make(map[uint64]*incomingStream), linkCounts: make(map[*bandwidth.Link]int),
		lastStreamID: service.config.Loop.Rand().Uint64(), compression: 1,
	}
}

func (r *receiver) recordCompression(wireBytes int, userBytes uint64) {
	if userBytes >= recordstream.MinChunkTargetBytes/2 {
		r.compression += (min(float64(wireBytes)/float64(userBytes), 2) - r.compression) / 16
	}
}

// estimateWireBytes returns the size on the link of what a transfer's pass still has to fetch.
func (r *receiver) estimateWireBytes(t *transfer) int {
	return max(int(min(float64(t.estimateRemainingBytes())*r.compression, 1<<50)), minPassBytes)
}

func (r *receiver) openStream(t *transfer, source topology.NodeID, link *bandwidth.Link) {
	cursor := t.currentArea().cursor
	pass := &Pass{ShardId: uint64(t.id), BaseIndex: cursor.BaseIndex, StartKey: cursor.NextKey, MinIndex: cursor.HighIndex}
	pass.MinTermEpoch = cursor.TermEpoch
	if t.catchUp != nil {
		pass.MinIndex, pass.NeedsState = max(pass.MinIndex, t.catchUp.findMinIndex()), true
	}
	if part := t.stripe; part != nil {
		pass.SkipBytes, pass.LimitBytes, part.isOpened = part.skipBytes, part.limitBytes, true
		part.parent.linkRate = link.Rate()
	}
	r.lastStreamID++
	t.verification.lastSource = source
	expectedBytes := r.estimateWireBytes(t)
	t.stream = &incomingStream{
		id: r.lastStreamID, transfer: t, source: source, link: link, flow: link.Flow(source), pass: pass,
		expectedBytes: expectedBytes, initialBytes: expectedBytes, receiveTime: r.service.config.Loop.Now(),
	}
	if t.isRepairCopy() {
		r.setRepairBytes(t.stream, t.estimateRemainingBytes())
	}
	r.streams[t.stream.id] = t.stream
	r.linkCounts[link]++
	r.service.config.Liveness.Watch(source)
}

func (r *receiver) setRepairBytes(stream *incomingStream, byteCount uint64) {
	r.repairBytes, stream.repairBytes = r.repairBytes-stream.repairBytes+byteCount, byteCount
}

func (r *receiver) computeSlackBytes(stream *incomingStream) int {
	rate := stream.link.Rate()
	if limit := &r.service.scheduler.diskLimit; limit.appliesTo(stream.transfer) {
		rate = min(rate, limit.rate)
	}
	return int(min(max(rate*slackDuration.Seconds(), minSlackBytes), maxSlackBytes))
}

// grantCredit passes bytes that were reserved on the link to the source.
func (r *receiver) grantCredit(stream *incomingStream, byteCount int) {
	stream.transfer.linkRate = stream.link.Rate()
	stream.reservedBytes += byteCount
	previousLimit := stream.limit
	stream.limit = max(stream.limit, stream.reservedBytes)
	if stream.reservedBytes >= stream.expectedBytes {
		stream.limit = max(stream.limit, stream.reservedBytes+r.computeSlackBytes(stream))
	}
	r.service.scheduler.diskLimit.recordGrant(stream, stream.limit-previousLimit, r.service.config.Loop.Now())
	r.sendPull(stream, false)
}

func (r *receiver) sendPull(stream *incomingStream, isRetry bool) {
	pull := &recordstream.Pull{
		StreamId: stream.id, Limit: uint64(stream.limit), Rate: uint64(stream.flow.Rate()),
		Rank: uint32(stream.transfer.position.class), IsRetry: isRetry,
	}
	if stream.transfer.position.class == classFinalPass {
		pull.Rate = uint64(stream.link.Rate())
	}
	// A second request for the pass would make a source that has finished it send it again.
	if stream.pullTime == 0 || isRetry && stream.receivedBytes == 0 {
		pull.Request = peer.Marshal(stream.pass)
	}
	stream.pullTime = r.service.config.Loop.Now()
	r.service.config.Network.Send(stream.source, peer.ClassReplication, kindPull, peer.Marshal(pull))
}

// closeStream ends the transfer's stream, if any. Chunks that are complete stay queued.
func (r *receiver) closeStream(t *transfer, notifySource bool) {
	stream := t.stream
	if stream == nil {
		return
	}
	t.stream = nil
	delete(r.streams, stream.id)
	r.setRepairBytes(stream, 0)
	r.linkCounts[stream.link]--
	stream.flow.Cancel(stream.reservedBytes - stream.receivedBytes)
	r.service.scheduler.diskLimit.chargeBytes(t, stream.receivedBytes-stream.limit)
	r.service.config.Liveness.Unwatch(stream.source)
	if notifySource {
		r.service.config.Network.Send(stream.source, peer.ClassReplication, kindPull, peer.Marshal(&recordstream.Pull{StreamId: stream.id}))
	}
	r.service.scheduler.wake()
}

// failStream ends the transfer's stream, if any, and makes the next one prefer another source.
func (r *receiver) failStream(t *transfer) {
	if t.stream != nil {
		t.failures.record(t.stream.source, r.service.config.Loop.Now())
		r.closeStream(t, true)
	}
}

// abandonPass ends the transfer's stream and stripes, and drops its unwritten chunks.
func (r *receiver) abandonPass(t *transfer) {
	r.closeStream(t, true)
	r.dropStripes(t, 0)
	for _, chunk := range t.chunks {
		r.unwrittenBytes -= len(chunk)
	}
	t.chunks = nil
}

func (r *receiver) receiveFragment(message peer.Message) {
	defer bufferpool.Release(message.Buffer) // Decoding copies the data.
	fragment := recordstream.Fragment{Data: r.fragmentBuffer}
	if fragment.UnmarshalVT(message.Payload) != nil {
		return
	}
	r.fragmentBuffer = fragment.Data[:0]
	stream := r.streams[fragment.StreamId]
	if stream == nil || stream.source != message.From {
		return
	}
	t := stream.transfer
	switch {
	case fragment.Refusal != recordstream.Refusal_REFUSAL_NONE:
		r.service.handleRefusal(t, &fragment)
	case fragment.Offset < uint64(stream.receivedBytes):
		return
	case fragment.Offset > uint64(stream.receivedBytes) || len(stream.chunk)+len(fragment.Data) > maxChunkBytes:
		r.closeStream(t, true)
	default:
		r.countFragment(stream, len(fragment.Data), len(message.Payload))
		r.service.anticipateReadiness(t)
		if stream.chunk == nil {
			stream.chunk = bufferpool.Take(max(stream.lastChunkBytes, len(fragment.Data)))
		}
		stream.chunk = bufferpool.Append(stream.chunk, fragment.Data)
		if !fragment.EndsChunk {
			return
		}
		r.unwrittenBytes += len(stream.chunk)
		r.setRepairBytes(stream, subtractSaturating(stream.repairBytes, uint64(len(stream.chunk))))
		t.chunks, stream.chunk, stream.lastChunkBytes = append(t.chunks, stream.chunk), nil, min(len(stream.chunk), recordstream.MaxChunkTargetBytes)
		if fragment.EndsStream {
			r.closeStream(t, false)
		}
		if t.stripe != nil {
			t.stripe.isComplete = fragment.EndsStream
		}
	}
	r.service.advance(t)
}

// countFragment settles a fragment with the link, and raises the estimate of a stream that has outgrown it.
func (r *receiver) countFragment(stream *incomingStream, dataBytes, payloadBytes int) {
	service := r.service
	reservedBytes := min(dataBytes, stream.reservedBytes-stream.receivedBytes)
	stream.flow.Complete(reservedBytes)
	stream.link.Charge(payloadBytes - reservedBytes)
	stream.receivedBytes += dataBytes
	stream.reservedBytes = max(stream.reservedBytes, stream.receivedBytes)
	stream.receiveTime = service.config.Loop.Now()
	if stream.receivedBytes >= stream.expectedBytes+minSlackBytes/2 {
		stream.expectedBytes = stream.receivedBytes + max(3*(stream.receivedBytes-stream.initialBytes), minSlackBytes)
		service.scheduler.wake()
	}
	if stream.link.Region() != service.config.Topology.Self().Region && !isSystemShard(stream.transfer.findConfig().Name) {
		service.stats.StagedBytes += uint64(payloadBytes)
	}
}

// checkStreams repeats lost pulls, and closes the streams that are stuck.
func (r *receiver) checkStreams() {
	now := r.service.config.Loop.Now()
	for _, id := range slices.Sorted(maps.Keys(r.streams)) {
		stream := r.streams[id]
		if stream == nil {
			continue // It ended with the failure of an earlier stripe.
		}
		silence, retryAfter := now.Sub(stream.receiveTime), 2*stream.link.RoundTrip()+retryMargin
		switch {
		case silence > incomingTimeout || silence > retryMargin && r.service.config.Liveness.SilentFor(stream.source) > 0:
			r.failStream(stream.transfer)
			r.service.advance(stream.transfer)
		case silence > retryAfter && now.Sub(stream.pullTime) > retryAfter:
			r.sendPull(stream, true)
		}
	}
}
