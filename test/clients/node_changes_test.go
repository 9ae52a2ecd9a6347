package clients_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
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
	processcluster.RequireProgram(t, "node", "--eval", "['ioredis', 'redis'].map(require)")
	for _, library := range []string{"ioredis", "node-redis"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			// The emulator refuses connections to a node that it has not started.
			cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodesPerRegion: 2, DisableEmulator: true})
			first := cluster.Nodes()[0]
			port := processcluster.ReservePorts(t, 1)
			formatAddress := func(port int) string { return fmt.Sprint("127.0.0.1:", port) }
			const adminOffset, peerOffset = 1, 2
			added := exec.CommandContext(t.Context(), processcluster.BuildBinary(t), "node", "--name", "added", "--region", first.Region, "--data-dir", t.TempDir(),
				"--client-address", formatAddress(port), "--admin-address", formatAddress(port+adminOffset), "--peer-address", formatAddress(port+peerOffset),
				"--join", formatAddress(int(netip.MustParseAddrPort(first.ClientAddress).Port())+peerOffset))
			withScript := func(name string, change func()) func() {
				return func() {
					runScriptDuring(t, change, "node", "testdata/"+name, library, first.ClientAddress, formatAddress(port))
				}
			}
			exited := make(chan error, 1)
			removeNode := func() {
				_, removeErr := processcluster.RunCommand(t, "node", "remove", "added", "--admin", first.AdminAddress)
				if err := errors.Join(removeErr, testwait.Receive(t, exited)); err != nil {
					t.Error(err)
				}
			}
			addAndRemoveNode := func() {
				go func() {
					output, err := added.CombinedOutput()
					if err != nil {
						err = fmt.Errorf("the added node ended with %w:\n%s", err, output)
					}
					exited <- err
				}()
				observer := processcluster.NewRedisClient(t, first)
				testwait.Until(t, "the client routes to the added node", func() bool {
					if len(exited) > 0 {
						t.Fatal(<-exited)
					}
					return observer.Exists(t.Context(), "{test}discovered").Val() == 1
				})
				// These clients start with a slot map that includes the added node.
				checkTailsDuring(t, cluster, "removal", withScript("check_writer.js", withScript("check_subscriber.js", removeNode)))
			}
			checkTailsDuring(t, cluster, "addition", withScript("check_subscriber.js", withScript("check_node_changes.js", addAndRemoveNode)))
		})
	}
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
