package reads_test

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
)

// startValkey runs one server without replication, persistence or TLS.
func startValkey(b *testing.B, core string) endpoint {
	port := *basePort + 40
	if *basePort == 0 {
		port = processcluster.ReservePorts(b, 1)
	}
	command := exec.CommandContext(b.Context(), "taskset", "-c", core, "valkey-server", "--bind", loopbackHost, "--port", strconv.Itoa(port), "--save", "", "--dir", b.TempDir())
	failOnError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() }) // It reports the kill at the end of the context.
	address := net.JoinHostPort(loopbackHost, strconv.Itoa(port))
	failOnError(b, waitUntilListening(address))
	return endpoint{address: address, pid: command.Process.Pid}
}

// BenchmarkCommandCPU measures the CPU time per read of sunkv and Valkey, alternately on the same core. It reports the medians.
func BenchmarkCommandCPU(b *testing.B) {
	const roundCount = 9
	processcluster.RequireProgram(b, "valkey-server", "--version")
	core, _, _ := strings.Cut(*serverCores, ",")
	servers := [...]endpoint{startMeasuredNode(b, core, 4096, newDataset("c", 0, 0, 0)).endpoint, startValkey(b, core)}
	var datasets [len(servers)]*dataset
	for index, server := range servers {
		datasets[index] = newDataset("s", 2100, 200, 8)
		server.preloadDataset(b, datasets[index])
	}
	servers[0].runLoad(b, load{data: datasets[0], mix: []commandKind{{}, {isStream: true}}, connectionCount: 192, pipelineDepth: 16, warmUp: settleDelay})
	for index, name := range []string{"GET", "XREVRANGE"} {
		for _, depth := range []int{1, 16} {
			b.Run(fmt.Sprint(name, "x", depth), func(b *testing.B) {
				reads := load{mix: []commandKind{{isStream: index == 1}}, connectionCount: 192, pipelineDepth: depth, warmUp: time.Second / 10, duration: *peakWindow / roundCount}
				var micros [len(servers)][]float64
				for run := range roundCount * len(servers) {
					server := run % len(servers)
					reads.data = datasets[server]
					micros[server] = append(micros[server], servers[server].runLoad(b, reads).computeCPUMicros())
				}
				b.Logf("sunkv: %.2f µs, Valkey: %.2f µs", micros[0], micros[1])
				for server, unit := range [...]string{"sunkv-CPU-µs/op", "valkey-CPU-µs/op"} {
					b.ReportMetric(slices.Sorted(slices.Values(micros[server]))[roundCount/2], unit)
				}
			})
		}
	}
}
