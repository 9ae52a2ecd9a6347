package pubsub

// KindAcknowledgment is the peer.Kind of an Acknowledgment.
const KindAcknowledgment = kindAcknowledgment
