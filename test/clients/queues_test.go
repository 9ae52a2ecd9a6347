package clients_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// queueHistory records what the consumers of one queue have received.
type queueHistory struct {
	// take returns one job, and countQueued the number that no consumer has taken.
	take        func(ctx context.Context, consumer *redis.Client) (string, error)
	countQueued func() (int64, error)

	mutex         sync.Mutex
	receiptCounts map[string]int
	// unknownCount counts the calls of take that failed, and may have removed a job.
	unknownCount int
}

func (h *queueHistory) consumeJob(ctx context.Context, consumer *redis.Client) {
	job, err := h.take(ctx, consumer)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.receiptCounts[job]++
	} else if !errors.Is(err, redis.Nil) && !strings.HasPrefix(err.Error(), "UNAVAILABLE") {
		h.unknownCount++
	}
}

func takeGroupEntry(ctx context.Context, consumer *redis.Client) (string, error) {
	streams, err := consumer.XReadGroup(ctx, &redis.XReadGroupArgs{
		Group: "workers", Consumer: consumer.Options().Addr, Streams: []string{"{jobs}stream", ">"}, Count: 1, Block: time.Second,
	}).Result()
	if err != nil {
		return "", err
	}
	return streams[0].Messages[0].ID, nil
}

func newQueueHistories(ctx context.Context, observer redis.Cmdable) map[string]*queueHistory {
	return map[string]*queueHistory{
		"BLPOP": {
			receiptCounts: map[string]int{}, countQueued: func() (int64, error) { return observer.LLen(ctx, "{jobs}list").Result() },
			take: func(ctx context.Context, consumer *redis.Client) (string, error) {
				reply, err := consumer.BLPop(ctx, time.Second, "{jobs}list").Result()
				return strings.Join(reply, " "), err
			},
		},
		"XREADGROUP": {
			receiptCounts: map[string]int{}, take: takeGroupEntry,
			countQueued: func() (int64, error) {
				groups, err := observer.XInfoGroups(ctx, "{jobs}stream").Result()
				if err != nil {
					return 0, err
				}
				return groups[0].Lag, nil
			},
		},
	}
}

func TestQueuesDeliverEachJobOnceAcrossHandoffsAndAFailover(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	producer := newSunkvClient(t, cluster, "frankfurt")
	if err := producer.XGroupCreateMkStream(t.Context(), "{jobs}stream", "workers", "0").Err(); err != nil {
		t.Fatal(err)
	}
	var consumers []*redis.Client
	for _, node := range cluster.Nodes() {
		if node.Region != "tokyo" {
			consumer := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
			t.Cleanup(func() { consumer.Close() })
			consumers = append(consumers, consumer)
		}
	}
	histories := newQueueHistories(t.Context(), consumers[0])
	var consumerStops []func() int
	for _, consumer := range slices.Repeat(consumers, 2) {
		for _, history := range histories {
			consumerStops = append(consumerStops, runInBackground(t, func(ctx context.Context, _ int) error {
				history.consumeJob(ctx, consumer)
				return nil
			}))
		}
	}
	stopProducer := runInBackground(t, func(ctx context.Context, number int) error {
		time.Sleep(5 * time.Millisecond)
		return errors.Join(producer.RPush(ctx, "{jobs}list", number).Err(), producer.Do(ctx, "xadd", "{jobs}stream", strconv.Itoa(number), "f", "v").Err())
	})
	pinShard(t, cluster, "jobs", "frankfurt", "tokyo")
	pinShard(t, cluster, "jobs", "tokyo", "frankfurt")
	killRegion(t, cluster, "tokyo")
	if err := producer.Set(t.Context(), "{jobs}recovered", 1, 0).Err(); err != nil {
		t.Fatal(err)
	}
	jobCount := stopProducer()
	for name, history := range histories {
		testwait.Until(t, name+" has taken all jobs", func() bool {
			queuedCount, err := history.countQueued()
			return err == nil && queuedCount == 0
		})
	}
	for _, stop := range consumerStops {
		stop()
	}
	for name, history := range histories {
		t.Logf("%s: %d jobs, %d unknown outcomes", name, jobCount, history.unknownCount)
		if missingCount := jobCount - len(history.receiptCounts); missingCount < 0 || missingCount > history.unknownCount {
			t.Errorf("%s returned %d of %d jobs, with %d unknown outcomes", name, len(history.receiptCounts), jobCount, history.unknownCount)
		}
		for job, receiptCount := range history.receiptCounts {
			if receiptCount > 1 {
				t.Errorf("%s returned job %s %d times", name, job, receiptCount)
			}
		}
	}
}

func TestLargestValueAndMessageReachAnotherRegion(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	writer, value := newSunkvClient(t, cluster, "tokyo"), strings.Repeat("v", spec.MaxValueBytes-100)
	reader := resptest.Dial(t, listAddresses(cluster, "frankfurt")[0])
	if err := writer.Set(t.Context(), "{a}k", value, 0).Err(); err != nil {
		t.Fatal(err)
	} else if reply := reader.Call("GET", "{a}k"); reply.Text != value {
		t.Errorf("GET returned %.100s, expected %d bytes", reply, len(value))
	}
	reader.Call("SUBSCRIBE", "{a}channel")
	if err := writer.Publish(t.Context(), "{a}channel", value).Err(); err != nil {
		t.Fatal(err)
	} else if message := reader.Receive(); message.Elements[2].Text != value {
		t.Errorf("the subscriber received %.100s, expected %d bytes", message, len(value))
	}
}
