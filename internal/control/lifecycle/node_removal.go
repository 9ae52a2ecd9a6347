package lifecycle

import (
	"slices"

	"sunkv/internal/replication/staging"
)

// copyRelease is the state of ReleaseCopies.
type copyRelease struct {
	isRunning bool
	// unconfirmedName is that of a shard whose leader did not confirm its copy in the last round, or "".
	unconfirmedName string
}

// ReleaseCopies prepares this node's removal. It starts to delete each retained copy whose shard's leader confirms that
// a quorum has its data, and returns the number of copies and archives that remain. Only an operator deletes an archive.
func (s *Service) ReleaseCopies() (remainingCount int) {
	copies := slices.DeleteFunc(s.config.Staging.ListCopies(), func(copied staging.Copy) bool { return !copied.IsRecoverable })
	if !s.release.isRunning {
		s.release.isRunning = true
		var next copyRelease
		runInPages(copies, maxRedundancyCheckCount, func(copied staging.Copy, done func(error)) {
			s.redundancy.sendCheck(copied.Name, &RedundancyCheck{ShardId: uint64(copied.ID), LastIndex: copied.BaseIndex}, func(reply *RedundancyCheckReply) {
				if current, _ := s.config.Staging.FindCopy(copied.ID); !reply.IsRedundant {
					next.unconfirmedName = copied.Name
				} else if current.BaseIndex == copied.BaseIndex {
					s.config.Staging.DeleteCopy(copied.ID)
				}
				done(nil)
			})
		}, func(error) { s.release = next })
	}
	return len(copies) + len(s.config.Staging.ListArchives())
}

// describeRemovalWait returns why ReleaseCopies cannot finish, or "".
func (s *Service) describeRemovalWait() string {
	if archives := s.config.Staging.ListArchives(); len(archives) > 0 {
		return describeArchiveWait(archives[0])
	}
	if name := s.release.unconfirmedName; name != "" {
		return describeCopyWait(name)
	}
	return ""
}
