package protocol

import (
	"errors"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/replication/staging"
)

const (
	diskBytes = 100 << 30
	// lowDiskBytes is below the reserve, and above the part of it that a catch-up leaves.
	lowDiskBytes = 3 << 29
)

// startDiskFixture also returns a function that sets a node's free space, and waits until its peers know it.
func startDiskFixture(t *testing.T) (f *fixture, setAvailableBytes func(*node, int64)) {
	options, usedBytes := shortLinks, map[string]int64{}
	options.Configure = func(config *services.Config) {
		config.MaxLogEntryCount = shortLogEntryCount
		config.MeasureDisk = func() (diskspace.Usage, error) {
			return diskspace.Usage{AvailableBytes: diskBytes - usedBytes[config.Self.Name], SizeBytes: diskBytes}, nil
		}
	}
	f = startFixture(t, options)
	return f, func(n *node, availableBytes int64) {
		usedBytes[n.Self.Name] = diskBytes - availableBytes
		f.RunFor(3 * time.Second)
	}
}

func (f *fixture) expectGrowthRefused(client, full *node, key string) {
	f.t.Helper()
	start := f.Now()
	_, err := f.Run(client, "SET", key, "refused")
	isExplained := errors.Is(err, kv.ErrUnavailable) && strings.Contains(err.Error(), "disk of node "+full.Self.Name)
	f.require(isExplained && f.Now()-start < time.Second, "SET returned %v after %v, expected a prompt refusal that names the disk", err, f.Now()-start)
}

func TestNearlyFullDiskRefusesOnlyGrowth(t *testing.T) {
	for role, selectNode := range map[string]func(*fixture) *node{
		"leader": func(f *fixture) *node { return f.a }, "follower": func(f *fixture) *node { return f.c },
	} {
		t.Run(role, func(t *testing.T) {
			f, setAvailableBytes := startDiskFixture(t)
			full, key := selectNode(f), "{"+formatShardName(0)+"}key"
			f.MustRun(f.a, "SET", key, "stored")
			setAvailableBytes(full, lowDiskBytes)
			f.require(full.Stats(false).Resources.IsDiskLow, "the node's statistics omit the low disk")
			f.expectGrowthRefused(f.a, full, key)
			f.Restart(full)
			f.RunFor(2 * recoveryTimeout)
			f.expectGrowthRefused(f.d, full, key)
			f.require(strings.Contains(f.MustRun(f.d, "GET", key), "stored"), "a refused write was applied")
			// The deletion follows a refused write of the same session.
			f.d.Executor.Submit(f.NewRequest(f.d, "SET", key, "refused"), func(kv.Response) {})
			f.require(strings.Contains(f.MustRun(f.d, "GETDEL", key), "stored"), "a refused write was applied")
			setAvailableBytes(full, diskBytes)
			f.MustRun(f.d, "SET", key, "accepted")
		})
	}
}

func TestStoppedNodeWithFullDiskBlocksNoWriteAndCatchesUp(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	setAvailableBytes(f.c, lowDiskBytes)
	f.CutPower(f.c)
	f.RunFor(recoveryTimeout)
	for range 4 * shortLogEntryCount {
		f.commit(f.a)
	}
}

func TestCopyWaitsForDiskSpace(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	stage := func() (isComplete bool) {
		status := f.readStatus(f.a)
		_, err := f.d.Staging.Stage(staging.Request{Config: status.Config, SizeBytes: 10 << 30, Priority: staging.PriorityDemand})
		f.mustStart(err)
		f.RunFor(5 * time.Second)
		staged, _ := f.d.Staging.FindCopy(f.id)
		return staged.BaseIndex > 0
	}
	setAvailableBytes(f.d, 11<<30)
	f.require(!stage(), "a copy was staged that would have used the reserve")
	const otherShardID = 1
	f.d.DiskSpace.Reserve(otherShardID, diskspace.Reservation{RecordBytes: 5 << 30})
	setAvailableBytes(f.d, 20<<30)
	f.require(!stage(), "a copy was staged into the space that a replica has reserved")
	f.d.DiskSpace.Reserve(otherShardID, diskspace.Reservation{})
	f.require(stage(), "a copy that fits was not staged")
}
