package controller_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/testing/virtualcluster"
)

const diskBytes, reserveBytes = 100 << 30, 2 << 30

// startDiskFixture also returns a function that sets the space beyond the reserve in a region.
func startDiskFixture(t *testing.T, settings string) (f *fixture, setHeadroom func(region string, headroomBytes int64)) {
	usedBytes := map[string]int64{}
	f = startFixture(t, virtualcluster.Options{Seed: 1, Settings: settings, Configure: func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			return diskspace.Usage{AvailableBytes: diskBytes - usedBytes[config.Self.Region], SizeBytes: diskBytes}, nil
		}
	}})
	return f, func(region string, headroomBytes int64) {
		usedBytes[region] = diskBytes - reserveBytes - headroomBytes
		f.RunFor(3 * time.Second)
	}
}

func TestReadsAddNoLearnerOnAFullDisk(t *testing.T) {
	f, setHeadroom := startDiskFixture(t, "")
	setHeadroom("frankfurt", -1)
	for range 20 {
		f.MustRun(f.Node("frankfurt"), "GET", "{acme}key")
		f.RunFor(500 * time.Millisecond)
	}
	f.MustRun(f.Node("tokyo"), "SET", "{acme}key", "value")
}

func TestPinContinuesOnceTheDiskHasSpace(t *testing.T) {
	f, setHeadroom := startDiskFixture(t, `{"policy": "static"}`)
	setHeadroom("frankfurt", -1)
	f.pin("frankfurt")
	f.RunFor(time.Minute)
	f.MustRun(f.Node("tokyo"), "SET", "{acme}key", "value")
	setHeadroom("frankfurt", reserveBytes)
	f.WaitUntil("frankfurt leads", 20*time.Second, func() bool { return f.FindLeader(f.id) == f.Node("frankfurt") })
}

func TestRepairAvoidsDisksWithoutSpaceForTheShard(t *testing.T) {
	f, setHeadroom := startDiskFixture(t, `{"policy": "static", "repair_after_seconds": 10, "region_repair_after_seconds": 20}`)
	f.MustRun(f.Node("tokyo"), "SETRANGE", "{acme}key", "500000", "x")
	voters := f.describe().VoterRegions
	var spares []string
	for _, node := range f.Nodes {
		if !slices.Contains(voters, node.Self.Region) {
			spares = append(spares, node.Self.Region)
		}
	}
	const farthestRegion = "frankfurt"
	for _, region := range slices.DeleteFunc(spares, func(region string) bool { return region == farthestRegion }) {
		setHeadroom(region, 100_000)
	}
	f.CutPower(f.Node("singapore"))
	f.waitForVoter(2*time.Minute, farthestRegion)
}

func TestRepairContinuesOnceADiskHasSpace(t *testing.T) {
	f, setHeadroom := startDiskFixture(t, `{"policy": "static", "repair_after_seconds": 10, "region_repair_after_seconds": 20}`)
	for _, node := range f.Nodes {
		setHeadroom(node.Self.Region, -1)
	}
	f.CutPower(f.Node("singapore"))
	f.RunFor(time.Minute)
	setHeadroom("frankfurt", reserveBytes)
	f.waitForVoter(20*time.Second, "frankfurt")
}

func (f *fixture) waitForVoter(timeout time.Duration, region string) {
	f.t.Helper()
	f.WaitUntil(region+" has a voter", timeout, func() bool {
		status, _ := f.Node("tokyo").Host.Status(f.id)
		return status.Config.FindNode(f.Node(region).ID()).IsVoter()
	})
}

// readUntil reads in frankfurt until isDone or the timeout, and returns the last result of isDone.
func (f *fixture) readUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := f.Now() + timeout; f.Now() < deadline && !isDone(); f.RunFor(500 * time.Millisecond) {
		f.MustRun(f.Node("frankfurt"), "GET", "{acme}key")
	}
	return isDone()
}

func (f *fixture) hasMemberInFrankfurt() bool {
	status, _ := f.FindLeader(f.id).Host.Status(f.id)
	return status.Config.FindNode(f.Node("frankfurt").ID()) != nil
}

func TestReadsAddNoLearnerNearTheReserve(t *testing.T) {
	f, setHeadroom := startDiskFixture(t, "")
	setHeadroom("frankfurt", reserveBytes/5)
	if f.readUntil(20*time.Second, f.hasMemberInFrankfurt) {
		t.Error("frankfurt has a learner, expected none within the space that only required copies may use")
	}
}

func TestLearnerOnAFullDiskIsRemoved(t *testing.T) {
	f, setHeadroom := startDiskFixture(t, `{"policy": "reactive"}`)
	if !f.readUntil(20*time.Second, f.hasMemberInFrankfurt) {
		t.Fatal("the reads have added no learner")
	}
	f.RunFor(3 * time.Second)
	setHeadroom("frankfurt", -1)
	if !f.readUntil(10*time.Second, func() bool { return !f.hasMemberInFrankfurt() }) {
		t.Fatalf("the shard is %+v, expected the removal of the learner in frankfurt", f.describe())
	}
	if f.readUntil(time.Minute, f.hasMemberInFrankfurt) {
		t.Fatal("the learner has returned to the full disk")
	}
	f.MustRun(f.Node("tokyo"), "SET", "{acme}key", "value")
}
