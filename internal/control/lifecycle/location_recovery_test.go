package lifecycle_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestRecoveryAfterDestroyedLocationKeepsAllWrites(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{FindRoundTrip: func(from, to string) time.Duration {
		if min(from, to) == "oregon" && max(from, to) == "virginia" {
			return 2 * time.Millisecond
		}
		return virtualcluster.FindDefaultRoundTrip(from, to)
	}})
	f.RunFor(10 * time.Second)
	f.requireSuccess(f.newOperator("oregon").Create(adminapi.Residency{Name: "s", Regions: []string{"frankfurt", "oregon", "virginia"}}))
	f.runUntilServed("oregon", "SET", "{s}count", "0")
	writer, acknowledgedCount := f.Node("oregon"), 0
	for index := range 100 {
		if index == 90 {
			f.Isolate(f.Node("frankfurt").ID()) // The messages of the last 100 ms are lost with the location.
		}
		writer.Executor.Submit(f.NewRequest(writer, "INCR", "{s}count"), func(response kv.Response) {
			if response.Err == nil {
				acknowledgedCount++
			}
		})
		f.RunFor(10 * time.Millisecond)
	}
	f.crashRegions("oregon", "virginia")
	f.RunFor(time.Second)
	f.UnblockAll()
	f.RunFor(10 * time.Second)
	f.requireSuccess(f.recoverInRegions("s", []string{"frankfurt", "singapore", "tokyo"}))
	count, _ := strconv.Atoi(strings.Fields(f.MustRun(f.Node("frankfurt"), "GET", "{s}count"))[1])
	if count < acknowledgedCount || acknowledgedCount == 0 {
		t.Errorf("the recovered count is %d, expected at least the %d acknowledged increments", count, acknowledgedCount)
	}
}
