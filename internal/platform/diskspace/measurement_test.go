package diskspace

import (
	"log/slog"
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestChargesExhaustTheQuorumHeadroom(t *testing.T) {
	ledger := Ledger{usage: Usage{AvailableBytes: 8 << 20, SizeBytes: 1 << 30, FlushBytes: 9 << 20}, reserveBytes: 512 << 20}
	for _, expected := range []int64{2 << 20, 1 << 20, 0} {
		if actual := ledger.ComputeQuorumHeadroom(); actual != expected {
			t.Errorf("the quorum headroom is %d bytes, expected %d", actual, expected)
		}
		ledger.ChargeBytes(1 << 20)
	}
}

func TestReserveFollowsTheDiskSpaceOfTheData(t *testing.T) {
	const dataBytes = 2000 << 30
	for ratio, expectedGiB := range map[float64]int64{0: 102, 0.5: 52, 0.01: 27, 1.5: 102} {
		if actualGiB := (Usage{SizeBytes: 4 << 40, CompressionRatio: ratio}).ComputeReserveBytes(dataBytes) >> 30; actualGiB != expectedGiB {
			t.Errorf("the reserve is %d GiB at the compression ratio %v, expected %d GiB", actualGiB, ratio, expectedGiB)
		}
	}
}

func TestCompactionsMayUseTheReserve(t *testing.T) {
	world, ledger, usage := virtualtime.NewWorld(virtualtime.Config{}), &Ledger{}, Usage{AvailableBytes: 576 << 20, SizeBytes: 1 << 30}
	ledger.Start(Config{
		Loop: world.StartNode(topology.Node{ID: 1}), Measure: func() (Usage, error) { return usage, nil }, CountDataBytes: func() uint64 { return 0 },
		OnChange: func(bool) {}, ReclaimSpace: func() {}, Logger: slog.New(slog.DiscardHandler),
	})
	for _, step := range []struct {
		name                                     string
		availableMiB, compactionMiB, expectedMiB int64
	}{
		{"a compaction", 420, 156, 576},
		{"growth beside it", 400, 156, 556},
		{"its deleted inputs, which are still reported", 556, 156, 556},
		{"growth below the reserve", 500, 0, 500},
		{"a compaction below the reserve", 450, 100, 500},
		{"a compaction that takes half of the reserve", 256, 244, 256},
	} {
		usage.AvailableBytes, usage.CompactionBytes = step.availableMiB<<20, step.compactionMiB<<20
		world.RunFor(3 * time.Second)
		if actualMiB := ledger.Usage().AvailableBytes >> 20; actualMiB != step.expectedMiB || ledger.IsLow() != (step.expectedMiB < 512) {
			t.Errorf("after %s, %d MiB count as available and IsLow is %t, expected %d MiB", step.name, actualMiB, ledger.IsLow(), step.expectedMiB)
		}
	}
}
