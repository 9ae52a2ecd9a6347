package demand

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// MaxImportRows limits one call of Import.
	MaxImportRows = 1 << 16
	// MaxImportNameBytes limits the shard name of an imported row, so that MaxImportRows of them fit in a message.
	MaxImportNameBytes = 256

	importTimeout = 25 * time.Second
	// importRetryTimeout is that of the second attempt. Both must end within the 30 s that an admin request waits.
	importRetryTimeout = 4 * time.Second
	// rowsPerTurn keeps an import from delaying the loop's other events.
	rowsPerTurn = 256
	// historyPredictionDelay lets the following batches of an import arrive before its models predict.
	historyPredictionDelay = 2 * time.Second
)

// Import is a set of history rows and hints, grouped by the node that stores them. Its methods may be called on any
// one goroutine.
type Import struct {
	topology topology.Topology
	batches  map[topology.NodeID]*ImportBatch
	rowCount int
	// IsDryRun makes Distribute store nothing, and only count the hints that would be refused.
	IsDryRun bool
	// Result is valid once Distribute has called done.
	Result ImportResult
}

// ImportResult counts the rows that their owners have confirmed as stored or as refused.
type ImportResult struct {
	StoredCount, RefusedCount int
	// Refusal describes one of the refused rows.
	Refusal string
}

// Add includes other in r.
func (r *ImportResult) Add(other ImportResult) {
	r.StoredCount += other.StoredCount
	r.RefusedCount += other.RefusedCount
	r.Refusal = cmp.Or(r.Refusal, other.Refusal)
}

// NewImport returns an empty Import.
func NewImport(clusterView topology.Topology) *Import {
	return &Import{topology: clusterView, batches: make(map[topology.NodeID]*ImportBatch)}
}

// AddRow adds a row of history.
func (i *Import) AddRow(row demandcsv.Row) {
	batch := i.ensureBatch(row.Shard, row.Region)
	batch.Rows = append(batch.Rows, &ImportBatch_Row{
		Shard: []byte(row.Shard), Start: row.Start.UnixMilli(), Duration: row.Duration.Milliseconds(), Reads: uint64(row.Reads), Writes: uint64(row.Writes),
	})
	i.rowCount++
}

// AddHint adds an announced event. The hints of one shard and region must be added consecutively.
func (i *Import) AddHint(hint demandcsv.Hint) {
	batch := i.ensureBatch(hint.Shard, hint.Region)
	batch.Hints = appendHint(batch.Hints, hint.Shard, hint.ToForecast())
	i.rowCount++
}

func (i *Import) ensureBatch(shardName, region string) *ImportBatch {
	owner := i.topology.SlotOwner(region, topology.ComputeSlot(shardName))
	if i.batches[owner] == nil {
		i.batches[owner] = &ImportBatch{}
	}
	return i.batches[owner]
}

// RowCount returns the number of rows and hints.
func (i *Import) RowCount() int { return i.rowCount }

// Distribute sends an Import of at most MaxImportRows to the slot owners, and calls done once all have stored their
// part or failed. A refused row is no failure: rows.Result counts it. Distributing the same rows again changes nothing.
func (s *Service) Distribute(rows *Import, done func(error)) {
	var failures []error
	pendingCount := len(rows.batches)
	if pendingCount == 0 {
		done(nil)
	}
	for _, owner := range slices.Sorted(maps.Keys(rows.batches)) {
		rows.batches[owner].IsDryRun = rows.IsDryRun
		timeout := importTimeout
		peer.RetryOnTimeout(s.config.Topology, owner, 2, func(done func([]byte, error)) {
			s.importMethod.Call(owner, peer.ClassBulk, peer.Marshal(rows.batches[owner]), timeout, done)
			timeout = importRetryTimeout
		}, func(payload []byte, err error) {
			var reply ImportReply
			if err == nil {
				err = reply.UnmarshalVT(payload)
			}
			if err == nil {
				rows.Result.Add(ImportResult{StoredCount: int(reply.StoredCount), RefusedCount: int(reply.RefusedCount), Refusal: reply.Error})
			} else {
				node, _ := s.config.Topology.Node(owner)
				failures = append(failures, fmt.Errorf("node %q: %w", node.Name, err))
			}
			if pendingCount--; pendingCount == 0 {
				done(errors.Join(failures...))
			}
		})
	}
}

func (s *Service) serveImport(request peer.Message, reply func([]byte)) {
	var batch ImportBatch
	var result ImportReply
	if err := batch.UnmarshalVT(request.Payload); err != nil {
		result.countRows(1, fmt.Errorf("invalid import message: %w", err))
	}
	var timer eventloop.Timer
	var newRecordCount int
	timer = s.config.Loop.NewTimer(func() {
		count := min(len(batch.Rows), rowsPerTurn)
		for _, row := range batch.Rows[:count] {
			result.countRows(1, s.importRow(row))
		}
		for batch.Rows = batch.Rows[count:]; count < rowsPerTurn && len(batch.Hints) > 0; batch.Hints = batch.Hints[1:] {
			hints := batch.Hints[0]
			count += len(hints.Hints)
			if s.records[string(hints.Shard)] == nil && batch.IsDryRun {
				newRecordCount++
			}
			result.countRows(len(hints.Hints), s.importHints(hints, batch.IsDryRun, newRecordCount))
		}
		if len(batch.Rows)+len(batch.Hints) > 0 {
			timer.Reset(time.Microsecond)
		} else {
			s.storeModels(func() { reply(peer.Marshal(&result)) })
		}
	})
	timer.Reset(0)
}

func (r *ImportReply) countRows(count int, refusal error) {
	if refusal == nil {
		r.StoredCount += uint32(count)
	} else {
		r.RefusedCount, r.Error = r.RefusedCount+uint32(count), cmp.Or(r.Error, refusal.Error())
	}
}

func newRecordLimitError(shardName []byte) error {
	return fmt.Errorf("shard %q exceeds the limit of %d shards whose demand one node tracks", shardName, computeMaxRecordCount())
}

func (s *Service) importRow(row *ImportBatch_Row) error {
	r := s.ensureRecord(string(row.Shard))
	if r == nil {
		return newRecordLimitError(row.Shard)
	}
	duration := min(max(time.Duration(row.Duration)*time.Millisecond, time.Millisecond), demandcsv.MaxRowDuration)
	r.Model.ImportHistory(&s.region, forecast.Sample{Start: time.UnixMilli(row.Start), Duration: duration, Reads: float64(row.Reads), Writes: float64(row.Writes)})
	r.timestampMs = s.readTimestampMs()
	s.finishModelChange(r, historyPredictionDelay)
	return nil
}

// importHints adds all of a shard's hints, or none. A dry run has left out newRecordCount records so far.
func (s *Service) importHints(added *ShardHints, isDryRun bool, newRecordCount int) error {
	var model forecast.Model
	if r := s.records[string(added.Shard)]; r != nil {
		model = r.Model
	} else if len(s.records)+max(newRecordCount, 1) > computeMaxRecordCount() {
		return newRecordLimitError(added.Shard)
	}
	now := s.config.Clock.Now()
	model.AddHints(now, added.decode()...)
	if count := len(model.ListHints(now)); count > MaxHintCount {
		return newHintLimitError(string(added.Shard), s.self.Region, count)
	}
	if !isDryRun {
		r := s.ensureRecord(string(added.Shard))
		r.Model, r.timestampMs = model, s.readTimestampMs()
		s.finishModelChange(r, 0)
	}
	return nil
}
