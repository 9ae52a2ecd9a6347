package pubsub

// KindAcknowledgment is the peer.Kind of an Acknowledgment.
const KindAcknowledgment = kindAcknowledgment

// KindSegment is the peer.Kind of a Segment.
const KindSegment = kindSegment

// KindQuery is the peer.Kind of a Query.
const KindQuery = kindQuery

// SetMatchPattern replaces Config.MatchPattern.
func (s *Service) SetMatchPattern(match func(pattern, text []byte) (isMatch bool, stepCount int)) {
	s.querier.local.MatchPattern = match
}
