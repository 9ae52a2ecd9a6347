package client

import (
	"context"
	"testing"
	"time"
)

func TestTimeoutExcludesNoOtherNodeOfARegionThatAnswers(t *testing.T) {
	set := newNodeSet(&Options{Regions: [][]string{{"silent:1", "working:1"}}, AttemptTimeout: time.Minute})
	// A closed set opens no connection.
	if err := set.close(); err != nil {
		t.Fatal(err)
	}
	silent, working := set.regions[0].nodes[0], set.regions[0].nodes[1]
	working.recordSuccess()
	set.newRoute(0).recordFailure(silent, connectionFailed, context.DeadlineExceeded)
	if !silent.isUnreachable.Load() || working.isUnreachable.Load() {
		t.Errorf("isUnreachable is %v for the silent node and %v for the working one", silent.isUnreachable.Load(), working.isUnreachable.Load())
	}
}
