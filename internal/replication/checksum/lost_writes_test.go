package checksum_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

// loadShardKeys returns all keys of the shard on node that can hold its records or describe them, other than its log.
func (f *fixture) loadShardKeys(node *virtualcluster.Node) map[string][]byte {
	values := make(map[string][]byte)
	for _, prefix := range storage.ShardPrefixes {
		lower, upper := storage.AppendShardKey(nil, prefix, uint64(f.id), nil), storage.AppendShardLimit(nil, prefix, uint64(f.id))
		if err := node.Engine.Scan(lower, upper, false, func(key, value []byte) bool {
			if prefix != storage.PrefixLog {
				values[string(key)] = bytes.Clone(value)
			}
			return true
		}); err != nil {
			f.t.Fatal(err)
		}
	}
	return values
}

// restoreShardKeys replaces the result of loadShardKeys with values, and keeps the applied state.
func (f *fixture) restoreShardKeys(node *virtualcluster.Node, values map[string][]byte) {
	batch := node.Engine.NewBatch()
	for key := range f.loadShardKeys(node) {
		batch.Delete([]byte(key))
	}
	for key, value := range values {
		batch.Put([]byte(key), value)
	}
	if err := batch.Commit(true); err != nil {
		f.t.Fatal(err)
	}
}

func TestLostWritesOfAnEntryAreRepairedByACheck(t *testing.T) {
	for name, command := range map[string][]string{
		"insertion": {"SET", "{a}new", "value"},
		"overwrite": {"SET", "{a}key", "value"},
		"deletion":  {"DEL", "{a}key"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			leader, key := f.voters[0], command[1]
			previousValues := f.loadShardKeys(leader)
			f.MustRun(leader, command...)
			expected := f.MustRun(leader, "GET", key)
			f.RunFor(time.Second)
			f.restoreShardKeys(leader, previousValues)
			reply := f.MustRun(leader, "GET", key)
			f.runCheck("", adminapi.CheckRepaired)
			if actual := f.MustRun(leader, "GET", key); actual != expected {
				t.Errorf("GET returned %q after the check, expected %q", actual, expected)
			}
			knownbug.ExpectFailure(t, "journal/bugs/checksums/replica_serves_undetected_damage.md", `^GET returned "\$(-1|8.*original)`, func() error {
				if reply != expected {
					return fmt.Errorf("GET returned %q before the check, expected %q", reply, expected)
				}
				return nil
			})
		})
	}
}
