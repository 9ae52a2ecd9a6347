package simulator

import (
	"log/slog"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/storage/pebblestore"
)

// disk holds the store of one node.
type disk interface {
	// open may be called again after the engine was closed.
	open() (storage.Engine, error)
	// crashClone returns a copy with the synced writes, and a random part of the others.
	crashClone(random *rand.Rand) disk
}

func (s *simulation) createDisk() disk {
	if s.plan.UsesPebble {
		return pebbleDisk{vfs.NewCrashableMem()}
	}
	return memoryDisk{memstore.New()}
}

type memoryDisk struct{ engine *memstore.Engine }

func (d memoryDisk) open() (storage.Engine, error) { return d.engine, nil }

func (d memoryDisk) crashClone(random *rand.Rand) disk {
	return memoryDisk{d.engine.CrashClone(pickFrom(random, 0, random.IntN(d.engine.UnsyncedBatchCount()+1)))}
}

// pebbleDisk runs the production engine on a file system in memory.
type pebbleDisk struct{ fileSystem *vfs.MemFS }

func (d pebbleDisk) open() (storage.Engine, error) {
	const cacheBytes, segmentBytes = 8 << 20, 16 << 10
	engine, err := pebblestore.Open("data", pebblestore.Options{
		FileSystem: d.fileSystem, CacheBytes: cacheBytes, LogSegmentBytes: segmentBytes,
		Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { panic(err) },
	})
	return &flushingEngine{Engine: engine}, err
}

// flushingEngine flushes, spills entries and removes segments at points that the seed determines. A run writes too
// little for the engine to do so by itself.
type flushingEngine struct {
	storage.Engine
	batchCount int
}

func (e *flushingEngine) NewBatch() storage.Batch {
	const batchesPerFlush = 150
	if e.batchCount++; e.batchCount%batchesPerFlush == 0 {
		if err := pebblestore.FlushLog(e.Engine); err != nil {
			panic(err)
		}
	}
	return e.Engine.NewBatch()
}

func (d pebbleDisk) crashClone(random *rand.Rand) disk {
	// The number of draws depends on the engine's background work, so they come from another source.
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: pickFrom(random, 0, 50, 100), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
	return pebbleDisk{d.fileSystem.CrashClone(config)}
}
