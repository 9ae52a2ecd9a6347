// Package diskspace watches the free space of a node's data directory. A node keeps a reserve, in which it still logs
// deletions, compacts and restarts.
package diskspace

import (
	"log/slog"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"sunkv/internal/platform/eventloop"
)

const (
	// baseReserveBytes covers memtables, write-ahead logs and the writes in flight. The reserve adds the inverse of
	// dataReserveDivisor of the node's data for compactions. It does not follow the disk's size, since others may use most of that.
	baseReserveBytes   = 2 << 30
	dataReserveDivisor = 20
	// maxReserveShare limits the reserve of a small disk.
	maxReserveShare = 0.5
	// bytesPerInode is the typical size of a store's files. The full reserve thus includes 128 inodes.
	bytesPerInode = 16 << 20
	// Replicas that a quorum needs may take the inverse of quorumSpaceDivisor of the available space from Usage.FlushBytes.
	quorumSpaceDivisor = 4

	// The next measurement is due before writes at maxFillBytesPerSecond can reach the reserve. Below it, catch-ups still write.
	maxFillBytesPerSecond    = 1 << 30
	minInterval, maxInterval = eventloop.TimerResolution, 2 * time.Second
)

// Usage describes a file system.
type Usage struct {
	AvailableBytes, SizeBytes int64
	// FlushBytes is the part of AvailableBytes that the store may need to flush the writes that it has accepted.
	FlushBytes int64
}

// ComputeReserveBytes returns the reserve of a node that stores dataBytes on this file system.
func (u Usage) ComputeReserveBytes(dataBytes uint64) int64 {
	return min(baseReserveBytes+int64(dataBytes/dataReserveDivisor), int64(maxReserveShare*float64(u.SizeBytes)))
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

// Config holds a Monitor's dependencies.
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

// Monitor holds the last measurement. Its methods must be called on the event loop. The zero value has unlimited space.
type Monitor struct {
	config       Config
	timer        eventloop.Timer
	usage        Usage
	reserveBytes int64
	isLow        bool
	// chargedBytes holds the charges since the last measurement, and those of the interval before it.
	chargedBytes [2]int64
	// overcommittedBytes sums the charges beyond the headroom, until a measurement finds enough headroom again.
	overcommittedBytes int64
}

// Start measures once, so that a node that restarts on a full disk takes no growth, and then periodically.
func (m *Monitor) Start(config Config) {
	if m.config = config; config.Measure != nil {
		m.timer = config.Loop.NewTimer(m.startMeasurement)
		m.recordMeasurement(config.Measure())
	}
}

func (m *Monitor) startMeasurement() {
	var usage Usage
	var err error
	m.config.Loop.Submit(eventloop.QueueRead, func() error {
		usage, err = m.config.Measure()
		return nil
	}, func() { m.recordMeasurement(usage, err) })
}

func (m *Monitor) recordMeasurement(usage Usage, err error) {
	interval := maxInterval
	defer func() { m.timer.Reset(eventloop.AlignDelay(m.config.Loop, interval)) }()
	if err != nil {
		m.config.Logger.Warn("cannot measure the free space of the data directory", "error", err)
		return
	}
	m.usage, m.chargedBytes = usage, [2]int64{0, m.chargedBytes[0]}
	m.reserveBytes = usage.ComputeReserveBytes(m.config.CountDataBytes())
	if m.ComputeHeadroom(0) > usage.AvailableBytes/quorumSpaceDivisor {
		m.overcommittedBytes = 0
	}
	headroomBytes := m.ComputeHeadroom(1)
	for interval > minInterval && interval.Seconds()*maxFillBytesPerSecond > float64(headroomBytes) {
		interval /= 2
	}
	if isLow := headroomBytes < 0; isLow != m.isLow {
		m.isLow = isLow
		m.config.Logger.Warn("free disk space crossed the reserve, below which this node's shards refuse growth",
			"is_below", isLow, "available_bytes", usage.AvailableBytes, "reserve_bytes", m.reserveBytes)
		m.config.OnChange(isLow)
	}
	if m.isLow {
		m.config.ReclaimSpace()
	}
}

// IsLow reports whether the available space is below the reserve.
func (m *Monitor) IsLow() bool { return m.isLow }

// Usage returns the last measurement.
func (m *Monitor) Usage() Usage { return m.usage }

// ReserveBytes returns the available space below which IsLow holds.
func (m *Monitor) ReserveBytes() int64 { return m.reserveBytes }

// ChargeBytes subtracts a write of byteCount from the headroom until a measurement has begun and ended after this call.
func (m *Monitor) ChargeBytes(byteCount int64) {
	m.overcommittedBytes += byteCount - min(max(m.ComputeHeadroom(0), 0), byteCount)
	m.chargedBytes[0] += byteCount
}

// ComputeQuorumHeadroom is ComputeHeadroom(0) for a replica that a quorum needs. It includes a bounded part of
// Usage.FlushBytes, since the shard commits no deletion until that replica has caught up. m may be nil.
func (m *Monitor) ComputeQuorumHeadroom() int64 {
	if m == nil {
		return math.MaxInt64
	}
	return max(m.ComputeHeadroom(0), m.usage.AvailableBytes/quorumSpaceDivisor-m.overcommittedBytes)
}

// ComputeHeadroom returns the available bytes beyond reserveFactor times the reserve, and beyond the part of the reserve
// that Usage.FlushBytes takes. It can be negative. m may be nil.
func (m *Monitor) ComputeHeadroom(reserveFactor float64) int64 {
	if m == nil || m.usage.SizeBytes == 0 {
		return math.MaxInt64
	}
	keptBytes := max(int64(reserveFactor*float64(m.reserveBytes)), min(m.usage.FlushBytes, m.reserveBytes))
	return m.usage.AvailableBytes - keptBytes - m.chargedBytes[0] - m.chargedBytes[1]
}
