package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
)

// expectReadCause runs a GET of key as a client's connection does.
func (f *fixture) expectReadCause(reader *node, key string, expected kv.ReadCause) {
	f.t.Helper()
	request := f.NewRequest(reader, "GET", key)
	_, isDone := reader.Executor.TryRead(request, nil)
	response := kv.Response{Cause: request.DirectCause}
	if !isDone {
		reader.Executor.Submit(request, func(received kv.Response) { response, isDone = received, true })
	}
	f.WaitUntil("the read has ended", 5*time.Second, func() bool { return isDone })
	if response.Err != nil || response.Cause != expected {
		f.t.Errorf("the read has cause %v and error %v, expected cause %v", response.Cause, response.Err, expected)
	}
}

func TestReadCauses(t *testing.T) {
	f := startWithCache(t, shortLinks)
	key := "{" + formatShardName(0) + "}cause"
	f.MustRun(f.a, "SET", key, "1")
	f.MustRun(f.d, "GET", key)
	f.RunFor(time.Second)
	f.expectReadCause(f.a, key, kv.CauseLocal)
	f.expectReadCause(f.d, key, kv.CauseCache)
	f.closeCache(f.d)
	f.expectReadCause(f.d, key, kv.CauseRemote)
}
