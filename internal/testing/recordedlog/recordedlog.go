// Package recordedlog records what log entries do in a state machine, and checks that later code does the same.
// docs/internals/versions.md explains why.
package recordedlog

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/version"
)

var isRecording = flag.Bool("record-log", false, "make TestRecordLog record the effects of version.Max, which must be unreleased")

// Entry is a write and its recorded effect.
type Entry struct {
	// StartsShard makes the entry the first of an empty shard.
	StartsShard bool
	// ResetsTime makes the entry lower the shard's timestamp to TimestampMs.
	ResetsTime bool
	// TimestampMs is 0 for a leader without cluster time.
	TimestampMs int64
	Payload     []byte
	Effect      Effect
}

// Effect is all on which replicas must agree after an entry.
type Effect struct {
	ReplyHash, RecordSum uint32
	WorkBytes            int
	MaintenanceDue       int64
}

// Log applies the entries of one version to a sequence of shards.
type Log struct {
	// Shard is that of the last entry.
	Shard *kvtest.Shard

	machine      kv.StateMachine
	entryVersion version.Number
	entries      []Entry
	effect       Effect
}

// NewLog returns an empty Log. Its first entry must have StartsShard.
func NewLog(machine kv.StateMachine, entryVersion version.Number) *Log {
	return &Log{machine: machine, entryVersion: entryVersion}
}

// Append applies entry, and returns its reply.
func (l *Log) Append(entry Entry) (reply []byte) {
	if entry.StartsShard {
		l.Shard, l.effect = kvtest.NewShard(), Effect{}
	}
	l.effect.WorkBytes = 0
	reply = l.Shard.Apply(observedMachine{l.machine, l}, entry.TimestampMs, entry.Payload)
	if entry.ResetsTime {
		l.Shard.LowerTimestamp(entry.TimestampMs)
	}
	l.effect.ReplyHash, l.effect.MaintenanceDue = uint32(xxhash.Sum64(reply)), l.Shard.MaintenanceDue()
	entry.Effect = l.effect
	l.entries = append(l.entries, entry)
	return reply
}

type observedMachine struct {
	kv.StateMachine
	log *Log
}

func (m observedMachine) Apply(txn kv.Txn, payload []byte) []byte {
	return m.StateMachine.Apply(observedTxn{txn, m.log}, payload)
}

// observedTxn has the version of its log, and updates the effect of that.
type observedTxn struct {
	kv.Txn
	log *Log
}

func (t observedTxn) Version() version.Number { return t.log.entryVersion }
func (t observedTxn) AddWork(workBytes int)   { t.log.effect.WorkBytes += workBytes }
func (t observedTxn) Put(key, value []byte)   { t.updateSum(key, func() { t.Txn.Put(key, value) }) }
func (t observedTxn) Delete(key []byte)       { t.updateSum(key, func() { t.Txn.Delete(key) }) }

func (t observedTxn) Insert(key, value []byte) {
	t.updateSum(key, func() { t.Txn.Insert(key, value) })
}

func (t observedTxn) updateSum(key []byte, write func()) {
	t.log.effect.RecordSum -= t.hashRecord(key)
	write()
	t.log.effect.RecordSum += t.hashRecord(key)
}

func (t observedTxn) hashRecord(key []byte) uint32 {
	value, found := t.Get(key)
	if !found {
		return 0
	}
	digest := xxhash.NewWithSeed(xxhash.Sum64(key))
	_, _ = digest.Write(value)
	return uint32(digest.Sum64())
}

func formatPath(entryVersion version.Number) string {
	return fmt.Sprintf("testdata/effects_%d.gob.gz", entryVersion)
}

// Record stores the entries that generate appends as the log of version.Max. It skips the test without -record-log.
func Record(t *testing.T, machine kv.StateMachine, generate func(*Log)) {
	if !*isRecording {
		t.Skip("needs -record-log")
	}
	log := NewLog(machine, version.Max)
	generate(log)
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	if err := errors.Join(gob.NewEncoder(writer).Encode(log.entries), writer.Close(), os.WriteFile(formatPath(version.Max), content.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
}

// LoadEntries returns the entries of a recorded file, which must have some.
func LoadEntries[E any](t *testing.T, path string) (entries []E) {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = gob.NewDecoder(reader).Decode(&entries)
	}
	if len(entries) == 0 {
		t.Fatalf("%s has no entries: %v", path, err)
	}
	return entries
}

// Result is the payload of a replayed entry, and its reply.
type Result struct{ Payload, Reply []byte }

// ReplayEachVersion requires the entries of each version from version.Initial to have their recorded effects.
// It then passes their results to checkCoverage.
func ReplayEachVersion(t *testing.T, machine kv.StateMachine, checkCoverage func(*testing.T, version.Number, []Result)) {
	for entryVersion := version.Number(version.Initial); entryVersion <= version.Max; entryVersion++ {
		t.Run(fmt.Sprint("version ", entryVersion), func(t *testing.T) {
			log := NewLog(machine, entryVersion)
			var results []Result
			for index, entry := range LoadEntries[Entry](t, formatPath(entryVersion)) {
				reply := log.Append(entry)
				if log.effect != entry.Effect {
					t.Fatalf("entry %d, %.300q, has the reply %.300q and the effect %+v, expected %+v. A change needs a gate: see docs/internals/versions.md",
						index, entry.Payload, reply, log.effect, entry.Effect)
				}
				results = append(results, Result{entry.Payload, reply})
			}
			checkCoverage(t, entryVersion, results)
		})
	}
}
