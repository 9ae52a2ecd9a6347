package membership

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/control/membership/gossip"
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
	// maxPollDuration is the age from which the confirmations of an unfinished poll are requested again.
	maxPollDuration = UserLifetime / 3
	// versionPollInterval is how often a change of the users checks which regions have it.
	versionPollInterval = 25 * time.Millisecond
)

type userLifetime struct {
	// contactAt is the time of the last contact, or 0 if this boot has had none.
	contactAt                 mono.Time
	isProbing, hasProbeFailed bool
	// poll is nil unless verifyRegions has started one since the last contact.
	poll          *gossip.VersionPoll
	pollStartTime mono.Time
	// hasWarned reports that the log has the present expiry.
	hasWarned bool
	// trustEnd is a mono.Time. It is no flag, because a command can precede the first tick after a pause.
	trustEnd atomic.Int64
}

// start trusts the stored state only if it has no users.
func (l *userLifetime) start(state *clusterstate.State) {
	if l.hasWarned = len(state.Users) > 0; !l.hasWarned {
		l.trustEnd.Store(math.MaxInt64)
	}
}

func (l *userLifetime) recordContact(at mono.Time) {
	l.contactAt, l.poll, l.hasProbeFailed = max(l.contactAt, at), nil, false
	l.trustEnd.Store(int64(l.contactAt.Add(UserLifetime)))
}

// AreUsersOutdated reports whether ListUsers may lack a change from over UserLifetime ago. It is safe for concurrent use.
func (s *Service) AreUsersOutdated() bool {
	return s.config.Loop.Now() >= mono.Time(s.userLifetime.trustEnd.Load())
}

func (s *Service) updateUserLifetime() {
	l, now := &s.userLifetime, s.config.Loop.Now()
	// After a restart or a pause, and among a few nodes that are cut off together, the health of the regions is only an assumption.
	switch {
	case len(s.layout.State.Users) == 0:
		l.recordContact(now)
	case !s.hearsMostRegions() || 2*s.gossip.CountRegionsWithoutLaterState() <= len(s.layout.Regions):
	case s.gossip.MayLackReports():
		s.verifyRegions()
	default:
		l.recordContact(now)
	}
	hadWarned := l.hasWarned
	if l.hasWarned = s.AreUsersOutdated(); l.hasWarned && !hadWarned {
		s.config.Logger.Warn("refusing named users, because this node hears too few regions and cannot read the catalog")
	}
	if (l.contactAt == 0 || now.Sub(l.contactAt) >= catalogProbeDelay) && !l.isProbing {
		l.isProbing = true
		s.config.Store.GetChanges(topology.ClusterShardName, catalog.StateKey, s.layout.State.Version, now.Add(catalogTimeout), func(record *catalog.Record, err error) {
			if l.isProbing, l.hasProbeFailed = false, s.adoptRecord(record, err) != nil; !l.hasProbeFailed {
				l.recordContact(now)
			}
		})
	}
}

// verifyRegions records a contact once a poll has confirmed that half of the nodes of most regions respond. That is
// expensive in a large cluster, so a poll starts only after a failed read of the catalog.
func (s *Service) verifyRegions() {
	l, now := &s.userLifetime, s.config.Loop.Now()
	if l.hasProbeFailed && (l.poll == nil || now.Sub(l.pollStartTime) >= maxPollDuration) {
		l.poll, l.pollStartTime, l.hasProbeFailed = s.gossip.NewLaterStatePoll(), now, false
	}
	if l.poll != nil && 2*l.poll.PollRegions() > len(s.layout.Regions) {
		l.recordContact(l.pollStartTime)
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

// waitForHalfOfRegions calls done once each set of most regions includes one in which most nodes have the version of poll. A quorum
// of the catalog does not prove that, because its voters can be in few regions, and be cut off from the other nodes there.
func (s *Service) waitForHalfOfRegions(poll *gossip.VersionPoll, deadline mono.Time, done func(error)) {
	regionCount := len(s.layout.Regions)
	switch count := poll.PollRegions(); {
	case 2*count >= regionCount:
		done(nil)
	case s.config.Loop.Now() >= deadline:
		done(fmt.Errorf("the change is committed, but has reached only %d of %d regions, so the others may keep their users: repeat it at a node that reaches most nodes of half of all regions", count, regionCount))
	default:
		s.config.Loop.NewTimer(func() { s.waitForHalfOfRegions(poll, deadline, done) }).Reset(versionPollInterval)
	}
}
