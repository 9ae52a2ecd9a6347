package lifecycle_test

import (
	"iter"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/testing/virtualcluster"
)

// coroutineRunner suspends its Operator while that waits.
type coroutineRunner struct {
	*virtualcluster.Node
	yield func(struct{}) bool
}

func (r coroutineRunner) Wait(ready <-chan struct{}) error {
	for r.yield(struct{}{}) {
		select {
		case <-ready:
			return nil
		default:
		}
	}
	return errInterrupted
}

// runConcurrentOperations runs operation in each of regions, and starts each run startInterval after the previous one.
func (f *fixture) runConcurrentOperations(regions []string, startInterval time.Duration, operation func(*lifecycle.Operator)) {
	var resumeFunctions []func() (struct{}, bool)
	for _, region := range regions {
		resume, stop := iter.Pull(func(yield func(struct{}) bool) {
			operation(f.Node(region).Lifecycle.NewOperator(coroutineRunner{Node: f.Node(region), yield: yield}))
		})
		f.t.Cleanup(stop)
		resumeFunctions = append(resumeFunctions, resume)
	}
	for startedAt, isRunning := f.Now(), true; isRunning; f.RunFor(time.Millisecond) {
		isRunning = false
		for index, resume := range resumeFunctions {
			isPending := f.Now() < startedAt+time.Duration(index)*startInterval
			if !isPending {
				_, isPending = resume()
			}
			isRunning = isRunning || isPending
		}
	}
}

func recoverCluster(operator *lifecycle.Operator) error {
	_, err := confirmRecovery(operator, adminapi.RecoverCatalog{IsForced: true})
	if err == nil {
		_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
	}
	return err
}

func TestConcurrentRecoveriesLeaveNoFencedReplica(t *testing.T) {
	regions := []string{"mumbai", "oregon", "frankfurt"}
	for startInterval := time.Duration(0); startInterval < time.Second/2; startInterval += 50 * time.Millisecond {
		t.Run(startInterval.String(), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, virtualcluster.Options{})
			f.CreateShard(f.Node("tokyo"), "s")
			f.RunFor(time.Second)
			f.crashRegions("tokyo", "singapore")
			f.runConcurrentOperations(regions, startInterval, func(operator *lifecycle.Operator) { t.Log(recoverCluster(operator)) })
			f.requireSuccess(recoverCluster(f.newOperator("oregon")))
			f.expectReply("oregon", formatBulk("seed"), "GET", "{s}seed")
			f.Restart(f.Node("tokyo"), f.Node("singapore"))
			f.RunFor(30 * time.Second)
			for _, node := range f.Nodes {
				for _, id := range node.Host.ListFencedIDs() {
					replica, _ := node.Host.Inspect(id)
					t.Errorf("%s has a fenced replica of %q in %v", node.Self.Name, replica.Config.Name, replica.Config.Phase())
				}
			}
		})
	}
}
