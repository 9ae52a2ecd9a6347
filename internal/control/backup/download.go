package backup

import (
	"bytes"
	"cmp"
	"errors"
	fmt "fmt"
	io "io"

	backupfile "sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// maxSeekCount is how often in a row a download may lose chunks without progress.
	maxSeekCount = 5
)

// Download is a backupfile.Source that reads an export of another node. Close it after use.
type Download struct {
	operator *Operator
	header   *backupfile.Header
	puller   *puller
}

// openDownload starts an export at node with first, which names the shard.
func (o *Operator) openDownload(node topology.Node, first *Pull) (*Download, error) {
	return o.tryOpenDownload(node, first, operation.MaxAttemptCount)
}

// tryOpenDownload is openDownload with at most attemptCount attempts.
func (o *Operator) tryOpenDownload(node topology.Node, first *Pull, attemptCount int) (*Download, error) {
	p := &puller{service: o.service, node: node, nextKey: first.SeekKey}
	download := &Download{operator: o, puller: p}
	header, err := operation.Await(o.caller, func(done func(*backupfile.Header, error)) {
		peer.RetryOnTimeout(o.service.config.Topology, node.ID, attemptCount, func(done func(*backupfile.Header, error)) { p.open(first, done) }, done)
	})
	if err != nil {
		download.Close()
		return nil, err
	}
	download.header = header
	return download, nil
}

// Header implements backupfile.Source.
func (d *Download) Header() *backupfile.Header { return d.header }

// ReadRecords implements backupfile.Source.
func (d *Download) ReadRecords() (records []byte, err error) {
	for {
		chunk, err := operation.Await(d.operator.caller, d.puller.takeBlock)
		if err != nil {
			return nil, err
		}
		part, err := backupfile.Decompress(nil, chunk.Records)
		if records = append(records, part...); err != nil || chunk.NextOffset == 0 {
			return records, err
		}
	}
}

// Close ends the export.
func (d *Download) Close() { d.operator.caller.Post(d.puller.close) }

// puller keeps a window of pulls in flight, on the event loop. After a chunk is lost or reordered, it lets the window
// drain, and then seeks to the first missing key.
type puller struct {
	service  *Service
	node     topology.Node
	exportID uint64

	// blocks holds the received records before nextOffset in the record of nextKey.
	blocks     []*Chunk
	nextKey    []byte
	nextOffset uint32
	// err is io.EOF once the last chunk has arrived.
	err                                    error
	pendingCount, receivedCount, seekCount int
	needsSeek                              bool
	// consumer, if set, waits for the next block.
	consumer func(*Chunk, error)
}

func (p *puller) call(pull *Pull, done func(*Chunk, error)) {
	pull.ExportId = p.exportID
	p.service.pulls.Call(p.node.ID, peer.ClassBulk, peer.Marshal(pull), operation.LargeReplyTimeout, operation.DecodeReply(done))
}

func (p *puller) describeFailure(cause error) error {
	return fmt.Errorf("read the shard from node %s: %w", p.node.Name, cause)
}

// open may be repeated after a failure. Each attempt has its own export id, so that all chunks are from one snapshot.
func (p *puller) open(first *Pull, done func(*backupfile.Header, error)) {
	if p.err != nil {
		done(nil, p.err)
		return
	}
	if p.exportID != 0 {
		p.endExport()
	}
	p.exportID = p.service.config.Loop.Rand().Uint64()
	p.sendPull(first, func(chunk *Chunk, err error) {
		switch {
		case chunk.Error != "":
			done(nil, p.describeFailure(errors.New(chunk.Error)))
		case chunk.Header.GetOrigin() == nil:
			done(nil, p.describeFailure(cmp.Or(err, errors.New("its first chunk has no header"))))
		default:
			p.receiveChunk(chunk, nil)
			done(chunk.Header, nil)
		}
	})
}

// sendPull sends pull once the link's budget has room for its chunk.
func (p *puller) sendPull(pull *Pull, done func(*Chunk, error)) {
	pacer := p.service.findPacer(p.node.Region)
	targetBytes := pacer.computeChunkBytes()
	pull.TargetBytes = uint32(targetBytes)
	p.pendingCount++
	pacer.acquire(targetBytes, func() {
		p.call(pull, func(chunk *Chunk, err error) {
			p.pendingCount--
			pacer.correct(len(chunk.Records) - targetBytes)
			done(chunk, err)
		})
	})
}

func (p *puller) receiveChunk(chunk *Chunk, err error) {
	switch {
	case p.err != nil:
	case chunk.Error != "":
		p.err = p.describeFailure(errors.New(chunk.Error))
	case err != nil || len(chunk.Records) == 0 || !bytes.Equal(chunk.StartKey, p.nextKey) || chunk.StartOffset != p.nextOffset:
		p.needsSeek = true
	default:
		p.blocks, p.nextKey, p.nextOffset, p.seekCount = append(p.blocks, chunk), chunk.NextKey, chunk.NextOffset, 0
		if p.receivedCount++; len(chunk.NextKey) == 0 {
			p.err = io.EOF
		}
	}
	p.advance()
}

func (p *puller) takeBlock(done func(*Chunk, error)) {
	p.consumer = done
	p.advance()
}

func (p *puller) advance() {
	if p.err == nil && p.needsSeek && p.pendingCount == 0 {
		if p.seekCount++; p.seekCount > maxSeekCount {
			p.err = p.describeFailure(peer.ErrTimeout)
		} else {
			p.needsSeek, p.receivedCount = false, 0
			p.sendPull(&Pull{SeekKey: p.nextKey, SeekOffset: p.nextOffset}, p.receiveChunk)
		}
	}
	if consumer := p.consumer; consumer != nil && len(p.blocks) > 0 {
		block := p.blocks[0]
		p.consumer, p.blocks[0], p.blocks = nil, nil, p.blocks[1:]
		consumer(block, nil)
	} else if consumer != nil && p.err != nil {
		p.consumer = nil
		consumer(nil, p.err)
	}
	windowCount := computeWindowCount(p.receivedCount, p.service.findPacer(p.node.Region).computeChunkBytes())
	for p.err == nil && !p.needsSeek && p.receivedCount > 0 && p.pendingCount+len(p.blocks) < windowCount {
		p.sendPull(&Pull{}, p.receiveChunk)
	}
}

func (p *puller) close() {
	p.err, p.blocks = io.ErrClosedPipe, nil
	// The pull that started the export may still wait for the pacer.
	p.service.findPacer(p.node.Region).acquire(0, p.endExport)
}

func (p *puller) endExport() { p.call(&Pull{}, func(*Chunk, error) {}) }
