package membership

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// updateTimeout is how long an update is retried while the catalog is unavailable.
	updateTimeout = 10 * time.Second
	// catalogTimeout limits one request to the catalog.
	catalogTimeout = 2500 * time.Millisecond
	// updateRetryDelay follows a request that failed.
	updateRetryDelay = 200 * time.Millisecond
	maxUpdateCount   = 4096
	// Every node processes every version, so the time between two writes grows by writeIntervalPerNode.
	writeIntervalPerNode = time.Millisecond
	// snapshotInterval is the number of versions after which the whole State replaces the differences in the catalog.
	snapshotInterval = 64
)

// updates holds the edits that wait for the catalog. All of them go into one compare-and-set, and are made again on
// top of the winning version if that fails, so an edit must be idempotent.
type updates struct {
	queue         []*update
	isWriting     bool
	nextWriteTime mono.Time
	// isCatalogBehind is set if the catalog lacks the base of a difference, as after an accepted loss.
	isCatalogBehind bool
}

type update struct {
	edit     func(*clusterstate.Editor) error
	deadline mono.Time
	done     func(error)
	// mayBeApplied reports that an attempt with the edit has an unknown outcome.
	mayBeApplied bool

	// maxGap, unless it is 0, is the time without a reply of the catalog after which the caller may have moved to another
	// node. The edit then applies only to baseVersion, that of its last attempt, so it undoes no later change.
	maxGap      time.Duration
	contactAt   mono.Time
	baseVersion uint64
}

func (u *update) hasLapsed(now mono.Time) bool {
	return u.maxGap > 0 && now.Sub(u.contactAt) > u.maxGap
}

var errOvertaken = errors.New("the catalog has answered late, and the cluster state has changed meanwhile, so the change is not repeated, but may have taken effect")

// UpdateSettings sets the fields that the JSON object patch contains, and yields the resulting settings.
func (s *Service) UpdateSettings(patch []byte, done func(topology.Settings, error)) {
	if err := s.layout.CheckSettings(patch); err != nil {
		s.config.Loop.Defer(func() { done(topology.Settings{}, err) })
		return
	}
	s.submitUpdate(func(e *clusterstate.Editor) error { return e.PatchSettings(patch) }, func(err error) { done(s.layout.Settings, err) })
}

func (s *Service) submitUpdate(edit func(*clusterstate.Editor) error, done func(error)) {
	s.submitUpdateWithGap(edit, 0, done)
}

// submitUpdateWithGap is submitUpdate with update.maxGap.
func (s *Service) submitUpdateWithGap(edit func(*clusterstate.Editor) error, maxGap time.Duration, done func(error)) {
	switch u, now := &s.updates, s.config.Loop.Now(); {
	case s.self == nil:
		s.config.Loop.Defer(func() { done(errNotJoined) })
	case len(u.queue) >= maxUpdateCount:
		s.config.Loop.Defer(func() { done(fmt.Errorf("%d changes are already waiting for the catalog", len(u.queue))) })
	default:
		u.queue = append(u.queue, &update{edit: edit, deadline: now.Add(updateTimeout), done: done, maxGap: maxGap, contactAt: now, baseVersion: s.layout.State.Version})
		if !u.isWriting {
			u.isWriting = true
			s.scheduleWrite()
		}
	}
}

func (s *Service) scheduleWrite() {
	s.config.Loop.NewTimer(s.writeUpdates).Reset(max(s.updates.nextWriteTime.Sub(s.config.Loop.Now()), 0))
}

// writeUpdates writes even if every edit was refused: only that shows that the refusals rest on the latest version.
func (s *Service) writeUpdates() {
	var batch []*update
	for _, u := range s.updates.queue {
		if u.hasLapsed(s.config.Loop.Now()) && u.baseVersion != s.layout.State.Version {
			s.config.Loop.Defer(func() { u.done(errOvertaken) })
		} else {
			u.baseVersion, batch = s.layout.State.Version, append(batch, u)
		}
	}
	s.updates.queue = nil
	if s.updates.isWriting = len(batch) > 0; !s.updates.isWriting {
		return
	}
	e := clusterstate.NewEditor(s.layout)
	refusals := make([]error, len(batch))
	for index, u := range batch {
		refusals[index] = u.edit(e)
	}
	next, err := e.BuildState()
	if err != nil {
		s.retryUpdates(batch, err, updateRetryDelay)
		return
	}
	s.updates.nextWriteTime = s.config.Loop.Now().Add(time.Duration(len(s.layout.Nodes)) * writeIntervalPerNode)
	s.putState(next, func(isStored bool, err error) {
		for _, u := range slices.Concat(batch, s.updates.queue) {
			if now := s.config.Loop.Now(); err == nil && !u.hasLapsed(now) {
				u.contactAt = now
			}
		}
		switch {
		case err != nil:
			for index, u := range batch {
				u.mayBeApplied = u.mayBeApplied || refusals[index] == nil
			}
			s.retryUpdates(batch, err, updateRetryDelay)
		case !isStored:
			s.retryUpdates(batch, errors.New("other nodes keep changing the cluster state"), 0)
		default:
			for index, u := range batch {
				if refusal := refusals[index]; refusal != nil && u.mayBeApplied && u.maxGap > 0 {
					u.done(fmt.Errorf("an earlier attempt may have taken effect, and its repetition was refused: %s", refusal.Error()))
				} else {
					u.done(refusal)
				}
			}
			s.scheduleWrite()
		}
	})
}

// putState writes the version after this node's, as a difference where possible, and adopts the version that the catalog has then.
// Another node can have written the same bytes earlier, so they count as stored only while no later version exists.
func (s *Service) putState(next *clusterstate.State, done func(isStored bool, err error)) {
	u, baseVersion, deadline := &s.updates, s.layout.State.Version, s.config.Loop.Now().Add(catalogTimeout)
	difference := next.Subtract(baseVersion)
	if u.isCatalogBehind || baseVersion == initVersion || difference.BaseVersion == 0 || next.Version%snapshotInterval == 0 {
		record := &catalog.Record{Version: next.Version, Value: peer.Marshal(next)}
		s.config.Store.Put(topology.ClusterShardName, catalog.StateKey, record, deadline, func(stored *catalog.Record, err error) {
			u.isCatalogBehind = u.isCatalogBehind && err != nil
			done(stored.GetVersion() == next.Version && bytes.Equal(stored.GetValue(), record.Value), s.adoptRecord(stored, err))
		})
		return
	}
	encoded := peer.Marshal(difference)
	s.config.Store.PutDifference(topology.ClusterShardName, catalog.StateKey, baseVersion, encoded, deadline, func(stored *catalog.Record, err error) {
		u.isCatalogBehind = err == nil && stored.Version < baseVersion
		done(stored.GetVersion() == next.Version && len(stored.Differences) > 0 && bytes.Equal(stored.Differences[0], encoded), s.adoptRecord(stored, err))
	})
}

func newUnconfirmedError(cause error) error {
	return fmt.Errorf("the change was not confirmed within %v, and may still take effect: %s", updateTimeout, cause.Error())
}

func (s *Service) retryUpdates(batch []*update, cause error, delay time.Duration) {
	var remaining []*update
	for _, u := range batch {
		if s.config.Loop.Now() < u.deadline {
			remaining = append(remaining, u)
		} else {
			u.done(newUnconfirmedError(cause))
		}
	}
	s.updates.queue = append(remaining, s.updates.queue...)
	s.config.Loop.NewTimer(s.writeUpdates).Reset(delay)
}

// adoptRecord takes the result of a request for the State.
func (s *Service) adoptRecord(record *catalog.Record, err error) error {
	if err != nil || record.Version <= s.layout.State.Version {
		return err
	}
	state := s.layout.State
	for _, encoded := range append([][]byte{record.Value}, record.Differences...) {
		update := &clusterstate.State{}
		if err := update.UnmarshalVT(encoded); err != nil {
			return err
		}
		state = cmp.Or(state.Merge(update), state)
	}
	s.mergeState(state)
	return nil
}
