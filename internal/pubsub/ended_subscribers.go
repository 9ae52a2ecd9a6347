package pubsub

import "slices"

// maxEagerChangeCount limits the queued changes, and the topics of each, that a query applies without waiting for their task.
const maxEagerChangeCount = 8

// omitEndedSubscribers corrects this node's registrations in the result of a query. A disconnect does not wait until the
// directories know of it.
func (r *registrar) omitEndedSubscribers(shard string, found []*Registration) []*Registration {
	isLarge := func(change *countChange) bool { return len(change.changed)+len(change.awaited) > maxEagerChangeCount }
	if count := len(r.changes); count > 0 && count <= maxEagerChangeCount && !slices.ContainsFunc(r.changes, isLarge) {
		r.applyChanges()
	}
	self := uint64(r.Topology.Self().ID)
	return slices.DeleteFunc(found, func(registration *Registration) bool {
		if registration.Node != self {
			return false
		}
		registration.SubscriberCount = uint32(r.counts[Topic{Shard: shard, Kind: registration.Kind, Name: string(registration.Name)}])
		return registration.SubscriberCount == 0
	})
}
