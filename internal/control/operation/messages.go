package operation

import "sunkv/internal/platform/peer"

// The packages that implement shard operations share one range of message kinds.
const (
	KindPosition = peer.KindBaseLifecycle + iota
	KindCommand
	KindQuery
	KindPull
	KindFragment
	KindPermit
	KindShardList
	KindRedundancyCheck
	KindCatalogQuery
	KindArchiveDeletion
	KindRelay
	KindSum
	KindComparison
	KindBackupTask
)

// unmarshaler is a pointer to a generated protobuf message.
type unmarshaler[T any] interface {
	*T
	UnmarshalVT([]byte) error
}

// DecodeReply adapts done to peer.Method.Call. The reply is never nil.
func DecodeReply[T any, P unmarshaler[T]](done func(P, error)) func([]byte, error) {
	return func(payload []byte, err error) {
		reply := P(new(T))
		if err == nil {
			err = reply.UnmarshalVT(payload)
		}
		done(reply, err)
	}
}
