package membership

import (
	"sync/atomic"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// A node that is cut off misses revocations. A lease from the catalog would stop all named users whenever that has no
// quorum. So the users stay valid while the node hears most regions, whose gossip has any change, or can read the catalog.

const (
	// UserLifetime is how long a node trusts its users without such a contact.
	UserLifetime = 30 * time.Second
	// catalogProbeDelay is the time without a contact from which a node reads the cluster state from the catalog.
	catalogProbeDelay = UserLifetime / 6
)

type userLifetime struct {
	// contactAt is the time of the last contact, or of the first tick.
	contactAt mono.Time
	isProbing bool
	isExpired atomic.Bool
}

// AreUsersOutdated reports whether ListUsers may lack a change from over UserLifetime ago. It is safe for concurrent use.
func (s *Service) AreUsersOutdated() bool { return s.userLifetime.isExpired.Load() }

func (s *Service) updateUserLifetime() {
	l, now := &s.userLifetime, s.config.Loop.Now()
	if l.contactAt == 0 || len(s.layout.State.Users) == 0 || s.hearsMostRegions() {
		l.contactAt = now
	}
	if isExpired := now.Sub(l.contactAt) >= UserLifetime; !l.isExpired.Swap(isExpired) && isExpired {
		s.config.Logger.Warn("refusing named users, because this node hears too few regions and cannot read the catalog")
	}
	if now.Sub(l.contactAt) >= catalogProbeDelay && !l.isProbing {
		l.isProbing = true
		s.config.Store.GetChanges(topology.ClusterShardName, catalog.StateKey, s.layout.State.Version, now.Add(catalogTimeout), func(record *catalog.Record, err error) {
			if l.isProbing = false; s.adoptRecord(record, err) == nil {
				l.contactAt = max(l.contactAt, now)
			}
		})
	}
}

func (s *Service) hearsMostRegions() bool {
	view, heardCount := s.gossip.View(), 0
	for _, health := range view.RegionHealth {
		if !health.IsSilent() {
			heardCount++
		}
	}
	return !view.HasNoResponsivePeer && 2*heardCount > len(view.RegionHealth)
}
