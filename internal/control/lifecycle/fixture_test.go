package lifecycle_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

const (
	waitTimeout = 2 * time.Minute
	// maintenanceCursorKey is the record that the first maintenance entry adds to a restored shard.
	maintenanceCursorKey = "m"
	nilReply             = "$-1\r\n"
)

var errInterrupted = errors.New("the operation was interrupted")

type fixture struct {
	*virtualcluster.Cluster
	t *testing.T
}

func newFixture(t *testing.T, options virtualcluster.Options) *fixture {
	t.Helper()
	return &fixture{Cluster: virtualcluster.Start(t, options), t: t}
}

// runner advances virtual time while an Operator waits.
type runner struct {
	*virtualcluster.Node
	fixture *fixture
	// isInterrupted, if set, cancels the operation once it returns true.
	isInterrupted func() bool
}

func (r runner) Wait(ready <-chan struct{}) (err error) {
	r.fixture.WaitUntil("a step of an operation has finished", waitTimeout, func() bool {
		select {
		case <-ready:
			return true
		default:
			if r.isInterrupted != nil && r.isInterrupted() {
				err = errInterrupted
			}
			return err != nil
		}
	})
	return err
}

func (f *fixture) newOperator(region string) *lifecycle.Operator {
	return f.newInterruptedOperator(region, nil)
}

func (f *fixture) newInterruptedOperator(region string, isInterrupted func() bool) *lifecycle.Operator {
	node := f.Node(region)
	return node.Lifecycle.NewOperator(runner{Node: node, fixture: f, isInterrupted: isInterrupted})
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) requireError(err, class error, text string) {
	f.t.Helper()
	if !errors.Is(err, class) || !strings.Contains(err.Error(), text) {
		f.t.Fatalf("error = %v, expected %q of the class %q", err, text, class)
	}
}

// runUntilServed repeats a command while it is refused.
func (f *fixture) runUntilServed(region string, words ...string) string {
	f.t.Helper()
	for attempt := 1; ; attempt++ {
		reply, err := f.Run(f.Node(region), words...)
		if err == nil {
			return reply
		}
		if !errors.Is(err, kv.ErrUnavailable) || attempt == 4 {
			f.t.Fatalf("%.80q in %s: %v", words, region, err)
		}
	}
}

func (f *fixture) expectReply(region, expected string, words ...string) {
	f.t.Helper()
	if reply := f.runUntilServed(region, words...); reply != expected {
		f.t.Fatalf("%q in %s = %.200q, expected %.200q", words, region, reply, expected)
	}
}

func formatBulk(value string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(value), value) }

// fillShard writes about byteCount incompressible bytes in values of 1,000 bytes.
func (f *fixture) fillShard(region, name string, byteCount int) {
	random := rand.NewChaCha8([32]byte{})
	for key := 0; key < byteCount/1000; {
		words := []string{"MSET"}
		for end := key + 50; key < end; key++ {
			value := make([]byte, 1000)
			_, _ = random.Read(value) // It never fails.
			words = append(words, fmt.Sprintf("{%s}filler:%d", name, key), string(value))
		}
		f.MustRun(f.Node(region), words...)
	}
}

// listHolders returns the regions whose store has any record, log entry, spool or Raft state of id.
func (f *fixture) listHolders(id shard.ID) (regions []string) {
	for _, node := range f.Nodes {
		isHolder := false
		for _, prefix := range append([]byte{storage.PrefixCopy, storage.PrefixReplica}, storage.ShardPrefixes...) {
			lower, upper := storage.AppendShardKey(nil, prefix, uint64(id), nil), storage.AppendShardLimit(nil, prefix, uint64(id))
			f.requireSuccess(node.Engine.Scan(lower, upper, false, func(key, _ []byte) bool {
				suffix := key[len(key)-1]
				isHolder = isHolder || prefix != storage.PrefixReplica || suffix != shard.SuffixTombstone && suffix != shard.SuffixRetired
				return !isHolder
			}))
		}
		if isHolder {
			regions = append(regions, node.Self.Region)
		}
	}
	slices.Sort(regions)
	return regions
}

func (f *fixture) waitForHolders(id shard.ID, expected ...string) {
	f.t.Helper()
	slices.Sort(expected)
	for elapsed := time.Duration(0); !slices.Equal(f.listHolders(id), expected); elapsed += time.Second {
		if elapsed > waitTimeout {
			f.t.Fatalf("regions with data of the shard = %q, expected %q", f.listHolders(id), expected)
		}
		f.RunFor(time.Second)
	}
}

func (f *fixture) findShard(region, name string) shard.ID {
	f.t.Helper()
	id, found := f.Node(region).Host.FindShard(name)
	if !found {
		f.t.Fatalf("%s has no replica of shard %q", region, name)
	}
	return id
}

// createSpreadShard returns a shard led from tokyo, with voters in singapore and frankfurt and a copy in oregon.
func (f *fixture) createSpreadShard(name string) shard.ID {
	id := f.CreateShard(f.Node("tokyo"), name)
	f.ReplaceVoter(id, f.Node("oregon"), f.Node("frankfurt"))
	f.RunFor(2 * time.Second)
	f.waitForHolders(id, "tokyo", "singapore", "frankfurt", "oregon")
	return id
}

// encodeBackup reads all of download, unless err is set.
func encodeBackup(download *backup.Download, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer download.Close()
	var file bytes.Buffer
	writer := backupfile.NewWriter(&file)
	err = errors.Join(writer.WriteShard(download), writer.WriteTrailer())
	return file.Bytes(), err
}

func (f *fixture) writeBackup(download *backup.Download, err error) []byte {
	f.t.Helper()
	file, err := encodeBackup(download, err)
	f.requireSuccess(err)
	return file
}

func restoreBackup(operator *lifecycle.Operator, file []byte) (adminapi.Restored, error) {
	reader := backupfile.NewReader(bytes.NewReader(file))
	if err := reader.StartShard(); err != nil {
		return adminapi.Restored{}, err
	}
	return operator.Restore(reader, nil)
}
