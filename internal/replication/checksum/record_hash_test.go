package checksum_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

// changeStoredBytes changes the stored form of the records that contain originalValue, as faulty memory would.
func (f *fixture) changeStoredBytes(node *virtualcluster.Node, change func(encoded []byte, record storage.Record)) {
	f.t.Helper()
	batch, changedCount := node.Engine.NewBatch(), 0
	err := storage.ScanRecords(node.Engine, uint64(f.id), nil, func(key []byte, record storage.Record) bool {
		if encoded := record.Append(nil); bytes.Contains(record.Value, []byte(originalValue)) {
			change(encoded, record)
			batch.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(f.id), key), encoded)
			changedCount++
		}
		return true
	})
	if commitErr := batch.Commit(true); err != nil || commitErr != nil || changedCount == 0 {
		f.t.Fatalf("changed %d records of %s, with the errors %v and %v", changedCount, node.Self.Name, err, commitErr)
	}
}

func changeValueBytes(encoded []byte, _ storage.Record) {
	copy(encoded[bytes.Index(encoded, []byte(originalValue)):], "modified")
}

func (f *fixture) waitUntilRebuilt(node *virtualcluster.Node) {
	f.t.Helper()
	f.WaitUntil("the damaged replica is rebuilt and released", 2*time.Minute, func() bool {
		status, _ := node.Host.Status(f.id)
		return len(node.Staging.ListArchives()) > 0 && len(status.Config.GetSettings().GetQuarantinedReplicas()) == 0
	})
	f.runCheck("", adminapi.CheckEqual)
}

func TestReadOfADamagedRecordIsForwardedAndStartsTheRepair(t *testing.T) {
	for name, change := range map[string]func([]byte, storage.Record){
		"value":         changeValueBytes,
		"stored hash":   func(encoded []byte, record storage.Record) { encoded[len(encoded)-len(record.Value)-1] ^= 1 },
		"tombstone bit": func(encoded []byte, _ storage.Record) { encoded[0] ^= 1 },
	} {
		for index, role := range []string{"leader", "reader"} {
			t.Run(name+" at a "+role, func(t *testing.T) {
				f := newFixture(t, virtualcluster.Options{})
				f.SetReaders(f.id, f.voters[1])
				f.RunFor(3 * time.Second)
				f.changeStoredBytes(f.voters[index], change)
				if reply := f.MustRun(f.voters[index], "GET", "{a}key"); !strings.Contains(reply, originalValue) {
					t.Fatalf("damage was served: GET returned %q, expected %q", reply, originalValue)
				}
				f.waitUntilRebuilt(f.voters[index])
				f.expectOriginalValue()
			})
		}
	}
}

// The zero byte before the hash distinguishes a record from those of earlier formats, which have no hash.
func TestRecordWithAChangedHeaderIsNotServed(t *testing.T) {
	const hashBytes = 4
	for name, flip := range map[string]struct {
		distance int
		mask     byte
	}{"zero byte": {1, 1}, "continuation bit": {2, 0x80}} {
		for _, command := range [][]string{{"MGET", "{a}key"}, {"SET", "{a}key", originalValue, "GET"}} {
			t.Run(name+"/"+command[0], func(t *testing.T) {
				f := newFixture(t, virtualcluster.Options{})
				f.changeStoredBytes(f.voters[0], func(encoded []byte, record storage.Record) {
					encoded[len(encoded)-len(record.Value)-hashBytes-flip.distance] ^= flip.mask
				})
				if reply := f.MustRun(f.voters[0], command...); !strings.Contains(reply, originalValue) {
					t.Fatalf("damage was served: %s returned %q, expected %q", command[0], reply, originalValue)
				}
				f.waitUntilRebuilt(f.voters[0])
				f.expectOriginalValue()
			})
		}
	}
}

// newEarlierFormatFixture has a shard whose record sum was established for records without hashes.
func newEarlierFormatFixture(t *testing.T) *fixture {
	f := newFixture(t, virtualcluster.Options{})
	command := []string{"MSET"}
	for number := range 1000 {
		command = append(command, fmt.Sprint("{a}", number), "value")
	}
	f.MustRun(f.voters[0], command...)
	f.RunFor(time.Second)
	f.stopWithoutRecordSums()
	for _, node := range f.voters {
		f.rewriteRecords(node, func(_ []byte, record storage.Record) []byte {
			return storage.Record{Index: record.Index, Value: record.Value}.Append(nil)
		})
	}
	f.bootVoters()
	f.expectRecordSums()
	return f
}

func TestChangedRecordOfAnEarlierFormatIsNotServed(t *testing.T) {
	const hashBytes = 4
	for name, change := range map[string]func([]byte, storage.Record){
		"value": changeValueBytes,
		"header": func(encoded []byte, record storage.Record) {
			encoded[max(len(encoded)-len(record.Value)-hashBytes-1, 0)] ^= 1
		},
	} {
		for _, command := range [][]string{{"MGET", "{a}key"}, {"SET", "{a}key", originalValue, "GET"}} {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/restarts=%t", name, command[0], restarts), func(t *testing.T) {
					f := newEarlierFormatFixture(t)
					f.RunFor(5 * time.Second)
					if restarts {
						for _, node := range f.voters {
							f.Restart(node)
						}
						f.RunFor(8 * time.Second)
					}
					f.expectOriginalValue()
					leader := f.FindLeader(f.id)
					f.changeStoredBytes(leader, change)
					if reply := f.MustRun(leader, command...); !strings.Contains(reply, originalValue) {
						t.Fatalf("damage was served: %s returned %q, expected %q", command[0], reply, originalValue)
					}
					f.waitUntilRebuilt(leader)
					f.expectOriginalValue()
				})
			}
		}
	}
}

func TestLostRecordIsRepairedByACheck(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.deleteRecord(f.voters[0])
	reply := f.MustRun(f.voters[0], "MGET", "{a}key")
	f.runCheck("", adminapi.CheckRepaired)
	f.expectOriginalValue()
	knownbug.ExpectFailure(t, "journal/bugs/checksums/replica_serves_undetected_damage.md", `^MGET returned .*\$-1`, func() error {
		if !strings.Contains(reply, originalValue) {
			return fmt.Errorf("MGET returned %q before the check, expected %q", reply, originalValue)
		}
		return nil
	})
}

func TestRecordsOfAnEarlierFormatNeedNoHash(t *testing.T) {
	f := newEarlierFormatFixture(t)
	f.expectOriginalValue()
	f.runCheck("", adminapi.CheckEqual)
}

func TestScanOfADamagedElementIsForwarded(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.MustRun(f.voters[0], "XADD", "{a}stream", "1-1", "text", originalValue)
	f.changeStoredBytes(f.voters[0], changeValueBytes)
	if reply := f.MustRun(f.voters[0], "XREVRANGE", "{a}stream", "+", "-"); !strings.Contains(reply, originalValue) {
		t.Fatalf("damage was served: XREVRANGE returned %q, expected %q", reply, originalValue)
	}
}

func TestWriteThatReadsADamagedRecordGetsTheResultOfAnIntactReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.changeStoredBytes(f.voters[0], changeValueBytes)
	if reply := f.MustRun(f.voters[0], "SET", "{a}key", "next", "GET"); !strings.Contains(reply, originalValue) {
		t.Fatalf("damage was served: SET with GET returned %q, expected %q", reply, originalValue)
	}
	f.waitUntilRebuilt(f.voters[0])
}

// renameDamagedKey leaves node with a durable wrong value in {a}derived, whose own hash is valid.
func (f *fixture) renameDamagedKey(node *virtualcluster.Node) {
	f.changeStoredBytes(node, changeValueBytes)
	node.Executor.Submit(f.NewRequest(node, "RENAME", "{a}key", "{a}derived"), func(kv.Response) {})
	f.WaitUntil("the entry has read the damage", time.Second, func() bool { return node.Staging.IsDamaged(f.id) })
	if err := node.Engine.NewBatch().Commit(true); err != nil {
		f.t.Fatal(err)
	}
}

func TestBlockedReadGetsNoValueThatWasDerivedFromDamage(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	damaged := f.voters[1]
	f.SetReaders(f.id, damaged)
	f.RunFor(3 * time.Second)
	f.changeStoredBytes(damaged, changeValueBytes)
	var responses []kv.Response
	request := f.NewRequest(damaged, "XREAD", "BLOCK", "20000", "STREAMS", "{a}derived", "0")
	request.BlockFor, request.Deadline = 20*time.Second, request.Deadline.Add(20*time.Second)
	damaged.Executor.Submit(request, func(response kv.Response) { responses = append(responses, response) })
	f.RunFor(time.Second)
	f.MustRun(f.voters[0], "EVAL", "return redis.call('XADD', KEYS[2], '1-1', 'text', redis.call('GET', KEYS[1]))", "2", "{a}key", "{a}derived")
	f.WaitUntil("XREAD has returned", 10*time.Second, func() bool { return len(responses) > 0 })
	if response := responses[0]; response.Err == nil && !bytes.Contains(response.Result, []byte(originalValue)) {
		t.Fatalf("damage was served: XREAD returned %q, expected %q or an error", response.Result, originalValue)
	}
}

func TestReplicaThatHasReadDamageServesNothingAfterARestart(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	damaged := f.voters[0]
	f.renameDamagedKey(damaged)
	f.Kill(f.voters...)
	f.Boot(damaged)
	f.RunFor(time.Second)
	if !damaged.Staging.IsDamaged(f.id) {
		t.Fatal("the restart has cleared the damage mark")
	}
	f.Boot(f.voters[1])
	f.Boot(f.voters[2])
	f.RunFor(5 * time.Second)
	if reply := f.MustRun(damaged, "GET", "{a}derived"); !strings.Contains(reply, originalValue) {
		t.Fatalf("damage was served: GET returned %q, expected %q", reply, originalValue)
	}
	f.waitUntilRebuilt(damaged)
}

func TestValueThatWasDerivedFromDamageIsNotCopied(t *testing.T) {
	f := newShortLogFixture(t)
	f.Kill(f.voters[2])
	f.truncateLog("{a}other")
	f.renameDamagedKey(f.voters[0])
	f.Kill(f.voters[1])
	f.Restart(f.voters[0])
	f.Boot(f.voters[2])
	f.RunFor(time.Minute)
	expectOriginal := func(mayFail bool) {
		for _, node := range []*virtualcluster.Node{f.voters[0], f.voters[2]} {
			if reply, err := f.Run(node, "GET", "{a}derived"); (err == nil || !mayFail) && !strings.Contains(reply, originalValue) {
				t.Fatalf("damage was served: GET at %s returned %q and the error %v, expected %q", node.Self.Name, reply, err, originalValue)
			}
		}
	}
	expectOriginal(true)
	f.Boot(f.voters[1])
	f.waitUntilRebuilt(f.voters[0])
	expectOriginal(false)
}

func TestOperatorCanKeepRecordsThatDoNotMatchTheirHashes(t *testing.T) {
	for _, hasRecordSum := range []bool{true, false} {
		for _, command := range [][]string{{"GET", "{a}key"}, {"APPEND", "{a}key", ""}} {
			t.Run(fmt.Sprintf("hasRecordSum=%t/%s", hasRecordSum, command[0]), func(t *testing.T) {
				f := newFixture(t, virtualcluster.Options{})
				for _, node := range f.voters {
					f.changeStoredBytes(node, changeValueBytes)
				}
				if !hasRecordSum {
					f.stopWithoutRecordSums()
					f.bootVoters()
				}
				if reply, err := f.Run(f.voters[0], command...); err == nil {
					t.Fatalf("damage was served: %v returned %q, expected an error", command, reply)
				}
				f.RunFor(time.Minute)
				f.runCheck(f.voters[0].Self.Name, adminapi.CheckEqual)
				for _, node := range f.voters {
					f.TransferLeader(f.id, node)
					if reply := f.MustRun(node, "GET", "{a}key"); !strings.Contains(reply, "modified") {
						t.Fatalf("GET at %s returned %q, expected the kept value", node.Self.Name, reply)
					}
					f.MustRun(node, "SET", "{a}key", "unused", "NX", "GET")
				}
				f.runCheck("", adminapi.CheckEqual)
			})
		}
	}
}
