package protocol

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func (f *fixture) pinShard(leader *node, readers ...*node) {
	f.t.Helper()
	pin := &controller.Pin{LeaderRegion: leader.Self.Region}
	for _, reader := range readers {
		pin.ReaderRegions = append(pin.ReaderRegions, reader.Self.Region)
	}
	f.a.Placement.SetPin(formatShardName(0), pin, f.mustStart)
	f.RunFor(3 * time.Second)
}

func TestPinHandsNoShardToAFlappingNode(t *testing.T) {
	const faultDuration = 12 * recoveryTimeout
	for name, startFault := range map[string]func(*fixture){
		"pauses": func(f *fixture) {
			for offset := time.Duration(0); offset < faultDuration; offset += 3 * time.Second {
				f.After(offset, f.a.Pause)
				f.After(offset+2*time.Second, f.a.Resume)
			}
		},
		"delays": func(f *fixture) {
			startedAt := f.Now()
			f.raiseDelay(900*time.Millisecond, func(from, _ topology.NodeID) bool {
				elapsed := f.Now() - startedAt
				return from == f.a.ID() && elapsed < faultDuration && elapsed%(6*time.Second) < 4*time.Second
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{EnablePlanner: true})
			f.pinShard(f.a)
			startFault(f)
			f.runWriter(f.b, faultDuration/4, recoveryTimeout)
			f.runWriter(f.b, faultDuration*3/4, 500*time.Millisecond)
			f.waitForLeader(f.a)
		})
	}
}

// After each such pause, the followers have closed their contact with the leader.
func TestLeaderWithLongPausesIsReplacedWhileAnotherNodeIsDown(t *testing.T) {
	for offset := time.Duration(0); offset < liveness.HeartbeatInterval; offset += 50 * time.Millisecond {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{})
			f.SetReaders(f.id, f.a, f.b, f.c)
			f.Kill(f.e)
			f.RunFor(recoveryTimeout + offset)
			f.startPauseCycle(1200*time.Millisecond, 100*time.Millisecond, f.a)
			f.runWriter(f.b, 4*recoveryTimeout, recoveryTimeout)
		})
	}
}

func TestLeaderThatIsMostlyPausedIsReplaced(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.startPauseCycle(1100*time.Millisecond, 550*time.Millisecond, f.a)
	f.runWriter(f.b, 2*recoveryTimeout, recoveryTimeout)
	f.runWriter(f.b, 2*recoveryTimeout, 500*time.Millisecond)
}

func TestPausingLeaderServesWhileAVoterIsDown(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.Kill(f.c)
	f.RunFor(recoveryTimeout)
	f.startPauseCycle(1100*time.Millisecond, 550*time.Millisecond, f.a)
	f.runWriter(f.b, 6*recoveryTimeout, recoveryTimeout)
}

func TestPausingLeaderKeepsItsLeaseWithoutAThirdRegion(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
			leader, client, random := c.Node("tokyo"), c.Node("singapore"), rand.New(rand.NewPCG(seed, 0))
			c.CreateShard(leader, "paused")
			c.Kill(c.Node("mumbai"))
			c.RunFor(recoveryTimeout)
			for index := range 40 {
				leader.Pause()
				c.RunFor(time.Duration(700+random.IntN(800)) * time.Millisecond)
				leader.Resume()
				isAcknowledged, runDuration := false, time.Duration(550+random.IntN(550))*time.Millisecond
				client.Executor.Submit(c.NewRequest(client, "SET", "{paused}key", "value"), func(response kv.Response) { isAcknowledged = response.Err == nil })
				c.RunFor(runDuration)
				if !isAcknowledged {
					t.Errorf("no write was acknowledged in the %v after pause %d", runDuration, index)
				}
			}
		})
	}
}
