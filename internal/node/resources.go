package node

import (
	"fmt"
	"math"
	"os"
	"syscall"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/redis/command"
	"sunkv/internal/storage"
	"sunkv/internal/storage/pebblestore"
)

// The store and the accepted connections get the inverse of these divisors of the open-file limit, and outgoing
// connections the rest.
const (
	storeFileDivisor  = 4
	clientFileDivisor = 2
	peerFileDivisor   = 8
	adminFileDivisor  = 32
)

// connectionLimits holds the most accepted connections on each port.
type connectionLimits struct{ client, peer, admin int }

// ComputeDefaultCacheMiB returns the default of Config.CacheMiB for each of nodeCount nodes on this machine.
func ComputeDefaultCacheMiB(nodeCount int) int {
	return memorybudget.StorageCache.ComputeBytes(memorybudget.DetectLimit()/int64(nodeCount)) >> 20
}

func readOpenFileLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the open-file limit: %w", err)
	}
	// The runtime raises the soft limit to one below the hard one.
	return int(min(limit.Cur, math.MaxInt32-1)) + 1, nil
}

func (c *Config) openStore(checkMigration func(storage.Reader) error) (storage.Engine, error) {
	fileCount, err := readOpenFileLimit()
	if err != nil {
		return nil, err
	}
	syscall.Umask(pebblestore.SharedPermissions) // Pebble has no option for the mode of new files.
	if err := pebblestore.RestrictPermissions(c.DataDirectory); err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	return pebblestore.Open(c.DataDirectory, pebblestore.Options{
		CacheBytes: int64(c.CacheMiB) << 20, MeasureCollectionPrefix: command.MeasureCollectionPrefix, MaxOpenFiles: fileCount / storeFileDivisor, Logger: c.Logger,
		CheckMigration: checkMigration,
	})
}

func (c *Config) computeConnectionLimits() (connectionLimits, error) {
	fileCount, err := readOpenFileLimit()
	if err != nil {
		return connectionLimits{}, err
	}
	limits := connectionLimits{min(c.MaxConnections, fileCount/clientFileDivisor), fileCount / peerFileDivisor, fileCount / adminFileDivisor}
	if limits.client < c.MaxConnections {
		c.Logger.Warn("the open-file limit allows fewer clients than --max-connections", "open_file_limit", fileCount, "max_connections", limits.client)
	}
	return limits, nil
}

func (b *boot) measureDisk() (diskspace.Usage, error) {
	// A compaction can end on either side of the measurement.
	compactionBytes := pebblestore.MeasureCompactionBytes(b.engine)
	usage, err := diskspace.MeasureDirectory(b.config.DataDirectory)
	usage.CompactionBytes = max(compactionBytes, pebblestore.MeasureCompactionBytes(b.engine))
	usage.FlushBytes, usage.CompressionRatio = pebblestore.EstimateFlushBytes(b.engine), pebblestore.ReadCompressionStats(b.engine).Ratio
	return usage, err
}

// isBelowMinReserve measures the data directory and the temporary directory now, and returns mayConsumeReserve.
func (c *Config) isBelowMinReserve() bool {
	data, err := diskspace.MeasureDirectory(c.DataDirectory)
	temporary, _ := diskspace.MeasureDirectory(os.TempDir()) // After an error, AvailableBytes is 0.
	return err == nil && mayConsumeReserve(data, temporary)
}

// mayConsumeReserve reports whether a temporary file may take space from the reserve of a node without data.
// Device ids cannot decide that, because overlays and subvolumes share space.
func mayConsumeReserve(data, temporary diskspace.Usage) bool {
	return max(data.AvailableBytes, temporary.AvailableBytes) < data.ComputeReserveBytes(0)
}

// addProcessResources adds the resources of the process to those of its services.
func (b *boot) addProcessResources(stats adminapi.Stats) adminapi.Stats {
	resources := &stats.Resources
	resources.ClientConnectionCount, resources.MaxClientConnectionCount = b.redisServer.ConnectionCount(), b.limits.client
	resources.ClientBufferBytes, resources.AreClientBuffersScarce = b.redisServer.BufferedBytes(), b.redisServer.IsMemoryScarce()
	if b.config.LogOutput != nil {
		resources.DroppedLogRecordCount = b.config.LogOutput.DroppedCount()
	}
	return stats
}

func (s *samples) addResources(resources adminapi.Resources) {
	s.add(gauge, "disk_available_bytes", "Free space of the data directory's file system.", float64(resources.DiskAvailableBytes))
	s.add(gauge, "disk_size_bytes", "Size of the data directory's file system.", float64(resources.DiskSizeBytes))
	s.add(gauge, "disk_reserve_bytes", "Free space below which this node's shards refuse growth.", float64(resources.DiskReserveBytes))
	s.add(gauge, "longest_apply_seconds", "Age of the oldest running application of log entries.", float64(resources.LongestApplyMs)/1000)
	s.add(gauge, "client_connection_limit", "The lower of --max-connections and half the open-file limit.", float64(resources.MaxClientConnectionCount))
	s.add(counter, "dropped_log_records_total", "Log records that standard error did not accept.", float64(resources.DroppedLogRecordCount))
}
