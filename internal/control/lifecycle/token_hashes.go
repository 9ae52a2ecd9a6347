package lifecycle

import (
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

// A drop passes the hashes of its shard's ONCE tokens to the catalog. That is a tokenCopy without a successor, so the leader sends
// most of them while the shard still serves, and the name is unavailable only during the last pass.

// maxHashPartBytes limits one write of the catalog, which delays the creations of other shards.
const maxHashPartBytes = 128 << 10

func (c *tokenCopy) isForDrop() bool { return c.successorID == 0 }

// hashTokensEarly implements leadercommand.Config.HashTokens.
func (s *Service) hashTokensEarly(source *shard.Config) (hashedIndex uint64, err error) {
	if source.IsDetached() || source.Phase() != shard.Phase_PHASE_SERVING || !s.config.Versions.IsActive(catalog.TokenHashVersion) {
		return 0, nil
	}
	c := s.ensureTokenCopy(source, 0)
	if err = s.copyTokensEarly(source, 0); err != nil && c.hasTokens && !c.hasSendFailed {
		err = leadercommand.ErrHashingTokens
	}
	return c.copiedIndex, err
}

// finishDrop frees the name of dropped once the catalog has the hashes of all its tokens, and then announces the drop.
func (s *Service) finishDrop(dropped *shard.Config, done func(error)) {
	dropped = dropped.CloneVT()
	hashTokens := func(done func(error)) {
		if dropped.Settings.HashedTokenIndex == 0 {
			done(nil)
			return
		}
		c := s.ensureTokenCopy(dropped, 0)
		c.copiedIndex = max(c.copiedIndex, dropped.Settings.HashedTokenIndex)
		s.runLastTokenPass(c, func(err error) {
			if c.hasTokens {
				dropped.Settings.DroppedTokenExpiryMs = dropped.Settings.DropTimestampMs + catalog.TokenHashLifetime.Milliseconds()
			}
			done(err)
		})
	}
	// The notice deletes this replica, so it comes last.
	operation.RunSteps(append(s.listPredecessorSteps(dropped), hashTokens, s.newEraseStep(dropped), s.notices.NewAppendStep(newDropNotice(dropped))), done)
}

// sendHashes removes about c.pageBytes from c.pendingHashes.
func (s *Service) sendHashes(c *tokenCopy, done func(error)) {
	c.pageBytes = min(c.pageBytes, maxHashPartBytes)
	hashes, startTime := c.pendingHashes[:min(len(c.pendingHashes), c.pageBytes/catalog.TokenHashBytes)], s.config.Loop.Now()
	part := &catalog.TokenHashes{RunId: c.runID, Hashes: hashes, TimestampMs: s.config.Liveness.ClusterTime().UnixMilli()}
	s.config.Catalog.StoreTokenHashes(c.baseName, part, operation.ComputeCatalogDeadline(s.config.Loop), func(err error) {
		if c.recordPage(len(hashes)*catalog.TokenHashBytes, s.config.Loop.Now().Sub(startTime), err); err == nil {
			c.pendingHashes = slices.Clip(c.pendingHashes[len(hashes):])
		}
		done(err)
	})
}
