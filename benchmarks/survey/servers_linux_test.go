package survey_test

import (
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

const sunkvName, probeKey, probeValue = "sunkv", "{probe}key", "value"

// server is the process that clients connect to.
type server struct {
	name, address string
	pid           int
}

func failOnError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func startProcess(b *testing.B, process *exec.Cmd) {
	failOnError(b, process.Start())
	b.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
}

// startCluster returns the first of three nodes without delays, which leads the shards that it creates, and a client for probeReads.
func startCluster(b *testing.B) (devcluster.Node, *redis.Client) {
	node := processcluster.StartCluster(b, devcluster.Options{BasePort: *basePort, Regions: processcluster.ThreeRegions, DisableEmulator: true}).Nodes()[0]
	probe := processcluster.NewRedisClient(b, node)
	failOnError(b, probe.Set(b.Context(), probeKey, probeValue, 0).Err())
	return node, probe
}

// startPeer runs program without replication and without synced writes.
func startPeer(b *testing.B, name, program string, port int, arguments ...string) server {
	process := exec.Command(program, append(arguments, "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--dir", b.TempDir())...)
	startProcess(b, process)
	address := fmt.Sprint("127.0.0.1:", port)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			failOnError(b, connection.Close())
			return server{name, address, process.Process.Pid}
		}
		if time.Now().After(deadline) {
			b.Fatalf("%s does not listen on %s: %v", program, address, err)
		}
	}
}

func (s server) readCPUTime(b *testing.B) time.Duration {
	var sample unix.Timespec
	failOnError(b, unix.ClockGettime(^int32(s.pid)<<3|2, &sample)) // The id is the result of clock_getcpuclockid.
	return time.Duration(sample.Nano())
}

// probeReads reads probeKey every millisecond while work runs, and returns the highest latency.
func probeReads(b *testing.B, probe *redis.Client, work func()) (maxLatency time.Duration) {
	var isDone atomic.Bool
	var reader errgroup.Group
	reader.Go(func() error {
		for ; !isDone.Load(); time.Sleep(time.Millisecond) {
			start := time.Now()
			if result := probe.Get(b.Context(), probeKey); result.Val() != probeValue {
				return fmt.Errorf("%v, expected %q", result, probeValue)
			}
			maxLatency = max(maxLatency, time.Since(start))
		}
		return nil
	})
	func() {
		defer isDone.Store(true)
		work()
	}()
	failOnError(b, reader.Wait())
	return maxLatency
}
