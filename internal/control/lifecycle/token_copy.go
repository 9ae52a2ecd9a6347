package lifecycle

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// The successor of a replaced shard gets that shard's ONCE tokens before it gets its name. The leader copies them while the
// shard still serves, so that the switch waits only for the newest ones.

const (
	// A job reads up to maxTokenPageBytes of new tokens, among up to maxScannedTokenCount.
	maxScannedTokenCount = 1 << 16
	// The size of a page starts at its minimum. It doubles after a page that took under half of tokenPageTime, and is halved after a slower
	// or failed one, so that a page commits within the timeout of a command on any link.
	minTokenPageBytes, maxTokenPageBytes = 32 << 10, 512 << 10
	tokenPageTime                        = time.Second
	// Before the switch, the leader makes up to maxEarlyPassCount passes, for which the command waits up to maxEarlyCopyTime.
	maxEarlyPassCount, maxEarlyCopyTime = 4, 10 * time.Minute
	// tokenCopyIdleTime is how long a node remembers the progress of a copy that has sent nothing.
	tokenCopyIdleTime = 10 * time.Minute
)

type tokenCopyKey struct{ sourceID, successorID uint64 }

// tokenCopy is the progress of one replica in copying its tokens to one successor, or their hashes to the catalog.
type tokenCopy struct {
	tokenCopyKey
	baseName string
	// The successor has all tokens up to copiedIndex. During a pass, it also has those up to passIndex below nextKey, apart from pending.
	copiedIndex, passIndex uint64
	isInPass               bool
	// nextKey is nil once the pass has read all tokens.
	nextKey []byte
	// pending holds the tokens that are read, and pendingOffset is how much of the first one's record the successor has.
	pending       []tokenRecord
	pendingOffset int
	// pendingHashes replaces pending in a drop. It is the rest of the sorted run with runID.
	pendingHashes []uint64
	runID         uint32
	// hasTokens reports that a scan has found a token. hasSendFailed is about the last page.
	hasTokens, hasSendFailed bool
	// passBytes is what the current or last pass has sent.
	pageBytes, passBytes, passCount int
	isRunning                       bool
	usedAt                          mono.Time
	// readErr is the unreported failure of a job.
	readErr error
}

type tokenRecord struct{ key, value []byte }

// tokenScan is the result of one job.
type tokenScan struct {
	records   []tokenRecord
	hashes    []uint64
	hasTokens bool
	nextKey   []byte
	// state is nil if the replica has no consistent state.
	state *shard.State
	err   error
}

func (c *tokenCopy) formatIncomingName() string {
	return topology.FormatIncomingName(c.baseName, c.sourceID)
}

func (c *tokenCopy) hasPending() bool { return len(c.pending)+len(c.pendingHashes) > 0 }

func (s *Service) ensureTokenCopy(source *shard.Config, successorID uint64) *tokenCopy {
	key := tokenCopyKey{source.Id, successorID}
	if s.tokenCopies[key] == nil {
		s.tokenCopies[key] = &tokenCopy{tokenCopyKey: key, baseName: topology.FindBaseName(string(source.Name)), pageBytes: minTokenPageBytes}
		s.scheduleTokenCopyExpiry(s.tokenCopies[key])
	}
	c, now := s.tokenCopies[key], s.config.Loop.Now()
	if now.Sub(c.usedAt) > leadercommand.CommandTimeout {
		c.passCount = 0 // The passes of an abandoned command lack the tokens since then.
	}
	c.usedAt = now
	return c
}

func (s *Service) scheduleTokenCopyExpiry(c *tokenCopy) {
	operation.RunAfter(s.config.Loop, tokenCopyIdleTime, func() {
		if c.isRunning || s.config.Loop.Now().Sub(c.usedAt) < tokenCopyIdleTime {
			s.scheduleTokenCopyExpiry(c)
		} else {
			delete(s.tokenCopies, c.tokenCopyKey)
		}
	})
}

// copyTokensEarly executes leadercommand.Command_ACTION_COPY_TOKENS. It returns shard.ErrBusy until a pass has found few new tokens.
func (s *Service) copyTokensEarly(source *shard.Config, successorID uint64) (err error) {
	c := s.ensureTokenCopy(source, successorID)
	switch {
	case c.isRunning:
	case c.readErr != nil:
		err, c.readErr = c.readErr, nil
		return err
	case !c.isInPass && (c.passCount > 0 && c.passBytes <= c.pageBytes || c.passCount >= maxEarlyPassCount):
		return nil
	default:
		s.runTokenPass(c, func(error) {})
	}
	return shard.ErrBusy
}

// copyRemainingTokens succeeds once the successor of archived has all its tokens, or can no longer get its name from this call.
func (s *Service) copyRemainingTokens(archived *shard.Config, done func(error)) {
	c := s.ensureTokenCopy(archived, archived.Settings.SuccessorId)
	s.runLastTokenPass(c, func(err error) {
		if err != nil {
			s.checkSwitchDecided(c, err, done)
		} else {
			done(nil)
		}
	})
}

// runLastTokenPass sends all remaining tokens of a shard that no longer applies writes.
func (s *Service) runLastTokenPass(c *tokenCopy, done func(error)) {
	if c.isRunning {
		operation.RunAfter(s.config.Loop, operation.RetryDelay, func() { s.runLastTokenPass(c, done) })
		return
	}
	isResumed := c.isInPass // That pass may have begun before the last write.
	s.runTokenPass(c, func(err error) {
		if err == nil && isResumed {
			s.runLastTokenPass(c, done)
		} else {
			done(err)
		}
	})
}

// checkSwitchDecided passes on copyErr, unless another replica has completed the switch or the successor was dropped.
func (s *Service) checkSwitchDecided(c *tokenCopy, copyErr error, done func(error)) {
	deadline := operation.ComputeCatalogDeadline(s.config.Loop)
	s.config.Catalog.LookupCanceled(c.formatIncomingName(), deadline, func(canceled *shard.Config, _ error) {
		s.config.Catalog.Lookup(c.formatIncomingName(), deadline, func(incoming *shard.Config, err error) {
			if canceled != nil || ignoreReservation(err) == nil && incoming.GetId() != c.successorID {
				done(nil)
				return
			}
			s.config.Catalog.Lookup(c.baseName, deadline, func(current *shard.Config, _ error) {
				if current.GetId() == c.successorID {
					copyErr = nil
				}
				done(copyErr)
			})
		})
	})
}

// runTokenPass sends the tokens after c.copiedIndex, or continues the pass that has failed.
func (s *Service) runTokenPass(c *tokenCopy, done func(error)) {
	continuePass := func(err error) {
		if c.isRunning = false; err != nil {
			done(err)
		} else if c.hasPending() || c.nextKey != nil {
			s.runTokenPass(c, done)
		} else {
			c.copiedIndex, c.passCount, c.isInPass = c.passIndex, c.passCount+1, false
			done(nil)
		}
	}
	switch c.isRunning = true; {
	case len(c.pending) > 0:
		s.sendTokenPage(c, continuePass)
		return
	case len(c.pendingHashes) > 0:
		s.sendHashes(c, continuePass)
		return
	}
	var scan tokenScan
	startKey, sinceIndex := c.nextKey, c.copiedIndex
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		scan, err = s.scanTokens(c, startKey, sinceIndex)
		return err
	}, func() {
		if c.readErr = scan.err; scan.err == nil {
			if !c.isInPass {
				c.passIndex, c.passBytes, c.isInPass = scan.state.Index, 0, true
			}
			c.pending, c.nextKey, c.hasTokens = scan.records, scan.nextKey, c.hasTokens || scan.hasTokens
			if c.pendingHashes = scan.hashes; len(scan.hashes) > 0 {
				c.runID = s.config.Loop.Rand().Uint32()
			}
		}
		continuePass(scan.err)
	})
}

// sendTokenPage removes about c.pageBytes from c.pending.
func (s *Service) sendTokenPage(c *tokenCopy, done func(error)) {
	var payload []byte
	remaining, offset, startTime := c.pending, c.pendingOffset, s.config.Loop.Now()
	for len(remaining) > 0 && len(payload) < c.pageBytes {
		record := remaining[0]
		end := min(len(record.value), offset+c.pageBytes)
		payload = s.config.Machine.(kv.TokenImporter).AppendToken(payload, record.key, record.value, offset, end)
		if offset = end; end == len(record.value) {
			remaining, offset = remaining[1:], 0
		}
	}
	command := &leadercommand.Command{ShardId: c.successorID, Action: leadercommand.Command_ACTION_IMPORT_TOKENS, Records: payload}
	s.commands.Run(c.formatIncomingName(), command, tokenPageTime, func(_ *leadercommand.CommandReply, err error) {
		if c.recordPage(len(payload), s.config.Loop.Now().Sub(startTime), err); err == nil {
			c.pending, c.pendingOffset = remaining, offset
		}
		done(err)
	})
}

// recordPage counts a page of byteCount, and chooses the size of the next.
func (c *tokenCopy) recordPage(byteCount int, elapsed time.Duration, err error) {
	if err != nil || elapsed > tokenPageTime {
		c.pageBytes = max(c.pageBytes/2, minTokenPageBytes)
	} else if elapsed < tokenPageTime/2 && byteCount >= c.pageBytes {
		c.pageBytes = min(2*c.pageBytes, maxTokenPageBytes)
	}
	if c.hasSendFailed = err != nil; err == nil {
		c.passBytes += byteCount
	}
}

// scanTokens runs on a worker, and reads only the constant fields of c. Its error is one of the storage engine.
func (s *Service) scanTokens(c *tokenCopy, startKey []byte, sinceIndex uint64) (scan tokenScan, err error) {
	id, snapshot := shard.ID(c.sourceID), s.config.Engine.NewSnapshot()
	defer snapshot.Close()
	if scan.state, err = staging.LoadExactState(snapshot, id); scan.state == nil || len(scan.state.Config.Members) == 0 {
		scan.err = errors.New("this node has no complete replica of the shard")
		return scan, err
	}
	importer, hasTokens := s.config.Machine.(kv.TokenImporter)
	if !hasTokens {
		return scan, nil
	}
	lower, upper := importer.FindTokenRange()
	if startKey != nil {
		lower = startKey
	}
	scannedCount, byteCount := 0, 0
	err = storage.ScanPrefix(snapshot, storage.PrefixData, uint64(id), lower, upper, func(key []byte, record storage.Record) bool {
		switch scannedCount++; {
		case byteCount >= maxTokenPageBytes || scannedCount > maxScannedTokenCount:
			scan.nextKey = bytes.Clone(key)
		case c.isForDrop():
			// A damaged token must not prevent the drop, which needs only its key.
			if scan.hasTokens = true; record.Index > sinceIndex {
				scan.hashes = append(scan.hashes, catalog.HashToken(c.baseName, key))
			}
		case scan.state.IsDamagedRecord(&record, record.Hash(key)):
			scan.err = fmt.Errorf("a token of shard %q is damaged on this node: run sunkv shard check", scan.state.Config.Name)
		case !record.IsTombstone && record.Index > sinceIndex:
			scan.records, byteCount = append(scan.records, tokenRecord{bytes.Clone(key), bytes.Clone(record.Value)}), byteCount+len(key)+len(record.Value)
		}
		return scan.nextKey == nil && scan.err == nil
	})
	slices.Sort(scan.hashes)
	return scan, err
}

// copyTokensBeforeSwitch fails only if the leader of replaced cannot finish its passes, because the switch would then stop the shard's
// service for at least as long. The later steps report any other failure. checkSuccessor runs between two attempts.
func (o *Operator) copyTokensBeforeSwitch(replaced *shard.Config, successorID uint64, checkSuccessor func() error) error {
	command := &leadercommand.Command{ShardId: replaced.Id, Action: leadercommand.Command_ACTION_COPY_TOKENS, Renamed: &shard.Settings{SuccessorId: successorID}}
	for range maxEarlyCopyTime / leadercommand.CommandTimeout {
		if _, err := o.commands.Run(string(replaced.Name), command); !errors.Is(err, leadercommand.ErrLeaderBusy) {
			return nil
		}
		if err := checkSuccessor(); err != nil {
			return err
		}
	}
	return fmt.Errorf("shard %q has not copied its ONCE tokens within %v, and still has its present data: run the command again to continue", replaced.Name, maxEarlyCopyTime)
}
