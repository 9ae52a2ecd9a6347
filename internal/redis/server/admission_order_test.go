package server_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
)

const congestedWriteDuration = 300 * time.Millisecond

// congestedExecutor completes one write per congestedWriteDuration, and reports congestion.
type congestedExecutor struct {
	*kvtest.Executor
	// It refuses one of each refusalInterval writes, unless that is 0.
	refusalInterval, writeCount int
	mutex                       sync.Mutex
	idleAt                      time.Time
}

func (e *congestedExecutor) Submit(_ *kv.Request, done func(kv.Response)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	response := kv.Response{Result: []byte("+OK\r\n"), IsCongested: true}
	if e.writeCount++; e.refusalInterval > 0 && e.writeCount%e.refusalInterval == 0 {
		response.Result, response.Err = nil, kv.ErrUnavailable
	}
	delay := max(time.Until(e.idleAt), 0) + congestedWriteDuration
	e.idleAt = time.Now().Add(delay)
	time.AfterFunc(delay, func() { done(response) })
}

// runBulkLoad returns an error if a write, with its repeats, takes much longer than one write of every client.
func runBulkLoad(t *testing.T, refusalInterval int) error {
	const clientCount, loadDuration = 11, 12 * time.Second
	durations := make([]time.Duration, clientCount)
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{Executor: &congestedExecutor{Executor: kvtest.NewExecutor(command.Machine{}), refusalInterval: refusalInterval}})
		value, endTime := strings.Repeat("v", 1<<20), time.Now().Add(loadDuration)
		var clients sync.WaitGroup
		for index := range uint64(clientCount) {
			client, random := s.dial(""), rand.New(rand.NewPCG(index, 0))
			clients.Go(func() {
				for start := time.Now(); start.Before(endTime); start = time.Now() {
					for !client.Call("SET", "{foo}key", value).Matches("+OK") {
						time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
					}
					durations[index] = max(durations[index], time.Since(start))
				}
			})
		}
		clients.Wait()
	})
	// A client can miss a few turns between two attempts.
	if duration, limit := slices.Max(durations), (clientCount+5)*congestedWriteDuration; duration > limit {
		return fmt.Errorf("a write took %v, expected at most %v", duration, limit)
	}
	return nil
}

func TestRepeatedWriteKeepsItsTurnForAdmission(t *testing.T) {
	if err := runBulkLoad(t, 0); err != nil {
		t.Error(err)
	}
}

func TestWriteKeepsItsTurnAfterARefusalByItsShard(t *testing.T) {
	if err := runBulkLoad(t, 5); err != nil {
		t.Error(err)
	}
}
