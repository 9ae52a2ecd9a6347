package redisimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// stateCheckInterval is the time between two reads of the source's state.
	stateCheckInterval = 100 * time.Millisecond
	// connectionMemoryBytes covers the source's buffers for the connections, and for the listing of keys.
	connectionMemoryBytes = 8 << 20
	// replyMemoryFactor estimates a reply's size from the MEMORY USAGE of its keys. checkSince ends a run for which that is too low.
	replyMemoryFactor = 2
)

// sourceInfo holds the fields of the reply to INFO.
type sourceInfo map[string]string

func fetchInfo(ctx context.Context, client redis.Cmdable) (sourceInfo, error) {
	text, err := client.Info(ctx).Result()
	info := make(sourceInfo)
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		info[name] = value
	}
	return info, err
}

// parseInteger returns 0 for a missing field.
func (i sourceInfo) parseInteger(name string) int64 {
	integer, _ := strconv.ParseInt(i[name], 10, 64)
	return integer
}

func (i sourceInfo) isReplica() bool { return i["master_link_status"] != "" }

// hasMemoryLimit reports whether replies count against a limit. By default, a replica ignores maxmemory.
func (i sourceInfo) hasMemoryLimit() bool { return i.parseInteger("maxmemory") > 0 && !i.isReplica() }

// checkEvictionPolicy refuses a source whose replies can make it delete keys. No free memory is safe, because the reply for a
// compressed list or a stream can be any multiple of its MEMORY USAGE.
func (i sourceInfo) checkEvictionPolicy() error {
	if policy := i["maxmemory_policy"]; i.hasMemoryLimit() && policy != "noeviction" {
		return fmt.Errorf("its maxmemory-policy is %s, so the memory for replies would evict keys: import from a replica, or set the policy to noeviction", policy)
	}
	return nil
}

// formatChangeCounters returns a text that changes with each write, save and restart of the source.
func (i sourceInfo) formatChangeCounters() string {
	return strings.Join([]string{i["run_id"], i["rdb_saves"], i["rdb_last_save_time"], i["rdb_changes_since_last_save"]}, " ")
}

// checkSince returns an error if reads since the state start can have harmed the source, or missed a key that no client has changed.
func (i sourceInfo) checkSince(start sourceInfo) error {
	switch evictedCount := i.parseInteger("evicted_keys") - start.parseInteger("evicted_keys"); {
	case i["run_id"] != start["run_id"]:
		return errors.New("it has restarted, or another server has its address, so a scan can have missed keys")
	case evictedCount != 0:
		return fmt.Errorf("it has evicted %d keys: set maxmemory-policy to noeviction", evictedCount)
	case i.hasMemoryLimit() && i["errorstat_OOM"] != start["errorstat_OOM"]:
		return errors.New("it has refused writes for lack of memory: raise maxmemory, import from a replica, or stop its writers")
	case i["master_sync_in_progress"] == "1":
		return errors.New("it is a replica that has not finished its synchronization")
	case i.isReplica() && i["master_link_status"] != "up":
		return errors.New("it is a replica whose link to its primary is down, so its data can be outdated")
	}
	return nil
}

// checkState returns the source's current state, and an error unless all reads so far are valid.
func (s *source) checkState(ctx context.Context, client redis.Cmdable) (sourceInfo, error) {
	info, err := fetchInfo(ctx, client)
	if err == nil {
		err = info.checkSince(s.info)
	}
	return info, err
}

// pollState calls checkState until that fails, or until isDone accepts a state.
func (s *source) pollState(ctx context.Context, isDone func(sourceInfo) bool) error {
	for {
		if info, err := s.checkState(ctx, s.stateClient); err != nil || isDone(info) {
			return s.wrapError(err)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(stateCheckInterval):
		}
	}
}

// waitForPrimary returns once a replica has received something since the start. A silent link counts as up for a minute,
// and an idle primary sends a ping every 10 s.
func (s *source) waitForPrimary(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, sourceTimeout, s.wrapError(fmt.Errorf("it is a replica that has received nothing from its primary for %v", sourceTimeout)))
	defer cancel()
	return s.pollState(ctx, func(info sourceInfo) bool {
		return !info.isReplica() || info["slave_repl_offset"] != s.info["slave_repl_offset"]
	})
}

// checkFreeMemory returns an error if reading ranges is likely to make the source refuse writes. Each connection reads one range at a time.
func (s *source) checkFreeMemory(ctx context.Context, ranges []keyRange) error {
	info, err := s.checkState(ctx, s.stateClient)
	if err != nil || !info.hasMemoryLimit() {
		return s.wrapError(err)
	}
	slices.SortFunc(ranges, func(a, b keyRange) int { return cmp.Compare(b.sizeBytes, a.sizeBytes) })
	neededBytes := int64(connectionMemoryBytes)
	for _, largest := range ranges[:min(len(ranges), sourceConnectionCount)] {
		neededBytes += replyMemoryFactor * largest.sizeBytes
	}
	freeBytes := info.parseInteger("maxmemory") - info.parseInteger("used_memory") + info.parseInteger("mem_not_counted_for_evict")
	if freeBytes >= neededBytes {
		return nil
	}
	return s.wrapError(fmt.Errorf("it has %d bytes left below maxmemory, and replies can need %d, so it would refuse writes: "+
		"raise maxmemory, import from a replica, or stop its writers and import all keys", freeBytes, neededBytes))
}
