package rollback

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// maxBootCount bounds the boots that an Identity lists.
const maxBootCount = 128

// These keys are part of the stored format.
const (
	keyPrefix        = string(storage.PrefixNode) + "guard/"
	keyLimit         = string(storage.PrefixNode) + "guard0"
	identityKey      = keyPrefix + "identity"
	sequenceKey      = keyPrefix + "sequence"
	witnessesKey     = keyPrefix + "witnesses"
	contactKeyPrefix = keyPrefix + "contact/"
	contactKeyLimit  = keyPrefix + "contact0"
)

// StartBoot durably records the start of a boot, and returns the node's id. It must return before the node sends any
// message or loads any replica. On an empty disk, and on one that an earlier boot abandoned, the id is new.
// The replicas of an abandoned id stay on the disk, and the Host loads them as orphans.
func StartBoot(store Store, boot topology.BootID, random *rand.Rand) (topology.NodeID, error) {
	identity := &Identity{}
	if err := storage.LoadMessage(store, identityKey, identity); err != nil {
		return 0, err
	}
	last := &Position{}
	if err := storage.LoadMessage(store, sequenceKey, last); err != nil {
		return 0, err
	}
	var obsoleteKeys [][]byte
	if identity.IsAbandoned {
		err := store.Scan([]byte(keyPrefix), []byte(keyLimit), false, func(key, _ []byte) bool {
			obsoleteKeys = append(obsoleteKeys, slices.Clone(key))
			return true
		})
		if err != nil {
			return 0, err
		}
		if identity, err = buildSuccessor(store, identity); err != nil {
			return 0, err
		}
	}
	for identity.NodeId == 0 {
		identity.NodeId = random.Uint64()
	}
	start := &Position{BootId: uint64(boot), Sequence: last.Sequence + 1}
	boots := append(identity.Boots, start)
	archivedCount := max(len(boots)-maxBootCount, 0)
	identity.Boots, identity.FirstRecordedSequence = boots[archivedCount:], cmp.Or(identity.FirstRecordedSequence, boots[0].Sequence)
	err := store.CommitSynced(func(batch shard.RecordWriter) {
		for _, key := range obsoleteKeys {
			batch.Delete(key)
		}
		for index, archived := range boots[:archivedCount] {
			record := &ArchivedBoot{BootId: archived.BootId, FirstSequence: archived.Sequence, EndSequence: boots[index+1].Sequence}
			batch.Put(encodeArchivedBootKey(archived.Sequence), peer.Marshal(record))
		}
		batch.Put([]byte(identityKey), peer.Marshal(identity))
		batch.Put([]byte(sequenceKey), peer.Marshal(start))
	})
	if err != nil {
		return 0, fmt.Errorf("store the node identity: %w", err)
	}
	return topology.NodeID(identity.NodeId), nil
}

// containsPosition reports whether boots prove that their disk holds every write up to position.
func containsPosition(boots []*Position, position *Position) bool {
	index := slices.IndexFunc(boots, func(start *Position) bool { return start.BootId == position.BootId })
	return index >= 0 && (index == len(boots)-1 || position.Sequence < boots[index+1].Sequence)
}

func encodeContactKey(node topology.NodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte(contactKeyPrefix), uint64(node))
}
