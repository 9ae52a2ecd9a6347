package recordstream

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const (
	idleTimeout                          = 2 * time.Minute
	senderID, receiverID topology.NodeID = 1, 2
)

// randomReader produces chunkCount random chunks, which differ from those of any other reader.
type randomReader struct {
	random     *rand.ChaCha8
	chunkCount int
	chunks     [][]byte
	isClosed   bool
}

func (r *randomReader) ReadChunk(ReadOptions) (ReadResult, error) {
	chunk := make([]byte, 1+r.random.Uint64()%(3*maxFragmentBytes))
	_, _ = r.random.Read(chunk) // It never fails.
	r.chunks = append(r.chunks, bytes.Clone(chunk))
	return ReadResult{Chunk: chunk, IsLast: len(r.chunks) == r.chunkCount}, nil
}

func (r *randomReader) FinishRead(*ReadResult) {}
func (r *randomReader) Close()                 { r.isClosed = true }

type emptyTopology struct {
	topology.Topology
	health topology.Health
}

func (emptyTopology) Node(topology.NodeID) (topology.Node, bool) { return topology.Node{}, false }
func (emptyTopology) Settings() topology.Settings                { return topology.Settings{} }
func (v *emptyTopology) Health(topology.NodeID) topology.Health  { return v.health }

type fixture struct {
	*virtualtime.World
	t        *testing.T
	endpoint *servedEndpoint
	readers  []*randomReader
	download *Download
	view     *emptyTopology
}

// startDownload requests a stream of chunkCount chunks.
func startDownload(t *testing.T, seed uint64, chunkCount byte) *fixture {
	f := &fixture{World: virtualtime.NewWorld(virtualtime.Config{Seed: seed}), t: t, view: &emptyTopology{health: topology.Live}}
	source, receiver := f.StartNode(topology.Node{ID: senderID, Region: "a"}), f.StartNode(topology.Node{ID: receiverID, Region: "b"})
	channel := Channel{Network: source, PullKind: peer.KindBaseStaging, FragmentKind: peer.KindBaseStaging + 1}
	f.endpoint = &servedEndpoint{Endpoint: Endpoint{Channel: channel, IsReliable: true, IdleTimeout: idleTimeout, MaxStreamCount: 1}}
	f.endpoint.OpenReader = func(_ topology.Node, request []byte) Reader {
		reader := &randomReader{random: rand.NewChaCha8([32]byte{byte(seed), byte(len(f.readers))}), chunkCount: int(request[0])}
		f.readers = append(f.readers, reader)
		return reader
	}
	sender := NewSender(source, source, f.view)
	source.Handle(channel.PullKind, func(message peer.Message) { sender.receivePull(f.endpoint, message) })
	channel.Network = receiver
	f.download = NewDownloader(receiver, channel).Open(senderID, bandwidth.NewQueue(receiver, nil), []byte{chunkCount})
	return f
}

// takeChunks returns the remaining chunks, and the error that follows them.
func (f *fixture) takeChunks() (chunks [][]byte, err error) {
	for err == nil {
		isDone := false
		f.download.TakeChunk(func(chunk []byte, takeErr error) {
			if isDone, err = true, takeErr; err == nil {
				chunks = append(chunks, chunk)
			}
		})
		if !f.RunUntil(time.Minute, func() bool { return isDone }) {
			f.t.Fatalf("TakeChunk has no result after %d chunks", len(chunks))
		}
	}
	return chunks, err
}

func (f *fixture) expectNoStream() {
	f.t.Helper()
	if e := f.endpoint; e.streamCount != 0 || e.bufferedBytes != 0 || slices.ContainsFunc(f.readers, func(r *randomReader) bool { return !r.isClosed }) {
		f.t.Errorf("streamCount = %d and bufferedBytes = %d, expected 0 and no open reader", e.streamCount, e.bufferedBytes)
	}
}

func (f *fixture) expectError(expected error) {
	f.t.Helper()
	if _, err := f.takeChunks(); !errors.Is(err, expected) {
		f.t.Errorf("error = %v, expected %v", err, expected)
	}
}

func TestDownloadSurvivesLossDuplicationAndReordering(t *testing.T) {
	const maxOpenCount = 5
	for seed := range uint64(20) {
		f := startDownload(t, seed, 20)
		f.SetMessageFaults(virtualtime.MessageFaults{LossRate: 0.1, DuplicateRate: 0.1, ReorderRate: 0.1, ReorderDelay: 3 * time.Second})
		chunks, err := f.takeChunks()
		// Only before its first fragment does a Download give up after maxOpenTimeoutCount. Its caller then opens another.
		for openCount := 1; openCount < maxOpenCount && errors.Is(err, peer.ErrTimeout) && f.download.receivedOffset == 0; openCount++ {
			f.RunFor(2 * idleTimeout)
			f.expectNoStream()
			f.readers, f.download = nil, f.download.downloader.Open(senderID, f.download.budget, f.download.request)
			chunks, err = f.takeChunks()
		}
		if !errors.Is(err, io.EOF) || !slices.EqualFunc(chunks, f.readers[0].chunks, bytes.Equal) {
			t.Fatalf("seed %d: %d chunks and error %v, expected the reader's 20 chunks and io.EOF", seed, len(chunks), err)
		}
		f.RunFor(2 * idleTimeout)
		f.expectNoStream()
	}
}

func TestStalledConsumerBoundsTheReadsUntilItsStreamExpires(t *testing.T) {
	f := startDownload(t, 0, 100)
	f.RunFor(2 * idleTimeout)
	if readBytes := len(slices.Concat(f.readers[0].chunks...)); readBytes > maxWindowBytes+bandwidth.MaxGrantBytes+4*maxFragmentBytes {
		t.Errorf("%d bytes were read, expected at most one grant, one fragment and one chunk beyond the window", readBytes)
	}
	f.expectNoStream()
	f.expectError(ErrStreamLost)
}

func TestIdleStreamEndsOnceItsReceiverHasFailed(t *testing.T) {
	for name, failReceiver := range map[string]func(*fixture){
		"restarted": func(f *fixture) { clear(f.download.downloader.downloads) },
		"silent":    func(f *fixture) { f.view.health = topology.Suspect },
	} {
		t.Run(name, func(t *testing.T) {
			f := startDownload(t, 0, 100)
			f.RunFor(5 * time.Second)
			failReceiver(f)
			f.RunFor(silentReceiverTimeout + probeInterval)
			f.expectNoStream()
		})
	}
}

func TestProbesKeepTheStreamOfAStalledConsumer(t *testing.T) {
	f := startDownload(t, 0, 100)
	f.RunFor(idleTimeout - time.Second)
	if chunks, err := f.takeChunks(); !errors.Is(err, io.EOF) || !slices.EqualFunc(chunks, f.readers[0].chunks, bytes.Equal) {
		t.Errorf("%d chunks and error %v, expected the reader's 100 chunks and io.EOF", len(chunks), err)
	}
}

func TestCloseEndsTheStream(t *testing.T) {
	f := startDownload(t, 0, 100)
	f.RunFor(time.Second)
	f.download.Close()
	f.RunFor(time.Second)
	f.expectNoStream()
}

func TestDownloadFromASilentNodeTimesOut(t *testing.T) {
	for _, crashDelay := range []time.Duration{0, time.Second} {
		f := startDownload(t, 0, 100)
		f.RunFor(crashDelay)
		f.FindNode(senderID).Crash()
		f.expectError(peer.ErrTimeout)
	}
}

// A delayed first pull can open an expired stream again, on another snapshot.
func TestDownloadRefusesTheFragmentOfASecondReader(t *testing.T) {
	f := startDownload(t, 0, 100)
	f.RunFor(time.Second)
	d := f.download
	fragment := &Fragment{StreamId: d.id, Offset: uint64(d.receivedOffset), Data: []byte("other"), EndsChunk: true, EndsStream: true, ReaderId: d.readerID + 1}
	f.FindNode(senderID).Send(receiverID, peer.ClassBulk, f.endpoint.FragmentKind, peer.Marshal(fragment))
	f.RunFor(time.Second)
	f.expectError(ErrStreamLost)
}

func TestStalledStreamsDoNotBlockAnotherDownload(t *testing.T) {
	f := startDownload(t, 0, 100)
	// This is the effect of other streams that have read chunks, and get no credit for them.
	f.endpoint.bufferedBytes += maxBufferedBytes
	if chunks, err := f.takeChunks(); !errors.Is(err, io.EOF) || len(chunks) != 100 {
		t.Errorf("%d chunks and error %v, expected 100 chunks and io.EOF", len(chunks), err)
	}
}
