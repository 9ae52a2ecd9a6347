package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

const streamKey = "{s}stream"

// streamReaderRegions have a voter, a cache, and no copy of the shard, unless a test moves it.
var streamReaderRegions = []string{"oregon", "virginia", "frankfurt"}

func (f *fixture) addEntry(region, id, value string) {
	f.t.Helper()
	f.expectFirstReply(region, formatBulk(id), "XADD", streamKey, id, "f", value)
}

// findHistory returns the history id of the shard "s" as a client does.
func (f *fixture) findHistory(region string) string {
	f.t.Helper()
	reply := f.runUntilServed(region, "XREAD", "STREAMS", streamKey, "0@0")
	if !command.IsHistoryError([]byte(reply)) {
		f.t.Fatalf("the read in %s without a history returned %q, expected an error", region, reply)
	}
	return strings.Fields(reply)[1]
}

// startBlockedRead repeats XREAD BLOCK as a connection does, until *reply is set.
func (f *fixture) startBlockedRead(region, id string) (reply *[]byte) {
	node, isResumed := f.Node(region), false
	request, reply := f.NewRequest(node, "XREAD", "BLOCK", "0", "STREAMS", streamKey, id), new([]byte)
	var submit func()
	submit = func() {
		request.Deadline = node.Now().Add(request.BlockFor + virtualcluster.RequestTimeout)
		node.Executor.Submit(new(*request), func(response kv.Response) {
			if _, *reply = command.SplitBlockedResult(response.Result); *reply != nil {
				return
			}
			if response.Err == nil && !isResumed {
				request.Payload, isResumed = command.ResumeBlockedRead(request.Payload, response.Result, node.Versions)
				request.BlockFor = 2 * time.Second
			}
			f.After(50*time.Millisecond, submit)
		})
	}
	submit()
	f.WaitUntil("the read has blocked", waitTimeout, func() bool { return isResumed })
	return reply
}

// streamReaders wait after the entry 2-0.
type streamReaders struct {
	*fixture
	historyID string
	replies   map[string]*[]byte
}

func (f *fixture) startStreamReaders(regions ...string) *streamReaders {
	readers := &streamReaders{fixture: f, historyID: f.findHistory(regions[0]), replies: make(map[string]*[]byte)}
	for _, region := range regions {
		readers.replies[region] = f.startBlockedRead(region, "2-0")
	}
	return readers
}

// expectErrors expects that the blocked reads end without a write to their stream, and that a later read fails too.
func (r *streamReaders) expectErrors() {
	r.t.Helper()
	for _, region := range streamReaderRegions {
		if reply := r.replies[region]; reply != nil && (!r.RunUntil(5*time.Second, func() bool { return *reply != nil }) || !command.IsHistoryError(*reply)) {
			r.t.Errorf("the blocked read in %s returned %q, expected a HISTORY error", region, *reply)
		}
		if reply := r.runUntilServed(region, "XREAD", "STREAMS", streamKey, "2-0@"+r.historyID); !command.IsHistoryError([]byte(reply)) {
			r.t.Errorf("the read from the cursor in %s returned %q, expected a HISTORY error", region, reply)
		}
	}
}

// expectOneHistory expects that all regions, and the cache in virginia, return the entry 2-0 in one history.
func (f *fixture) expectOneHistory(value string) {
	f.t.Helper()
	words := []string{"XREAD", "STREAMS", streamKey, "1-0@" + f.findHistory("oregon")}
	f.admitAllCaches()
	for range 8 {
		for _, region := range streamReaderRegions {
			if reply := f.runUntilServed(region, words...); !strings.Contains(reply, value) {
				f.t.Fatalf("%q in %s = %q, expected the entry with %q", words, region, reply, value)
			}
		}
	}
	if reply, _ := f.TryRead(f.Node("virginia"), words...); !strings.Contains(reply, value) || !f.Node("virginia").Host.Caches.HasCacheLease("s") {
		f.t.Fatalf("the cache returned %q, expected the entry with %q", reply, value)
	}
}

// startStream returns a cluster whose stream has the entries 1-0 and 2-0, and a backup that has only the first.
func startStream(t *testing.T) (f *fixture, id shard.ID, file []byte) {
	t.Parallel()
	f = newFixture(t, virtualcluster.Options{})
	id = f.CreateShard(f.Node("tokyo"), "s")
	f.addEntry("tokyo", "1-0", "saved")
	file = f.writeBackup(f.newOperator("tokyo").Backup("s"))
	f.addEntry("tokyo", "2-0", "former")
	f.expectOneHistory("former")
	return f, id, file
}

func TestStreamReadersLearnOfAReplacementAndItsUndo(t *testing.T) {
	f, id, file := startStream(t)
	readers, operator := f.startStreamReaders(streamReaderRegions...), f.newOperator("tokyo")
	_, err := restoreWith(operator, file, replaceOptions)
	f.requireSuccess(err)
	readers.expectErrors()
	f.addEntry("tokyo", "2-0", "later")
	f.expectOneHistory("later")

	readers = f.startStreamReaders(streamReaderRegions...)
	_, err = restoreWith(operator, f.writeBackup(operator.Backup(topology.FormatArchiveName("s", uint64(id)))), adminapi.RestoreOptions{As: "s", Replace: true})
	f.requireSuccess(err)
	readers.expectErrors()
	f.expectOneHistory("former")
}

func TestStreamReadersLearnOfADrop(t *testing.T) {
	f, _, file := startStream(t)
	readers := f.startStreamReaders(streamReaderRegions...)
	f.dropShard("tokyo", "s")
	readers.expectErrors()
	f.addEntry("tokyo", "3-0", "later")
	readers.expectErrors()
	f.dropShard("tokyo", "s")
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireSuccess(err)
	readers.expectErrors()
}

func TestStreamReadersLearnOfARecovery(t *testing.T) {
	f, id, _ := startStream(t)
	f.ReplaceVoter(id, f.Node("singapore"), f.Node("mumbai"))
	readers := f.startStreamReaders(streamReaderRegions...)
	f.crashRegions("tokyo", "mumbai")
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	readers.expectErrors()
}

func TestStreamCursorIsInvalidInARestoredCluster(t *testing.T) {
	f, _, file := startStream(t)
	restored := &streamReaders{fixture: newFixture(t, virtualcluster.Options{Seed: 1}), historyID: f.findHistory("tokyo")}
	_, err := restoreBackup(restored.newOperator("tokyo"), file)
	f.requireSuccess(err)
	restored.expectErrors()
}

// The shard keeps its id, so only the term epoch tells the histories apart.
func TestStreamReadersLearnOfAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.addEntry("tokyo", "1-0", "saved")
	var readers *streamReaders
	f.rollBackCatalog(func() {
		f.admitAllCaches()
		f.addEntry("tokyo", "2-0", "lost")
		readers = f.startStreamReaders("virginia", "frankfurt")
	})
	f.acceptLoss("tokyo-1")
	f.expectFirstReply("oregon", ":1\r\n", "XLEN", streamKey)
	readers.expectErrors()
	f.addEntry("oregon", "2-0", "later")
	f.expectOneHistory("later")
}

func TestStreamHistoryOutlastsHandoffsAndRestarts(t *testing.T) {
	f, id, _ := startStream(t)
	readers := f.startStreamReaders("virginia", "frankfurt")
	f.ReplaceVoter(id, f.Node("singapore"), f.Node("mumbai"))
	f.TransferLeader(id, f.Node("mumbai"))
	voters := []*virtualcluster.Node{f.Node("tokyo"), f.Node("mumbai"), f.Node("oregon")}
	f.CutPower(voters...)
	f.Restart(voters...)
	f.expectFirstReply("oregon", ":2\r\n", "XLEN", streamKey)
	f.addEntry("oregon", "3-0", "next")
	f.RunFor(5 * time.Second)
	for region, reply := range readers.replies {
		if historyID := f.findHistory(region); !strings.Contains(string(*reply), "next") || historyID != readers.historyID {
			t.Errorf("the blocked read in %s returned %q in the history %s, expected the next entry in %s", region, *reply, historyID, readers.historyID)
		}
	}
}
