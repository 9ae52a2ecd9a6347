package lifecycle_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// repeatCommand runs a command at node, each time after the last has finished, until stop is called.
func (f *fixture) repeatCommand(node *virtualcluster.Node, buildWords func() []string, observe func(latency time.Duration)) (stop func()) {
	isStopped := false
	var submit func()
	submit = func() {
		start := node.Now()
		node.Executor.Submit(f.NewRequest(node, buildWords()...), func(response kv.Response) {
			if !isStopped {
				f.requireSuccess(response.Err)
				observe(node.Now().Sub(start))
				submit()
			}
		})
	}
	submit()
	return func() { isStopped = true }
}

func TestBackupUnderWritesIsOneStateWithEveryAcknowledgedWrite(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{LinkMbitS: 10, Settings: `{"link_mbit_s": 10}`})
	f.CreateShard(f.Node("tokyo"), "s")
	f.fillShard("tokyo", "s", 1_000_000)
	acknowledgedCount := 0
	keys := []string{"{s}a", "{s}b", "{s}c", "{s}d", "{s}e", "{s}f"}
	stop := f.repeatCommand(f.Node("tokyo"), func() []string {
		words := []string{"MSET"}
		for _, key := range keys {
			words = append(words, key, strconv.Itoa(acknowledgedCount+1))
		}
		return words
	}, func(time.Duration) { acknowledgedCount++ })
	f.RunFor(time.Second)
	countAtStart := acknowledgedCount
	file := f.writeBackup(f.newOperator("virginia").Backup("s"))
	stop()
	if acknowledgedCount < countAtStart+10 {
		t.Fatalf("only %d writes overlapped the backup", acknowledgedCount-countAtStart)
	}
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("mumbai"), file)
	f.requireSuccess(err)
	value := strings.Fields(f.runUntilServed("mumbai", "GET", keys[0]))[1]
	if count, _ := strconv.Atoi(value); count < countAtStart {
		t.Fatalf("the backup ends at write %d, but write %d was acknowledged before it began", count, countAtStart)
	}
	f.expectReply("mumbai", "*6\r\n"+strings.Repeat(formatBulk(value), len(keys)), append([]string{"MGET"}, keys...)...)
}

func TestBackupDoesNotReadALaggingVoter(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind != peer.KindBaseMultiraft || packet.To != f.Node("oregon").ID()
	})
	f.MustRun(f.Node("tokyo"), "SET", "{s}key", "acknowledged")
	if file := f.writeBackup(f.newOperator("oregon").Backup("s")); !strings.Contains(string(file), "acknowledged") {
		t.Fatalf("backup = %q, expected the acknowledged value in it", file)
	}
}

func TestRestoreKeepsTypesExpiryStreamOrderAndResidency(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: asianRegions}))
	// The new cluster's clock starts before these timestamps.
	f.RunFor(30 * time.Second)
	for _, words := range [][]string{
		{"HSET", "{s}hash", "field", strings.Repeat("v", 10_000)}, {"XADD", "{s}stream", "*", "text", "first"},
		{"SET", "{s}expiring", "value", "EX", "10"}, {"SET", "{s}deleted", "value"}, {"DEL", "{s}deleted"},
	} {
		f.MustRun(f.Node("tokyo"), words...)
	}
	entries := f.MustRun(f.Node("tokyo"), "XRANGE", "{s}stream", "-", "+")
	file := f.writeBackup(f.newOperator("oregon").Backup("s"))

	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("virginia"), file)
	f.requireSuccess(err)
	id := f.findShard("tokyo", "s")
	f.waitForHolders(id, asianRegions...)
	f.expectReply("oregon", formatBulk(strings.Repeat("v", 10_000)), "HGET", "{s}hash", "field")
	f.expectReply("oregon", "*2\r\n"+formatBulk("value")+nilReply, "MGET", "{s}expiring", "{s}deleted")
	f.MustRun(f.Node("oregon"), "XADD", "{s}stream", "*", "text", "second")
	f.expectReply("oregon", entries, "XRANGE", "{s}stream", "-", "+", "COUNT", "1")
	f.expectReply("oregon", ":2\r\n", "XLEN", "{s}stream")
	// Maintenance deletes the floor of stream ids well before the key.
	for f.MustRun(f.Node("tokyo"), "TTL", "{s}expiring") != ":2\r\n" && f.Now() < time.Minute {
		f.RunFor(500 * time.Millisecond)
	}
	before, _ := f.Node("tokyo").Host.Status(id)
	f.WaitUntil("maintenance deletes the expired key without a read", waitTimeout, func() bool {
		status, _ := f.Node("tokyo").Host.Status(id)
		return status.DeletionCount > before.DeletionCount
	})
	f.expectReply("oregon", nilReply, "GET", "{s}expiring")
}

func (f *fixture) readRecords(node *virtualcluster.Node, id shard.ID) map[string]string {
	records := make(map[string]string)
	f.requireSuccess(storage.ScanRecords(node.Engine, uint64(id), nil, func(key []byte, record storage.Record) bool {
		records[string(key)] = string(record.Value)
		return true
	}))
	return records
}

func TestInterruptedRestoreServesNothingUntilItIsRepeated(t *testing.T) {
	source := newFixture(t, virtualcluster.Options{})
	sourceID := source.CreateShard(source.Node("tokyo"), "s")
	olderFile := source.writeBackup(source.newOperator("tokyo").Backup("s"))
	source.fillShard("tokyo", "s", 2_000_000)
	// The backup has to fetch two lost chunks again.
	chunkCount := 0
	source.SetFilter(func(message *virtualtime.Packet) bool {
		if message.Class == peer.ClassBulk && len(message.Payload) > 1000 {
			chunkCount++
			return chunkCount != 3 && chunkCount != 20
		}
		return true
	})
	file := source.writeBackup(source.newOperator("virginia").Backup("s"))
	_, err := restoreBackup(source.newOperator("tokyo"), file)
	source.requireError(err, operation.ErrConflict, "never overwritten")

	f := newFixture(t, virtualcluster.Options{Seed: 2})
	_, err = restoreBackup(f.newOperator("tokyo"), file[:len(file)/2])
	f.requireError(err, backupfile.ErrDamaged, "truncated")
	for _, words := range [][]string{{"GET", "{s}seed"}, {"SET", "{s}seed", "other"}} {
		for _, region := range []string{"tokyo", "virginia"} {
			if reply, err := f.Run(f.Node(region), words...); !errors.Is(err, kv.ErrUnavailable) {
				t.Fatalf("%q in %s on a half-restored shard = %q, %v, expected a refusal", words, region, reply, err)
			}
		}
	}
	if reply, ok := f.TryRead(f.Node("tokyo"), "GET", "{s}seed"); ok {
		t.Fatalf("the leader of a half-restored shard served %q under its lease", reply)
	}
	_, err = f.newOperator("tokyo").Backup("s")
	f.requireError(err, operation.ErrConflict, "incomplete")
	_, err = f.newOperator("tokyo").Salvage("s")
	f.requireError(err, operation.ErrConflict, "complete copy")
	_, err = restoreBackup(f.newOperator("tokyo"), olderFile)
	f.requireError(err, operation.ErrConflict, "other data")

	id := f.findShard("tokyo", "s")
	f.After(1500*time.Millisecond, f.Node("tokyo").Crash)
	result, err := restoreBackup(f.newOperator("virginia"), file)
	f.requireSuccess(err)
	if result.WasComplete || f.Node("tokyo").IsRunning() {
		t.Fatalf("result = %+v, expected a restore that outlasts the first leader", result)
	}
	expected, restored := source.readRecords(source.Node("tokyo"), sourceID), f.readRecords(f.FindLeader(id), id)
	delete(restored, maintenanceCursorKey)
	if !maps.Equal(restored, expected) {
		t.Fatalf("the %d restored records differ from the %d of the source", len(restored), len(expected))
	}
	f.runUntilServed("virginia", "SET", "{s}seed", "newer")
	if result, err = restoreBackup(f.newOperator("virginia"), file); err != nil || !result.WasComplete {
		t.Fatalf("result of a repeated restore = %+v, %v, expected no change", result, err)
	}
	f.expectReply("virginia", formatBulk("newer"), "GET", "{s}seed")
}

// measureTransfer returns the duration of transfer, and the slowest forwarded read meanwhile.
func (f *fixture) measureTransfer(transfer func()) (duration, maxLatency time.Duration) {
	node := f.Node("mumbai")
	stop := f.repeatCommand(node, func() []string { return []string{"GET", "{live}seed"} }, func(latency time.Duration) { maxLatency = max(maxLatency, latency) })
	defer stop()
	start := node.Now()
	transfer()
	return node.Now().Sub(start), maxLatency
}

func TestTransfersLeaveTheLinkToLiveTraffic(t *testing.T) {
	const sizeBytes, linkMbitS, roundTrip = 8_000_000, 10, 60 * time.Millisecond
	f := newFixture(t, virtualcluster.Options{LinkMbitS: linkMbitS, Settings: fmt.Sprintf(`{"link_mbit_s": %d}`, linkMbitS)})
	// The replies to the reads, the backup and the restore all use the link from singapore to mumbai.
	f.CreateShard(f.Node("tokyo"), "s")
	f.fillShard("tokyo", "s", sizeBytes)
	f.CreateShard(f.Node("singapore"), "live")
	f.MustRun(f.Node("mumbai"), "GET", "{live}seed")
	var file []byte
	transfers := map[string]func(){
		"backup": func() { file = f.writeBackup(f.newOperator("mumbai").Backup("s")) },
		"restore": func() {
			_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
			f.requireSuccess(err)
			_, err = restoreBackup(f.newOperator("singapore"), file)
			f.requireSuccess(err)
		},
	}
	for _, name := range slices.Sorted(maps.Keys(transfers)) {
		duration, maxLatency := f.measureTransfer(transfers[name])
		t.Logf("%s: %v, %.0f%% of the link, slowest read %v", name, duration, 100*sizeBytes*8/duration.Seconds()/(linkMbitS*1e6), maxLatency)
		if maxLatency > roundTrip+50*time.Millisecond {
			t.Errorf("slowest read during the %s = %v, expected about the round trip of %v", name, maxLatency, roundTrip)
		}
	}
}

func TestBackupPacesLargeValues(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	f := newFixture(t, virtualcluster.Options{LinkMbitS: 5, Settings: `{"link_mbit_s": 5}`})
	f.CreateShard(f.Node("tokyo"), "s")
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	keys := []string{"{s}a", "{s}b", "{s}c"}
	for _, key := range keys {
		for part := range slices.Chunk(value, 128<<10) {
			f.MustRun(f.Node("tokyo"), "APPEND", key, string(part))
		}
	}
	f.CreateShard(f.Node("singapore"), "live")
	f.MustRun(f.Node("mumbai"), "GET", "{live}seed")
	// The backup has to fetch lost parts of a value again.
	chunkCount := 0
	f.SetFilter(func(message *virtualtime.Packet) bool {
		if message.Class == peer.ClassBulk && len(message.Payload) > 1000 {
			chunkCount++
			return chunkCount%150 != 0
		}
		return true
	})
	var file []byte
	if _, maxLatency := f.measureTransfer(func() { file = f.writeBackup(f.newOperator("mumbai").Backup("s")) }); maxLatency > roundTrip+50*time.Millisecond {
		t.Errorf("slowest read during the backup = %v, expected about the round trip of %v", maxLatency, roundTrip)
	}
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireSuccess(err)
	for _, key := range keys {
		f.expectReply("tokyo", formatBulk(string(value)), "GET", key)
	}
}
