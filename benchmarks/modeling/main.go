// Command modeling prints the median latency of the operations in docs/guide/modeling.md, for one client and one shard of a running cluster.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	sampleCount   = 15
	pageSize      = 50
	snapshotBytes = 1 << 20

	postScript = `
if redis.call('SISMEMBER', KEYS[1], ARGV[1]) == 0 then return redis.error_reply('FORBIDDEN not a member') end
local number = redis.call('INCR', KEYS[2])
redis.call('XADD', KEYS[3], number, 'author', ARGV[1], 'text', ARGV[2])
return number`
)

type operation struct {
	name string
	// commands returns the commands of one sample, each of which waits for the reply to the previous one.
	commands func() [][]any
}

// listOperations returns the operations on keys that start with prefix. Later ones read what earlier ones have written.
func listOperations(prefix string) []operation {
	snapshot := make([]byte, snapshotBytes)
	_, _ = rand.Read(snapshot) // It never returns an error.
	repeatCommands := func(commands ...[]any) func() [][]any { return func() [][]any { return commands } }
	return []operation{
		{"add a member", repeatCommands([]any{"SADD", prefix + "members", "ada"})},
		{"post with a script", repeatCommands([]any{"EVAL", postScript, 3, prefix + "members", prefix + "sequence", prefix + "messages", "ada", "hello"})},
		{"read a page", repeatCommands([]any{"XREVRANGE", prefix + "messages", "+", "-", "COUNT", pageSize})},
		{"append an update", repeatCommands([]any{"XADD", prefix + "updates", "*", "update", "bytes"})},
		{"write 1 MiB", repeatCommands([]any{"SET", prefix + "snapshot", snapshot})},
		{"read 1 MiB", repeatCommands([]any{"GET", prefix + "snapshot"})},
		{"add a job", repeatCommands([]any{"LPUSH", prefix + "waiting", "job"})},
		{"take and finish a job", repeatCommands(
			[]any{"BLMOVE", prefix + "waiting", prefix + "running", "RIGHT", "LEFT", 1}, []any{"LREM", prefix + "running", 1, "job"})},
		{"lock and unlock", repeatCommands([]any{"SET", prefix + "lock", "owner", "NX", "PX", 10000}, []any{"DELIFEQ", prefix + "lock", "owner"})},
		{"create a shard", func() [][]any { return [][]any{{"SET", "{" + rand.Text() + "}key", "value"}} }},
	}
}

func measureMedian(ctx context.Context, client *redis.Client, measured operation) (time.Duration, error) {
	var durations []time.Duration
	for range sampleCount {
		commands, start := measured.commands(), time.Now()
		for _, command := range commands {
			if err := client.Do(ctx, command...).Err(); err != nil {
				return 0, fmt.Errorf("%s: %w", command[0], err)
			}
		}
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	return durations[sampleCount/2], nil
}

func main() {
	address := flag.String("address", "127.0.0.1:7000", "client `address` of a node")
	shard := flag.String("shard", "acme", "`name` of the shard")
	flag.Parse()
	client := redis.NewClient(&redis.Options{Addr: *address, MaxRetries: -1})
	for _, measured := range listOperations("{" + *shard + "}" + rand.Text() + ":") {
		median, err := measureMedian(context.Background(), client, measured)
		if err != nil {
			log.Fatalf("%s: %v", measured.name, err)
		}
		fmt.Printf("%-22s %7.1f ms\n", measured.name, median.Seconds()*1000)
	}
}
