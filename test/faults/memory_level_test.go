package faults

import (
	"fmt"
	"maps"
	"runtime"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/respclient"
	"sunkv/internal/topology"
)

// runChurn creates shards with large values, abandons connections in several states, and drops the shards.
func (f *fixture) runChurn(round int) {
	const shardCount, connectionCount = 20, 200
	home, value := f.connectRegion(sourceRegion), strings.Repeat("v", 1<<20)
	defer home.Close()
	formatName := func(index int) string { return fmt.Sprintf("churn-%d-%d", round, index%shardCount) }
	f.require(f.runForIndexes(shardCount, 4, func(index int) error {
		var call respclient.Call
		call.AddCommand("SET", 2)
		call.AddStrings("{"+formatName(index)+"}key", value)
		return (&encodedPipeline{slot: topology.ComputeSlot(formatName(index)), call: call}).send(home)
	}))
	var clients []*resptest.Client
	for index := range connectionCount {
		tag := "{" + formatName(index) + "}"
		client := resptest.Dial(f.T, f.nodes[index%len(f.nodes)].ClientAddress)
		client.Send("PING", []string{
			"GET " + tag + "key", "BLPOP " + tag + "list 0", "XREAD BLOCK 0 STREAMS " + tag + "stream $", "SUBSCRIBE " + tag + "channel",
			"WATCH " + tag + "key", "MULTI", "EVAL return(1) 1 " + tag + "key",
		}[index%7])
		client.ExpectReplies("+PONG")
		clients = append(clients, client)
	}
	for _, client := range clients {
		client.Conn.Close()
	}
	f.require(f.runForIndexes(shardCount, 4, func(index int) error {
		return f.cluster.NewAdminClient(f.nodes[0]).Post(f.Context(), "/v1/shard/drop", adminapi.Drop{Name: formatName(index)}, nil)
	}))
}

func TestHeapAndDescriptorsReturnToTheirLevelAfterChurn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs the process metrics of Linux")
	}
	t.Parallel()
	// The rounds after the first write 60 MiB and open 200 connections per node.
	const roundCount = 4
	maxGrowth := map[string]float64{"go_memstats_heap_alloc_bytes": 24 << 20, "process_open_fds": 30, "go_goroutines": 15}
	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions, DisableEmulator: true, NodeFlags: []string{"--cache-mib", "64"}}, 1)
	// The second of two collections empties the pools of buffers.
	readLevels := func(node devcluster.Node) (levels processcluster.Metrics) {
		for range 2 {
			var err error
			levels, err = processcluster.ReadMetrics(f.Context(), f.cluster.NewAdminClient(node), true)
			f.require(err)
		}
		maps.DeleteFunc(levels, func(name string, _ float64) bool { return maxGrowth[name] == 0 })
		return levels
	}
	f.runChurn(0)
	initialLevels := map[string]processcluster.Metrics{}
	for _, node := range f.nodes {
		if initialLevels[node.Name] = readLevels(node); len(initialLevels[node.Name]) != len(maxGrowth) {
			t.Fatalf("node %s has the metrics %v, expected all of %v", node.Name, initialLevels[node.Name], maxGrowth)
		}
	}
	for round := 1; round < roundCount; round++ {
		f.runChurn(round)
	}
	deadline := time.Now().Add(time.Minute)
	for _, node := range f.nodes {
		for name, limit := range maxGrowth {
			initial := initialLevels[node.Name][name]
			for level := readLevels(node)[name]; level > initial+limit; level = readLevels(node)[name] {
				if time.Now().After(deadline) {
					t.Fatalf("%s of node %s is %.0f, expected at most %.0f above %.0f", name, node.Name, level, limit, initial)
				}
				time.Sleep(time.Second)
			}
		}
		t.Logf("node %s had %v, and now has %v", node.Name, initialLevels[node.Name], readLevels(node))
	}
}
