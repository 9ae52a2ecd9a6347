package server_test

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
)

// causeExecutor answers each read with cause after delay, or fails it with err.
type causeExecutor struct {
	*kvtest.Executor
	cause kv.ReadCause
	delay time.Duration
	err   error
}

func (e causeExecutor) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	if e.cause > kv.CauseCache {
		return nil, false
	}
	time.Sleep(e.delay)
	request.DirectCause = e.cause
	return e.Executor.TryRead(request, buffer)
}

func (e causeExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.Executor.Submit(request, func(response kv.Response) {
		response.Cause, response.Err = e.cause, e.err
		time.AfterFunc(e.delay, func() { done(response) })
	})
}

// readCounts holds the reads of up to 10 ms, and the others.
type readCounts struct{ fastCount, slowCount uint64 }

func gatherReadCounts(t *testing.T, registry *prometheus.Registry) map[string]readCounts {
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counts := make(map[string]readCounts)
	for _, family := range families {
		for _, metric := range family.Metric {
			for _, bucket := range metric.GetHistogram().GetBucket() {
				if totalCount := metric.Histogram.GetSampleCount(); family.GetName() == "sunkv_read_seconds" && bucket.GetUpperBound() == 0.01 && totalCount > 0 {
					counts[metric.Label[0].GetValue()] = readCounts{bucket.GetCumulativeCount(), totalCount - bucket.GetCumulativeCount()}
				}
			}
		}
	}
	return counts
}

func TestReadHistogramCountsEachRead(t *testing.T) {
	const slowDelay = 11 * time.Millisecond
	reads, nullReplies := []string{"GET {a}1", "GET {a}2", "GET {a}3"}, []string{"_nil", "_nil", "_nil"}
	for name, test := range map[string]struct {
		executor          causeExecutor
		commands, replies []string
		label             string
		expected          readCounts
	}{
		"local":         {causeExecutor{}, reads, nullReplies, "local", readCounts{3, 0}},
		"slow disk":     {causeExecutor{delay: slowDelay}, reads, nullReplies, "local", readCounts{0, 3}},
		"cache":         {causeExecutor{cause: kv.CauseCache}, reads, nullReplies, "cache", readCounts{3, 0}},
		"write wait":    {causeExecutor{cause: kv.CauseWriteWait, delay: slowDelay}, []string{"GET k", "SET k v"}, []string{"_nil", "+OK"}, "write_wait", readCounts{0, 1}},
		"forwarded":     {causeExecutor{cause: kv.CauseForwarded}, reads, nullReplies, "forwarded", readCounts{3, 0}},
		"remote":        {causeExecutor{cause: kv.CauseRemote, delay: slowDelay}, reads, nullReplies, "remote", readCounts{0, 3}},
		"fast failure":  {causeExecutor{cause: kv.CauseRemote, err: kv.ErrUnavailable}, reads[:2], []string{"-UNAVAILABLE...", "-UNAVAILABLE..."}, "remote", readCounts{0, 2}},
		"blocking read": {causeExecutor{}, []string{"XREAD BLOCK 1000 STREAMS s $"}, nullReplies[:1], "local", readCounts{1, 0}},
		"tails":         {causeExecutor{cause: kv.CauseForwarded}, []string{"XREAD BLOCK 1000 STREAMS {a}s {b}s $ $"}, nullReplies[:1], "forwarded", readCounts{2, 0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			registry := prometheus.NewPedanticRegistry()
			test.executor.Executor = kvtest.NewExecutor(command.Machine{})
			client := startVirtualServer(t, server.Config{Executor: test.executor, Registerer: registry}).dial("")
			client.Send(test.commands...)
			client.ExpectReplies(test.replies...)
			if actual, expected := gatherReadCounts(t, registry), map[string]readCounts{test.label: test.expected}; !maps.Equal(actual, expected) {
				t.Errorf("%s: the histogram has %+v, expected %+v", name, actual, expected)
			}
		})
	}
}
