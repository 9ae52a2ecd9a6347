package lifecycle_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/lifecycle"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

func TestParallelRecoveriesShareTheFreeDiskSpace(t *testing.T) {
	// Half of such a small disk is its reserve, which leaves space for two successors.
	const shardCount, shardBytes = 6, 2_000_000
	const diskBytes = 2 * (shardCount + 2.5) * shardBytes
	f := newFixture(t, virtualcluster.Options{Settings: `{"link_mbit_s": 20}`, Configure: func(config *services.Config) {
		if engine := config.Engine; config.Self.Region == "virginia" {
			config.MeasureDisk = func() (diskspace.Usage, error) {
				usage := diskspace.Usage{AvailableBytes: diskBytes, SizeBytes: diskBytes}
				err := engine.Scan([]byte{storage.PrefixData}, []byte{storage.PrefixData + 1}, false, func(_, value []byte) bool {
					usage.AvailableBytes -= int64(len(value))
					return true
				})
				return usage, err
			}
		}
	}})
	for index := range shardCount {
		f.createOutlyingShard(fmt.Sprint(index))
		f.fillShard("frankfurt", fmt.Sprint(index), shardBytes)
	}
	f.RunFor(5 * time.Second)
	f.crashOutlyingVoters()
	startedCount := 0
	f.runConcurrentOperations(slices.Repeat([]string{"virginia"}, shardCount), 0, func(operator *lifecycle.Operator) {
		startedCount++
		if _, err := recoverShard(operator, fmt.Sprint(startedCount-1)); err != nil {
			t.Error(err)
		}
	})
	for index := range shardCount {
		f.expectReply("virginia", ":1000\r\n", "STRLEN", fmt.Sprintf("{%d}filler:1999", index))
	}
}

func TestRecoveryDoesNotWaitForSpaceThatNoOtherCanFree(t *testing.T) {
	usage := diskspace.Usage{AvailableBytes: 100_000_000, SizeBytes: 100_000_000}
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		if config.Self.Region == "virginia" {
			config.MeasureDisk = func() (diskspace.Usage, error) { return usage, nil }
		}
	}})
	for _, name := range []string{"first", "second"} {
		f.createOutlyingShard(name)
		f.fillShard("frankfurt", name, 10_000)
	}
	f.RunFor(5 * time.Second)
	f.crashOutlyingVoters()
	_, err := recoverShard(f.newOperator("virginia"), "first")
	f.requireSuccess(err)
	usage.AvailableBytes = 40_000_000
	f.RunFor(3 * time.Second)
	startedAt := f.Now()
	_, err = recoverShard(f.newOperator("virginia"), "second")
	if elapsed := f.Now() - startedAt; err == nil || !strings.Contains(err.Error(), "nearly full") || elapsed > 15*time.Second {
		t.Fatalf("the recovery returned %v after %v, expected a full disk within 15 s", err, elapsed)
	}
}
