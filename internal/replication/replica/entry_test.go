package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

func FuzzDecodeEntryMatchesProtobuf(f *testing.F) {
	write := peer.Marshal(&Command{TimestampMs: 1, Write: &shard.Write{Session: 2, KeyHashes: []uint64{3, 4}, Payload: []byte("payload"), IsLoad: true}})
	for _, data := range [][]byte{
		nil, write, write[:len(write)-1], append(write, write...),
		peer.Marshal(&Command{Write: &shard.Write{}}), peer.Marshal(&Command{Settings: &shard.Settings{Version: 1}}),
	} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := &Command{}
		expectedErr := expected.UnmarshalVT(data)
		actual, err := decodeEntry(&raftpb.Entry{Data: data})
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(&actual.command, expected) {
			t.Errorf("decoded %v with error %v, expected %v with error %v", &actual.command, err, expected, expectedErr)
		}
	})
}
