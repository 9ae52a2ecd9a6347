// Package clients_test runs real Redis clients and the chat example against real clusters. The test of an external
// client is skipped if that client is not installed.
package clients_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"sunkv/client"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

func TestMain(m *testing.M) { processcluster.Main(m) }

// listAddresses returns the client addresses of a region's nodes.
func listAddresses(cluster *devcluster.Cluster, region string) (addresses []string) {
	for _, node := range cluster.Nodes() {
		if node.Region == region {
			addresses = append(addresses, node.ClientAddress)
		}
	}
	return addresses
}

// orderRegions returns the addresses of all regions, those of home first.
func orderRegions(cluster *devcluster.Cluster, home string) [][]string {
	names := []string{home}
	for _, node := range cluster.Nodes() {
		if !slices.Contains(names, node.Region) {
			names = append(names, node.Region)
		}
	}
	regions := make([][]string, len(names))
	for index, name := range names {
		regions[index] = listAddresses(cluster, name)
	}
	return regions
}

func newSunkvClient(t *testing.T, cluster *devcluster.Cluster, home string) *client.Client {
	c, err := client.New(client.Options{Regions: orderRegions(cluster, home), RetryTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// pinShard returns once the shard has moved.
func pinShard(t *testing.T, cluster *devcluster.Cluster, shard, leader, reader string, flags ...string) {
	t.Helper()
	arguments := []string{"shard", "pin", shard, "--leader", leader, "--readers", reader, "--wait", "--timeout", "1m", "--admin", cluster.Nodes()[0].AdminAddress}
	if _, err := processcluster.RunCommand(t, append(arguments, flags...)...); err != nil {
		t.Fatal(err)
	}
}

func killRegion(t *testing.T, cluster *devcluster.Cluster, region string) {
	t.Helper()
	if err := cluster.StartFault(devcluster.Fault{Action: "kill", Target: region}); err != nil {
		t.Fatal(err)
	}
}

// runInBackground repeats step with increasing numbers from 1. The returned function stops it, fails the test if a step
// failed, and returns the number of steps.
func runInBackground(t *testing.T, step func(ctx context.Context, number int) error) (stop func() int) {
	stopping, requestStop := context.WithCancel(t.Context())
	finished := make(chan struct{})
	var stepCount int
	var err error
	go func() {
		defer close(finished)
		for err == nil && (stepCount == 0 || stopping.Err() == nil) {
			stepCount++
			err = step(t.Context(), stepCount)
		}
	}()
	t.Cleanup(func() { <-finished })
	return func() int {
		t.Helper()
		requestStop()
		<-finished
		if err != nil {
			t.Fatalf("step %d: %v", stepCount, err)
		}
		return stepCount
	}
}
