package clients_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func requireLibraries(t *testing.T) {
	processcluster.RequireProgram(t, "node", "--eval", "['ioredis', 'redis'].map(require)")
	processcluster.RequireProgram(t, "python3", "-c", "import redis")
}

func TestClientsKeepOrderAndConditionsWhileNodesFail(t *testing.T) {
	t.Parallel()
	requireLibraries(t)
	for _, balancer := range []string{"haproxy", "dev"} {
		t.Run(balancer, func(t *testing.T) {
			t.Parallel()
			if balancer == "haproxy" {
				processcluster.RequireProgram(t, "haproxy", "-v")
			}
			cluster := processcluster.StartCluster(t, devcluster.Options{
				Regions: processcluster.ThreeRegions, NodesPerRegion: 2, RTTMillis: [][]float64{{0, 60, 60}, {60, 0, 60}, {60, 60, 0}},
			})
			address := cluster.RegionalAddresses()["tokyo"]
			if balancer == "haproxy" {
				address = startHAProxy(t, cluster.Nodes()[:2], "")
				setRegionalAddress(t, cluster, address)
			}
			// Each fault after the first affects all sessions, since they have moved to that node. The partition does not end.
			checkClientsDuring(t, cluster, address, func() {
				if err := errors.Join(cluster.RestartNode(t.Context(), "tokyo-1"), cluster.RestartNode(t.Context(), "tokyo-2")); err != nil {
					t.Fatal(err)
				}
				for _, fault := range []devcluster.Fault{
					{Action: "pause", Target: "tokyo-1", Duration: 3500 * time.Millisecond}, {Action: "kill", Target: "tokyo-2", Duration: 2 * time.Second},
					{Action: "partition", Target: "tokyo-1"},
				} {
					time.Sleep(2 * time.Second)
					if err := cluster.StartFault(fault); err != nil {
						t.Fatal(err)
					}
					time.Sleep(fault.Duration)
				}
			})
		})
	}
}

func TestClusterWithoutLibraryNameKeepsWatchAfterARestart(t *testing.T) {
	t.Parallel()
	requireLibraries(t)
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodesPerRegion: 3})
	runScriptDuring(t, func() {
		if err := cluster.RestartNode(t.Context(), "tokyo-2"); err != nil {
			t.Fatal(err)
		}
	}, "node", "testdata/check_unnamed_cluster.js", listAddresses(cluster, "tokyo")[0])
}

// checkClientsDuring runs all libraries in tokyo, whose regional address is address, while change runs.
func checkClientsDuring(t *testing.T, cluster *devcluster.Cluster, address string, change func()) {
	writerAddress := listAddresses(cluster, "frankfurt")[0]
	arguments := []string{address, writerAddress, "ioredis"}
	// .ci/install installs the previous major version under this name.
	if exec.CommandContext(t.Context(), "node", "--eval", "require('ioredis5')").Run() == nil {
		arguments = append(arguments, "ioredis5")
	}
	runScriptDuring(t, func() {
		runScriptDuring(t, func() { checkGoClientsDuring(t, cluster, address, change) }, "python3", "testdata/check_redis_py_faults.py", address, writerAddress)
	}, "node", "testdata/check_faults.js", arguments...)
}

func checkGoClientsDuring(t *testing.T, cluster *devcluster.Cluster, address string, change func()) {
	writer := newSunkvClient(t, cluster, "frankfurt")
	standalone := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1})
	defer standalone.Close()
	routed := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, MaxRetries: -1, MaxRedirects: -1, ClusterStateReloadInterval: time.Second})
	defer routed.Close()
	var stops []func()
	for name, checked := range map[string]redis.Cmdable{"go-redis": standalone, "go-redis cluster": routed, "sunkv": newSunkvClient(t, cluster, "tokyo")} {
		for _, tag := range "abcdef" {
			key := fmt.Sprintf("{%c}%s", tag, name)
			stops = append(stops, startCheck(t, key, func(ctx context.Context, number int) (bool, error) { return checkPair(ctx, checked, key, number) }))
			if watcher, ok := checked.(redis.UniversalClient); ok {
				stops = append(stops, startCheck(t, key, func(ctx context.Context, _ int) (bool, error) { return checkWatch(ctx, watcher, writer, key+" watch") }))
			}
		}
	}
	change()
	for _, stop := range stops {
		stop()
	}
}

// startCheck repeats check, which returns an error for a wrong reply, and false for a failed command. stop waits until the last one was answered.
func startCheck(t *testing.T, key string, check func(ctx context.Context, number int) (bool, error)) (stop func()) {
	var hasSucceeded atomic.Bool
	stopSteps := runInBackground(t, func(ctx context.Context, number int) error {
		time.Sleep(20 * time.Millisecond)
		isAnswered, err := check(ctx, number)
		hasSucceeded.Store(isAnswered)
		return errors.Join(err, ctx.Err())
	})
	return func() {
		testwait.Until(t, key+" has recovered", hasSucceeded.Load)
		stopSteps()
	}
}

func checkPair(ctx context.Context, checked redis.Cmdable, key string, number int) (isAnswered bool, err error) {
	pipeline := checked.Pipeline()
	write, read := pipeline.SetArgs(ctx, key, number, redis.SetArgs{Get: true}), pipeline.Get(ctx, key)
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	isAnswered = read.Err() == nil && write.Err() == nil
	if previous, _ := strconv.Atoi(write.Val()); isAnswered && (previous >= number || read.Val() != strconv.Itoa(number)) {
		err = fmt.Errorf("SET %s %d replaced %s, and GET returned %s", key, number, write.Val(), read.Val())
	}
	return isAnswered, err
}

func checkWatch(ctx context.Context, watcher redis.UniversalClient, writer redis.Cmdable, key string) (isAnswered bool, err error) {
	err = watcher.Watch(ctx, func(watched *redis.Tx) error {
		if err := writer.Incr(ctx, key).Err(); err != nil {
			return err
		}
		time.Sleep(300 * time.Millisecond)
		_, err := watched.TxPipelined(ctx, func(block redis.Pipeliner) error { return block.Del(ctx, key).Err() })
		return err
	}, key)
	if err == nil {
		return true, fmt.Errorf("the block for %s ran without its WATCH", key)
	}
	return errors.Is(err, redis.TxFailedErr), nil
}
