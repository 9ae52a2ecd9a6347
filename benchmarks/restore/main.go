// Command restore generates a backup, times `sunkv restore` of it into a new six-region cluster, and then checks every
// value and counts the shards that are led from their home region.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/shard"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/tools/respclient"
)

var (
	binary     = flag.String("binary", "bin/sunkv", "`path` of the sunkv executable")
	shardCount = flag.Int("shard-count", 12, "number of shards")
	keyCount   = flag.Int("keys-per-shard", 30_000, "number of keys in each shard")
	valueBytes = flag.Int("value-bytes", 1000, "size of each incompressible value")
	linkMbitS  = flag.Float64("link-mbit-s", 10_000, "capacity of each link, or 0 for an unlimited one that the nodes must estimate")
	basePort   = flag.Int("port", 0, "first of 60 ports (default: free ones)")
)

const (
	checkedKeyCount = 500
	checkerCount    = 512
	// readerCount concurrent reads are divided among the shards.
	readerCount = 24
)

func main() {
	flag.Parse()
	directory, err := os.MkdirTemp("", "sunkv-restore-")
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = errors.Join(run(ctx, directory), os.RemoveAll(directory))
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "restore:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, directory string) error {
	path, err := backupfile.WriteFile(filepath.Join(directory, "backup"), writeShards)
	if err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{Binary: *binary, Directory: filepath.Join(directory, "cluster"), BasePort: *basePort, LinkMbitS: *linkMbitS})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	restore := exec.CommandContext(ctx, *binary, "restore", path, "--admin", cluster.Nodes()[0].AdminAddress)
	restore.Stderr = os.Stderr
	start := time.Now()
	if err := restore.Run(); err != nil {
		return fmt.Errorf("sunkv restore: %w", err)
	}
	seconds := time.Since(start).Seconds()
	homeCount, err := checkShards(ctx, cluster)
	if err == nil {
		fmt.Printf("seconds=%.1f megabytes_per_second=%.1f shards_per_second=%.1f led_from_home=%d/%d\n",
			seconds, float64(*shardCount**keyCount**valueBytes)/1e6/seconds, float64(*shardCount)/seconds, homeCount, *shardCount)
	}
	return err
}

func formatName(shardIndex int) string { return "shard" + strconv.Itoa(shardIndex) }

func formatKey(shardIndex, keyIndex int) string {
	return fmt.Sprintf("{%s}%d", formatName(shardIndex), keyIndex)
}

func generateValue(key string) []byte {
	return loadgen.AppendRandomBytes(nil, xxhash.Sum64String(key), 0, *valueBytes)
}

// shardSource is a backupfile.Source in memory.
type shardSource struct {
	header *backupfile.Header
	chunks [][]byte
}

func (s *shardSource) Header() *backupfile.Header { return s.header }

func (s *shardSource) ReadRecords() (chunk []byte, err error) {
	if len(s.chunks) == 0 {
		return nil, io.EOF
	}
	chunk, s.chunks = s.chunks[0], s.chunks[1:]
	return chunk, nil
}

func (s *shardSource) addRecord(key, value []byte) bool {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) >= 256<<10 {
		s.chunks = append(s.chunks, nil)
	}
	s.chunks[len(s.chunks)-1] = shard.AppendRecord(s.chunks[len(s.chunks)-1], key, value)
	s.header.SizeBytes += uint64(len(key) + len(value))
	return true
}

func writeShards(writer *backupfile.Writer) error {
	for shardIndex := range *shardCount {
		records := kvtest.NewShard()
		for keyIndex := range *keyCount {
			key, request := formatKey(shardIndex, keyIndex), &kv.Request{}
			words := [][]byte{[]byte("SET"), []byte(key), generateValue(key)}
			if err := command.FindSpec(words[0]).Encode(request, resp.RESP2, words); err != nil {
				return err
			}
			records.Apply(command.Machine{}, 0, request.Payload)
		}
		source := &shardSource{header: &backupfile.Header{
			Name: []byte(formatName(shardIndex)), Origin: &shard.Origin{ShardId: uint64(shardIndex + 1), Index: records.Index()},
			HomeRegion: netemu.DefaultRegions[shardIndex%len(netemu.DefaultRegions)],
		}}
		records.Scan(nil, nil, false, source.addRecord)
		if err := writer.WriteShard(source); err != nil {
			return err
		}
	}
	return nil
}

func checkShards(ctx context.Context, cluster *devcluster.Cluster) (homeCount int64, err error) {
	var pools []*respclient.Pool
	for _, node := range cluster.Nodes() {
		pools = append(pools, respclient.NewPool(node.ClientAddress))
	}
	var count atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkerCount)
	for shardIndex := range *shardCount {
		group.Go(func() error {
			home := cluster.Nodes()[shardIndex%len(pools)]
			var described adminapi.Shard
			if err := cluster.NewAdminClient(home).Get(ctx, "/v1/shard?name="+formatName(shardIndex), &described); err != nil {
				return err
			}
			if described.LeaderRegion == home.Region {
				count.Add(1)
			}
			return checkValues(ctx, pools[slices.Index(netemu.DefaultRegions, described.LeaderRegion)], shardIndex)
		})
	}
	err = group.Wait()
	return count.Load(), err
}

func checkValues(ctx context.Context, pool *respclient.Pool, shardIndex int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(readerCount / *shardCount, 1))
	for firstIndex := 0; firstIndex < *keyCount; firstIndex += checkedKeyCount {
		group.Go(func() error { return checkKeyRange(ctx, pool, shardIndex, firstIndex) })
	}
	return group.Wait()
}

func checkKeyRange(ctx context.Context, pool *respclient.Pool, shardIndex, firstIndex int) error {
	var keys []string
	for keyIndex := firstIndex; keyIndex < min(firstIndex+checkedKeyCount, *keyCount); keyIndex++ {
		keys = append(keys, formatKey(shardIndex, keyIndex))
	}
	var call respclient.Call
	call.AddCommand("MGET", len(keys))
	call.AddStrings(keys...)
	if err := loadgen.RetryRequest(ctx, loadgen.IsRetryable, func(int) error { return pool.Do(&call) }); err != nil {
		return fmt.Errorf("read %s: %w", keys[0], err)
	}
	for index, key := range keys {
		if value := call.Tokens[1+index].Text; !bytes.Equal(value, generateValue(key)) {
			return fmt.Errorf("key %s has the wrong value %.40q", key, value)
		}
	}
	return nil
}
