package clients_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// session is one client's use of one shard: it writes in tokyo and reads in frankfurt.
type session struct {
	cluster                      *devcluster.Cluster
	mode, shard                  string
	writerAddress, readerAddress string
}

func (s *session) formatKey(name string) string { return "{" + s.shard + "}" + name }

// handOff moves the shard to frankfurt and back.
func (s *session) handOff(t *testing.T) {
	pinShard(t, s.cluster, s.shard, "frankfurt", "tokyo")
	pinShard(t, s.cluster, s.shard, "tokyo", "frankfurt")
}

func TestClientsAcrossAHandoff(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodesPerRegion: 2})
	for name, run := range map[string]func(*testing.T, *session){
		"go-redis":         runGoRedis,
		"ioredis":          runIoredis,
		"redis-py":         runRedisPy,
		"valkey-cli":       runValkeyCLI,
		"valkey-benchmark": runValkeyBenchmark,
	} {
		for _, mode := range []string{"standalone", "cluster"} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				t.Parallel()
				run(t, &session{cluster: cluster, mode: mode, shard: name + "-" + mode,
					writerAddress: listAddresses(cluster, "tokyo")[0], readerAddress: listAddresses(cluster, "frankfurt")[0]})
			})
		}
	}
}

func (s *session) connectGoRedis(t *testing.T, address string) redis.UniversalClient {
	connected := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{address}, IsClusterMode: s.mode == "cluster"})
	t.Cleanup(func() { connected.Close() })
	return connected
}

func runGoRedis(t *testing.T, s *session) {
	ctx, writer, reader := t.Context(), s.connectGoRedis(t, s.writerAddress), s.connectGoRedis(t, s.readerAddress)
	document, events, count := s.formatKey("document"), s.formatKey("events"), s.formatKey("count")
	for range 2 {
		if _, err := writer.TxPipelined(ctx, func(block redis.Pipeliner) error {
			block.Do(ctx, "ONCE", document, "token")
			block.Do(ctx, "REQUIRE", document, "ABSENT")
			block.HSet(ctx, document, "version", 1)
			block.XAdd(ctx, &redis.XAddArgs{Stream: events, Values: []any{"type", "created"}})
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	streams, err := reader.XRead(ctx, &redis.XReadArgs{Streams: []string{events, "0"}}).Result()
	if err != nil || len(streams[0].Messages) != 1 {
		t.Fatalf("XREAD returned %v and error %v, expected one entry", streams, err)
	}
	err = writer.Watch(ctx, func(watched *redis.Tx) error {
		_, err := watched.TxPipelined(ctx, func(block redis.Pipeliner) error {
			block.Del(ctx, document)
			return reader.HIncrBy(ctx, document, "version", 1).Err()
		})
		return err
	}, document)
	if version := reader.HGetAll(ctx, document).Val()["version"]; !errors.Is(err, redis.TxFailedErr) || version != "2" {
		t.Fatalf("EXEC after a write in another region returned %v and left version %q, expected a conflict and 2", err, version)
	}
	stop := runInBackground(t, func(ctx context.Context, number int) error {
		written, writeErr := writer.Incr(ctx, count).Result()
		read, readErr := reader.Get(ctx, count).Int()
		if int(written) != number || read != number {
			return fmt.Errorf("INCR returned %d, %w and GET returned %d, %w", written, writeErr, read, readErr)
		}
		return nil
	})
	s.handOff(t)
	stop()
}

func runIoredis(t *testing.T, s *session) {
	processcluster.RequireProgram(t, "node", "--eval", "require('ioredis')")
	s.runScript(t, "node", "testdata/check_ioredis.js")
}

func runRedisPy(t *testing.T, s *session) {
	processcluster.RequireProgram(t, "python3", "-c", "import redis")
	s.runScript(t, "python3", "testdata/check_redis_py.py")
}

// runScript runs a script that does what runGoRedis does.
func (s *session) runScript(t *testing.T, interpreter, path string) {
	runScriptDuring(t, func() { s.handOff(t) }, interpreter, path, s.mode, s.writerAddress, s.readerAddress, s.shard)
}

// runScriptDuring runs a script that prints a line when it starts to count, and counts until its standard input ends.
func runScriptDuring(t *testing.T, change func(), interpreter, path string, arguments ...string) {
	script := exec.CommandContext(t.Context(), interpreter, append([]string{path}, arguments...)...)
	var stderr bytes.Buffer
	script.Stderr = &stderr
	stdin, inputErr := script.StdinPipe()
	stdout, outputErr := script.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, script.Start()); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	// This also runs if change ends the test, since the script's error is often the cause.
	defer func() {
		stdin.Close()
		if err := script.Wait(); err != nil || line != "counting\n" {
			t.Fatalf("%s printed %q and ended with %v:\n%s", script, line, err, &stderr)
		}
	}()
	if line == "counting\n" {
		change()
	}
}

// runValkeyTool passes clusterFlag in cluster mode, and returns the tool's output.
func (s *session) runValkeyTool(ctx context.Context, name, clusterFlag, address string, arguments ...string) (string, error) {
	host, port, _ := net.SplitHostPort(address)
	flags := []string{"-h", host, "-p", port}
	if s.mode == "cluster" {
		flags = append(flags, clusterFlag)
	}
	output, err := exec.CommandContext(ctx, name, append(flags, arguments...)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func runValkeyCLI(t *testing.T, s *session) {
	processcluster.RequireProgram(t, "valkey-cli", "--version")
	key := s.formatKey("count")
	countOnce := func(ctx context.Context, number int) error {
		written, writeErr := s.runValkeyTool(ctx, "valkey-cli", "-c", s.writerAddress, "INCR", key)
		read, readErr := s.runValkeyTool(ctx, "valkey-cli", "-c", s.readerAddress, "-3", "GET", key)
		if expected := strconv.Itoa(number); written != expected || read != expected {
			return fmt.Errorf("INCR printed %q, %w and GET printed %q, %w", written, writeErr, read, readErr)
		}
		return nil
	}
	if err := countOnce(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	stop := runInBackground(t, func(ctx context.Context, number int) error { return countOnce(ctx, number+1) })
	s.handOff(t)
	stop()
	if keys, err := s.runValkeyTool(t.Context(), "valkey-cli", "-c", s.readerAddress, "--scan", "--pattern", s.formatKey("*")); keys != key {
		t.Errorf("--scan printed %q and error %v, expected %s", keys, err, key)
	}
}

func runValkeyBenchmark(t *testing.T, s *session) {
	processcluster.RequireProgram(t, "valkey-benchmark", "--version")
	const requestCount = 48
	runBenchmark := func(ctx context.Context, address string, arguments ...string) error {
		flags := []string{"-q", "-c", "2", "-P", "4", "-n", strconv.Itoa(requestCount)}
		output, err := s.runValkeyTool(ctx, "valkey-benchmark", "--cluster", address, append(flags, arguments...)...)
		if err == nil && (!strings.Contains(output, "requests per second") || strings.Contains(output, "Error")) {
			err = fmt.Errorf("valkey-benchmark %q printed %s", arguments, output)
		}
		return err
	}
	key, reader := s.formatKey("count"), s.connectGoRedis(t, s.readerAddress)
	if err := errors.Join(
		runBenchmark(t.Context(), s.writerAddress, "-t", "ping,set,incr,hset,mset,xadd"),
		runBenchmark(t.Context(), s.readerAddress, "-t", "get"),
		runBenchmark(t.Context(), s.writerAddress, "INCR", key),
	); err != nil {
		t.Fatal(err)
	}
	stop := runInBackground(t, func(ctx context.Context, _ int) error { return runBenchmark(ctx, s.writerAddress, "INCR", key) })
	s.handOff(t)
	expected := (stop() + 1) * requestCount
	if count, err := reader.Get(t.Context(), key).Int(); count != expected {
		t.Errorf("GET returned %d and error %v after %d increments", count, err, expected)
	}
}
