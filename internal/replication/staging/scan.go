package staging

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	// BackgroundScanRate and UrgentScanRate are bytes per second, for StartScan.
	BackgroundScanRate, UrgentScanRate = 8 << 20, 128 << 20
	// maxNodeScanRate bounds the bytes per second of all scans of StartScan together.
	maxNodeScanRate = 256 << 20
	// maxScanDuration raises the rate for a large shard, because a snapshot keeps deleted data on disk.
	maxScanDuration = 5 * time.Minute
	// scanStepBytes bounds one job of a scan, in which each record counts recordstream.RecordScanBytes beyond its size.
	scanStepBytes = 4 << 20
)

// Scan is the progress of adding up the hashes of a shard's records in one snapshot.
type Scan struct {
	// State is the result of LoadExactState. If it is nil, no record is read.
	State *shard.State
	// Sum and SizeBytes cover the live records so far.
	Sum, SizeBytes uint64
	IsComplete     bool
	// HasDamagedRecord reports that one of them does not match its stored hash, or that State.HasReadDamage is set.
	HasDamagedRecord bool

	id shard.ID
	// prefixes lists what remains to be read, the first from nextKey on.
	prefixes []byte
	nextKey  []byte
	// With isDelta, each record under storage.PrefixSpool replaces one of the replica.
	isDelta bool
}

// IsDamaged reports whether all records were read, and do not have their stored hashes or the record sum of State.
func (c Scan) IsDamaged() bool {
	return c.IsComplete && (c.HasDamagedRecord || c.State.GetHasRecordSum() && c.Sum != c.State.RecordSum)
}

// readRecords adds about scanStepBytes of records.
func (c *Scan) readRecords(snapshot storage.Reader) error {
	prefix, startKey, scannedBytes := c.prefixes[0], c.nextKey, 0
	replaced := storage.HashLoader{Reader: snapshot, Prefix: storage.PrefixData, ShardID: uint64(c.id)}
	var lookupErr error
	c.nextKey = nil
	err := storage.ScanPrefix(snapshot, prefix, uint64(c.id), startKey, nil, func(key []byte, record storage.Record) bool {
		if scannedBytes >= scanStepBytes {
			c.nextKey = bytes.Clone(key)
			return false
		}
		if scannedBytes += recordstream.RecordScanBytes + len(key) + len(record.Value); !record.IsTombstone {
			c.SizeBytes += uint64(len(key) + len(record.Value))
		}
		var replacedHash uint64
		if c.isDelta && prefix == storage.PrefixSpool {
			replacedHash, lookupErr = replaced.LoadHash(key)
		}
		hash := record.Hash(key)
		c.Sum += hash - replacedHash
		c.HasDamagedRecord = c.HasDamagedRecord || prefix == storage.PrefixData && c.State.IsDamagedRecord(&record, hash)
		return lookupErr == nil
	})
	if c.nextKey == nil {
		c.prefixes = c.prefixes[1:]
		c.IsComplete = len(c.prefixes) == 0
	}
	return cmp.Or(err, lookupErr)
}

// runningScan owns the snapshot of a Scan.
type runningScan struct {
	progress Scan
	snapshot storage.Snapshot
	// prepare runs on a worker once progress.State is loaded, and sets progress.prefixes.
	prepare func(*Scan)
	// bytesPerSecond is 0 if the scan is not paced.
	bytesPerSecond uint64
	onStep         func(Scan) (mayContinue bool)
	// isObsolete reports that the records have been replaced or deleted since the snapshot.
	isObsolete bool
}

// scanner runs the scans of a node.
type scanner struct {
	config  Config
	running []*runningScan
	// nextStepTime keeps the paced scans within maxNodeScanRate.
	nextStepTime mono.Time
}

// StartScan reads the replica or the copy of id as it is now, and calls onStep after each part until that returns false.
// The scan ends early if Scan.State is nil. With bytesPerSecond 0 it only loads that state. Its result sets or ends IsDamaged.
func (s *Service) StartScan(id shard.ID, bytesPerSecond uint64, onStep func(Scan) (mayContinue bool)) {
	scan := &runningScan{progress: Scan{id: id}, bytesPerSecond: bytesPerSecond, isObsolete: s.IsInstalling(id)}
	scan.prepare = func(progress *Scan) {
		if progress.State != nil && bytesPerSecond > 0 {
			progress.prefixes, progress.HasDamagedRecord = []byte{storage.PrefixData}, progress.State.HasReadDamage
		}
	}
	wasDamaged := s.IsDamaged(id)
	scan.onStep = func(progress Scan) bool {
		if progress.IsDamaged() && !scan.isObsolete {
			s.MarkDamaged(progress.State)
		} else if progress.IsComplete && !scan.isObsolete && wasDamaged {
			s.clearDamageMark(id)
		}
		return onStep(progress)
	}
	s.scanner.start(scan)
}

func (s *scanner) start(scan *runningScan) {
	scan.snapshot, s.running = s.config.Engine.NewSnapshot(), append(s.running, scan)
	s.runStep(scan)
}

func (s *scanner) runStep(scan *runningScan) {
	next, prepare := scan.progress, scan.prepare
	scan.prepare = nil
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		if prepare != nil {
			next.State, err = LoadExactState(scan.snapshot, next.id)
			prepare(&next)
		}
		if err != nil || len(next.prefixes) == 0 {
			return err
		}
		return next.readRecords(scan.snapshot)
	}, func() {
		stepBytes := next.SizeBytes - scan.progress.SizeBytes
		if scan.progress = next; scan.onStep(next) && len(next.prefixes) > 0 {
			s.config.Loop.NewTimer(func() { s.runStep(scan) }).Reset(s.reserveStep(scan, stepBytes))
			return
		}
		s.running = slices.DeleteFunc(s.running, func(other *runningScan) bool { return other == scan })
		s.config.Loop.Submit(eventloop.QueueScan, func() error { scan.snapshot.Close(); return nil }, nil)
	})
}

// reserveStep returns the delay after a step of scan that has read stepBytes.
func (s *scanner) reserveStep(scan *runningScan, stepBytes uint64) time.Duration {
	if scan.bytesPerSecond == 0 {
		return 0
	}
	now := s.config.Loop.Now()
	rate := max(float64(scan.bytesPerSecond), float64(scan.progress.State.UserBytes)/maxScanDuration.Seconds())
	s.nextStepTime = max(s.nextStepTime, now).Add(convertSeconds(float64(stepBytes) / maxNodeScanRate))
	return max(convertSeconds(float64(stepBytes)/rate), s.nextStepTime.Sub(now))
}

// isScanning reports whether a scan of the present records of id runs at bytesPerSecond or faster.
func (s *scanner) isScanning(id shard.ID, bytesPerSecond uint64) bool {
	return slices.ContainsFunc(s.running, func(scan *runningScan) bool {
		return scan.progress.id == id && !scan.isObsolete && scan.bytesPerSecond >= bytesPerSecond
	})
}
