package lifecycle_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// replaceShardWithoutNotice drops "s" and creates it again, while no notice can be appended.
func (f *fixture) replaceShardWithoutNotice() {
	f.SetFilter(func(packet *virtualtime.Packet) bool { return !bytes.Contains(packet.Payload, []byte("~notice/")) })
	deadline := f.Now() + 2*time.Second
	_, err := f.newInterruptedOperator("tokyo", func() bool { return f.Now() >= deadline }).Drop(adminapi.Drop{Name: "s"})
	f.requireError(err, errInterrupted, "")
	f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}seed", lastValue)
}

// moveToDataRegions keeps rollBackCatalog from affecting the system shard with id.
func (f *fixture) moveToDataRegions(id shard.ID) {
	if f.FindLeader(id) != f.Node("tokyo") {
		f.TransferLeader(id, f.Node("tokyo"))
	}
	f.ReplaceVoter(id, f.Node("oregon"), f.Node("frankfurt"))
	f.ReplaceVoter(id, f.Node("singapore"), f.Node("mumbai"))
	f.TransferLeader(id, f.Node("mumbai"))
	f.ReplaceVoter(id, f.Node("tokyo"), f.Node("virginia"))
}

func TestAcceptedLossRevivesNoShardWhoseDropLacksItsNotice(t *testing.T) {
	for name, test := range map[string]struct{ isReplicaErased, isRecordLost bool }{
		"stored voter":                 {},
		"recreated voter":              {isReplicaErased: true},
		"stored voter, lost record":    {isRecordLost: true},
		"recreated voter, lost record": {isReplicaErased: true, isRecordLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			tokyo := f.Node("tokyo")
			f.moveToDataRegions(tokyo.Membership.SystemShards()[0].ShardID())
			if !test.isRecordLost {
				f.moveToDataRegions(tokyo.Catalog.FindRecordShardID("s"))
			}
			id := f.CreateShard(tokyo, "s")
			f.rollBackCatalog(f.replaceShardWithoutNotice)
			f.SetFilter(nil)
			if test.isReplicaErased {
				f.eraseStoredReplica(f.Node("singapore"), id)
			}
			f.acceptLoss("tokyo-1")
			if f.RunUntil(10*time.Second, func() bool { return f.FindLeader(id) != nil }) {
				t.Error("the dropped shard has a leader")
			}
			f.RunFor(20 * time.Second)
			f.expectFirstReply("oregon", formatBulk(lastValue), "GET", "{s}seed")
		})
	}
}

func TestFirstWriteSucceedsWhileGivenUpVoterIsAbsent(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Regions: catalogRegions})
	f.CutPower(f.Nodes...)
	f.Restart(f.Node("singapore"), f.Node("oregon"))
	f.acceptLoss("tokyo-1")
	f.RunFor(20 * time.Second)
	for _, region := range catalogRegions[1:] {
		if _, err := f.Run(f.Node(region), "SET", "{"+region+"}key", "value"); err != nil {
			t.Errorf("the first write in %s failed: %v", region, err)
		}
	}
}

func TestRestoredRecordRetiresTheShardThatItReplaces(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.moveToDataRegions(f.Nodes[0].Membership.SystemShards()[0].ShardID())
	id := f.CreateShard(f.Node("tokyo"), "s")
	f.rollBackCatalog(f.replaceShardWithoutNotice)
	// No message tells the voters of the dropped shard about the later one.
	laterID := binary.LittleEndian.AppendUint64(nil, uint64(f.findShard("frankfurt", "s")))
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != f.Node("singapore").ID() && packet.To != f.Node("oregon").ID() || !bytes.Contains(packet.Payload, laterID)
	})
	f.acceptLoss("tokyo-1")
	f.RunFor(20 * time.Second)
	f.SetFilter(nil)
	f.RunFor(10 * time.Second)
	if f.FindLeader(id) != nil {
		t.Error("the dropped shard has a leader")
	}
	f.expectFirstReply("oregon", formatBulk(lastValue), "GET", "{s}seed")
}
