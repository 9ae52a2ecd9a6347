package redisimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/redis/spec"
)

const (
	// sourceConnectionCount bounds the requests at the source, and sourceTimeout the wait for a connection or a reply.
	sourceConnectionCount, sourceTimeout = 16, 5 * time.Minute
	// scanCount is the COUNT of SCAN.
	scanCount = 5000
	// defaultSampleCount is the default SAMPLES of MEMORY USAGE.
	defaultSampleCount = 5
)

// source is the server that is imported. It receives no write. It is safe for concurrent use.
type source struct {
	// client has connections only to the process that info describes. stateClient never waits for one of those.
	client, stateClient *redis.Client
	// info is the state at the start.
	info           sourceInfo
	hasFieldExpiry bool
}

// sourceKey is a key as it was listed.
type sourceKey struct {
	name string
	kind *valueKind
	// sizeBytes is the estimate of MEMORY USAGE.
	sizeBytes int64
}

func openSource(ctx context.Context, given *redis.Options) (*source, error) {
	options := *given
	options.Protocol, options.PoolSize, options.DisableIdentity = 2, sourceConnectionCount, true
	options.ReadTimeout, options.WriteTimeout, options.PoolTimeout, options.ReadBufferSize = sourceTimeout, sourceTimeout, sourceTimeout, 256<<10
	s, readOptions := &source{stateClient: redis.NewClient(&options)}, options
	// go-redis repeats a command on a new connection, and a cursor has another meaning in another process.
	readOptions.OnConnect = func(ctx context.Context, connection *redis.Conn) error {
		info, err := s.checkState(ctx, connection)
		if err == nil && info.isReplica() && info["cluster_enabled"] == "1" {
			err = connection.ReadOnly(ctx).Err()
		}
		return err
	}
	s.client = redis.NewClient(&readOptions)
	var err error
	if s.info, err = fetchInfo(ctx, s.stateClient); err == nil {
		err = cmp.Or(s.detectCommands(ctx), s.info.checkEvictionPolicy())
	}
	if err != nil {
		s.close()
		return nil, s.wrapError(err)
	}
	return s, nil
}

func (s *source) close() {
	s.client.Close()
	s.stateClient.Close()
}

func (s *source) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("source %s: %w", s.client.Options().Addr, err)
}

func (s *source) detectCommands(ctx context.Context) error {
	reply, err := s.client.Do(ctx, "command", "info", "pexpiretime", "hpexpiretime").Result()
	switch {
	case err != nil:
		return err
	case s.info["sunkv_version"] != "":
		return errors.New("it is a sunkv node: use sunkv backup and sunkv restore")
	case getElement(reply, 0) == nil:
		return fmt.Errorf("version %q lacks PEXPIRETIME: expected Valkey, or Redis 7 or later", s.info["redis_version"])
	}
	s.hasFieldExpiry = getElement(reply, 1) != nil
	return nil
}

// listOmissions describes the source's data outside the imported database.
func (s *source) listOmissions() (texts []string) {
	for _, name := range slices.Sorted(maps.Keys(s.info)) {
		if number, isDatabase := strings.CutPrefix(name, "db"); isDatabase && number != fmt.Sprint(s.client.Options().DB) && strings.HasPrefix(s.info[name], "keys=") {
			keyCount, _, _ := strings.Cut(strings.TrimPrefix(s.info[name], "keys="), ",")
			texts = append(texts, fmt.Sprintf("database %s has %s keys, which this import does not copy", number, keyCount))
		}
	}
	if count := cmp.Or(s.info["number_of_functions"], "0"); count != "0" {
		texts = append(texts, fmt.Sprintf("the source has %s functions, which sunkv does not support", count))
	}
	if s.info["cluster_enabled"] == "1" {
		texts = append(texts, "the source is one node of a cluster, and this import copies only its own slots")
	}
	return texts
}

// runPipeline is sendPipeline, but fails if any reply is an error.
func (s *source) runPipeline(ctx context.Context, commands [][]any) ([]any, error) {
	replies, err := s.sendPipeline(ctx, commands)
	if err != nil {
		return nil, err
	}
	return replies, s.checkReplies(commands, replies)
}

// sendPipeline returns the reply to each command, which is nil for a null.
func (s *source) sendPipeline(ctx context.Context, commands [][]any) ([]any, error) {
	pipeline := s.client.Pipeline()
	for _, arguments := range commands {
		pipeline.Do(ctx, arguments...)
	}
	finished, err := pipeline.Exec(ctx)
	if _, isReply := errors.AsType[redis.Error](err); err != nil && !isReply {
		return nil, s.wrapError(err)
	} else if redis.IsOOMError(err) {
		return nil, s.wrapError(fmt.Errorf("it refuses reads in MULTI while it is full: raise maxmemory, or import from a replica: %w", err))
	}
	replies := make([]any, len(commands))
	for index, sent := range finished {
		if replies[index], err = sent.(*redis.Cmd).Result(); err != nil && !errors.Is(err, redis.Nil) {
			replies[index] = err
		}
	}
	return replies, nil
}

// checkReplies returns the first error among the replies to commands.
func (s *source) checkReplies(commands [][]any, replies []any) error {
	for index, reply := range replies {
		if err, isError := reply.(error); isError {
			return s.wrapError(fmt.Errorf("%.200q: %w", commands[index][:min(2, len(commands[index]))], err))
		}
	}
	return nil
}

// listKeys returns each shard's keys in order. It passes the keys that no shard can store to skipKey, concurrently.
func (s *source) listKeys(ctx context.Context, pattern string, progress *Progress, skipKey func(string, error)) (map[string][]sourceKey, error) {
	keysByShard := make(map[string][]sourceKey)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sourceConnectionCount / 2)
	var scanErr error
	for cursor, hasMore := uint64(0), true; hasMore; hasMore = cursor != 0 && scanErr == nil {
		var names []string
		names, cursor, scanErr = s.client.Scan(ctx, cursor, pattern, scanCount).Result()
		group.Go(func() error {
			keys, err := s.describeKeys(ctx, names, skipKey)
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range keys {
				shard := spec.FindShardName([]byte(key.name))
				keysByShard[shard] = append(keysByShard[shard], key)
			}
			progress.keyCount.Add(int64(len(keys)))
			return err
		})
	}
	if err := cmp.Or(group.Wait(), s.wrapError(scanErr)); err != nil {
		return nil, err
	}
	for shard, keys := range keysByShard {
		slices.SortFunc(keys, func(a, b sourceKey) int { return strings.Compare(a.name, b.name) })
		keysByShard[shard] = slices.CompactFunc(keys, func(a, b sourceKey) bool { return a.name == b.name })
	}
	return keysByShard, nil
}

// describeKeys omits the keys that no longer exist.
func (s *source) describeKeys(ctx context.Context, names []string, skipKey func(string, error)) (keys []sourceKey, err error) {
	var commands [][]any
	sampleCount := defaultSampleCount
	if s.info.hasMemoryLimit() {
		sampleCount = 0 // checkFreeMemory needs exact sizes, for which the source visits every element.
	}
	for _, name := range names {
		commands = append(commands, []any{"type", name}, []any{"memory", "usage", name, "samples", sampleCount})
	}
	replies, err := s.runPipeline(ctx, commands)
	if err != nil {
		return nil, err
	}
	for index, name := range names {
		typeName := asText(replies[2*index])
		if typeName == missingType {
			continue
		}
		if err := checkKey(name, typeName); err != nil {
			skipKey(name, err)
		} else {
			keys = append(keys, sourceKey{name, kindsByType[typeName], asInteger(replies[2*index+1])})
		}
	}
	return keys, nil
}
