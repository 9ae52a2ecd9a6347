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
)

// source is the server that is imported. It receives no write. It is safe for concurrent use.
type source struct {
	client *redis.Client
	// info is the result of fetchInfo at the start.
	info           map[string]string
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
	s := &source{client: redis.NewClient(&options)}
	var err error
	if s.info, err = s.fetchInfo(ctx); err == nil {
		err = s.detectCommands(ctx)
	}
	if err != nil {
		s.client.Close()
		return nil, s.wrapError(err)
	}
	return s, nil
}

func (s *source) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("source %s: %w", s.client.Options().Addr, err)
}

func (s *source) fetchInfo(ctx context.Context) (map[string]string, error) {
	text, err := s.client.Info(ctx).Result()
	info := make(map[string]string)
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		info[name] = value
	}
	return info, err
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
	case s.info["master_link_status"] == "down" && s.info["master_link_down_since_seconds"] == "-1", s.info["master_sync_in_progress"] == "1":
		return errors.New("it is a replica that has not finished its synchronization")
	}
	s.hasFieldExpiry = getElement(reply, 1) != nil
	return nil
}

// formatChangeCounters returns a text that changes with each write, save and restart of the source.
func formatChangeCounters(info map[string]string) string {
	return strings.Join([]string{info["run_id"], info["rdb_saves"], info["rdb_last_save_time"], info["rdb_changes_since_last_save"]}, " ")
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

// runPipeline returns the reply to each command, which is nil for a null. It fails if any is an error.
func (s *source) runPipeline(ctx context.Context, commands [][]any) ([]any, error) {
	pipeline := s.client.Pipeline()
	for _, arguments := range commands {
		pipeline.Do(ctx, arguments...)
	}
	finished, err := pipeline.Exec(ctx)
	if _, isReply := errors.AsType[redis.Error](err); err != nil && !isReply {
		return nil, s.wrapError(err)
	}
	replies := make([]any, len(commands))
	for index, sent := range finished {
		if replies[index], err = sent.(*redis.Cmd).Result(); err != nil && !errors.Is(err, redis.Nil) {
			return nil, s.wrapError(fmt.Errorf("%.200q: %w", commands[index][:min(2, len(commands[index]))], err))
		}
	}
	return replies, nil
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
	for _, name := range names {
		commands = append(commands, []any{"type", name}, []any{"memory", "usage", name})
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
