package node

import (
	"context"
	"time"

	"sunkv/internal/platform/audit"
)

// clientAccessInterval leaves a removed node's last commands most of the time until it exits.
const clientAccessInterval = 500 * time.Millisecond

// maintainClientAccess reloads the certificates and passwords, and drains the clients of a removed node, until ctx ends.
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
		isChanged, err := b.credentials.Reload()
		if isChanged {
			current := b.credentials.Current()
			audit.NewLog(b.config.Logger).RecordAction("credentials_reloaded", "password_count", current.ClientPasswords.Count(), "certificate_expiry", current.Expiry)
		} else if err != nil && !hasReloadFailed {
			b.config.Logger.Warn("cannot reload the certificates and passwords, so the earlier ones stay valid", "error", err)
		}
		hasReloadFailed = err != nil
	}
	_ = b.redisServer.Shutdown(ctx) // It fails only if the node stops first.
}
