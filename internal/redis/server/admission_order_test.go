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
	"sunkv/internal/testing/knownbug"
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

// bulkLoad has clientCount connections that each repeat a large write until it succeeds, and then start the next.
type bulkLoad struct {
	clientCount, refusalInterval int
	duration                     time.Duration
	// firstClientDelay precedes each write of the first client.
	firstClientDelay time.Duration
}

// measureWrites returns the longest write of each client, with its repeats.
func (l bulkLoad) measureWrites(t *testing.T) []time.Duration {
	durations := make([]time.Duration, l.clientCount)
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{Executor: &congestedExecutor{Executor: kvtest.NewExecutor(command.Machine{}), refusalInterval: l.refusalInterval}})
		value, endTime := strings.Repeat("v", 1<<20), time.Now().Add(l.duration)
		var clients sync.WaitGroup
		for index := range uint64(l.clientCount) {
			client, random := s.dial(""), rand.New(rand.NewPCG(index, 0))
			clients.Go(func() {
				for time.Now().Before(endTime) {
					if index == 0 {
						time.Sleep(l.firstClientDelay)
					}
					start := time.Now()
					for !client.Call("SET", "{foo}key", value).Matches("+OK") {
						time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
					}
					durations[index] = max(durations[index], time.Since(start))
				}
			})
		}
		clients.Wait()
	})
	return durations
}

// runBulkLoad returns an error if a write, with its repeats, takes much longer than one write of every client.
func runBulkLoad(t *testing.T, refusalInterval int) error {
	const clientCount = 11
	durations := bulkLoad{clientCount: clientCount, refusalInterval: refusalInterval, duration: 12 * time.Second}.measureWrites(t)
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

func TestOccasionalWritePrecedesABulkLoad(t *testing.T) {
	const maxDuration = 4 * congestedWriteDuration
	durations := bulkLoad{clientCount: 16, duration: 12 * time.Second, firstClientDelay: 7 * time.Second}.measureWrites(t)
	if durations[0] > maxDuration {
		t.Errorf("the occasional write took %v, expected at most %v", durations[0], maxDuration)
	}
}

func TestWritesOfABulkLoadTakeAtMostTenSeconds(t *testing.T) {
	const maxDuration = 10 * time.Second
	longest := slices.Max(bulkLoad{clientCount: 40, duration: time.Second}.measureWrites(t))
	knownbug.ExpectFailure(t, "journal/bugs/overload/bulk_load_starves_single_blocks.md", `^a write took 1\d\.?\d*s`, func() error {
		if longest > maxDuration {
			return fmt.Errorf("a write took %v, expected at most %v", longest, maxDuration)
		}
		return nil
	})
}
