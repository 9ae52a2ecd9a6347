package services_test

import (
	"testing"
	"time"

	"sunkv/internal/storage/memstore"
)

// A learner's machine loses power together with a voter's, whose disk is replaced.
func TestWaitIsReportedOnlyWhileAReplicaWaits(t *testing.T) {
	f := newLossFixture(t, nil)
	f.RunFor(time.Second)
	f.CutPower(f.learner, f.follower)
	formerID := f.follower.ID()
	f.follower.Engine = memstore.New()
	f.Boot(f.follower)
	f.Boot(f.learner)
	for range 2 {
		f.RunFor(time.Minute)
		if wait := f.learner.Detector.FindWait(nil); len(wait.SilentNodes) != 1 || wait.SilentNodes[0] != formerID {
			t.Fatalf("the learner reports the wait %+v while it holds a replica, expected one for %d", wait, formerID)
		}
	}
	for _, node := range f.Nodes {
		for _, name := range []string{"s", "other"} {
			if id, isFound := node.Host.FindShard(name); isFound {
				node.Host.Purge(id)
			}
		}
	}
	f.RunFor(time.Minute)
	if description := f.learner.Detector.DescribeWait(nil); description != "" {
		t.Errorf("the node without a replica reports that it %s, expected no wait", description)
	}
}

func TestHeldLearnerIsDeletedAfterItsRemoval(t *testing.T) {
	f := newLossFixture(t, nil)
	f.RunFor(time.Second)
	f.CutPower(f.learner, f.follower)
	f.follower.Engine = memstore.New()
	f.Boot(f.follower)
	f.Boot(f.learner)
	f.RunFor(time.Minute)
	if _, exists := f.learner.Host.Inspect(f.id); !exists {
		t.Fatal("the held learner was deleted while it is a member")
	}
	f.removeReader()
	f.WaitUntil("the removed learner is deleted", time.Minute, func() bool {
		_, exists := f.learner.Host.Inspect(f.id)
		return !exists
	})
}
