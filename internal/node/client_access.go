package node

import (
	"context"
	"time"
)

// clientAccessInterval leaves a removed node's last commands most of the time until it exits.
const clientAccessInterval = 500 * time.Millisecond

// maintainClientAccess reloads the client passwords, and drains the clients of a removed node, until ctx ends.
func (b *boot) maintainClientAccess(ctx context.Context) {
	hasReloadFailed := false
	for ticks := time.Tick(clientAccessInterval); !b.services.Membership.IsRetired(b.self.ID); {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if b.credentials == nil {
			continue
		}
		isChanged, err := b.credentials.ClientPasswords.Reload()
		if isChanged {
			b.config.Logger.Info("client passwords changed", "password_count", b.credentials.ClientPasswords.Count())
		} else if err != nil && !hasReloadFailed {
			b.config.Logger.Warn("cannot reload the client passwords, so the earlier ones stay valid", "error", err)
		}
		hasReloadFailed = err != nil
	}
	_ = b.redisServer.Shutdown(ctx) // It fails only if the node stops first.
}
