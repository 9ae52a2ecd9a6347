package operations

import (
	"context"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// sumMetric sums an integer metric without labels over the nodes that answer.
func (f *fixture) sumMetric(name string) (sum int) {
	for _, node := range f.Nodes() {
		body, err := f.NewAdminClient(node).Stream(f.t.Context(), http.MethodGet, "/metrics", "", nil)
		if err != nil {
			continue
		}
		metrics, _ := io.ReadAll(body)
		body.Close()
		if match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(metrics); match != nil {
			value, _ := strconv.Atoi(string(match[1]))
			sum += value
		}
	}
	return sum
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "promtool", "--version")
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// repeatWithoutReading sends commands on one connection to address until ctx ends, and dials again if that fails. Once
// is not enough: a stalled node answers with short errors, and later closes a connection whose client does not read.
func repeatWithoutReading(ctx context.Context, address, commands string) {
	const interval = time.Second
	for ; ctx.Err() == nil; time.Sleep(interval) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		for ; err == nil && ctx.Err() == nil; time.Sleep(interval) {
			_, err = io.WriteString(connection, commands)
		}
		connection.Close()
	}
}

// This test is not parallel, because its load can make the leases of other tests' clusters expire.
func TestStatusNamesExhaustedClientLimits(t *testing.T) {
	const maxConnectionCount = 100
	// The kernel takes megabytes of each connection's replies before the node buffers any. With more connections, a slow
	// machine cannot fill the budget before the stall timeout closes the first ones.
	const bufferingConnectionCount = 6
	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodeFlags: []string{"--max-connections", strconv.Itoa(maxConnectionCount)}})
	f.runRedis("SET", "{acme}key", strings.Repeat("v", 500_000))
	ctx, closeConnections := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer closeConnections()
	for index := range maxConnectionCount {
		commands := "PING\r\n"
		if index < bufferingConnectionCount {
			commands = strings.Repeat("GET {acme}key\r\n", 100)
		}
		clients.Go(func() { repeatWithoutReading(ctx, f.Nodes()[0].ClientAddress, commands) })
	}
	countWarnings := func() int {
		var status adminapi.Status
		f.decodeOutput(&status, "status")
		return len(slices.DeleteFunc(status.Warnings, func(warning adminapi.Warning) bool {
			return warning.Code != "connections_exhausted" && warning.Code != "client_buffers_full"
		}))
	}
	testwait.Until(t, "both limits are reported", func() bool { return countWarnings() == 2 })
	closeConnections()
	testwait.Until(t, "both warnings have ended", func() bool { return countWarnings() == 0 })
}
