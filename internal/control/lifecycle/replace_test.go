package lifecycle_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/peer"
	"sunkv/internal/redis/spec"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

var replaceOptions = adminapi.RestoreOptions{Replace: true}

func restoreWith(operator *lifecycle.Operator, file []byte, options adminapi.RestoreOptions) (adminapi.Restored, error) {
	reader := backupfile.NewReader(bytes.NewReader(file))
	if err := reader.StartShard(); err != nil {
		return adminapi.Restored{}, err
	}
	return operator.RestoreWith(reader, options)
}

// damageAfterBackup returns a backup of "s" in which {s}key is "saved", and then sets that key to "damaged".
func (f *fixture) damageAfterBackup(region string) (file []byte) {
	f.runUntilServed(region, "SET", "{s}key", "saved")
	file = f.writeBackup(f.newOperator(region).Backup("s"))
	f.runUntilServed(region, "SET", "{s}key", "damaged")
	return file
}

// restoreArchive restores the archive of the shard with replacedID as "old".
func (f *fixture) restoreArchive(replacedID shard.ID) {
	f.t.Helper()
	var file []byte
	operator := f.newOperator("tokyo")
	f.repeatOperation(func() (err error) {
		file, err = encodeBackup(operator.Backup(topology.FormatArchiveName("s", uint64(replacedID))))
		return err
	})
	f.repeatOperation(func() error { _, err := restoreWith(operator, file, adminapi.RestoreOptions{As: "old"}); return err })
}

func (f *fixture) expectReplaced(replacedID shard.ID) {
	f.t.Helper()
	for _, node := range f.Nodes {
		if node.IsRunning() {
			f.expectFirstReply(node.Self.Name, formatBulk("saved"), "GET", "{s}key")
		}
	}
	f.RunFor(15 * time.Second)
	f.expectListing("tokyo", "s", topology.FormatArchiveName("s", uint64(replacedID)))
	f.restoreArchive(replacedID)
	f.expectReply("tokyo", formatBulk("damaged"), "GET", "{old}key")
}

// switchClients reads and writes "s" at every node, and checks that all of them switch at one instant.
type switchClients struct {
	*fixture
	// hasSwitched is set once a client or the operator has learned of the switch.
	hasSwitched, isStopped bool
	writes                 []*switchWrite
	lastAcknowledgedAt     time.Duration
	maxWriteGap            time.Duration
}

type switchWrite struct {
	key                                      string
	isAfterSwitch, isAcknowledged, isRefused bool
}

func (f *fixture) startSwitchClients() *switchClients {
	c := &switchClients{fixture: f, lastAcknowledgedAt: f.Now()}
	f.startReads("{s}key", func() func(string) {
		isAfterSwitch := c.hasSwitched
		return func(reply string) {
			if reply == formatBulk("saved") {
				c.hasSwitched = true
			} else if isAfterSwitch || reply != formatBulk("damaged") {
				f.t.Fatalf("a read returned %q, and the switch was known before it began: %t", reply, isAfterSwitch)
			}
		}
	})
	c.sendWrite()
	return c
}

func (c *switchClients) sendWrite() {
	if c.isStopped {
		return
	}
	c.After(20*time.Millisecond, c.sendWrite)
	node, write := c.Nodes[len(c.writes)%len(c.Nodes)], &switchWrite{key: fmt.Sprint("write:", len(c.writes)), isAfterSwitch: c.hasSwitched}
	c.writes = append(c.writes, write)
	node.Executor.Submit(c.NewRequest(node, "INCR", "{s}"+write.key), func(response kv.Response) {
		write.isAcknowledged, write.isRefused = response.Err == nil, response.Err != nil && !errors.Is(response.Err, kv.ErrOutcomeUnknown)
		if write.isAcknowledged {
			c.maxWriteGap, c.lastAcknowledgedAt = max(c.maxWriteGap, c.Now()-c.lastAcknowledgedAt), c.Now()
		}
	})
}

// checkWrites expects each write at most once in the two shards, an acknowledged one exactly once, and a refused one nowhere.
func (c *switchClients) checkWrites(replacedID shard.ID) {
	c.RunFor(2 * time.Second)
	c.isStopped = true
	c.RunFor(10 * time.Second)
	c.restoreArchive(replacedID)
	readCounters := func(name string) []string {
		words := []string{"MGET"}
		for _, write := range c.writes {
			words = append(words, "{"+name+"}"+write.key)
		}
		return strings.Fields(strings.NewReplacer(nilReply, "0 ", "$1\r\n", "").Replace(c.runUntilServed("tokyo", words...)))[1:]
	}
	archived, live := readCounters("old"), readCounters("s")
	for index, write := range c.writes {
		allowed := []string{"00", "01", "10"}
		if write.isAcknowledged {
			allowed = allowed[1:]
		} else if write.isRefused {
			allowed = allowed[:1]
		}
		if !slices.Contains(allowed, archived[index]+live[index]) || write.isAfterSwitch && archived[index] != "0" {
			c.t.Fatalf("write %+v was applied %s times in the archive and %s times in the new shard", *write, archived[index], live[index])
		}
	}
	if !slices.Contains(archived, "1") || !slices.Contains(live, "1") {
		c.t.Fatal("one of the two shards has received no write")
	}
}

// startReplaceableShard returns "s", whose voters hold leases, while the other regions may have caches.
func startReplaceableShard(t *testing.T, options virtualcluster.Options) (f *fixture, id shard.ID, file []byte) {
	f = newFixture(t, options)
	id = f.CreateShard(f.Node("virginia"), "s")
	f.fillShard("virginia", "s", 100_000)
	f.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.ReaderNodes = []uint64{config.Members[1].NodeId, config.Members[2].NodeId}
		return leader.Host.UpdateSettings(id, settings)
	})
	f.keepAdmittingAllCaches()
	return f, id, f.damageAfterBackup("virginia")
}

func TestReplacementSwitchesAllClientsAtOneInstant(t *testing.T) {
	t.Parallel()
	f, id, file := startReplaceableShard(t, virtualcluster.Options{})
	clients := f.startSwitchClients()
	f.RunFor(5 * time.Second)
	if !f.Node("tokyo").Host.Caches.HasCacheLease("s") {
		t.Fatal("tokyo has no cache of the shard")
	}
	result, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions)
	f.requireSuccess(err)
	clients.hasSwitched = true
	clients.checkWrites(id)
	t.Logf("the longest gap between acknowledged writes is %v", clients.maxWriteGap)
	if result.ArchiveName != topology.FormatArchiveName("s", uint64(id)) || result.WasComplete || clients.maxWriteGap > 3*time.Second {
		t.Fatalf("result = %+v after a gap of %v, expected the archive's name and at most 3 s", result, clients.maxWriteGap)
	}
	if slices.ContainsFunc(clients.writes, func(write *switchWrite) bool { return write.isRefused }) {
		t.Error("a write was refused, expected only delays")
	}
	f.expectNoCachedRecords(id)
}

func TestLeaseHolderWithoutTheCommitServesNoReplacedData(t *testing.T) {
	f, file := startDamagedShard(t)
	leader, reader := f.Node("frankfurt"), f.Node("mumbai")
	f.SetReaders(f.replacedID, reader)
	f.interruptReplacement(file, isLoadedIncoming)
	f.expectReply("mumbai", formatBulk("damaged"), "GET", "{s}key")
	// The reader acknowledges the rename, and keeps its node's lease, but never learns of the commit.
	before, _ := reader.Host.Inspect(f.replacedID)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		current, _ := reader.Host.Inspect(f.replacedID)
		return current.LastIndex == before.LastIndex || packet.From != leader.ID() || packet.To != reader.ID() || packet.Kind < peer.KindBaseMultiraft || packet.Kind >= peer.KindBaseRouter
	})
	f.interruptReplacement(file, isArchived)
	for range 10 {
		if reply, ok := f.TryRead(reader, "GET", "{s}key"); ok && reply != formatBulk("saved") {
			t.Fatal("the reader returned the replaced value after the commit of the switch")
		}
		f.RunFor(100 * time.Millisecond)
	}
}

func TestReplacementUnderFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			f, id, file := startReplaceableShard(t, virtualcluster.Options{Seed: *firstSeed + seed, EnablePlanner: seed%2 == 0})
			clients, stopFaults := f.startSwitchClients(), f.startFaults()
			f.RunFor(3 * time.Second)
			deadline := f.Now() + time.Duration(f.Rand().IntN(6000))*time.Millisecond
			_, _ = restoreWith(f.newInterruptedOperator("tokyo", func() bool { return f.Now() >= deadline }), file, replaceOptions) // The repetition reports any failure.
			f.repeatOperation(func() error { _, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions); return err })
			clients.hasSwitched = true
			stopFaults()
			f.RunFor(5 * time.Second)
			clients.checkWrites(id)
			f.expectListing("tokyo", "old", "s", topology.FormatArchiveName("s", uint64(id)))
		})
	}
}

func TestReplacementKeepsThePinAndTheAllowedRegions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	id, operator := f.CreateShard(f.Node("singapore"), "s"), f.newOperator("virginia")
	file := f.damageAfterBackup("singapore")
	f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: asianRegions}))
	f.Node("tokyo").Placement.SetPin("s", &controller.Pin{LeaderRegion: "mumbai"}, f.requireSuccess)
	f.WaitUntil("mumbai leads", waitTimeout, func() bool { return f.FindLeader(id) == f.Node("mumbai") })
	result, err := restoreWith(operator, file, replaceOptions)
	f.requireSuccess(err)
	f.RunFor(30 * time.Second)
	for name, isPinned := range map[string]bool{"s": true, result.ArchiveName: false} {
		var described adminapi.Shard
		f.Node("tokyo").Placement.DescribeShard(name, func(shard adminapi.Shard, err error) { described = shard; f.requireSuccess(err) })
		f.RunFor(5 * time.Second)
		if described.Name != name || described.Pin != nil != isPinned || len(described.AllowedRegions) != len(asianRegions) || isPinned && described.ID != result.ID {
			t.Errorf("shard %q = %+v, expected %d allowed regions, and a pin: %t", name, described, len(asianRegions), isPinned)
		}
	}
	f.waitForHolders(f.findShard("mumbai", "s"), asianRegions...)

	laterRegions := []string{"mumbai", "frankfurt", "virginia"}
	f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: laterRegions}))
	f.waitForHolders(id, laterRegions...)
}

func TestArchiveDoesNotChangeWhenKeysExpire(t *testing.T) {
	f, file := startDamagedShard(t)
	f.runUntilServed("frankfurt", "SET", "{s}expiring", "value", "EX", "20")
	_, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions)
	f.requireSuccess(err)
	f.RunFor(10 * time.Second)
	before, _ := f.Node("frankfurt").Host.Status(f.replacedID)
	f.RunFor(time.Minute)
	if after, _ := f.Node("frankfurt").Host.Status(f.replacedID); after.AppliedIndex != before.AppliedIndex || after.UserBytes != before.UserBytes || after.UserBytes == 0 {
		t.Fatalf("the archive has changed from %+v to %+v", before, after)
	}
}

func TestArchiveIsRepairedAndSurvivesRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"repair_after_seconds": 10}`})
	id := f.createOutlyingShard("s")
	_, err := restoreWith(f.newOperator("tokyo"), f.damageAfterBackup("frankfurt"), replaceOptions)
	f.requireSuccess(err)
	f.RunFor(time.Minute)
	f.Restart(f.Nodes...)
	f.RunFor(time.Minute)
	f.Kill(f.Node("frankfurt"))
	f.RunFor(2 * time.Minute)
	f.Kill(f.Node("mumbai"))
	f.restoreArchive(id)
	f.expectReply("tokyo", formatBulk("damaged"), "GET", "{old}key")
}

func TestCopyWithTheFormerNameIsNoPredecessor(t *testing.T) {
	f, file := startDamagedShard(t)
	f.createRetainedCopy(f.replacedID, f.Node("oregon"))
	operator := f.newOperator("tokyo")
	_, err := restoreWith(operator, file, replaceOptions)
	f.requireSuccess(err)
	copies, err := operator.ListCopies("s")
	f.requireSuccess(err)
	if slices.ContainsFunc(copies.Copies, func(held adminapi.Copy) bool { return held.PredecessorID != "" }) {
		t.Errorf("copies = %+v, expected none of the archive", copies.Copies)
	}
	_, err = operator.Drop(adminapi.Drop{Name: "s", PredecessorIDs: []string{f.replacedID.FormatHex()}})
	f.requireSuccess(err)
	f.restoreArchive(f.replacedID)
	f.expectReply("tokyo", formatBulk("damaged"), "GET", "{old}key")
}

// The voter in mumbai misses both renames, and returns with the former names to a catalog that has been rebuilt.
func TestCatalogRecoveryKeepsBothShardsOfAReplacement(t *testing.T) {
	for name, isSwitchLost := range map[string]bool{"known switch": false, "lost switch": true} {
		t.Run(name, func(t *testing.T) {
			f, file := startDamagedShard(t)
			f.interruptReplacement(file, isLoadedIncoming)
			f.RunFor(2 * time.Second)
			f.Kill(f.Node("mumbai"))
			if isSwitchLost {
				f.isolateRegion("oregon")
				f.RunFor(5 * time.Second)
			}
			f.repeatOperation(func() error { _, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions); return err })
			f.RunFor(5 * time.Second)
			f.crashRegions("tokyo", "singapore")
			// Without messages between the replicas, mumbai keeps the former names during its check.
			mumbai := f.Node("mumbai")
			f.Restart(mumbai)
			f.SetFilter(func(packet *virtualtime.Packet) bool {
				isFromVoter := packet.From == f.Node("frankfurt").ID() || packet.From == f.Node("virginia").ID()
				return packet.To != mumbai.ID() || !isFromVoter || packet.Kind < peer.KindBaseMultiraft || packet.Kind >= peer.KindBaseRouter
			})
			_, err := confirmRecovery(f.newOperator("oregon"), adminapi.RecoverCatalog{IsForced: true})
			f.requireSuccess(err)
			f.RunFor(20 * time.Second)
			f.SetFilter(nil)
			f.Restart(f.Node("tokyo"), f.Node("singapore"))
			f.RunFor(20 * time.Second)
			// A lost switch leaves the incoming record, whose drop must spare the shard.
			if _, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: topology.FormatIncomingName("s", uint64(f.replacedID))}); !errors.Is(err, operation.ErrNotFound) {
				f.requireError(err, operation.ErrConflict, `renamed it to "s"`)
			}
			f.expectReplaced(f.replacedID)
		})
	}
}

func TestRestoreUnderAnotherNameRewritesKeysAndTimers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{Regions: catalogRegions})
	operator, longText := f.newOperator("tokyo"), strings.Repeat("long", 2000)
	for _, command := range []string{
		"SET a{s}{s}b value", "HSET {s}hash field " + longText, "HSET {s}fields kept 1 expiring 2", "HEXPIRE {s}fields 60 FIELDS 1 expiring", "ZADD {s}sorted 1 member",
		"RPUSH {s}list element", "XADD {s}stream 1-1 field value", "SET {s}expiring value EX 60", "SET untagged 1", "SET {default}untagged 2",
	} {
		f.runUntilServed("tokyo", strings.Fields(command)...)
	}
	for source, target := range map[string]string{"s": "copy", "default": "tagged"} {
		_, err := restoreWith(operator, f.writeBackup(operator.Backup(source)), adminapi.RestoreOptions{As: target})
		f.requireSuccess(err)
	}
	for _, command := range []string{"GET a{%s}{s}b", "HGETALL {%s}hash", "HGETALL {%s}fields", "ZSCORE {%s}sorted member", "LRANGE {%s}list 0 -1", "XRANGE {%s}stream - +", "PEXPIRETIME {%s}expiring"} {
		f.expectReply("oregon", f.runUntilServed("tokyo", strings.Fields(fmt.Sprintf(command, "s"))...), strings.Fields(fmt.Sprintf(command, "copy"))...)
	}
	f.expectReply("oregon", "*2\r\n"+formatBulk("1")+formatBulk("2"), "MGET", "{tagged}untagged", "{tagged}{default}untagged")
	f.RunFor(2 * time.Minute)
	// Without reads, only the timers can have deleted the expired records.
	for key, value := range f.readRecords(f.Node("tokyo"), f.findShard("tokyo", "copy")) {
		if strings.Contains(key, "expiring") && value != "" {
			t.Errorf("record %q = %q has outlasted its expiry", key, value)
		}
	}

	f.runUntilServed("tokyo", "SET", "{s}"+strings.Repeat("k", spec.MaxKeyBytes-3), "value")
	file := f.writeBackup(operator.Backup("s"))
	for name, expected := range map[string]string{"longer": "choose a shorter name", "default": "without a hash tag", "a}b": "without", "s}archive-0123456789abcdef": "without"} {
		_, err := restoreWith(operator, file, adminapi.RestoreOptions{As: name})
		f.requireError(err, operation.ErrInvalid, expected)
	}
	_, err := restoreWith(operator, file, adminapi.RestoreOptions{As: "missing", Replace: true})
	f.requireError(err, operation.ErrNotFound, "missing")
}
