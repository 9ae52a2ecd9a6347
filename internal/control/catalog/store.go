package catalog

import (
	"errors"
	"fmt"
	"strconv"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// StateKey is the key of the nodes and the settings in topology.ClusterShardName.
const StateKey = "state"

// ListSystemShardNames returns the cluster shard's name, and then those of recordShardCount record shards. Each holds the
// records of one range of slots, and has a name with a slot in that range. Its replicas are therefore on the nodes
// that use those records.
func ListSystemShardNames(recordShardCount int) []string {
	names := make([]string, 1+recordShardCount)
	names[0] = topology.ClusterShardName
	for number, missingCount := 0, recordShardCount; missingCount > 0; number++ {
		name := topology.SystemShardPrefix + "catalog-" + strconv.Itoa(number)
		if index := 1 + topology.FindEqualRange(topology.ComputeSlot(name), recordShardCount); names[index] == "" {
			names[index] = name
			missingCount--
		}
	}
	return names
}

// Store reads and writes the records of system shards. Its methods must be called on the event loop. A done callback
// runs once, by the deadline and never within the call. Every request is idempotent, so any error is retryable.
type Store struct {
	Loop eventloop.Loop
	// Executor must be set before the loop runs.
	Executor kv.Executor

	isReconciliation bool
}

// ForReconciliation returns a Store whose requests are served even if their system shard may have lost records.
func (s *Store) ForReconciliation() *Store {
	return &Store{Loop: s.Loop, Executor: s.Executor, isReconciliation: true}
}

// Get reads a record linearizably.
func (s *Store) Get(shardName, key string, deadline mono.Time, done func(*Record, error)) {
	s.submit(shardName, &Request{Key: []byte(key)}, deadline, expectOneRecord(done))
}

// Put stores record, whose version must be a committed version of key plus one. done receives the record that is
// stored afterwards, which is another writer's if that one came first.
func (s *Store) Put(shardName, key string, record *Record, deadline mono.Time, done func(*Record, error)) {
	s.submit(shardName, &Request{Key: []byte(key), Record: record}, deadline, expectOneRecord(done))
}

// PutIn is Put for a record that is valid only in this incarnation of a system shard. It fails in any other.
func (s *Store) PutIn(systemShard *shard.Config, key string, record *Record, deadline mono.Time, done func(*Record, error)) {
	s.submit(string(systemShard.Name), &Request{Key: []byte(key), Record: record, ShardId: systemShard.Id}, deadline, expectOneRecord(done))
}

// Append is PutIn for a series of keys that end with a big-endian sequence of 8 bytes. It stores record under minKey, or
// else after the last key of the series, and gives done that key. Unlike other requests, a repetition stores it again.
func (s *Store) Append(systemShard *shard.Config, minKey string, record *Record, deadline mono.Time, done func(key string, err error)) {
	s.submit(string(systemShard.Name), &Request{Key: []byte(minKey), Record: record, ShardId: systemShard.Id, IsAppend: true}, deadline, func(result *Result, err error) {
		expectOneRecord(func(_ *Record, err error) { done(string(result.NextKey), err) })(result, err)
	})
}

// GetLastKey reads the highest key of a system shard, linearizably.
func (s *Store) GetLastKey(shardName string, deadline mono.Time, done func(string, error)) {
	s.submit(shardName, &Request{ReadsLastKey: true}, deadline, func(result *Result, err error) { done(string(result.NextKey), err) })
}

// List reads up to MaxPageSize records from startKey on, linearizably.
func (s *Store) List(shardName, startKey string, deadline mono.Time, done func(*Result, error)) {
	s.submit(shardName, &Request{Key: []byte(startKey), Limit: MaxPageSize}, deadline, done)
}

func expectOneRecord(done func(*Record, error)) func(*Result, error) {
	return func(result *Result, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case len(result.Records) != 1:
			done(nil, fmt.Errorf("%w: a recovery has replaced the catalog shard", kv.ErrUnavailable))
		default:
			done(result.Records[0], nil)
		}
	}
}

func (s *Store) submit(shardName string, request *Request, deadline mono.Time, done func(*Result, error)) {
	request.IsReconciliation = s.isReconciliation
	keys := kv.Keys{All: true}
	changesSeveralKeys := len(request.ReservationKeys) > 0 || request.Replacement != nil
	if request.Limit == 0 && !request.ListsCreations && !request.ReadsLastKey && !request.IsAppend && !changesSeveralKeys {
		keys = kv.Keys{Hashes: []uint64{kv.HashKey(request.Key)}}
	}
	isWrite := request.Record != nil || request.ConfirmedIndex != 0 || request.StoredTokens != nil || changesSeveralKeys
	submitted := &kv.Request{Shard: shardName, Write: isWrite, Keys: keys, Payload: peer.Marshal(request), Deadline: deadline}
	s.Executor.Submit(submitted, func(response kv.Response) {
		result, err := &Result{}, response.Err
		if err == nil {
			err = result.UnmarshalVT(response.Result)
		}
		if result.IsUnreconciled {
			err = errUnreconciled
		}
		if errors.Is(err, kv.ErrOutcomeUnknown) { // That says nothing about the caller's own request.
			err = errors.New("a write of its record was not confirmed")
		}
		if err != nil {
			err = fmt.Errorf("%w: catalog shard %q: %s", kv.ErrUnavailable, shardName, err.Error())
		}
		s.Loop.Defer(func() { done(result, err) })
	})
}
