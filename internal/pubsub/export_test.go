package pubsub

// KindAcknowledgment is the peer.Kind of an Acknowledgment.
const KindAcknowledgment = kindAcknowledgment

// KindSegment is the peer.Kind of a Segment.
const KindSegment = kindSegment

// KindQuery is the peer.Kind of a Query.
const KindQuery = kindQuery
