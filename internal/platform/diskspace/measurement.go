package diskspace

import (
	"cmp"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"

	"sunkv/internal/platform/eventloop"
)

const (
	// baseReserveBytes covers memtables, write-ahead logs and the writes in flight. The reserve adds the inverse of
	// dataReserveDivisor of the disk space of the node's data for compactions. It does not follow the disk's size, since others may use most of that.
	baseReserveBytes   = 2 << 30
	dataReserveDivisor = 20
	// maxReserveShare limits the reserve of a small disk.
	maxReserveShare = 0.5
	// minCompressionRatio keeps very repetitive data from promising space that other data would not find.
	minCompressionRatio = 0.25
	// bytesPerInode is the typical size of a store's files. The full reserve thus includes 128 inodes.
	bytesPerInode = 16 << 20

	// The next measurement is due before writes at maxFillBytesPerSecond can reach the reserve. Below it, catch-ups still write.
	maxFillBytesPerSecond    = 1 << 30
	minInterval, maxInterval = eventloop.TimerResolution, 2 * time.Second
)

// Usage describes a file system.
type Usage struct {
	AvailableBytes, SizeBytes int64
	// FlushBytes is the part of AvailableBytes that the store may need to flush the writes that it has accepted.
	FlushBytes int64
	// CompactionBytes is the used space that running compactions and the deletion of their inputs are about to free.
	CompactionBytes int64
	// CompressionRatio is the disk space per byte of the store's user data, or 0 if it is not known.
	CompressionRatio float64
}

func (u Usage) clampCompressionRatio() float64 {
	return min(max(cmp.Or(u.CompressionRatio, 1), minCompressionRatio), 1)
}

// ComputeReserveBytes returns the reserve of a node that stores dataBytes of user data on this file system.
func (u Usage) ComputeReserveBytes(dataBytes uint64) int64 {
	return min(baseReserveBytes+int64(u.clampCompressionRatio()*float64(dataBytes/dataReserveDivisor)), int64(maxReserveShare*float64(u.SizeBytes)))
}

// MeasureDirectory returns the Usage of the file system that holds directory. Like the percentage of df, its size
// leaves out the free blocks that this process cannot use. Space without inodes for its files is not available.
func MeasureDirectory(directory string) (Usage, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(directory, &disk)
	return convertStatistics(&disk), err
}

func convertStatistics(disk *unix.Statfs_t) Usage {
	blockBytes := findBlockBytes(disk)
	availableBytes := disk.Bavail * blockBytes
	if disk.Files > 0 && disk.Ffree < availableBytes/bytesPerInode { // Files is 0 if inodes are allocated on demand.
		availableBytes = disk.Ffree * bytesPerInode
	}
	return Usage{AvailableBytes: int64(availableBytes), SizeBytes: int64((disk.Blocks - disk.Bfree + disk.Bavail) * blockBytes)}
}

// Config holds a Ledger's dependencies.
type Config struct {
	Loop eventloop.Loop
	// Measure can block. If it is nil, the space is unlimited.
	Measure func() (Usage, error)
	// CountDataBytes returns the user data on the node.
	CountDataBytes func() uint64
	// OnChange receives each new result of IsLow.
	OnChange func(isLow bool)
	// ReclaimSpace is called after each measurement below the reserve. It must not block.
	ReclaimSpace func()
	Logger       *slog.Logger
}

// Start measures once, so that a node that restarts on a full disk takes no growth, and then periodically.
func (l *Ledger) Start(config Config) {
	if l.config = config; config.Measure != nil {
		l.timer = config.Loop.NewTimer(l.startMeasurement)
		l.recordMeasurement(config.Measure())
	}
}

func (l *Ledger) startMeasurement() {
	var usage Usage
	var err error
	l.config.Loop.Submit(eventloop.QueueRead, func() error {
		usage, err = l.config.Measure()
		return nil
	}, func() { l.recordMeasurement(usage, err) })
}

func (l *Ledger) recordMeasurement(usage Usage, err error) {
	interval := maxInterval
	defer func() { l.timer.Reset(eventloop.AlignDelay(l.config.Loop, interval)) }()
	if err != nil {
		l.config.Logger.Warn("cannot measure the free space of the data directory", "error", err)
		return
	}
	l.reserveBytes = usage.ComputeReserveBytes(l.config.CountDataBytes())
	usage.AvailableBytes += l.computeCompactionCredit(usage)
	l.usage, l.chargedBytes, l.repairBytes = usage, [2]int64{0, l.chargedBytes[0]}, [2]int64{0, l.repairBytes[0]}
	if l.ComputeHeadroom(0) > usage.AvailableBytes/quorumSpaceDivisor {
		l.overcommittedBytes = 0
	}
	headroomBytes := l.ComputeHeadroom(1)
	for interval > minInterval && interval.Seconds()*maxFillBytesPerSecond > float64(headroomBytes) {
		interval /= 2
	}
	if isLow := headroomBytes < 0; isLow != l.isLow {
		l.isLow = isLow
		l.config.Logger.Warn("free disk space crossed the reserve, below which this node's shards refuse growth",
			"is_below", isLow, "available_bytes", usage.AvailableBytes, "reserve_bytes", l.reserveBytes)
		l.config.OnChange(isLow)
	}
	if l.isLow {
		l.config.ReclaimSpace()
	}
}

// computeCompactionCredit returns the part of usage.CompactionBytes that counts as available, because the reserve exists for
// compactions. It only cancels a fall since the last measurement, and shrinks to 0 at CatchUpFactor.
func (l *Ledger) computeCompactionCredit(usage Usage) int64 {
	floorBytes := int64(CatchUpFactor * float64(l.reserveBytes))
	return max(min(usage.CompactionBytes, l.usage.AvailableBytes-usage.AvailableBytes, 2*(usage.AvailableBytes-floorBytes)), 0)
}

// IsLow reports whether the available space is below the reserve.
func (l *Ledger) IsLow() bool { return l.isLow }

// Usage returns the last measurement, whose AvailableBytes includes the credit for compactions.
func (l *Ledger) Usage() Usage { return l.usage }

// CompressionRatio returns the disk space to expect per byte of much further user data. One shard or write can take more. l may be nil.
func (l *Ledger) CompressionRatio() float64 {
	if l == nil {
		return 1
	}
	return l.usage.clampCompressionRatio()
}

// ReserveBytes returns the available space below which IsLow holds.
func (l *Ledger) ReserveBytes() int64 { return l.reserveBytes }
