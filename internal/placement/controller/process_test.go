package controller_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/netemu"
)

var latencyShare = flag.Float64("latency-share", 0.1, "share of the real round trips that the test of pinned handoffs uses")

func TestMain(m *testing.M) { processcluster.Main(m) }

// processCluster is a cluster of real processes.
type processCluster struct {
	*devcluster.Cluster
	t *testing.T
}

func (c processCluster) findNode(region string) devcluster.Node {
	return c.Nodes()[slices.IndexFunc(c.Nodes(), func(node devcluster.Node) bool { return node.Region == region })]
}

// run executes an admin command at the last node.
func (c processCluster) run(arguments ...string) (string, error) {
	return processcluster.RunCommand(c.t, append(arguments, "--admin", c.Nodes()[len(c.Nodes())-1].AdminAddress)...)
}

func (c processCluster) mustRun(arguments ...string) string {
	c.t.Helper()
	output, err := c.run(arguments...)
	if err != nil {
		c.t.Fatal(err)
	}
	return output
}

func (c processCluster) showShard() (description adminapi.Shard) {
	c.t.Helper()
	if err := json.Unmarshal([]byte(c.mustRun("shard", "show", "acme", "--json")), &description); err != nil {
		c.t.Fatal(err)
	}
	return description
}

func (c processCluster) createShard() {
	c.t.Helper()
	client := processcluster.NewRedisClient(c.t, c.findNode("tokyo"))
	testwait.Until(c.t, "the shard is created", func() bool { return client.Set(c.t.Context(), "{acme}constant", "value", 0).Err() == nil })
}

func (c processCluster) countForwardedReads(region string) int64 {
	c.t.Helper()
	body, err := c.NewAdminClient(c.findNode(region)).Stream(c.t.Context(), http.MethodGet, "/metrics", "", nil)
	if err != nil {
		c.t.Fatal(err)
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	match := regexp.MustCompile(`(?m)^sunkv_forwarded_requests_total\{type="read"\} (\S+)$`).FindSubmatch(text)
	if err != nil || match == nil {
		c.t.Fatalf("no count of forwarded reads in %s: %v", region, err)
	}
	count, _ := strconv.ParseFloat(string(match[1]), 64)
	return int64(count)
}

// regionLoad is one region's client of the pinned shard.
type regionLoad struct {
	client *redis.Client
	index  uint8
	start  time.Time
	log    *history.Log
	// stalledReadCount counts the reads of written keys that waited long enough for their node to forward them.
	stalledReadCount, constantReadCount atomic.Int64
}

func (l *regionLoad) readConstantKey(ctx context.Context) error {
	value, err := l.client.Get(ctx, "{acme}constant").Result()
	l.constantReadCount.Add(1)
	if err == nil && value != "value" {
		return fmt.Errorf("the constant key is %q", value)
	}
	return err
}

func (l *regionLoad) accessWrittenKey(ctx context.Context, kind history.Kind) (err error) {
	const keyCount, forwardingWait = 4, 450 * time.Millisecond
	operation := history.Operation{Key: history.Key{Index: rand.Uint32N(keyCount)}, Kind: kind, Region: l.index, Call: time.Since(l.start)}
	key := fmt.Sprint("{acme}", operation.Key.Index)
	if kind == history.Set {
		operation.Value = rand.Uint64() | 1
		err = l.client.Set(ctx, key, operation.Value, 0).Err()
	} else if operation.Value, err = l.client.Get(ctx, key).Uint64(); errors.Is(err, redis.Nil) {
		operation.Value, err = history.Absent, nil
	}
	if operation.Return = time.Since(l.start); err != nil {
		operation.Outcome = history.Unknown
	}
	if kind == history.Get && operation.Return-operation.Call >= forwardingWait {
		l.stalledReadCount.Add(1)
	}
	l.log.Add(operation)
	return err
}

func TestPinnedHandoffsOnProcesses(t *testing.T) {
	const roundTripCount, requestInterval = 20, 10 * time.Millisecond
	options := devcluster.Options{Regions: netemu.DefaultRegions}
	for _, row := range netemu.DefaultRTTMillis {
		scaled := slices.Clone(row)
		for index := range scaled {
			scaled[index] *= *latencyShare
		}
		options.RTTMillis = append(options.RTTMillis, scaled)
	}
	c := processCluster{processcluster.StartCluster(t, options), t}
	c.createShard()
	pin := func(leader, reader string) {
		c.mustRun("shard", "pin", "acme", "--leader", leader, "--readers", reader, "--wait")
	}
	pin("tokyo", "frankfurt")
	forwardedCounts := map[string]int64{"tokyo": c.countForwardedReads("tokyo"), "frankfurt": c.countForwardedReads("frankfurt")}

	var log history.Log
	var clients sync.WaitGroup
	var isDone atomic.Bool
	stopClients := func() { isDone.Store(true); clients.Wait() }
	defer stopClients()
	loads, start := make(map[string]*regionLoad), time.Now()
	for index, node := range c.Nodes() {
		load := &regionLoad{client: processcluster.NewRedisClient(t, node), index: uint8(index), start: start, log: &log}
		loads[node.Region] = load
		for _, send := range []func(context.Context) error{
			load.readConstantKey,
			func(ctx context.Context) error { return load.accessWrittenKey(ctx, history.Get) },
			func(ctx context.Context) error { return load.accessWrittenKey(ctx, history.Set) },
		} {
			clients.Go(func() {
				for ; !isDone.Load(); time.Sleep(requestInterval) {
					if err := send(t.Context()); err != nil {
						t.Errorf("request from %s: %v", node.Region, err)
					}
				}
			})
		}
	}
	for range roundTripCount {
		pin("frankfurt", "tokyo")
		pin("tokyo", "frankfurt")
	}
	stopClients()

	if err := history.Check(history.Options{}, &log).Err(); err != nil {
		t.Error(err)
	}
	for region, initialCount := range forwardedCounts {
		forwardedCount, load := c.countForwardedReads(region)-initialCount, loads[region]
		t.Logf("%s: %d reads of the constant key, %d stalled reads of written keys, %d forwarded", region, load.constantReadCount.Load(), load.stalledReadCount.Load(), forwardedCount)
		if forwardedCount > load.stalledReadCount.Load() || load.constantReadCount.Load() == 0 {
			t.Errorf("%s forwarded reads that did not wait for a write", region)
		}
	}
	if c.countForwardedReads("mumbai") == 0 {
		t.Error("the counter shows no forwarded read in mumbai, which has no lease")
	}
}

func TestImportsAndShardCommands(t *testing.T) {
	c := processCluster{processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions}), t}
	c.createShard()
	hasForecast := func(region string) bool {
		return slices.ContainsFunc(c.showShard().Forecast, func(forecast adminapi.RegionForecast) bool {
			return forecast.Region == region && len(forecast.Presence) > 0 && slices.Max(forecast.Presence) > 0.5
		})
	}
	writeHistory := func(region, lastRow string) string {
		rows := "start,minutes,shard,region,reads,writes\n"
		for day := -14; day < 0; day++ {
			rows += fmt.Sprintf("%s,480,acme,%s,800,40\n", time.Now().AddDate(0, 0, day).Format(time.RFC3339), region)
		}
		path := filepath.Join(t.TempDir(), "demand.csv")
		if err := os.WriteFile(path, []byte(rows+lastRow), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for _, test := range []struct {
		arguments     []string
		expectedError string
	}{
		{[]string{"demand", "import", writeHistory("virginia", "2020-01-01T00:00:00Z,60,acme,paris,1,1\n")}, "row 16"},
		{[]string{"demand", "import", writeHistory("virginia", "2200-01-01T00:00:00Z,60,acme,tokyo,1,1\n")}, "row 16"},
		{[]string{"shard", "show", "missing"}, "does not exist"},
		{[]string{"shard", "pin", "acme", "--leader", "paris"}, `unknown region "paris"`},
	} {
		if _, err := c.run(test.arguments...); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%v gave %v: expected an error with %q", test.arguments, err, test.expectedError)
		}
	}
	c.mustRun("demand", "import", writeHistory("frankfurt", ""))
	testwait.Until(t, "frankfurt has a forecast", func() bool { return hasForecast("frankfurt") })
	if hasForecast("virginia") {
		t.Error("rows of an invalid file were imported")
	}
	start := time.Now().Add(5 * time.Hour)
	c.mustRun("hint", "add", "acme", "--region", "virginia", "--start", start.Format(time.RFC3339), "--end", start.Add(4*time.Hour).Format(time.RFC3339))
	testwait.Until(t, "virginia has a forecast", func() bool { return hasForecast("virginia") })

	if output := c.mustRun("shard", "pin", "acme", "--leader", "virginia", "--wait"); !strings.Contains(output, "pinned to virginia") {
		t.Errorf("the output does not give the reason:\n%s", output)
	}
	t.Log(c.mustRun("shard", "unpin", "acme"))
	if pin := c.showShard().Pin; pin != nil {
		t.Errorf("the pin remains: %+v", pin)
	}
}
