package recordstream

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/topology"
)

const (
	// maxGrantCount and maxWindowBytes bound the credit and the unconsumed chunks of one Download.
	maxGrantCount  = 64
	maxWindowBytes = 8 << 20
	// A Download that has credit and receives nothing for retransmissionTimeout starts another attempt.
	retransmissionTimeout = 2500 * time.Millisecond
	// It fails after maxTimeoutCount of those timeouts in a row, or after maxOpenTimeoutCount before its first fragment.
	maxTimeoutCount, maxOpenTimeoutCount = 12, 2
)

// ErrStreamLost reports that the Sender has refused a Download, or no longer has its Reader.
var ErrStreamLost = errors.New("it has restarted, has timed the stream out, or serves too many streams")

// Downloader receives the streams of a reliable Endpoint. All methods of it and of Download must be called on the event loop.
type Downloader struct {
	loop      eventloop.Loop
	channel   Channel
	downloads map[uint64]*Download
	// fragmentBuffer is empty, and holds the data of each fragment while it is handled.
	fragmentBuffer []byte
}

// NewDownloader starts to receive the fragments of channel.
func NewDownloader(loop eventloop.Loop, channel Channel) *Downloader {
	d := &Downloader{loop: loop, channel: channel, downloads: make(map[uint64]*Download)}
	channel.Network.Handle(channel.FragmentKind, d.receiveFragment)
	return d
}

// Open starts a Download of request from the node source, whose link has budget.
func (d *Downloader) Open(source topology.NodeID, budget *bandwidth.Queue, request []byte) *Download {
	download := &Download{downloader: d, id: d.loop.Rand().Uint64(), source: source, budget: budget, request: request}
	download.timer, d.downloads[download.id] = d.loop.NewTimer(download.handleTimeout), download
	download.requestCredit()
	return download
}

func (d *Downloader) receiveFragment(message peer.Message) {
	defer bufferpool.Release(message.Buffer) // Decoding copies the data.
	fragment := Fragment{Data: d.fragmentBuffer}
	if fragment.UnmarshalVT(message.Payload) != nil {
		return
	}
	d.fragmentBuffer = fragment.Data[:0]
	if download := d.downloads[fragment.StreamId]; download != nil && download.source == message.From {
		download.receiveFragment(&fragment, len(message.Payload))
	} else if fragment.Attempt == probeAttempt {
		d.channel.Network.Send(message.From, peer.ClassBulk, d.channel.PullKind, peer.Marshal(&Pull{StreamId: fragment.StreamId}))
	}
}

// Download yields all chunks of one Reader, in order and once each, or fails. Close it after use.
type Download struct {
	downloader *Downloader
	id         uint64
	source     topology.NodeID
	budget     *bandwidth.Queue
	request    []byte
	readerID   uint64

	// limit is the offset up to which the current attempt has credit. It is at least receivedOffset.
	receivedOffset, limit int
	attempt               uint32
	isAwaitingCredit      bool
	// timer runs while limit exceeds receivedOffset.
	timer        eventloop.Timer
	timeoutCount int

	// chunks holds the queuedBytes of complete chunks, which partialChunk follows.
	chunks       [][]byte
	queuedBytes  int
	partialChunk []byte
	// err is io.EOF once the last chunk has arrived.
	err error
	// consumer, if set, waits for the next chunk.
	consumer func([]byte, error)
}

// TakeChunk yields the next chunk, which the caller may pass to bufferpool.Release, or io.EOF after the last one.
func (d *Download) TakeChunk(done func([]byte, error)) {
	d.consumer = done
	d.resumeConsumer()
	d.requestCredit()
}

// Close ends the stream, if it is incomplete.
func (d *Download) Close() {
	d.chunks = nil
	d.finish(io.ErrClosedPipe)
}

func (d *Download) finish(err error) {
	if d.err == nil {
		d.err = err
		d.timer.Stop()
		delete(d.downloader.downloads, d.id)
		d.budget.Charge(d.receivedOffset - d.limit)
		d.sendPull(&Pull{StreamId: d.id})
	}
	d.resumeConsumer()
}

func (d *Download) resumeConsumer() {
	if consumer := d.consumer; consumer != nil && len(d.chunks) > 0 {
		chunk := d.chunks[0]
		d.consumer, d.chunks, d.queuedBytes = nil, slices.Delete(d.chunks, 0, 1), d.queuedBytes-len(chunk)
		consumer(chunk, nil)
	} else if consumer != nil && d.err != nil {
		d.consumer = nil
		consumer(nil, d.err)
	}
}

func (d *Download) sendPull(pull *Pull) {
	channel := d.downloader.channel
	channel.Network.Send(d.source, peer.ClassBulk, channel.PullKind, peer.Marshal(pull))
}

// requestCredit queues one grant unless the window is full. The window starts small, so that a small shard reserves little.
func (d *Download) requestCredit() {
	grantBytes := d.budget.GrantBytes()
	windowBytes := min(grantBytes+3*d.receivedOffset, maxGrantCount*grantBytes, maxWindowBytes)
	if d.err != nil || d.isAwaitingCredit || d.queuedBytes+d.limit-d.receivedOffset >= windowBytes {
		return
	}
	d.isAwaitingCredit = true
	d.budget.Acquire(grantBytes, func() {
		d.isAwaitingCredit = false
		if d.err != nil {
			d.budget.Charge(-grantBytes)
			return
		}
		if d.limit == d.receivedOffset {
			d.timer.Reset(retransmissionTimeout)
		}
		d.limit += grantBytes
		d.sendProgress()
		d.requestCredit()
	})
}

func (d *Download) sendProgress() {
	pull := &Pull{StreamId: d.id, Limit: uint64(d.limit), Rate: uint64(d.budget.Rate()), IsRetry: true, ReceivedOffset: uint64(d.receivedOffset), Attempt: d.attempt}
	if d.receivedOffset == 0 {
		pull.Request = d.request
	}
	d.sendPull(pull)
}

// startAttempt gives up the credit of the current attempt, whose remaining fragments are ignored.
func (d *Download) startAttempt() {
	d.attempt, d.limit = d.attempt+1, d.receivedOffset
	d.timer.Stop()
	d.requestCredit()
}

func (d *Download) handleTimeout() {
	d.timeoutCount++
	if d.timeoutCount == maxTimeoutCount || d.timeoutCount == maxOpenTimeoutCount && d.receivedOffset == 0 {
		d.finish(peer.ErrTimeout)
	} else {
		d.startAttempt()
	}
}

func (d *Download) receiveFragment(fragment *Fragment, payloadBytes int) {
	switch {
	case fragment.Refusal != Refusal_REFUSAL_NONE, d.receivedOffset > 0 && fragment.ReaderId != d.readerID:
		d.finish(ErrStreamLost)
	case fragment.Attempt != d.attempt || fragment.Offset < uint64(d.receivedOffset):
	case fragment.Offset > uint64(d.receivedOffset):
		d.startAttempt()
	case len(d.partialChunk)+len(fragment.Data) > peer.MaxPayloadBytes:
		d.finish(fmt.Errorf("a chunk exceeds %d bytes", peer.MaxPayloadBytes))
	default:
		d.budget.Charge(payloadBytes - min(len(fragment.Data), d.limit-d.receivedOffset))
		d.appendFragment(fragment)
	}
}

func (d *Download) appendFragment(fragment *Fragment) {
	d.readerID, d.timeoutCount, d.partialChunk = fragment.ReaderId, 0, bufferpool.Append(d.partialChunk, fragment.Data)
	d.receivedOffset += len(fragment.Data)
	if d.limit > d.receivedOffset {
		d.timer.Reset(retransmissionTimeout)
	} else {
		// A Sender sends whole fragments.
		d.limit = d.receivedOffset
		d.timer.Stop()
	}
	if fragment.EndsChunk {
		d.chunks, d.queuedBytes, d.partialChunk = append(d.chunks, d.partialChunk), d.queuedBytes+len(d.partialChunk), nil
	}
	if fragment.EndsStream {
		d.finish(io.EOF)
		return
	}
	d.resumeConsumer()
	d.requestCredit()
	if d.err == nil && !d.isAwaitingCredit && d.limit == d.receivedOffset {
		// The consumer is slow, so no grant acknowledges the chunks that the Sender still keeps.
		d.sendProgress()
	}
}
