package lifecycle_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

const generatedValueBytes = 50_000

// generatedSource is a backupfile.Source of shard "s" with recordCount records.
type generatedSource struct {
	homeRegion             string
	recordCount, readCount int
}

func (s *generatedSource) Header() *backupfile.Header {
	return &backupfile.Header{Name: []byte("s"), Origin: &shard.Origin{ShardId: 1, Index: 1}, HomeRegion: s.homeRegion}
}

func (s *generatedSource) ReadRecords() ([]byte, error) {
	if s.readCount++; s.readCount > s.recordCount {
		return nil, io.EOF
	}
	return shard.AppendRecord(nil, fmt.Appendf(nil, "~%08d", s.readCount), make([]byte, generatedValueBytes)), nil
}

func TestLargeRestoreKeepsEveryVoterWithinTheLog(t *testing.T) {
	const sizeBytes = 300e6
	f := newFixture(t, virtualcluster.Options{LinkMbitS: 10_000, Settings: `{"link_mbit_s": 10000}`})
	start := f.Now()
	_, err := f.newOperator("mumbai").Restore(&generatedSource{homeRegion: "mumbai", recordCount: sizeBytes / generatedValueBytes}, nil)
	f.requireSuccess(err)
	rate := sizeBytes / (f.Now() - start).Seconds()
	t.Logf("%.0f MB/s", rate/1e6)
	if rate < 100e6 {
		t.Error("expected at least 100 MB/s")
	}
	f.RunFor(time.Second)
	id := f.findShard("mumbai", "s")
	expected, _ := f.Node("mumbai").Host.Status(id)
	for _, node := range f.Nodes {
		if actual, exists := node.Host.Status(id); exists && (actual.UserBytes != expected.UserBytes || node.Staging.Stats().StagedBytes > 0) {
			t.Errorf("%s has %d of %d bytes and staged %d, expected all from the log", node.Self.Name, actual.UserBytes, expected.UserBytes, node.Staging.Stats().StagedBytes)
		}
	}
}
