package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/version"
)

const nilReply = "$-1\r\n"

// cacheStrings writes three strings, and makes d cache them.
func (f *fixture) cacheStrings() {
	f.t.Helper()
	f.MustRun(f.a, "MSET", "{s0}kept", "old", "{s0}changed", "old", "{s0}deleted", "old")
	f.fillCache(f.d, "MGET", "{s0}kept", "{s0}changed", "{s0}deleted")
}

func (f *fixture) changeStrings(n *node) {
	f.MustRun(n, "SET", "{s0}changed", "new")
	f.MustRun(n, "DEL", "{s0}deleted")
}

func TestCacheResumesWithTheChangesThatItHasMissed(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"closed":  func(f *fixture) { f.closeCache(f.d) },
		"handoff": func(f *fixture) { f.TransferLeader(f.id, f.b) },
		"failover": func(f *fixture) {
			f.a.Crash()
			f.RunFor(recoveryTimeout)
		},
	} {
		// Only the large shard has an index of changes.
		for size, paddingBytes := range map[string]int{"small": 1, "large": 3 << 20} {
			t.Run(name+" "+size, func(t *testing.T) {
				f := startFixture(t, shortLinks)
				f.proposePadding(f.a, f.id, 0, paddingBytes)
				f.RunFor(recoveryTimeout)
				f.enableCaches()
				f.cacheStrings()
				requests := f.drop(f.d, nil, isSubscribe)
				interrupt(f)
				f.changeStrings(f.b)
				f.removeFilters(requests)
				f.fillCache(f.d)
				f.require(f.d.Host.Caches.CacheStats().ResumptionCount == 1, "needless work: the cache has discarded its records")
				f.expectCachedReply(f.d, "$3\r\nold\r\n", "GET", "{s0}kept")
				f.expectCachedReply(f.d, "$3\r\nnew\r\n", "GET", "{s0}changed")
				f.require(f.fillCache(f.d, "GET", "{s0}deleted") == nilReply, "wrong hit: the cache has kept a deleted key")
			})
		}
	}
}

func TestCacheStartsEmptyAfterASweepOfTombstones(t *testing.T) {
	options := shortLinks
	options.Configure = func(config *services.Config) { config.TombstoneLifetime = time.Second }
	f := startWithCache(t, options)
	f.cacheStrings()
	f.closeCache(f.d)
	f.changeStrings(f.a)
	f.RunFor(25 * time.Second)
	f.require(f.d.Host.HasCachedRecords(f.id), "the cache has discarded its records before the resumption")
	f.fillCache(f.d)
	f.require(f.fillCache(f.d, "GET", "{s0}deleted") == nilReply, "wrong hit: the cache has kept a deleted key")
}

func TestResumptionIncludesTheWritesDuringItsScan(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.closeCache(f.d)
	f.commit(f.a)
	f.a.SetQueueLatency(eventloop.QueueRead, 400*time.Millisecond)
	f.a.Host.Caches.InviteCache(f.id, f.d.ID())
	f.RunFor(250 * time.Millisecond)
	f.commit(f.a)
	f.require(!f.hasLocalRead(f.d), "the scan has ended before the write")
	f.RunFor(time.Second)
	f.require(f.hasLocalRead(f.d), "needless work: the cache has discarded its records")
}

// A cache may have got its records from the replica that a quarantine then finds to be wrong.
func TestCacheDiscardsItsRecordsAfterAQuarantine(t *testing.T) {
	for name, isClosed := range map[string]bool{"subscribed": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.MustRun(f.a, "SET", "{s0}key", "intact")
			f.replaceStoredSuffix(f.a, "intact", "broken")
			f.enableCaches()
			f.require(f.fillCache(f.d, "GET", "{s0}key") == "$6\r\nbroken\r\n", "the cache lacks the damaged record")
			f.replaceStoredSuffix(f.a, "broken", "intact")
			if isClosed {
				f.closeCache(f.d)
			}
			f.Change(f.id, func(leader *node, config *shard.Config) error {
				settings := config.Settings.CloneVT()
				settings.QuarantineVersion++
				return leader.Host.UpdateSettings(f.id, settings)
			})
			f.RunFor(time.Second)
			f.fillCache(f.d)
			f.require(f.fillCache(f.d, "GET", "{s0}key") == "$6\r\nintact\r\n", "wrong hit: the cache has kept the damaged record")
		})
	}
}

// replaceStoredSuffix changes the end of the values of the records on n that end with suffix, as a wrongly applied
// entry would: their hashes are valid.
func (f *fixture) replaceStoredSuffix(n *node, suffix, replacement string) {
	batch := n.Engine.NewBatch()
	writer := storage.NewRecordWriter(batch, uint64(f.id))
	err := storage.ScanRecords(n.Engine, uint64(f.id), nil, func(key []byte, record storage.Record) bool {
		if prefix, hasSuffix := strings.CutSuffix(string(record.Value), suffix); hasSuffix {
			writer.WriteRecord(key, storage.Record{Index: record.Index, Value: []byte(prefix + replacement)}, storage.SizeUnknown)
		}
		return true
	})
	f.require(err == nil && batch.Commit(true) == nil, "the store of %s has failed", n.Self.Name)
}

func TestCacheInUseResumesWithoutAForwardedRead(t *testing.T) {
	for name, change := range map[string]struct {
		start       func(*fixture)
		maxDuration time.Duration
	}{
		"handoff":  {func(f *fixture) { f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID())) }, time.Second},
		"failover": {func(f *fixture) { f.a.Crash() }, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithCache(t, longLinks)
			change.start(f)
			var duration time.Duration
			for range recoveryTimeout / probeInterval {
				f.RunFor(probeInterval)
				if !f.hasLocalRead(f.d) {
					duration += probeInterval
				}
			}
			t.Logf("the cache had no lease for %v", duration)
			f.require(f.FindLeader(f.id) != f.a && duration <= change.maxDuration, "outage: expected a new leader, and at most %v", change.maxDuration)
		})
	}
}

func TestCacheDoesNotResumeWithARecordThatFailsItsHash(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.cacheStrings()
	f.closeCache(f.d)
	f.changeStrings(f.a)
	batch := f.a.Engine.NewBatch()
	err := storage.ScanRecords(f.a.Engine, uint64(f.id), nil, func(key []byte, record storage.Record) bool {
		if strings.HasSuffix(string(key), "{s0}changed") {
			record.Value = []byte(strings.Replace(string(record.Value), "new", "nex", 1))
			batch.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(f.id), key), record.Append(nil))
		}
		return true
	})
	f.require(err == nil && batch.Commit(true) == nil, "the record was not changed")
	f.a.Host.Caches.InviteCache(f.id, f.d.ID())
	f.RunFor(recoveryTimeout)
	f.require(f.a.Staging.IsDamaged(f.id), "the leader has not noticed its damage")
	f.require(f.MustRun(f.d, "GET", "{s0}changed") == "$3\r\nnew\r\n", "wrong hit: the cache has a damaged record")
	f.RunFor(time.Minute) // The fixture compares the replicas after the rebuild.
}

func TestCacheDoesNotResumeWithoutARecordWhoseIndexHasChanged(t *testing.T) {
	for name, test := range map[string]struct {
		prefix             byte
		key, expectedReply string
	}{
		"record":    {storage.PrefixData, "{s0}changed", "$3\r\nnew\r\n"},
		"tombstone": {storage.PrefixTombstone, "{s0}deleted", "$-1\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithCache(t, shortLinks)
			f.cacheStrings()
			f.closeCache(f.d)
			f.changeStrings(f.a)
			batch := f.a.Engine.NewBatch()
			err := storage.ScanPrefix(f.a.Engine, test.prefix, uint64(f.id), nil, nil, func(key []byte, record storage.Record) bool {
				if record.Index = 1; strings.HasSuffix(string(key), test.key) {
					batch.Put(storage.AppendShardKey(nil, test.prefix, uint64(f.id), key), record.Append(nil))
				}
				return true
			})
			f.require(err == nil && batch.SizeBytes() > 0 && batch.Commit(true) == nil, "the index was not changed")
			f.a.Host.Caches.InviteCache(f.id, f.d.ID())
			f.RunFor(recoveryTimeout)
			f.require(f.MustRun(f.d, "GET", test.key) == test.expectedReply, "wrong hit: the cache has missed a write")
			f.RunFor(time.Minute) // The fixture compares the replicas after the rebuild.
		})
	}
}

func TestKnownBugCacheResumesWithoutALostChangeOfVersion5(t *testing.T) {
	// Only the large shard has an index of changes.
	for prefix, paddingBytes := range map[byte]int{storage.PrefixTombstone: 1, storage.PrefixChanges: 3 << 20} {
		t.Run(string(prefix), func(t *testing.T) {
			options := shortLinks
			options.Configure = func(config *services.Config) {
				config.Versions = version.NewGate(version.Range{Min: version.Initial, Max: version.Initial})
			}
			f := startFixture(t, options)
			f.proposePadding(f.a, f.id, 0, paddingBytes)
			f.RunFor(recoveryTimeout)
			f.enableCaches()
			f.cacheStrings()
			requests := f.drop(f.d, nil, isSubscribe)
			f.closeCache(f.d)
			f.changeStrings(f.a)
			f.RunFor(time.Second)
			batch := f.a.Engine.NewBatch()
			batch.DeleteRange(storage.AppendShardKey(nil, prefix, uint64(f.id), nil), storage.AppendShardLimit(nil, prefix, uint64(f.id)))
			f.require(batch.Commit(true) == nil, "the store of %s has failed", f.a.Self.Name)
			f.removeFilters(requests)
			f.fillCache(f.d)
			knownbug.ExpectFailure(t, "journal/bugs/checksums/unhashed_changes_reach_caches.md", `^the deleted key is .*old`, func() error {
				if reply := f.fillCache(f.d, "GET", "{s0}deleted"); reply != nilReply {
					return fmt.Errorf("the deleted key is %q after the loss of the prefix %q", reply, prefix)
				}
				return nil
			})
		})
	}
}
