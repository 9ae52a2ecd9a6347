package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/topology"
)

// Download is a backupfile.Source that reads an export of another node. Close it after use.
type Download struct {
	caller operation.Caller
	node   topology.Node
	// stream is that of the last attempt, and belongs to the event loop, as does isClosed.
	stream   *recordstream.Download
	isClosed bool
	header   *backupfile.Header
	// firstChunk has arrived with header, and is nil once its records are read.
	firstChunk *Chunk
}

// openDownload starts an export at node. Each of up to attemptCount attempts has its own stream, and so its own snapshot.
func (o *Operator) openDownload(node topology.Node, request *ExportRequest, attemptCount int) (*Download, error) {
	s, d := o.service, &Download{caller: o.caller, node: node}
	request.AllowsCounting = true
	encoded, err := operation.Await(o.caller, func(done func([]byte, error)) {
		peer.RetryOnTimeout(s.config.Topology, node.ID, attemptCount, func(done func([]byte, error)) {
			if d.isClosed {
				done(nil, io.ErrClosedPipe)
				return
			}
			d.stream = s.downloader.Open(node.ID, s.findBudget(node.Region), peer.Marshal(request))
			d.stream.TakeChunk(done)
		}, done)
	})
	chunk, err := d.decodeChunk(encoded, err)
	for err == nil && chunk.IsCounting {
		chunk, err = d.decodeChunk(operation.Await(o.caller, d.stream.TakeChunk))
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	d.header, d.firstChunk = chunk.Header, chunk
	return d, nil
}

// decodeChunk takes the results of TakeChunk, and releases encoded.
func (d *Download) decodeChunk(encoded []byte, err error) (*Chunk, error) {
	defer bufferpool.Release(encoded)
	chunk := &Chunk{Records: bufferpool.Take(len(encoded))}
	switch err = cmp.Or(err, chunk.UnmarshalVT(encoded)); {
	case err != nil:
	case chunk.Error != "":
		err = errors.New(chunk.Error)
	case d.header == nil && !chunk.IsCounting && chunk.Header.GetOrigin() == nil:
		err = errors.New("its first chunk has no header")
	default:
		return chunk, nil
	}
	return nil, fmt.Errorf("read the shard from node %s: %w", d.node.Name, err)
}

// Header implements backupfile.Source.
func (d *Download) Header() *backupfile.Header { return d.header }

// ReadRecords implements backupfile.Source.
func (d *Download) ReadRecords() ([]byte, error) {
	chunk := d.firstChunk
	d.firstChunk = nil
	if chunk == nil {
		encoded, err := operation.Await(d.caller, d.stream.TakeChunk)
		if errors.Is(err, io.EOF) {
			return nil, err
		}
		if chunk, err = d.decodeChunk(encoded, err); err != nil {
			return nil, err
		}
	}
	defer bufferpool.Release(chunk.Records)
	return backupfile.Decompress(nil, chunk.Records)
}

// Close ends the export.
func (d *Download) Close() {
	d.caller.Post(func() {
		d.isClosed = true
		d.stream.Close()
	})
}
