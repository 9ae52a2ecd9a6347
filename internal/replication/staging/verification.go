package staging

import (
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A copy or a spool is installed only if the sum that this node has computed from the received bytes equals the source's.

const (
	// maxDeltaMismatchCount is the number of mismatches after which the replica below a spool is replaced too.
	maxDeltaMismatchCount = 2
	// After a mismatch, the last source is avoided for mismatchBackoff beyond the duration of its scan.
	mismatchBackoff = time.Second
	// copyScanRetryDelay separates two attempts of scanRetainedCopy.
	copyScanRetryDelay = 10 * time.Millisecond
)

// verificationState is the part of a transfer that concerns record sums.
type verificationState struct {
	// pendingState is the catchUp.state whose records are being scanned, or nil.
	pendingState *shard.State
	// lastSource is the node of the last stream.
	lastSource topology.NodeID
	// deltaMismatchCount counts the spools of this catch-up that did not match together with the replica's records.
	deltaMismatchCount int
	// isNewCopy reports that this process has received or scanned all records of the copy, and has not retained it since.
	isNewCopy bool
}

// hasWrongSum reports whether the records should be one state of the shard, and are known not to be.
func (c *Cursor) hasWrongSum() bool {
	return c.isExact() && c.RecordSum != nil && c.ExpectedSum != nil && *c.RecordSum != *c.ExpectedSum
}

// computeSumChange returns what the checked records add to the record sum of the area with prefix.
func (c *Chunk) computeSumChange(reader storage.Reader, prefix byte) (change uint64, err error) {
	replaced := storage.HashLoader{Reader: reader, Prefix: prefix, ShardID: c.ShardId}
	for key, encoded, rest, ok := cutRecord(c.Records); ok && err == nil; key, encoded, rest, ok = cutRecord(rest) {
		var replacedHash uint64
		if c.BaseIndex > 0 {
			replacedHash, err = replaced.LoadHash(key)
		}
		record, _ := storage.DecodeRecord(encoded)
		change += record.Hash(key) - replacedHash
	}
	return change, err
}

// scanIfSumIsUnknown verifies the records for t.catchUp.state, unless their cursor has done so.
func (s *Service) scanIfSumIsUnknown(t *transfer) {
	area, state := t.currentArea(), t.catchUp.state
	if area.cursor.RecordSum != nil || !state.HasRecordSum {
		return
	}
	t.verification.pendingState = state
	prefix, isDelta := area.prefix, area.cursor.OriginIndex > 0
	prepare := func(scan *Scan) {
		if scan.prefixes = []byte{prefix}; isDelta && scan.State.GetHasRecordSum() {
			scan.Sum = scan.State.RecordSum
		} else if isDelta {
			scan.prefixes = append(scan.prefixes, storage.PrefixData)
		}
	}
	s.scanner.start(&runningScan{progress: Scan{id: t.id, isDelta: isDelta}, prepare: prepare, onStep: func(scan Scan) bool {
		isCurrent := t.catchUp != nil && t.catchUp.state == state
		if isCurrent && scan.IsComplete {
			// A replica that has passed state meanwhile does not install it.
			if t.verification.pendingState = nil; scan.Sum != state.RecordSum && (!isDelta || scan.State.GetIndex() <= state.Index) {
				s.handleMismatch(t)
			}
			s.advance(t)
		}
		return isCurrent
	}})
}

// needsCopyScan reports whether t would install a retained copy, of which the passes have verified only the changed records.
func (t *transfer) needsCopyScan() bool {
	cursor := t.copy.cursor
	return t.catchUp != nil && t.currentArea() == &t.copy && !t.verification.isNewCopy && cursor != nil && cursor.RecordSum != nil && cursor.ExpectedSum != nil
}

// scanRetainedCopy compares the copy of t with its record sum, while passes continue. A damaged one is fetched again.
func (s *Service) scanRetainedCopy(t *transfer) {
	if !t.needsCopyScan() || t.isScanningCopy || t.isRetaining || !t.copy.cursor.isExact() || t.copy.cursor.BaseIndex == 0 {
		return
	}
	t.isScanningCopy = true
	s.StartScan(t.id, UrgentScanRate, func(scan Scan) bool {
		switch {
		case !t.needsCopyScan():
			t.isScanningCopy = false
		case !scan.State.GetHasRecordSum():
			// A chunk was stored before the snapshot, and has left the copy between two states.
			s.config.Loop.NewTimer(func() {
				t.isScanningCopy = false
				s.advance(t)
			}).Reset(copyScanRetryDelay)
		case !scan.IsComplete:
			return true
		default:
			if t.isScanningCopy, t.verification.isNewCopy = false, !scan.IsDamaged(); scan.IsDamaged() {
				t.catchUp.state = nil
				s.restartArea(t, "its records do not match their sum")
			}
			s.advance(t)
		}
		return false
	})
}

// handleMismatch discards the current area. The damage is in a source, or in the records that the changes were added to.
func (s *Service) handleMismatch(t *transfer) {
	config, now := t.findConfig(), s.config.Loop.Now()
	s.config.Logger.Error("a copy does not match the record sum of its source", "shard", string(config.Name))
	s.stats.MismatchCount++
	s.reportMismatch(config)
	if t.currentArea().cursor.GetOriginIndex() > 0 {
		t.verification.deltaMismatchCount++
		s.VerifyRecords(t.id, UrgentScanRate)
	}
	if t.catchUp != nil {
		t.catchUp.state = nil
	}
	if t.request != nil {
		t.request.avoidsStripes = true
	}
	s.restartArea(t, "its record sum is wrong")
	t.failures.record(t.verification.lastSource, now).retryTime = now.Add(mismatchBackoff + convertSeconds(float64(t.shardBytes)/UrgentScanRate))
}

// isReplicaDifferent reports whether the records of the replica of t are no base for a spool.
func (s *Service) isReplicaDifferent(t *transfer) bool {
	return t.currentArea() == &t.spool && (t.verification.deltaMismatchCount >= maxDeltaMismatchCount || s.IsDamaged(t.id))
}
