package kvtest

import (
	"slices"
	"sync"
	"time"

	"sunkv/internal/kv"
)

// Executor is a kv.Executor without replication. It completes requests within Submit, except blocked reads.
type Executor struct {
	machine kv.StateMachine

	mutex   sync.Mutex
	shards  map[string]*Shard
	blocked []*blockedRead
}

type blockedRead struct {
	request *kv.Request
	done    func(kv.Response)
}

// NewExecutor returns an Executor whose cluster time is the wall clock.
func NewExecutor(machine kv.StateMachine) *Executor {
	return &Executor{machine: machine, shards: make(map[string]*Shard)}
}

func (e *Executor) openShard(name string) *Shard {
	if e.shards[name] == nil {
		e.shards[name] = NewShard()
	}
	return e.shards[name]
}

func (e *Executor) read(request *kv.Request, buffer []byte) ([]byte, kv.ReadStatus) {
	shard := e.openShard(request.Shard)
	return e.machine.Read(shard, max(time.Now().UnixMilli(), shard.TimestampMs()), request.Payload, buffer)
}

// TryRead implements kv.Executor.
func (e *Executor) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	result, status := e.read(request, buffer)
	return result, status != kv.ReadNeedsWrite
}

// Submit implements kv.Executor.
func (e *Executor) Submit(request *kv.Request, done func(kv.Response)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.execute(request, done)
}

// BlockedCount returns the number of reads that wait for a write.
func (e *Executor) BlockedCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.blocked)
}

func (e *Executor) execute(request *kv.Request, done func(kv.Response)) {
	if !request.Write {
		result, status := e.read(request, nil)
		if status == kv.ReadEmpty && request.BlockFor > 0 {
			e.block(&blockedRead{request: request, done: done})
			return
		}
		if status != kv.ReadNeedsWrite {
			done(kv.Response{Result: result, Empty: status == kv.ReadEmpty})
			return
		}
	}
	shard, now := e.openShard(request.Shard), time.Now().UnixMilli()
	shard.Maintain(e.machine, now)
	done(kv.Response{Result: shard.Apply(e.machine, now, request.Payload)})
	for _, waiting := range slices.Clone(e.blocked) {
		if waiting.request.Shard == request.Shard && keysOverlap(waiting.request.Keys, request.Keys) {
			e.resume(waiting)
		}
	}
}

func keysOverlap(a, b kv.Keys) bool {
	return a.All || b.All || slices.ContainsFunc(a.Hashes, func(hash uint64) bool { return slices.Contains(b.Hashes, hash) })
}

func (e *Executor) block(waiting *blockedRead) {
	e.blocked = append(e.blocked, waiting)
	time.AfterFunc(waiting.request.BlockFor, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.resume(waiting)
	})
}

func (e *Executor) resume(waiting *blockedRead) {
	if index := slices.Index(e.blocked, waiting); index >= 0 {
		e.blocked = slices.Delete(e.blocked, index, index+1)
		waiting.request.BlockFor = 0
		e.execute(waiting.request, waiting.done)
	}
}
