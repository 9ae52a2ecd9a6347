package lifecycle_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/testing/virtualcluster"
)

func TestCommandsAreRelayedAroundCutLink(t *testing.T) {
	for name, isSymmetric := range map[string]bool{"both directions": true, "only replies": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
			leader, admin := f.Node("tokyo"), f.Node("virginia")
			f.CreateShard(leader, "s")
			f.SetBlocked(leader.ID(), admin.ID(), true)
			f.SetBlocked(admin.ID(), leader.ID(), isSymmetric)
			f.RunFor(5 * time.Second)

			operator := f.newOperator("virginia")
			file := f.writeBackup(operator.Backup("s"))
			f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: regionsWithoutVirginia}))
			isPinned := false
			admin.Placement.SetPin("s", &controller.Pin{LeaderRegion: "tokyo"}, func(err error) { isPinned = err == nil })
			f.WaitUntil("the pin is set", 10*time.Second, func() bool { return isPinned })
			f.dropShard("virginia", "s")
			_, err := restoreBackup(operator, file)
			f.requireSuccess(err)
			f.expectReply("virginia", formatBulk("seed"), "GET", "{s}seed")
		})
	}
}

func TestDropDoesNotWaitForOtherNotices(t *testing.T) {
	const shardCount = 300
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("dropped")
	leader := f.Node("tokyo")
	for index := range shardCount {
		leader.Executor.Submit(f.NewRequest(leader, "SET", fmt.Sprintf("{%d}key", index), "value"), func(response kv.Response) { f.requireSuccess(response.Err) })
	}
	f.RunFor(3 * time.Second)
	for index := range shardCount {
		id := f.findShard("tokyo", fmt.Sprint(index))
		status, _ := leader.Host.Status(id)
		settings := status.Config.Settings.CloneVT()
		settings.AllowedRegions, settings.HasUnannouncedRegions = regionsWithoutVirginia, true
		f.requireSuccess(leader.Host.UpdateSettings(id, settings))
	}
	startTime := f.Now()
	f.dropShard("frankfurt", "dropped")
	if f.Now()-startTime > 5*time.Second {
		t.Errorf("the drop took %v beside %d restrictions, expected at most 5s", f.Now()-startTime, shardCount)
	}
}

func TestRestoreOfLargeValuesDelaysNoWrite(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	random, values := rand.NewChaCha8([32]byte{}), make([]string, 2)
	for index := range values {
		value := make([]byte, 1_000_000)
		_, _ = random.Read(value) // It never fails.
		values[index] = string(value)
		f.MustRun(f.Node("tokyo"), "MSET", fmt.Sprint("{s}", index), values[index], fmt.Sprint("{s}", index, "small"), "value")
	}
	file := f.writeBackup(f.newOperator("tokyo").Backup("s"))

	f = newFixture(t, virtualcluster.Options{Seed: 2, LinkMbitS: 5, Settings: `{"link_mbit_s": 5}`})
	f.CreateShard(f.Node("tokyo"), "live")
	writer, maxLatency := f.Node("tokyo"), time.Duration(0)
	var sendWrite func()
	sendWrite = func() {
		startTime := f.Now()
		writer.Executor.Submit(f.NewRequest(writer, "INCR", "{live}count"), func(kv.Response) {
			maxLatency = max(maxLatency, f.Now()-startTime)
			f.After(100*time.Millisecond, sendWrite)
		})
	}
	sendWrite()
	if _, err := restoreBackup(f.newInterruptedOperator("frankfurt", func() bool { return f.Node("tokyo").Host.ReplicaBytes() > 300_000 }), file); err == nil {
		t.Fatal("the first restore finished, expected an interruption within a value")
	}
	_, err := restoreBackup(f.newOperator("frankfurt"), file)
	f.requireSuccess(err)
	if maxLatency > 500*time.Millisecond {
		t.Errorf("a write to another shard took %v, expected at most 500ms", maxLatency)
	}
	for index, value := range values {
		f.expectReply("tokyo", formatBulk(value), "GET", fmt.Sprint("{s}", index))
		f.expectReply("tokyo", formatBulk("value"), "GET", fmt.Sprint("{s}", index, "small"))
	}
}

func TestCreateWithoutRegionsCanBeRepeated(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	operator := f.newOperator("tokyo")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: asianRegions}))
	f.dropShard("tokyo", "s")
	for range 2 {
		f.requireSuccess(operator.Create(adminapi.Residency{Name: "s"}))
	}
	f.waitForHolders(f.findShard("tokyo", "s"), asianRegions...)
}

func TestCursorOutsideCatalogIsInvalid(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	for _, index := range []int{-1, 2} {
		_, _, err := f.newOperator("tokyo").List(catalog.Cursor{RecordShard: index})
		f.requireError(err, operation.ErrInvalid, "cursor")
	}
}
