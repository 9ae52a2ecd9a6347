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
	i.add(row.Shard, row.Region, &ImportBatch_Row{
		Start: row.Start.UnixMilli(), Duration: row.Duration.Milliseconds(), Reads: uint64(row.Reads), Writes: uint64(row.Writes),
	})
}

// AddHint adds an announced event.
func (i *Import) AddHint(hint demandcsv.Hint) {
	i.add(hint.Shard, hint.Region, &ImportBatch_Row{Start: hint.Start.UnixMilli(), Duration: hint.End.Sub(hint.Start).Milliseconds(), IsHint: true})
}

func (i *Import) add(shardName, region string, row *ImportBatch_Row) {
	owner := i.topology.SlotOwner(region, topology.ComputeSlot(shardName))
	if i.batches[owner] == nil {
		i.batches[owner] = &ImportBatch{}
	}
	row.Shard = []byte(shardName)
	i.batches[owner].Rows = append(i.batches[owner].Rows, row)
	i.rowCount++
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
		s.importMethod.Call(owner, peer.ClassBulk, peer.Marshal(rows.batches[owner]), importTimeout, func(payload []byte, err error) {
			var reply ImportReply
			if err == nil {
				err = reply.UnmarshalVT(payload)
			}
			if storedCount := int(reply.StoredCount); err == nil {
				rows.Result.Add(ImportResult{StoredCount: storedCount, RefusedCount: len(rows.batches[owner].Rows) - storedCount, Refusal: reply.Error})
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
		result.Error = "invalid import message: " + err.Error()
	}
	var timer eventloop.Timer
	timer = s.config.Loop.NewTimer(func() {
		count := min(len(batch.Rows), rowsPerTurn)
		for _, row := range batch.Rows[:count] {
			if err := s.importRow(row); err != nil {
				result.Error = cmp.Or(result.Error, err.Error())
			} else {
				result.StoredCount++
			}
		}
		if batch.Rows = batch.Rows[count:]; len(batch.Rows) > 0 {
			timer.Reset(time.Microsecond)
		} else {
			s.storeModels(func() { reply(peer.Marshal(&result)) })
		}
	})
	timer.Reset(0)
}

func (s *Service) importRow(row *ImportBatch_Row) error {
	r := s.ensureRecord(string(row.Shard))
	if r == nil {
		return fmt.Errorf("shard %q was not imported: the node already tracks the limit of %d shards", row.Shard, maxRecordCount)
	}
	start, duration := time.UnixMilli(row.Start), time.Duration(row.Duration)*time.Millisecond
	if !row.IsHint {
		duration = min(max(duration, time.Millisecond), demandcsv.MaxRowDuration)
		r.Model.ImportHistory(&s.region, forecast.Sample{Start: start, Duration: duration, Reads: float64(row.Reads), Writes: float64(row.Writes)})
		s.finishModelChange(r, historyPredictionDelay)
		return nil
	}
	isAdded := r.Model.AddHint(s.config.Clock.Now(), start, start.Add(duration))
	s.finishModelChange(r, 0)
	if !isAdded {
		return fmt.Errorf("the hint at %s was not added: shard %q has too many pending hints in %s", start.UTC().Format(time.RFC3339), row.Shard, s.self.Region)
	}
	return nil
}
