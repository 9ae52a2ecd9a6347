// Package survey_test times each command family beside Valkey and Kvrocks, and the admin commands. See README.md.
package survey_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
)

var (
	basePort          = flag.Int("port", 9200, "first of 50 loopback ports")
	seed              = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the input sizes and arguments")
	largeElementCount = flag.Int("elements", 20_000, "minimum number of elements in a large collection")
	commandDuration   = flag.Duration("command-duration", 100*time.Millisecond, "time of the slowest server after which a command gets no further round")
)

const maxRequestCount = 2000

func TestMain(m *testing.M) { processcluster.Main(m) }

// session is one client's connection to one server.
type session struct {
	server
	send sendFunc
}

// measurement sums the rounds of one command at one server.
type measurement struct {
	elapsed, cpuTime, maxProbeLatency time.Duration
	err                               error
}

// BenchmarkCommands prints a row for each client, input size and command. It fails if a reply of sunkv differs from Valkey's.
func BenchmarkCommands(b *testing.B) {
	processcluster.RequireProgram(b, "valkey-server", "--version")
	processcluster.RequireProgram(b, "kvrocks", "--version")
	processcluster.RequireProgram(b, "node", "-e", "require('ioredis')")
	node, probe := startCluster(b)
	// The first server gives the expected replies.
	servers := []server{
		startPeer(b, "valkey", "valkey-server", *basePort+48, "--save", ""),
		startPeer(b, "kvrocks", "kvrocks", *basePort+49),
		{sunkvName, node.ClientAddress, node.PID},
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	sizes := drawInputSizes(random)
	fmt.Printf("seed %d, sizes %+v\nColumns: elapsed and CPU µs per request of Valkey, Kvrocks and sunkv; slowest read of another shard in ms.\n", *seed, sizes)
	for _, library := range clientLibraries {
		var sessions []session
		for _, target := range servers {
			sessions = append(sessions, session{target, library.connect(b, target)})
		}
		for _, size := range sizes {
			for _, surveyed := range families {
				name := library.name + "/" + size.name + "/" + surveyed.name
				b.Run(name, func(b *testing.B) {
					source := generator{size, fmt.Sprint("s", random.Uint32()), random}
					for _, template := range surveyed.fill {
						requests := source.generateFill(template)
						for _, target := range sessions {
							_, _, err := target.send(requests)
							failOnError(b, err)
						}
					}
					for _, line := range surveyed.commands {
						printRow(name, line, measureCommand(b, sessions, probe, source, line))
					}
				})
			}
		}
	}
}

// measureCommand gives the same requests to each session in turn, in rounds of doubling length.
func measureCommand(b *testing.B, sessions []session, probe *redis.Client, source generator, line string) []measurement {
	template, format := cutComparisonRule(line)
	results := make([]measurement, len(sessions))
	requestCount := 0
	for maxElapsed := time.Duration(0); requestCount < 3 || maxElapsed < *commandDuration && requestCount < maxRequestCount; {
		requests := make([]request, requestCount+1)
		for index := range requests {
			requests[index] = source.expandTemplate(template, requestCount, 0, source.batchCount)
			requestCount++
		}
		var expected []any
		for index, target := range sessions {
			result := &results[index]
			var replies []any
			var elapsed time.Duration
			var err error
			send := func() { replies, elapsed, err = target.send(requests) }
			initialCPUTime := target.readCPUTime(b)
			if target.name == sunkvName {
				result.maxProbeLatency = max(result.maxProbeLatency, probeReads(b, probe, send))
			} else {
				send()
			}
			result.cpuTime += target.readCPUTime(b) - initialCPUTime
			result.elapsed += elapsed
			maxElapsed = max(maxElapsed, result.elapsed)
			if index == 0 {
				expected = replies
			} else if err == nil {
				err = compareReplies(replies, expected, format)
			}
			if err != nil {
				// Kvrocks lacks some commands, which only voids its figures.
				if result.err = err; target.name != "kvrocks" {
					b.Fatalf("%s at %s: %v", template, target.name, err)
				}
			}
		}
	}
	for index := range results {
		results[index].elapsed /= time.Duration(requestCount)
		results[index].cpuTime /= time.Duration(requestCount)
	}
	return results
}

func compareReplies(replies, expectedReplies []any, format func(any) string) error {
	for index := range expectedReplies {
		if actual, expected := format(replies[index]), format(expectedReplies[index]); actual != expected {
			return fmt.Errorf("reply %d is %.200s, expected %.200s", index, actual, expected)
		}
	}
	return nil
}

func printRow(name, line string, results []measurement) {
	fmt.Printf("%-26s", name)
	for _, result := range results {
		if result.err != nil {
			fmt.Printf("| %6s %6s ", "-", "-")
		} else {
			fmt.Printf("| %6d %6d ", result.elapsed.Microseconds(), result.cpuTime.Microseconds())
		}
	}
	fmt.Printf("| %5.1f | %s\n", 1000*results[len(results)-1].maxProbeLatency.Seconds(), line)
}
