package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/scenario"
	"sunkv/internal/topology"
)

// packFileName replaces shards.csv and demand.csv in a packed scenario. The file has the length of its header in 8
// bytes, the header, and two sections per slot: its shards, then their rows. Each is a gob value compressed with zstd,
// or empty if the slot has no shard.
const packFileName = "slots.pack"

type packHeader struct {
	// Regions and ReplayStart are the fields of scenario.json on which the sections depend.
	Regions     []string
	ReplayStart time.Time
	ShardCount  int
	DataBytes   int64
	// TimeUnit divides every start and duration.
	TimeUnit time.Duration
	// Offsets holds the start of each section, counted from the header's end, and then the end of the last one.
	Offsets []int64
}

type packedShard struct {
	scenario.Shard
	Number, CheckRank uint32
}

// packedRows holds the demand of one slot in columns, by shard and then by start.
type packedRows struct {
	// RowCounts has an element for each shard, ReplayNumbers for each row from replay_start on, and the others for each row.
	RowCounts, ReplayNumbers []uint32
	// StartDeltas counts from the shard's previous row, or from replay_start.
	StartDeltas              []int64
	Durations, Reads, Writes []uint64
	Regions                  []uint8
}

// Neither constructor can fail with these options.
var (
	sectionEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
		return encoder
	})
	sectionDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil)
		return decoder
	})
)

func encodeSection(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return sectionEncoder().EncodeAll(buffer.Bytes(), nil), err
}

// Pack copies the scenario to outputDirectory, in a form from which a process reads only the slots of its share.
func Pack(w *Workload, outputDirectory string) error {
	if w.pack != nil {
		return fmt.Errorf("the scenario %s is already packed", w.Directory)
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", outputDirectory)
	}
	if err := copySmallFiles(w.Directory, outputDirectory); err != nil {
		return err
	}
	p := packer{workload: w, rowsByShard: make([][]unpackedRow, len(w.Shards)), timeUnit: time.Hour}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(p.collectRows)
	group.Go(p.collectShards)
	if err := group.Wait(); err != nil {
		return err
	}
	for slot := range topology.SlotCount {
		group.Go(func() error { return p.encodeSlot(slot) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return p.writeFile(filepath.Join(outputDirectory, packFileName))
}

func copySmallFiles(inputDirectory, outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for _, name := range []string{"scenario.json", "hints.csv", "hints.csv.gz", "faults.csv", "faults.csv.gz"} {
		content, err := os.ReadFile(filepath.Join(inputDirectory, name))
		if err == nil {
			err = os.WriteFile(filepath.Join(outputDirectory, name), content, 0o644)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

type unpackedRow struct {
	// start is scenario time since replay_start.
	start, duration       time.Duration
	readCount, writeCount int64
	replayNumber          uint32
	region                uint8
}

type packer struct {
	workload     *Workload
	timeUnit     time.Duration
	rowsByShard  [][]unpackedRow
	shardsBySlot [topology.SlotCount][]packedShard
	sections     [2 * topology.SlotCount][]byte
}

func findCommonDivisor(a, b time.Duration) time.Duration {
	for b != 0 {
		a, b = b, a%b
	}
	return a.Abs()
}

func (p *packer) collectRows() error {
	return p.workload.visitDemand(nil, func(row *indexedRow) error {
		start := row.Start.Sub(p.workload.ReplayStart)
		p.timeUnit = findCommonDivisor(row.Duration, findCommonDivisor(start, p.timeUnit))
		p.rowsByShard[row.shard] = append(p.rowsByShard[row.shard], unpackedRow{start, row.Duration, row.Reads, row.Writes, row.replayNumber, uint8(row.region)})
		return nil
	})
}

func (p *packer) collectShards() error {
	w := p.workload
	rows, err := readRows(w)
	if err != nil {
		return err
	}
	for index, rank := range w.rankShards(rows.isMultiRegion) {
		layout := &w.shards[index]
		p.shardsBySlot[layout.Slot] = append(p.shardsBySlot[layout.Slot], packedShard{w.Shards[index], layout.Number, rank})
	}
	return nil
}

func (p *packer) encodeSlot(slot int) error {
	if len(p.shardsBySlot[slot]) == 0 {
		return nil
	}
	var columns packedRows
	for _, shard := range p.shardsBySlot[slot] {
		rows := p.rowsByShard[shard.Number]
		columns.RowCounts = append(columns.RowCounts, uint32(len(rows)))
		var previousStart time.Duration
		for _, row := range rows {
			columns.StartDeltas = append(columns.StartDeltas, int64((row.start-previousStart)/p.timeUnit))
			columns.Durations = append(columns.Durations, uint64(row.duration/p.timeUnit))
			columns.Reads, columns.Writes = append(columns.Reads, uint64(row.readCount)), append(columns.Writes, uint64(row.writeCount))
			columns.Regions, previousStart = append(columns.Regions, row.region), row.start
			if row.start >= 0 {
				columns.ReplayNumbers = append(columns.ReplayNumbers, row.replayNumber)
			}
		}
	}
	var shardsErr, rowsErr error
	p.sections[2*slot], shardsErr = encodeSection(p.shardsBySlot[slot])
	p.sections[2*slot+1], rowsErr = encodeSection(&columns)
	return errors.Join(shardsErr, rowsErr)
}

func (p *packer) writeFile(path string) error {
	w := p.workload
	header := packHeader{w.Regions, w.ReplayStart, w.shardCount, w.dataBytes, p.timeUnit, []int64{0}}
	for index, section := range p.sections {
		header.Offsets = append(header.Offsets, header.Offsets[index]+int64(len(section)))
	}
	encoded, err := encodeSection(&header)
	if err != nil {
		return err
	}
	parts := append([][]byte{binary.BigEndian.AppendUint64(nil, uint64(len(encoded))), encoded}, p.sections[:]...)
	return os.WriteFile(path, slices.Concat(parts...), 0o644)
}
