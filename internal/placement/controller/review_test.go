package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

func TestNodeThatKeepsPausingCausesFewReviews(t *testing.T) {
	const shardCount, pauseCount = 6000, 6
	f := startFixture(t, virtualcluster.Options{Settings: `{"policy": "static"}`})
	tokyo, pausing := f.Node("tokyo"), f.Node("virginia")
	for index := range shardCount {
		tokyo.Executor.Submit(f.NewRequest(tokyo, "SET", fmt.Sprintf("{s%d}key", index), ""), func(kv.Response) {})
		f.RunFor(200 * time.Microsecond)
	}
	f.RunFor(5 * time.Second)
	firstCount := tokyo.Placement.ReviewCount()
	for range pauseCount {
		pausing.Pause()
		f.RunFor(time.Second)
		pausing.Resume()
		f.RunFor(500 * time.Millisecond)
	}
	if count := tokyo.Placement.ReviewCount() - firstCount; count < 2 || count > 4 {
		t.Errorf("%d changes of health in 9 s caused %d reviews of %d shards, expected one every 3 s", 2*pauseCount, count, shardCount)
	}
}

func TestOnlyARelatedNodeCausesAReview(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{NodesPerRegion: 4})
	leader, voter := f.findOwner("tokyo"), f.findOwner("singapore")
	f.RunFor(40 * time.Second)
	unrelated := f.Nodes[slices.IndexFunc(f.Nodes, func(node *virtualcluster.Node) bool {
		return node.Self.Region == "mumbai" && !slices.Contains(leader.Liveness.Peers(), node.ID())
	})]
	for expectedCount, failed := range []*virtualcluster.Node{unrelated, voter} {
		firstCount := leader.Placement.ReviewCount()
		failed.Crash()
		f.RunFor(3 * time.Second)
		if count := leader.Placement.ReviewCount() - firstCount; count != expectedCount {
			t.Errorf("the failure of %s caused %d reviews, expected %d", failed.Self.Name, count, expectedCount)
		}
	}
}

func TestSuspicionBetweenTwoPollsCausesAReview(t *testing.T) {
	const pollInterval, margin = 250 * time.Millisecond, time.Millisecond
	f := startFixture(t, virtualcluster.Options{Settings: `{"policy": "static"}`})
	leader, reader := f.findOwner("tokyo"), f.findOwner("frankfurt")
	f.RunFor(10 * time.Second)
	f.RunFor(eventloop.AlignDelay(leader, pollInterval) + margin)
	endSuspicion := leader.Placement.SuspectNode(reader.ID())
	leader.Placement.SetPin("acme", &controller.Pin{LeaderRegion: "tokyo", ReaderRegions: []string{"frankfurt"}}, func(err error) {
		if err != nil {
			t.Errorf("set the pin: %v", err)
		}
	})
	f.RunFor(pollInterval - 2*margin)
	endSuspicion()
	f.WaitUntil("frankfurt serves reads", 10*time.Second, func() bool { return f.hasLocalRead("frankfurt") })
}
