package replica

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/raftlog"
)

func FuzzDecodedBatchMatchesProtobuf(f *testing.F) {
	message := &Message{Kind: Kind_KIND_APPEND, Term: 2, ReplicationLag: 1, Entries: []*raftlog.Entry{{Term: 2, Data: []byte("data")}, {}, {IsMemberChange: true}}}
	batch := peer.AppendMarshal((&Message{Reject: true}).AppendToBatch(message.AppendToBatch(nil)), &Batch{SendTime: 3})
	for _, data := range [][]byte{nil, batch, batch[:len(batch)-1], append(batch, batch...)} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var env Environment
		actual, expected := &Batch{}, &Batch{}
		messages, err := SplitBatch(actual, data, nil)
		for ; err == nil && len(messages) > 0; messages = messages[1:] {
			var decoded *Message
			decoded, err = env.DecodeMessage(messages[0])
			actual.Messages = append(actual.Messages, decoded.CloneVT())
			env.RecycleMessage(decoded)
		}
		// The generated decoder accepts some malformed varints that the reference decoder refuses.
		isValid := expected.UnmarshalVT(data) == nil
		if err == nil && (!isValid || !proto.Equal(actual, expected)) || err != nil && isValid && proto.Unmarshal(data, &Batch{}) == nil {
			t.Errorf("decoded %v with error %v, expected %v", actual, err, expected)
		}
	})
}
