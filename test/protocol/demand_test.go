package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/demand"
	"sunkv/internal/testing/virtualcluster"
)

func TestForwardedMergedReadsCountIndividually(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})
	c.CreateShard(c.Node("frankfurt"), "s")
	remote := c.Node("tokyo")
	request := c.NewRequest(remote, "GET", "{s}k")
	request.MergedReadCount = 50
	remote.Executor.Submit(request, func(kv.Response) {})
	c.RunFor(2 * time.Second)
	if totals, expected := remote.Demand.RequestTotals(), (demand.RequestTotals{Reads: 50, ForwardedReads: 50}); totals != expected {
		t.Errorf("the totals are %+v, expected %+v", totals, expected)
	}
}
