// Package processcluster runs the real binary and development clusters for end-to-end tests.
package processcluster

import (
	"bytes"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

const failureLogBytes = 3 << 10

// ThreeRegions is the smallest cluster. As Options.Regions without RTTMillis, it has no delay.
var ThreeRegions = []string{"tokyo", "frankfurt", "virginia"}

var (
	prebuiltBinary  = flag.String("binary", os.Getenv("SUNKV_TEST_BINARY"), "`path` of a sunkv executable to test instead of building one (default: $SUNKV_TEST_BINARY)")
	binaryDirectory string
)

// Main runs a package's tests, and then deletes the binary that they built. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "sunkv-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// LimitParallelTests lowers the default of -parallel to testCount. Call it before Main in a package whose clusters
// are under open-loop load: on a slow machine, each holds about 3,000 of this process's file descriptors.
func LimitParallelTests(testCount int) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), testCount))); err != nil {
		panic(err)
	}
}

var buildOnce = sync.OnceValues(func() (string, error) {
	if *prebuiltBinary != "" {
		return filepath.Abs(*prebuiltBinary)
	}
	if binaryDirectory == "" {
		return "", fmt.Errorf("TestMain must call processcluster.Main")
	}
	path := filepath.Join(binaryDirectory, "sunkv")
	if output, err := exec.Command("go", "build", "-o", path, "sunkv/cmd/sunkv").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the sunkv binary, which it builds on the first call. With -short it skips the test.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("end-to-end tests do not run with -short")
	}
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// RunCommand runs sunkv with arguments and returns its standard output. An error includes its standard error.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), BuildBinary(t), arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		return stdout.String(), fmt.Errorf("%w: %s", err, &stderr)
	}
	return stdout.String(), nil
}

// StartCluster starts a cluster on free ports, by default in a temporary directory. At the end of the test it stops
// the cluster, fails the test if a node crashed, and prints the end of each node's log if the test failed.
func StartCluster(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	t.Cleanup(func() { printLogsOnFailure(t, options.Directory) })
	cluster, err := devcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Stop()
		if err := cluster.Err(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// ReservePorts is devcluster.FindFreePorts for nodes that the test starts itself. It keeps their proxy ports bound, so
// that no other test's cluster takes the ports of a node that is down.
func ReservePorts(t testing.TB, nodeCount int) (basePort int) {
	t.Helper()
	const portsPerNode, proxyPortOffset = 10, 3
	testwait.Until(t, "the ports are reserved", func() bool {
		var err error
		basePort, err = devcluster.FindFreePorts(nodeCount)
		for index := 0; index < nodeCount && err == nil; index++ {
			var listener net.Listener
			if listener, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+index*portsPerNode+proxyPortOffset)); err == nil {
				t.Cleanup(func() { listener.Close() })
			}
		}
		return err == nil
	})
	return basePort
}

func printLogsOnFailure(t testing.TB, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && t.Failed() {
			t.Logf("end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-failureLogBytes):])
		}
	}
}

// NewRedisClient returns a standalone client of node that never retries, and closes it at the end of the test.
func NewRedisClient(t testing.TB, node devcluster.Node) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, ReadTimeout: -1})
	t.Cleanup(func() { client.Close() })
	return client
}

// RequireProgram skips the test unless the program runs successfully with arguments.
// With SUNKV_REQUIRE_PROGRAMS=1, which CI sets, the test fails instead.
func RequireProgram(t testing.TB, name string, arguments ...string) {
	t.Helper()
	if err := exec.Command(name, arguments...).Run(); err != nil && os.Getenv("SUNKV_REQUIRE_PROGRAMS") == "1" {
		t.Fatalf("%s %q: %v", name, arguments, err)
	} else if err != nil {
		t.Skipf("%s %q: %v", name, arguments, err)
	}
}
