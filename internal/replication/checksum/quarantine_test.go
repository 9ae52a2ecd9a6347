package checksum_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// expectOriginalValue checks the replies to a read and to a write at every node.
func (f *fixture) expectOriginalValue() {
	f.t.Helper()
	for _, node := range f.Nodes {
		for _, command := range [][]string{{"GET", "{a}key"}, {"SET", "{a}key", "unused", "NX", "GET"}} {
			if reply := f.MustRun(node, command...); !strings.Contains(reply, originalValue) {
				f.t.Fatalf("%v at %s returned %q, expected %q", command, node.Self.Name, reply, originalValue)
			}
		}
	}
}

func TestOutvotedReplicaServesNoRequestUntilItIsRepaired(t *testing.T) {
	for index, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			damaged := f.voters[index]
			f.SetReaders(f.id, f.voters...)
			f.applyWrongly(damaged, "modified")
			f.Restart(f.voters[2])
			f.RunFor(90 * time.Second)
			f.expectOriginalValue()
			f.Restart(f.Nodes...)
			f.RunFor(10 * time.Second)
			f.expectOriginalValue()
			f.runCheck("", adminapi.CheckRepaired)
			f.RunFor(3 * time.Second)
			if reply, isLocal := damaged.Host.TryRead(f.NewRequest(damaged, "GET", "{a}key"), nil); !isLocal || !strings.Contains(string(reply), originalValue) {
				t.Errorf("the repaired replica returned %q with isLocal %t, expected a local read of %q", reply, isLocal, originalValue)
			}
		})
	}
}

func TestShardWithoutATrustedMajorityRefusesRequests(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	f.applyWrongly(f.voters[0], "modified")
	f.applyWrongly(f.voters[1], "replaced")
	f.runCheck("", adminapi.CheckDifferent)
	for _, node := range slices.Repeat(f.Nodes, 10) {
		if reply, err := f.Run(node, "GET", "{a}key"); err == nil {
			t.Fatalf("GET at %s returned %q, expected an error", node.Self.Name, reply)
		}
	}
	f.runCheck(f.voters[2].Self.Name, adminapi.CheckRepaired)
	f.expectOriginalValue()
}

func TestNewLearnersCopyNoQuarantinedRecords(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint("voter ", index), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
			f.applyWrongly(f.voters[index], "modified")
			f.Restart(f.voters[2])
			f.RunFor(90 * time.Second)
			for range 30 {
				f.expectOriginalValue()
			}
			if _, isMember := f.outsider.Host.Status(f.id); !isMember {
				t.Errorf("%s has no replica, expected its reads to cause one", f.outsider.Self.Name)
			}
		})
	}
}

func TestConfirmedVoterServesAndIsCopiedAfterItsPeerIsLost(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static", "repair_after_seconds": 150, "region_repair_after_seconds": 150}`})
	f.applyWrongly(f.voters[2], "modified")
	f.Restart(f.voters[2])
	f.RunFor(90 * time.Second)
	f.CutPower(f.voters[1])
	f.RunFor(140 * time.Second)
	if reply := f.MustRun(f.voters[2], "GET", "{a}key"); !strings.Contains(reply, originalValue) {
		t.Fatalf("GET returned %q, expected %q", reply, originalValue)
	}
	f.WaitUntil("the lost voter is replaced", 2*time.Minute, func() bool {
		status, _ := f.voters[0].Host.Status(f.id)
		return status.Config.FindNode(f.voters[1].ID()) == nil
	})
	f.runCheck("", adminapi.CheckRepaired)
}

func TestBackgroundCheckFollowsTheKeptReplica(t *testing.T) {
	usage := diskspace.Usage{AvailableBytes: 100 << 30, SizeBytes: 100 << 30}
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) { return usage, nil }
	}})
	f.applyWrongly(f.voters[1], "modified")
	f.applyWrongly(f.voters[2], "modified")
	usage.AvailableBytes = 900 << 20 // No replica can be rebuilt.
	f.RunFor(3 * time.Second)
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckDifferent)
	usage.AvailableBytes = usage.SizeBytes
	f.RunFor(3 * time.Minute)
	f.expectOriginalValue()
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestReturningVoterDoesNotOutvoteTheKeptReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.keepFirstVoter()
	for range 18 {
		f.RunFor(10 * time.Second)
		f.expectOriginalValue()
	}
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestQuarantinedVotersDoNotOutvoteAKeptLearner(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.outsider.Self)
	})
	f.RunFor(5 * time.Second)
	f.applyWrongly(f.voters[0], "modified")
	f.applyWrongly(f.voters[1], "modified")
	f.Kill(f.voters[2])
	f.runCheck(f.outsider.Self.Name, adminapi.CheckDifferent)
	for index := range 24 {
		if index == 12 {
			f.Kill(f.outsider)
			f.Boot(f.voters[2])
		}
		f.RunFor(15 * time.Second)
		if reply, _ := f.Run(f.voters[0], "GET", "{a}key"); strings.Contains(reply, "modified") {
			t.Fatalf("read %d returned %q, expected the kept value or an error", index, reply)
		}
	}
	f.Boot(f.outsider)
	f.RunFor(10 * time.Second)
	f.runCheck("", adminapi.CheckRepaired)
	f.expectOriginalValue()
}

func TestCheckRepairsAcrossACutLink(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.replaceValue(f.voters[0], "modified", 0)
	f.SetBlocked(f.outsider.ID(), f.voters[0].ID(), true)
	f.SetBlocked(f.voters[0].ID(), f.outsider.ID(), true)
	f.RunFor(10 * time.Second)
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

// keepFirstVoter leaves the other two voters running, damaged and quarantined.
func (f *fixture) keepFirstVoter() {
	f.applyWrongly(f.voters[1], "modified")
	f.applyWrongly(f.voters[2], "modified")
	f.Kill(f.voters[2])
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckDifferent)
	f.Boot(f.voters[2])
	f.RunFor(10 * time.Second)
}

func TestNewLearnerDoesNotOverruleTheKeptReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.keepFirstVoter()
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.outsider.Self)
	})
	f.RunFor(5 * time.Second)
	f.applyWrongly(f.outsider, "modified")
	f.runCheck("", adminapi.CheckRepaired)
	f.expectOriginalValue()
}

func TestKeepReplacesALostKeptReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.keepFirstVoter()
	f.CutPower(f.voters[0])
	f.RunFor(10 * time.Second)
	f.runCheck(f.voters[1].Self.Name, adminapi.CheckIncomplete)
	if reply := f.MustRun(f.outsider, "GET", "{a}key"); !strings.Contains(reply, "modified") {
		t.Errorf("GET returned %q, expected the value of the newly kept replica", reply)
	}
}

func TestRunningCopyLeavesASourceThatIsQuarantined(t *testing.T) {
	for index := range shard.VoterCount {
		t.Run(fmt.Sprint("voter ", index), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			expected := f.listChecksums()[0]
			f.applyWrongly(f.voters[index], "modified")
			f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Class != peer.ClassBulk })
			f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
				return leader.Host.AddLearner(f.id, f.outsider.Self)
			})
			f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
				settings := config.Settings.CloneVT()
				settings.QuarantinedReplicas = []uint64{config.FindNode(f.voters[index].ID()).ReplicaId}
				return leader.Host.UpdateSettings(f.id, settings)
			})
			f.RunFor(time.Second)
			f.SetFilter(nil)
			f.RunFor(30 * time.Second)
			if actual, err := storage.ComputeRecordSum(f.outsider.Engine, uint64(f.id)); err != nil || actual != expected {
				t.Errorf("the new learner has the checksum %x (error %v), expected %x", actual, err, expected)
			}
		})
	}
}
