package lifecycle

import (
	"bytes"
	"errors"
	"fmt"
	"time"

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

// tokenCopy is the progress of one replica in copying its tokens to one successor.
type tokenCopy struct {
	tokenCopyKey
	incomingName string
	// The successor has all tokens up to copiedIndex. During a pass, it also has those up to passIndex below nextKey, apart from pending.
	copiedIndex, passIndex uint64
	isInPass               bool
	// nextKey is nil once the pass has read all tokens.
	nextKey []byte
	// pending holds the tokens that are read, and pendingOffset is how much of the first one's record the successor has.
	pending       []tokenRecord
	pendingOffset int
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
	records []tokenRecord
	nextKey []byte
	// state is nil if the replica has no consistent state.
	state *shard.State
	err   error
}

func (s *Service) ensureTokenCopy(source *shard.Config, successorID uint64) *tokenCopy {
	key := tokenCopyKey{source.Id, successorID}
	if s.tokenCopies[key] == nil {
		incomingName := topology.FormatIncomingName(topology.FindBaseName(string(source.Name)), source.Id)
		s.tokenCopies[key] = &tokenCopy{tokenCopyKey: key, incomingName: incomingName, pageBytes: minTokenPageBytes}
		s.scheduleTokenCopyExpiry(s.tokenCopies[key])
	}
	s.tokenCopies[key].usedAt = s.config.Loop.Now()
	return s.tokenCopies[key]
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
	switch {
	case c.isRunning:
		operation.RunAfter(s.config.Loop, operation.RetryDelay, func() { s.copyRemainingTokens(archived, done) })
	default:
		isResumed := c.isInPass // That pass may have begun before the rename.
		s.runTokenPass(c, func(err error) {
			if err != nil {
				s.checkSwitchDecided(c, err, done)
			} else if isResumed {
				s.copyRemainingTokens(archived, done)
			} else {
				done(nil)
			}
		})
	}
}

// checkSwitchDecided passes on copyErr, unless another replica has completed the switch or the successor was dropped.
func (s *Service) checkSwitchDecided(c *tokenCopy, copyErr error, done func(error)) {
	deadline := operation.ComputeCatalogDeadline(s.config.Loop)
	s.config.Catalog.LookupCanceled(c.incomingName, deadline, func(canceled *shard.Config, _ error) {
		s.config.Catalog.Lookup(c.incomingName, deadline, func(incoming *shard.Config, err error) {
			if canceled != nil || ignoreReservation(err) == nil && incoming.GetId() != c.successorID {
				done(nil)
				return
			}
			s.config.Catalog.Lookup(topology.FindBaseName(c.incomingName), deadline, func(current *shard.Config, _ error) {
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
		} else if len(c.pending) > 0 || c.nextKey != nil {
			s.runTokenPass(c, done)
		} else {
			c.copiedIndex, c.passCount, c.isInPass = c.passIndex, c.passCount+1, false
			done(nil)
		}
	}
	if c.isRunning = true; len(c.pending) > 0 {
		s.sendTokenPage(c, continuePass)
		return
	}
	var scan tokenScan
	startKey, sinceIndex := c.nextKey, c.copiedIndex
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		scan, err = s.scanTokens(shard.ID(c.sourceID), startKey, sinceIndex)
		return err
	}, func() {
		if c.readErr = scan.err; scan.err == nil {
			if !c.isInPass {
				c.passIndex, c.passBytes, c.isInPass = scan.state.Index, 0, true
			}
			c.pending, c.nextKey = scan.records, scan.nextKey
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
	s.commands.Run(c.incomingName, command, tokenPageTime, func(_ *leadercommand.CommandReply, err error) {
		if elapsed := s.config.Loop.Now().Sub(startTime); err != nil || elapsed > tokenPageTime {
			c.pageBytes = max(c.pageBytes/2, minTokenPageBytes)
		} else if elapsed < tokenPageTime/2 && len(payload) >= c.pageBytes {
			c.pageBytes = min(2*c.pageBytes, maxTokenPageBytes)
		}
		if err == nil {
			c.pending, c.pendingOffset, c.passBytes = remaining, offset, c.passBytes+len(payload)
		}
		done(err)
	})
}

// scanTokens runs on a worker. Its error is one of the storage engine.
func (s *Service) scanTokens(id shard.ID, startKey []byte, sinceIndex uint64) (scan tokenScan, err error) {
	snapshot := s.config.Engine.NewSnapshot()
	defer snapshot.Close()
	if scan.state, err = staging.LoadExactState(snapshot, id); scan.state == nil || len(scan.state.Config.Members) == 0 {
		scan.err = errors.New("this node has no complete replica of the replaced shard")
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
		case scan.state.IsDamagedRecord(&record, record.Hash(key)):
			scan.err = fmt.Errorf("a token of shard %q is damaged on this node: run sunkv shard check", scan.state.Config.Name)
		case !record.IsTombstone && record.Index > sinceIndex:
			scan.records, byteCount = append(scan.records, tokenRecord{bytes.Clone(key), bytes.Clone(record.Value)}), byteCount+len(key)+len(record.Value)
		}
		return scan.nextKey == nil && scan.err == nil
	})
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
