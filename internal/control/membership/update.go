package membership

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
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
}

// UpdateSettings sets the fields that the JSON object patch contains, and yields the resulting settings.
func (s *Service) UpdateSettings(patch []byte, done func(topology.Settings, error)) {
	if err := s.layout.CheckSettings(patch); err != nil {
		s.config.Loop.Defer(func() { done(topology.Settings{}, err) })
		return
	}
	s.submitUpdate(func(e *clusterstate.Editor) error { return e.PatchSettings(patch) }, func(err error) { done(s.layout.Settings, err) })
}

func (s *Service) submitUpdate(edit func(*clusterstate.Editor) error, done func(error)) {
	switch u := &s.updates; {
	case s.self == nil:
		s.config.Loop.Defer(func() { done(errNotJoined) })
	case len(u.queue) >= maxUpdateCount:
		s.config.Loop.Defer(func() { done(fmt.Errorf("%d changes are already waiting for the catalog", len(u.queue))) })
	default:
		u.queue = append(u.queue, &update{edit: edit, deadline: s.config.Loop.Now().Add(updateTimeout), done: done})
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
	batch := s.updates.queue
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
		switch {
		case err != nil:
			s.retryUpdates(batch, err, updateRetryDelay)
		case !isStored:
			s.retryUpdates(batch, errors.New("other nodes keep changing the cluster state"), 0)
		default:
			for index, u := range batch {
				u.done(refusals[index])
			}
			s.scheduleWrite()
		}
	})
}

// putState writes the version after this node's, as a difference where possible, and adopts the version that the catalog has then.
func (s *Service) putState(next *clusterstate.State, done func(isStored bool, err error)) {
	u, baseVersion, deadline := &s.updates, s.layout.State.Version, s.config.Loop.Now().Add(catalogTimeout)
	difference := next.Subtract(baseVersion)
	if u.isCatalogBehind || baseVersion == initVersion || difference.BaseVersion == 0 || next.Version%snapshotInterval == 0 {
		record := &catalog.Record{Version: next.Version, Value: peer.Marshal(next)}
		s.config.Store.Put(topology.ClusterShardName, catalog.StateKey, record, deadline, func(stored *catalog.Record, err error) {
			u.isCatalogBehind = u.isCatalogBehind && err != nil
			done(bytes.Equal(stored.GetValue(), record.Value), s.adoptRecord(stored, err))
		})
		return
	}
	encoded := peer.Marshal(difference)
	s.config.Store.PutDifference(topology.ClusterShardName, catalog.StateKey, baseVersion, encoded, deadline, func(stored *catalog.Record, err error) {
		u.isCatalogBehind = err == nil && stored.Version < baseVersion
		done(len(stored.GetDifferences()) > 0 && bytes.Equal(stored.Differences[0], encoded), s.adoptRecord(stored, err))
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
