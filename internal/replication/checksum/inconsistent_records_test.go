package checksum_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// rewriteRecords replaces each record on node by the result of change, unless that is nil.
func (f *fixture) rewriteRecords(node *virtualcluster.Node, change func(key []byte, record storage.Record) (encoded []byte)) {
	f.t.Helper()
	batch := node.Engine.NewBatch()
	err := storage.ScanRecords(node.Engine, uint64(f.id), nil, func(key []byte, record storage.Record) bool {
		if encoded := change(key, record); encoded != nil {
			batch.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(f.id), key), encoded)
		}
		return true
	})
	if err := errors.Join(err, batch.Commit(true)); err != nil {
		f.t.Fatal(err)
	}
}

// encodedValue is a storage.Writer that keeps the value of its last Put.
type encodedValue struct {
	storage.Writer
	value []byte
}

func (e *encodedValue) Put(_, value []byte) { e.value = bytes.Clone(value) }

func encodeWithNewHash(key []byte, record storage.Record) []byte {
	encoded := new(encodedValue)
	writer := storage.NewRecordWriter(encoded, 0)
	defer writer.Release()
	writer.WriteRecord(key, storage.Record{Index: record.Index, Value: record.Value}, storage.SizeUnknown)
	return encoded.value
}

// addCollections creates two sets and a sorted set with the same members.
func (f *fixture) addCollections() {
	const memberCount = 300
	var members, scoredMembers []string
	for number := range memberCount {
		members, scoredMembers = append(members, fmt.Sprint("user", number)), append(scoredMembers, "1", fmt.Sprint("user", number))
	}
	f.MustRun(f.voters[0], append([]string{"SADD", "{a}members"}, members...)...)
	f.MustRun(f.voters[0], append([]string{"SADD", "{a}guests"}, members...)...)
	f.MustRun(f.voters[0], append([]string{"ZADD", "{a}ranking"}, scoredMembers...)...)
}

// changeCollectionID makes the handler of the set {a}members parse the records of the sorted set, and panic.
func (f *fixture) changeCollectionID(node *virtualcluster.Node, keepsHash bool) {
	f.rewriteRecords(node, func(key []byte, record storage.Record) []byte {
		if !bytes.HasSuffix(key, []byte("{a}members")) {
			return nil
		}
		_, versionBytes := binary.Uvarint(record.Value[1:])
		record.Value = bytes.Clone(record.Value)
		if record.Value[1+versionBytes] ^= 2; !keepsHash {
			return encodeWithNewHash(key, record)
		}
		return record.Append(nil)
	})
}

// With a new hash, only the record sum reveals the change.
func TestPanicOnADamagedRecordQuarantinesOnlyItsReplica(t *testing.T) {
	for _, command := range [][]string{{"SUNIONSTORE", "{a}union", "{a}members"}, {"SMEMBERS", "{a}members"}} {
		for _, keepsHash := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/keepsHash=%t", command[0], keepsHash), func(t *testing.T) {
				f := newFixture(t, virtualcluster.Options{})
				f.addCollections()
				expected := f.MustRun(f.voters[0], command...)
				f.changeCollectionID(f.voters[0], keepsHash)
				if actual := f.MustRun(f.voters[0], command...); actual != expected {
					t.Fatalf("%s returned %.80q, expected %.80q", command[0], actual, expected)
				}
				f.waitUntilRebuilt(f.voters[0])
			})
		}
	}
}

// All replicas have the same records, which match their sums. To the store, the panic is therefore a bug of the command.
func TestPanicOnIntactRecordsFailsOnlyItsCommand(t *testing.T) {
	const script = "redis.call('SET', KEYS[1], 'modified') redis.call('DEL', KEYS[2]) return redis.call('SUNIONSTORE', KEYS[3], KEYS[4])"
	for command, expectedErr := range map[*[]string]error{
		{"SMEMBERS", "{a}members"}: kv.ErrUnavailable,
		{"EVAL", script, "4", "{a}key", "{a}guests", "{a}union", "{a}members"}: kv.ErrOutcomeUnknown,
	} {
		t.Run((*command)[0], func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.addCollections()
			f.RunFor(time.Second)
			for _, node := range f.voters {
				f.changeCollectionID(node, false)
			}
			f.stopWithoutRecordSums()
			f.bootVoters()
			f.expectRecordSums()
			for range 3 {
				if reply, err := f.Run(f.voters[0], *command...); !errors.Is(err, expectedErr) {
					t.Fatalf("the command returned %.80q and the error %v, expected %v", reply, err, expectedErr)
				}
				f.MustRun(f.voters[1], "INCR", "{a}counter")
				f.expectOriginalValue()
				f.RunFor(40 * time.Second)
			}
			if reply := f.MustRun(f.voters[0], "SCARD", "{a}guests"); reply != ":300\r\n" {
				t.Errorf("SCARD returned %q, expected 300", reply)
			}
			f.runCheck("", adminapi.CheckEqual)
			if status, _ := f.voters[0].Host.Status(f.id); status.Config.GetSettings().GetQuarantineVersion() > 0 {
				t.Error("a replica was quarantined")
			}
		})
	}
}

func TestRecordWithoutAValidHeaderQuarantinesOnlyItsReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.rewriteRecords(f.voters[0], func(key []byte, _ storage.Record) []byte {
		if bytes.HasSuffix(key, []byte("{a}key")) {
			return []byte{0x80}
		}
		return nil
	})
	f.MustRun(f.voters[0], "APPEND", "{a}key", "")
	f.waitUntilRebuilt(f.voters[0])
	f.expectOriginalValue()
}

// Without a record sum, only the source can notice the damage, because the receiver computes new hashes.
func TestRecordThatFailsItsHashIsNotCopied(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.stopWithoutRecordSums()
	f.changeStoredBytes(f.voters[0], changeValueBytes)
	f.changeStoredBytes(f.voters[1], changeValueBytes)
	f.Boot(f.voters[0])
	f.Boot(f.voters[1])
	f.RunFor(10 * time.Second)
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.outsider.Self)
	})
	f.RunFor(20 * time.Second)
	f.rewriteRecords(f.outsider, func(_ []byte, record storage.Record) []byte {
		if bytes.Contains(record.Value, []byte("modified")) {
			t.Errorf("damage was copied: the learner has the record %q", record.Value)
		}
		return nil
	})
}

func TestMalformedCatalogRecordQuarantinesOnlyItsReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	droppedID, damaged := f.id, f.voters[0]
	shardIDs, err := storage.ListShards(damaged.Engine, storage.PrefixData)
	if err != nil {
		t.Fatal(err)
	}
	var catalogID shard.ID
	for _, shardID := range shardIDs {
		f.id = shard.ID(shardID)
		f.rewriteRecords(damaged, func(key []byte, record storage.Record) []byte {
			if string(key) != "a" {
				return nil
			}
			catalogID, record.Value = f.id, bytes.Clone(record.Value)
			record.Value[0] ^= 1
			return record.Append(nil)
		})
	}
	if f.id = catalogID; catalogID == 0 {
		t.Fatalf("%s has no catalog record of the shard", damaged.Self.Name)
	}
	f.outsider.Catalog.Drop(shard.NewConfig(droppedID, "a", nil), f.outsider.Now().Add(virtualcluster.RequestTimeout), func(error) {})
	f.WaitUntil("the catalog's replica is rebuilt and released", 2*time.Minute, func() bool {
		status, _ := damaged.Host.Status(catalogID)
		return len(damaged.Staging.ListArchives()) > 0 && len(status.Config.GetSettings().GetQuarantinedReplicas()) == 0
	})
}
