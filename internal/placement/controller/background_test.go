package controller_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

// measureWrite returns the latency of one write from region.
func (f *fixture) measureWrite(region string) (latency time.Duration) {
	f.t.Helper()
	node, start := f.findOwner(region), f.Now()
	f.mustAwait(func(done func(error)) {
		node.Executor.Submit(f.NewRequest(node, "INCR", "{acme}counter"), func(response kv.Response) {
			latency = f.Now() - start
			done(response.Err)
		})
	})
	return latency
}

func TestBackgroundRequestsChangeNoPlacement(t *testing.T) {
	for _, isBackground := range []bool{false, true} {
		t.Run(fmt.Sprint(isBackground), func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 31})
			indexer := f.findOwner("frankfurt")
			for interval, words := range map[time.Duration][]string{20 * time.Millisecond: {"GET", "{acme}seed"}, 1001 * time.Millisecond: {"INCR", "{acme}cursor"}} {
				f.repeat(interval, func() bool {
					request := f.NewRequest(indexer, words...)
					request.IsBackground = isBackground
					indexer.Executor.Submit(request, func(kv.Response) {})
					return true
				})
			}
			f.RunFor(20 * time.Second)
			latency, description := f.measureWrite("tokyo"), f.describe()
			if isUnchanged := latency < 80*time.Millisecond; isUnchanged != isBackground {
				t.Errorf("a write in tokyo takes %v with IsBackground %t", latency, isBackground)
			}
			if isUnchanged := len(description.Forecast) == 1 && description.LearnerChangeCount == 0; isUnchanged != isBackground {
				t.Errorf("the shard is %+v with IsBackground %t", description, isBackground)
			}
		})
	}
}
