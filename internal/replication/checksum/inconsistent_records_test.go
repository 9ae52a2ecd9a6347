package checksum_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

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

// The changed collection id makes the set's handler parse the records of a sorted set. With a new hash, nothing else reveals it.
func TestPanicOnADamagedRecordQuarantinesOnlyItsReplica(t *testing.T) {
	const memberCount = 300
	for _, command := range [][]string{{"SUNIONSTORE", "{a}union", "{a}members"}, {"SMEMBERS", "{a}members"}} {
		for _, keepsHash := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/keepsHash=%t", command[0], keepsHash), func(t *testing.T) {
				f := newFixture(t, virtualcluster.Options{})
				var members, scoredMembers []string
				for number := range memberCount {
					members, scoredMembers = append(members, fmt.Sprint("user", number)), append(scoredMembers, "1", fmt.Sprint("user", number))
				}
				f.MustRun(f.voters[0], append([]string{"SADD", "{a}members"}, members...)...)
				f.MustRun(f.voters[0], append([]string{"SADD", "{a}guests"}, members...)...)
				f.MustRun(f.voters[0], append([]string{"ZADD", "{a}ranking"}, scoredMembers...)...)
				expected := f.MustRun(f.voters[0], command...)
				f.rewriteRecords(f.voters[0], func(key []byte, record storage.Record) []byte {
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
				if actual := f.MustRun(f.voters[0], command...); actual != expected {
					t.Fatalf("%s returned %.80q, expected %.80q", command[0], actual, expected)
				}
				f.waitUntilRebuilt(f.voters[0])
			})
		}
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
