package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// backUpAtNewLeader acknowledges change at a leader that then fails, before any other voter knows that it committed. It
// returns a backup that starts as soon as a reader has been elected, which is before that has committed in its term.
func backUpAtNewLeader(t *testing.T, change func(*fixture)) string {
	f := newFixture(t, virtualcluster.Options{})
	home, readers := f.Node("tokyo"), []*virtualcluster.Node{f.Node("singapore"), f.Node("oregon")}
	id := f.CreateShard(home, "s")
	f.SetReaders(id, readers...)
	f.RunFor(2 * time.Second)
	before, _ := home.Host.Status(id)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		status, _ := home.Host.Status(id)
		return packet.From != home.ID() || status.CommitIndex == before.CommitIndex
	})
	change(f)
	home.Crash()
	var leader *virtualcluster.Node
	var status shard.Status
	f.WaitUntil("a new leader holds a lease", waitTimeout, func() bool {
		if leader = f.FindLeader(id); leader != nil {
			status, _ = leader.Host.Status(id)
		}
		return status.HasLease
	})
	if status.AppliedIndex != before.AppliedIndex {
		t.Fatal("the new leader has applied the change, so this schedule proves nothing")
	}
	return string(f.writeBackup(f.newOperator(leader.Self.Region).Backup("s")))
}

func TestBackupAtANewLeaderHasEveryAcknowledgedWrite(t *testing.T) {
	file := backUpAtNewLeader(t, func(f *fixture) { f.MustRun(f.Node("tokyo"), "HSET", "{s}hash", "field", "acknowledged") })
	if !strings.Contains(file, "acknowledged") {
		t.Fatalf("backup = %q, expected the acknowledged value in it", file)
	}
}

func TestBackupAtANewLeaderHasTheAcknowledgedRegions(t *testing.T) {
	file := backUpAtNewLeader(t, func(f *fixture) {
		id := f.findShard("tokyo", "s")
		f.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
			settings := config.Settings.CloneVT()
			settings.AllowedRegions = []string{"mumbai", "oregon", "singapore", "tokyo"}
			return leader.Host.UpdateSettings(id, settings)
		})
	})
	if !strings.Contains(file, "mumbai") {
		t.Fatalf("backup = %q, expected the allowed region mumbai in it", file)
	}
}

func TestBackupFromAVoterThatBecameACopyKeepsTheSettings(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	allowed := []string{"mumbai", "oregon", "singapore", "tokyo"}
	f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: allowed}))
	id := f.CreateShard(f.Node("tokyo"), "s")
	source, isMoved := f.Node("oregon"), false
	var pull *virtualtime.Packet
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if pull == nil && packet.Class == peer.ClassBulk && packet.From == f.Node("virginia").ID() && packet.To == source.ID() {
			pull = packet
		}
		return packet != pull
	})
	download, err := f.newInterruptedOperator("virginia", func() bool {
		if pull != nil && !isMoved {
			isMoved = true
			f.ReplaceVoter(id, source, f.Node("mumbai"))
			f.RunFor(time.Second)
			f.Deliver(pull)
		}
		return false
	}).Backup("s")
	f.requireSuccess(err)
	defer download.Close()
	header := download.Header()
	copied, err := staging.LoadExactState(source.Engine, id)
	f.requireSuccess(err)
	if len(copied.Config.Members) > 0 || header.Origin.TimestampMs != copied.TimestampMs {
		t.Fatal("the source was a replica, so this schedule proves nothing")
	}
	if !slices.Equal(header.AllowedRegions, allowed) || header.HomeRegion != "tokyo" {
		t.Fatalf("the backup has the allowed regions %q and the home %q, expected %q and tokyo", header.AllowedRegions, header.HomeRegion, allowed)
	}
}
