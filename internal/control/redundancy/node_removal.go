package redundancy

import (
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

// copyRelease is the state of ReleaseCopies.
type copyRelease struct {
	isRunning bool
	// unconfirmedName is that of a shard whose leader did not confirm its copy in the last round, or "".
	unconfirmedName string
}

// ReleaseCopies prepares this node's removal. It starts to delete each retained copy whose shard's leader confirms that
// a quorum has its data, and returns the number of copies and archives that remain. Only an operator deletes an archive.
func (c *Checker) ReleaseCopies() (remainingCount int) {
	ids := c.config.Staging.ListRecoverableCopyIDs()
	if !c.release.isRunning {
		c.release.isRunning = true
		var next copyRelease
		operation.RunInPages(ids, maxRedundancyCheckCount, func(id shard.ID, done func(error)) {
			copied, _ := c.config.Staging.FindCopy(id)
			if !copied.IsRecoverable {
				done(nil)
				return
			}
			c.sendCheck(copied.Name, &RedundancyCheck{ShardId: uint64(copied.ID), LastIndex: copied.BaseIndex}, func(reply *RedundancyCheckReply) {
				if current, _ := c.config.Staging.FindCopy(copied.ID); !reply.IsRedundant {
					next.unconfirmedName = copied.Name
				} else if current.BaseIndex == copied.BaseIndex {
					c.config.Staging.DeleteCopy(copied.ID)
				}
				done(nil)
			})
		}, func(error) { c.release = next })
	}
	return len(ids) + len(c.config.Staging.ListArchives())
}

// DescribeRemovalWait returns why ReleaseCopies cannot finish, or "".
func (c *Checker) DescribeRemovalWait() string {
	if archives := c.config.Staging.ListArchives(); len(archives) > 0 {
		return describeArchiveWait(archives[0])
	}
	if name := c.release.unconfirmedName; name != "" {
		return describeCopyWait(name)
	}
	return ""
}
