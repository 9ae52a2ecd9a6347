package multiraft_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

var unknownField = protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)

// editEntries changes the log entries on their way to node.
func editEntries(c *virtualcluster.Cluster, node *virtualcluster.Node, edit func(*raftlog.Entry)) {
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		var batch replica.Batch
		if packet.To == node.ID() && packet.Kind == peer.KindBaseMultiraft && virtualcluster.DecodeBatch(packet.Payload, &batch) == nil {
			for _, message := range batch.Messages {
				for _, entry := range message.Entries {
					edit(entry)
				}
			}
			packet.Payload = peer.Marshal(&batch)
		}
		return true
	})
}

func newCommandEditor(edit func(*replica.Command)) func(*raftlog.Entry) {
	return func(entry *raftlog.Entry) {
		if command := new(replica.Command); !entry.IsMemberChange && len(entry.Data) > 0 && command.UnmarshalVT(entry.Data) == nil {
			edit(command)
			entry.Data = peer.Marshal(command)
		}
	}
}

func TestReplicaStopsAtUnknownWrite(t *testing.T) {
	for name, edit := range map[string]func(*replica.Command){
		"version":       func(command *replica.Command) { command.Version++ },
		"opcode":        func(command *replica.Command) { command.Write.Payload[1] = 0xff },
		"payload kind":  func(command *replica.Command) { command.Write.Payload[0] |= 0x0f },
		"command field": func(command *replica.Command) { command.ProtoReflect().SetUnknown(unknownField) },
		"write field":   func(command *replica.Command) { command.Write.ProtoReflect().SetUnknown(unknownField) },
	} {
		t.Run(name, func(t *testing.T) {
			c := virtualcluster.Start(t, virtualcluster.Options{})
			leader, follower := c.Node("tokyo"), c.Node("singapore")
			c.SetReaders(c.CreateShard(leader, "s"), follower)
			c.RunFor(time.Second)
			editEntries(c, follower, newCommandEditor(edit))
			c.MustRun(leader, "SET", "{s}seed", "new")
			if reply, isServed := c.TryRead(follower, "GET", "{s}seed"); isServed {
				t.Errorf("the follower returned %q while the unknown entry was pending", reply)
			}
			for range 2 {
				c.WaitUntil("the follower reports its stopped replica", time.Minute, func() bool { return follower.Stats(false).StoppedReplicaCount == 1 })
				c.SetFilter(nil)
				c.MustRun(follower, "SET", "{s}other", "value")
				if reply := c.MustRun(follower, "GET", "{s}seed"); reply != encodeBulk("new") {
					t.Errorf("GET at the stopped follower returned %q", reply)
				}
				c.Restart(follower)
			}
		})
	}
}

func TestReplicaStopsAtUnknownSettings(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	id, follower := c.CreateShard(c.Node("tokyo"), "s"), c.Node("oregon")
	c.RunFor(time.Second)
	editEntries(c, follower, newCommandEditor(func(command *replica.Command) { command.Version++ }))
	c.SetReaders(id, c.Node("singapore"))
	c.WaitUntil("the follower stops", time.Second, func() bool { return follower.Stats(false).StoppedReplicaCount == 1 })
}

func TestReplicaStopsAtUnknownMembershipChange(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	id, follower := c.CreateShard(c.Node("tokyo"), "s"), c.Node("oregon")
	editEntries(c, follower, func(entry *raftlog.Entry) {
		change, members := &raftpb.ConfChangeV2{}, &shard.Config{}
		if entry.IsMemberChange && proto.Unmarshal(entry.Data, change) == nil && members.UnmarshalVT(change.Context) == nil {
			members.EntryVersion++
			change.Context = peer.Marshal(members)
			entry.Data, _ = proto.Marshal(change)
		}
	})
	c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, c.Node("frankfurt").Self)
	})
	c.WaitUntil("the follower stops", time.Second, func() bool { return follower.Stats(false).StoppedReplicaCount == 1 })
}

func TestSystemReplicaStopsAtUnknownRequestField(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon"}})
	follower := c.Node("oregon")
	editEntries(c, follower, newCommandEditor(func(command *replica.Command) {
		// A request of the catalog starts with the tag of its key.
		if write := command.Write; write != nil && write.Payload[0] == byte(protowire.EncodeTag(1, protowire.BytesType)) {
			write.Payload = append(write.Payload, unknownField...)
		}
	}))
	for _, name := range []string{"a", "b", "c", "d"} {
		c.CreateShard(c.Node("tokyo"), name)
	}
	c.WaitUntil("the follower stops", time.Second, func() bool { return follower.Stats(false).StoppedReplicaCount > 0 })
}
