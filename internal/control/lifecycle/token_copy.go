package lifecycle

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// The successor of a replaced shard gets that shard's ONCE tokens before it gets its name. The leader copies them while the
// shard still serves, so that the switch waits only for the newest ones.

const (
	tokenCopyVersion = 6
	// A job reads up to tokenPageBytes of new tokens, among up to maxScannedTokenCount.
	tokenPageBytes, maxScannedTokenCount = 512 << 10, 1 << 16
	tokenPageTimeout                     = 2 * time.Second
	// Before the switch, the leader makes up to maxEarlyPassCount passes, for which the command waits up to maxEarlyCopyTime.
	maxEarlyPassCount, maxEarlyCopyTime = 4, 5 * time.Minute
	// tokenCopyLifetime is how long a node remembers its progress. It is far below the lifetime of a copied token.
	tokenCopyLifetime = 2 * maxEarlyCopyTime
)

type tokenCopyKey struct{ sourceID, successorID uint64 }

// tokenCopy is the progress of one replica in copying its tokens to one successor.
type tokenCopy struct {
	tokenCopyKey
	incomingName string
	// The successor has all tokens up to copiedIndex. It also has those up to passIndex below nextKey, unless that is nil.
	copiedIndex, passIndex uint64
	nextKey                []byte
	// pageCount counts the pages of the current or last pass.
	pageCount, passCount int
	isRunning            bool
	// earlyErr is the unreported failure of a pass before the switch.
	earlyErr error
}

// tokenPage is the result of one job.
type tokenPage struct {
	payload, nextKey []byte
	// state is nil if the replica has no consistent state.
	state *shard.State
	err   error
}

func (s *Service) ensureTokenCopy(source *shard.Config, successorID uint64) *tokenCopy {
	key := tokenCopyKey{source.Id, successorID}
	if s.tokenCopies[key] == nil {
		s.tokenCopies[key] = &tokenCopy{tokenCopyKey: key, incomingName: topology.FormatIncomingName(topology.FindBaseName(string(source.Name)), source.Id)}
		operation.RunAfter(s.config.Loop, tokenCopyLifetime, func() { delete(s.tokenCopies, key) })
	}
	return s.tokenCopies[key]
}

// copyTokensEarly executes leadercommand.Command_ACTION_COPY_TOKENS. It returns shard.ErrBusy until a pass has found few new tokens.
func (s *Service) copyTokensEarly(source *shard.Config, successorID uint64) (err error) {
	c := s.ensureTokenCopy(source, successorID)
	switch {
	case c.isRunning:
	case c.earlyErr != nil:
		err, c.earlyErr = c.earlyErr, nil
		return err
	case c.nextKey == nil && (c.passCount > 0 && c.pageCount <= 1 || c.passCount >= maxEarlyPassCount):
		return nil
	default:
		s.runTokenPass(c, func(err error) { c.earlyErr = err })
	}
	return shard.ErrBusy
}

// copyRemainingTokens succeeds once the successor of archived has all its tokens, or can no longer get its name from this call.
func (s *Service) copyRemainingTokens(archived *shard.Config, done func(error)) {
	c := s.ensureTokenCopy(archived, archived.Settings.SuccessorId)
	switch {
	case !s.config.Versions.IsActive(tokenCopyVersion):
		done(nil)
	case c.isRunning:
		operation.RunAfter(s.config.Loop, operation.RetryDelay, func() { s.copyRemainingTokens(archived, done) })
	default:
		isResumed := c.nextKey != nil // That pass may have begun before the rename.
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

// runTokenPass sends the tokens after c.copiedIndex, from c.nextKey on.
func (s *Service) runTokenPass(c *tokenCopy, done func(error)) {
	var page tokenPage
	startKey, sinceIndex := c.nextKey, c.copiedIndex
	finishPage := func(err error) {
		if c.isRunning = false; err != nil {
			done(err)
		} else if c.nextKey = page.nextKey; c.nextKey != nil {
			s.runTokenPass(c, done)
		} else {
			c.copiedIndex, c.passCount = c.passIndex, c.passCount+1
			done(nil)
		}
	}
	c.isRunning = true
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		page, err = s.readTokenPage(shard.ID(c.sourceID), startKey, sinceIndex)
		return err
	}, func() {
		if page.err != nil {
			finishPage(page.err)
			return
		}
		if startKey == nil {
			c.passIndex, c.pageCount = page.state.Index, 0
		}
		if page.payload == nil {
			finishPage(nil)
			return
		}
		c.pageCount++
		command := &leadercommand.Command{ShardId: c.successorID, Action: leadercommand.Command_ACTION_IMPORT_TOKENS, Records: page.payload}
		s.commands.Run(c.incomingName, command, tokenPageTimeout, func(_ *leadercommand.CommandReply, err error) { finishPage(err) })
	})
}

// readTokenPage runs on a worker. Its error is one of the storage engine.
func (s *Service) readTokenPage(id shard.ID, startKey []byte, sinceIndex uint64) (page tokenPage, err error) {
	snapshot := s.config.Engine.NewSnapshot()
	defer snapshot.Close()
	if page.state, err = staging.LoadExactState(snapshot, id); page.state == nil || len(page.state.Config.Members) == 0 {
		page.err = errors.New("this node has no complete replica of the replaced shard")
		return page, err
	}
	importer, hasTokens := s.config.Machine.(kv.TokenImporter)
	if !hasTokens {
		return page, nil
	}
	lower, upper := importer.FindTokenRange()
	if startKey != nil {
		lower = startKey
	}
	scannedCount := 0
	err = storage.ScanPrefix(snapshot, storage.PrefixData, uint64(id), lower, upper, func(key []byte, record storage.Record) bool {
		switch scannedCount++; {
		case len(page.payload) >= tokenPageBytes || scannedCount > maxScannedTokenCount:
			page.nextKey = bytes.Clone(key)
		case page.state.IsDamagedRecord(&record, record.Hash(key)):
			page.err = fmt.Errorf("a token of shard %q is damaged on this node: run sunkv shard check", page.state.Config.Name)
		case !record.IsTombstone && record.Index > sinceIndex:
			page.payload = importer.AppendToken(page.payload, key, record.Value)
		}
		return page.nextKey == nil && page.err == nil
	})
	page.err = cmp.Or(page.err, err)
	return page, err
}

// copyTokensBeforeSwitch only shortens the switch, so it reports no failure.
func (o *Operator) copyTokensBeforeSwitch(replaced *shard.Config, successorID uint64) {
	if !o.service.config.Versions.IsActive(tokenCopyVersion) {
		return
	}
	command := &leadercommand.Command{ShardId: replaced.Id, Action: leadercommand.Command_ACTION_COPY_TOKENS, Renamed: &shard.Settings{SuccessorId: successorID}}
	for range maxEarlyCopyTime / leadercommand.CommandTimeout {
		if _, err := o.commands.Run(string(replaced.Name), command); !errors.Is(err, leadercommand.ErrLeaderBusy) {
			return
		}
	}
}
