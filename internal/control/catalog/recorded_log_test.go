package catalog

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/recordedlog"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// unloggedFields belong only to reads.
var unloggedFields = []protoreflect.Name{"limit", "lists_creations", "reads_last_key", "first_creation_index", "queried_tokens"}

// fieldMinVersions has the fields of Request and its messages that were added after version.Initial.
var fieldMinVersions = map[protoreflect.FullName]version.Number{
	"sunkv.catalog.Request.stored_tokens": 7, "sunkv.catalog.Request.expires_tokens": 7,
	"sunkv.catalog.TokenHashes.run_id": 7, "sunkv.catalog.TokenHashes.hashes": 7, "sunkv.catalog.TokenHashes.timestamp_ms": 7,
}

func drawRequest(random *rand.Rand, log *recordedlog.Log) *Request {
	drawID := func() uint64 { return 1 + random.Uint64N(2) }
	drawKey := func() []byte {
		name := []string{"a", "b"}[random.IntN(2)]
		return []byte([]string{name, name, topology.FormatIncomingName(name, drawID()), topology.FormatArchiveName(name, drawID())}[random.IntN(4)])
	}
	isOneIn := func(count int) bool { return random.IntN(count) == 0 }
	request := &Request{Key: drawKey(), TermEpoch: random.Uint32N(3), IsReconciliation: isOneIn(4), ShardId: random.Uint64N(40) / 39}
	storedVersion := readRecord(log.Shard, request.Key).Version
	config := peer.Marshal(&shard.Config{Id: drawID(), Name: request.Key, Incarnation: random.Uint64N(3000), Generation: random.Uint64N(3)})
	request.Record = &Record{Version: storedVersion + min(random.Uint64N(5), 1), Value: config}
	switch random.IntN(14) {
	case 0:
		request.Record, request.ReservationKeys, request.IsReserved = nil, [][]byte{drawKey(), drawKey()}, !isOneIn(3)
	case 1, 2:
		request.Record, request.Replacement = nil, &Replacement{
			ReplacedId: drawID(), SuccessorId: drawID(), Placement: []byte{byte(random.IntN(3))}, BaseIncarnation: random.Uint64N(3000), IsCancellation: isOneIn(4),
		}
	case 3:
		request.Record, request.ConfirmedIndex = nil, 1+random.Uint64N(log.Shard.Index())
	case 4:
		request.Key, request.IsAppend = binary.BigEndian.AppendUint64([]byte("~log"), random.Uint64N(9)), true
	case 5:
		request.Record.Value, request.Record.Placeholder, request.Record.IsReserved, request.Record.IsCanceled = nil, config, isOneIn(2), isOneIn(4)
	case 6:
		request.Record.Value, request.Record.Differences, request.KnownVersion = nil, [][]byte{{1, 2}}, random.Uint64N(storedVersion+2)
	case 7:
		request.Key, request.Record = []byte(ReconciledKey), &Record{Version: random.Uint64N(100) / 45}
	case 8:
		hashes := slices.Sorted(slices.Values([]uint64{random.Uint64(), random.Uint64()}))
		request.Record, request.StoredTokens = nil, &TokenHashes{RunId: random.Uint32N(3), Hashes: hashes, TimestampMs: random.Int64N(2_000_000)}
	case 9:
		request.Record, request.ExpiresTokens = nil, true
	default:
		request.IsCreation = isOneIn(2)
	}
	return request
}

func TestRecordLog(t *testing.T) {
	const shardCount, entriesPerShard = 20, 150
	recordedlog.Record(t, new(Machine), func(log *recordedlog.Log) {
		random := rand.New(rand.NewPCG(1, 1))
		for range shardCount {
			log.Append(recordedlog.Entry{StartsShard: true, Payload: []byte("malformed")})
			for index := range int64(entriesPerShard) {
				log.Append(recordedlog.Entry{TimestampMs: index * 20_000, Payload: peer.Marshal(drawRequest(random, log))})
			}
		}
	})
}

// collectFields notes whether each field of message, and of the messages in it, has been set.
func collectFields(message protoreflect.Message, isSet map[protoreflect.FullName]bool) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isSet[field.FullName()] = isSet[field.FullName()] || message.Has(field)
		if field.Message() != nil && !field.IsList() {
			collectFields(message.Get(field).Message(), isSet)
		}
	}
}

func TestEveryRequestKeepsItsEffects(t *testing.T) {
	recordedlog.ReplayEachVersion(t, new(Machine), func(t *testing.T, entryVersion version.Number, results []recordedlog.Result) {
		isSet := make(map[protoreflect.FullName]bool)
		for _, result := range results {
			if request := new(Request); request.UnmarshalVT(result.Payload) == nil {
				collectFields(request.ProtoReflect(), isSet)
			}
		}
		for name, wasSet := range isSet {
			if !wasSet && !slices.Contains(unloggedFields, name.Name()) && fieldMinVersions[name] <= entryVersion {
				t.Errorf("no recorded entry has the field %s; add it to drawRequest and fieldMinVersions", name)
			}
		}
	})
}
