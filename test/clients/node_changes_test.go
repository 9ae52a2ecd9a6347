package clients_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestLibrariesFollowAnAddedAndARemovedNode(t *testing.T) {
	t.Parallel()
	requireLibraries(t)
	processcluster.RequireProgram(t, "haproxy", "-v")
	// The emulator refuses connections to a node that it has not started.
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodesPerRegion: 2, DisableEmulator: true})
	first, port := cluster.Nodes()[0], processcluster.ReservePorts(t, 1)
	formatAddress := func(port int) string { return fmt.Sprint("127.0.0.1:", port) }
	const adminOffset, peerOffset = 1, 2
	added := devcluster.Node{Name: "added", ClientAddress: formatAddress(port), AdminAddress: formatAddress(port + adminOffset)}
	process := exec.CommandContext(t.Context(), processcluster.BuildBinary(t), "node", "--name", added.Name, "--region", first.Region, "--data-dir", t.TempDir(),
		"--client-address", added.ClientAddress, "--admin-address", added.AdminAddress, "--peer-address", formatAddress(port+peerOffset),
		"--join", formatAddress(int(netip.MustParseAddrPort(first.ClientAddress).Port())+peerOffset))
	address := startHAProxy(t, append(cluster.Nodes()[:2], added), "")
	setRegionalAddress(t, cluster, address)
	withScript := func(name string, change func()) func() {
		return func() {
			runScriptDuring(t, func() { runScriptDuring(t, change, "node", "testdata/"+name, "ioredis", address) }, "node", "testdata/"+name, "node-redis", address)
		}
	}
	exited := make(chan error, 1)
	addNode := func() {
		go func() {
			output, err := process.CombinedOutput()
			if err != nil {
				err = fmt.Errorf("the added node ended with %w:\n%s", err, output)
			}
			exited <- err
		}()
		testwait.Until(t, "HAProxy uses the added node", func() bool {
			if len(exited) > 0 {
				t.Fatal(<-exited)
			}
			observer := redis.NewClient(&redis.Options{Addr: address})
			defer observer.Close()
			return strings.Contains(observer.Info(t.Context()).Val(), ":"+added.Name)
		})
	}
	removeNode := func() {
		_, removeErr := processcluster.RunCommand(t, "node", "remove", added.Name, "--admin", first.AdminAddress)
		if err := errors.Join(removeErr, testwait.Receive(t, exited)); err != nil {
			t.Error(err)
		}
	}
	checkClientsDuring(t, cluster, address, func() {
		checkTailsDuring(t, cluster, "addition", withScript("check_subscriber.js", withScript("check_node_changes.js", func() {
			addNode()
			// The added node has the fewest sessions, so it gets those of these clients.
			checkTailsDuring(t, cluster, "removal", withScript("check_node_changes.js", withScript("check_subscriber.js", removeNode)))
		})))
	})
}

// checkTailsDuring expects the Go client to tail the stream with this name in several shards, while change runs.
func checkTailsDuring(t *testing.T, cluster *devcluster.Cluster, name string, change func()) {
	const shardCount = 16
	c := newSunkvClient(t, cluster, cluster.Nodes()[0].Region)
	formatKey := func(index int) string { return fmt.Sprintf("{w%d}%s", index, name) }
	results := make(chan error, shardCount)
	for index := range shardCount {
		go func() { results <- checkEntries(c.TailStream(t.Context(), formatKey(index), "0"), new(atomic.Int64)) }()
	}
	addEntries := func(ctx context.Context, number int, isLast bool) error {
		time.Sleep(50 * time.Millisecond)
		pipeline := c.Pipeline()
		for index := range shardCount {
			pipeline.XAdd(ctx, &redis.XAddArgs{Stream: formatKey(index), Values: []any{"number", number, "last", isLast}})
		}
		_, err := pipeline.Exec(ctx)
		return err
	}
	stop := runInBackground(t, func(ctx context.Context, number int) error { return addEntries(ctx, number, false) })
	change()
	if err := addEntries(t.Context(), stop()+1, true); err != nil {
		t.Fatal(err)
	}
	for range shardCount {
		if err := testwait.Receive(t, results); err != nil {
			t.Error(err)
		}
	}
}
