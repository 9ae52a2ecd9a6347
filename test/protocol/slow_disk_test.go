package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

// delaySyncs makes each sync of nodes take latency longer, until the test ends.
func (f *fixture) delaySyncs(latency time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.SetQueueLatency(eventloop.QueueLog, latency)
		f.t.Cleanup(func() { n.SetQueueLatency(eventloop.QueueLog, 0) })
	}
}

func TestLeaderWithASlowDiskIsReplaced(t *testing.T) {
	for latency := 200 * time.Millisecond; latency < time.Second; latency += 100 * time.Millisecond {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{EnablePlanner: true})
			f.pinShard(f.a)
			f.delaySyncs(latency, f.a)
			f.runWriter(f.b, 2*recoveryTimeout, recoveryTimeout)
			f.runWriter(f.b, 4*recoveryTimeout, 500*time.Millisecond)
			f.delaySyncs(0, f.a)
			f.WaitUntil("the pinned node leads again", time.Minute, func() bool { return f.FindLeader(f.id) == f.a })
		})
	}
}

func TestLeaderWithASlowDiskStaysWithoutAFasterQuorum(t *testing.T) {
	const latency = 250 * time.Millisecond
	for name, startFault := range map[string]func(*fixture){
		"slow followers": func(f *fixture) { f.delaySyncs(latency, f.b, f.c) },
		"crash":          func(f *fixture) { f.Kill(f.c) },
		"cut link":       func(f *fixture) { f.partition(f.b, f.c) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			term := f.readStatus(f.a).Term
			startFault(f)
			f.delaySyncs(latency, f.a)
			for range 20 {
				f.await(f.propose(f.a))
			}
			f.require(f.readStatus(f.a).Term == term, "needless work: an election has taken place")
		})
	}
}

func TestVotersWithSlowDisksElectALeader(t *testing.T) {
	for _, latency := range []time.Duration{150 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{RoundTrip: 60 * time.Millisecond})
			f.delaySyncs(latency, f.b, f.c)
			f.runWriter(f.b, recoveryTimeout, recoveryTimeout)
			f.Kill(f.a)
			f.expectRecovery(f.b)
		})
	}
}

func TestStoppingLeaderHandsOffToTheFastestDisk(t *testing.T) {
	for _, slowIndexes := range [][]int{{0}, {1}, {0, 1}} {
		t.Run(fmt.Sprint(slowIndexes), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
			followers := []*node{f.b, f.c}
			for _, index := range slowIndexes {
				f.delaySyncs(150*time.Millisecond, followers[index])
			}
			f.runWriter(f.a, recoveryTimeout, recoveryTimeout)
			f.a.Placement.Drain(func() {})
			f.WaitUntil("a follower leads", recoveryTimeout, func() bool { return f.FindLeader(f.id) == f.b || f.FindLeader(f.id) == f.c })
			f.require(len(slowIndexes) == len(followers) || f.FindLeader(f.id) != followers[slowIndexes[0]], "the follower with the slow disk leads")
		})
	}
}

// drainBesideSlowFollowers returns an error unless a stopping leader with a write every 50 ms hands off within timeout.
// Each sync of both followers takes latency.
func drainBesideSlowFollowers(t *testing.T, latency, timeout time.Duration) error {
	c := virtualcluster.Start(t, virtualcluster.Options{
		Seed: *seedOffset, Regions: []string{"tokyo", "singapore", "mumbai"}, EnablePlanner: true, Settings: `{"policy": "static"}`,
	})
	leader := c.Node("tokyo")
	id := c.CreateShard(leader, "a")
	for _, follower := range c.Nodes[1:] {
		follower.SetQueueLatency(eventloop.QueueLog, latency)
	}
	var submitWrite func()
	submitWrite = func() {
		leader.Executor.Submit(c.NewRequest(leader, "INCR", "{a}count"), func(kv.Response) {})
		c.After(50*time.Millisecond, submitWrite)
	}
	submitWrite()
	c.RunFor(5*time.Second + c.RandomDuration(time.Second))
	leader.Placement.Drain(func() {})
	if !c.RunUntil(timeout, func() bool { return c.FindLeader(id) != nil && c.FindLeader(id) != leader }) {
		return fmt.Errorf("no handoff within %v, with syncs of %v", timeout, latency)
	}
	return nil
}

func TestStoppingLeaderHandsOffToSlowDisks(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond} {
		if err := drainBesideSlowFollowers(t, latency, recoveryTimeout); err != nil {
			t.Error(err)
		}
	}
}

func TestStoppingLeaderHandsOffToStalledDisks(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{time.Second, 1300 * time.Millisecond} {
		if err := drainBesideSlowFollowers(t, latency, controller.DrainTimeout); err != nil {
			t.Error(err)
		}
	}
}

func TestStoppingLeaderHandsOffBeyondNodeLease(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "journal/bugs/operations/planned_stop_skips_handoff_to_slow_disks.md", `^no handoff`, func() error {
		return drainBesideSlowFollowers(t, 3*time.Second, controller.DrainTimeout)
	})
}

// measureSlowSyncFailover returns when writes succeed from 1 to 21 s after the leader's crash. Each follower has syncs of
// latency, and a client with one write at a time.
func measureSlowSyncFailover(t *testing.T, seed uint64, latency time.Duration) (successTimes []time.Duration) {
	const commandDeadline, retryDelay = 1800 * time.Millisecond, 200 * time.Millisecond
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seedOffset + seed, RoundTrip: 60 * time.Millisecond})
	leader := c.Node("tokyo")
	status, _ := leader.Host.Status(c.CreateShard(leader, "a"))
	killTime := c.Now() + 8*time.Second + c.RandomDuration(time.Second)
	for _, member := range status.Config.Members[1:] {
		n := c.Node(member.Region)
		n.SetQueueLatency(eventloop.QueueLog, latency)
		var submitWrite func()
		submitWrite = func() {
			request := c.NewRequest(n, "INCR", "{a}count")
			request.Deadline = n.Now().Add(commandDeadline)
			n.Executor.Submit(request, func(response kv.Response) {
				if response.Err == nil && c.Now() > killTime+time.Second {
					successTimes = append(successTimes, c.Now()-killTime)
				}
				c.After(retryDelay, submitWrite)
			})
		}
		submitWrite()
	}
	c.RunFor(killTime - c.Now())
	c.Kill(leader)
	c.RunFor(21 * time.Second)
	if len(successTimes) == 0 {
		t.Fatalf("outage: no write succeeded after the leader's crash, with syncs of %v", latency)
	}
	return successTimes
}

func TestFailoverWithSlowSyncsRestoresWrites(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{260 * time.Millisecond, 350 * time.Millisecond} {
		times := measureSlowSyncFailover(t, 0, latency)
		if times[0] > recoveryTimeout || len(times) < 15 {
			t.Errorf("with syncs of %v, writes succeeded at %v, expected at least 15, and the first within %v", latency, times, recoveryTimeout)
		}
	}
}

func TestFailoverWithSlowSyncsIsTimely(t *testing.T) {
	t.Parallel()
	if err := checkSlowSyncFailovers(t, 10, 350*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestFailoverWithSlowerSyncsIsTimely(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "journal/bugs/replication/r18_slow_syncs_stop_writes.md", `first write succeeded after [5-9]\.`, func() error {
		// At least one seed in six shows the bug.
		return checkSlowSyncFailovers(t, 60, 400*time.Millisecond)
	})
}

// checkSlowSyncFailovers returns an error for the first of seedCount seeds whose failover exceeds recoveryTimeout.
func checkSlowSyncFailovers(t *testing.T, seedCount uint64, latency time.Duration) error {
	for seed := range seedCount {
		if delay := measureSlowSyncFailover(t, seed, latency)[0]; delay > recoveryTimeout {
			return fmt.Errorf("seed %d: the first write succeeded after %v, expected at most %v", seed, delay, recoveryTimeout)
		}
	}
	return nil
}

// The winner has both other votes while its own term is not durable. After a power cut, it could win that term with another log.
func TestWinnerIsSilentUntilItsTermIsDurable(t *testing.T) {
	const syncStall = 550 * time.Millisecond
	f := startFixture(t, shortLinks)
	f.dropCampaigns(f.a, f.c)
	preVotes := f.drop(f.b, nil, hasKind(replica.Kind_KIND_PRE_VOTE))
	f.restartAndJoin(f.a)
	f.RunFor(2 * liveness.NodeLeaseDuration)
	votes := f.record(nil, f.b, hasKind(replica.Kind_KIND_VOTE_RESPONSE))
	leaderMessages := f.record(f.b, nil, func(message *replica.Message) bool { return message.Kind.IsFromLeader() })
	responses := f.record(nil, f.b, hasKind(replica.Kind_KIND_PRE_VOTE_RESPONSE))
	f.removeFilters(preVotes)
	f.waitForCapture(responses)
	f.b.StallQueue(eventloop.QueueLog, syncStall)
	isExposed := f.RunUntil(syncStall-time.Millisecond, func() bool { return len(leaderMessages.captured) > 0 || f.readStatus(f.b).IsLeader })
	f.require(len(votes.captured) == 2, "needless work: %d votes arrived during the candidate's sync, expected 2", len(votes.captured))
	f.require(!isExposed, "the winner has acted as the leader before its term was durable")
	f.restartKeeping(f.b, 0)
	f.removeFilters(f.filters...)
	f.expectRecovery(f.c)
}

// Between two stalls, the leader's disk finishes several batches at its usual speed.
func TestLeaderWithARepeatedlyStalledDiskIsReplaced(t *testing.T) {
	const runDuration = 30 * time.Millisecond
	for _, stallDuration := range []time.Duration{time.Second, 1480 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(fmt.Sprint(stallDuration), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{EnablePlanner: true})
			f.pinShard(f.a)
			isStalling := true
			t.Cleanup(func() { isStalling = false })
			var stallLog func()
			stallLog = func() {
				if isStalling {
					f.a.StallQueue(eventloop.QueueLog, stallDuration)
					f.After(stallDuration+runDuration, stallLog)
				}
			}
			stallLog()
			f.runWriter(f.b, 2*recoveryTimeout, recoveryTimeout)
			f.runWriter(f.b, 4*recoveryTimeout, 500*time.Millisecond)
			isStalling = false
			f.WaitUntil("the pinned node leads again", time.Minute, func() bool { return f.FindLeader(f.id) == f.a })
		})
	}
}

// Some runs between the stalls are long enough to end the report of a slow disk.
func TestNodeWithAnIntermittentlyStalledDiskGetsNoLeadershipBack(t *testing.T) {
	for _, stallDuration := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(fmt.Sprint(stallDuration), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{EnablePlanner: true})
			f.pinShard(f.a)
			term := f.readStatus(f.b).Term
			for index := range 30 {
				runDuration := 100 * time.Millisecond
				if index%6 == 5 {
					runDuration = 1300 * time.Millisecond
				}
				f.a.StallQueue(eventloop.QueueLog, stallDuration)
				f.runWriter(f.b, stallDuration+runDuration, recoveryTimeout)
			}
			changeCount := f.readStatus(f.b).Term - term
			f.require(changeCount == 1, "needless work: the leader has changed %d times, expected once", changeCount)
			f.WaitUntil("the pinned node leads again", time.Minute, func() bool { return f.FindLeader(f.id) == f.a })
		})
	}
}
