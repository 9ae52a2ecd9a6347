package gossip

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
)

// A change of the slot map touches a few bytes of many members. A requested difference is therefore compressed, with the
// requester's version of the State as the dictionary.

const (
	// recentStateCount is the number of versions that a node keeps as dictionaries.
	recentStateCount = 8
	// minCompressedBytes is the size of a difference from which compression is worth its processor time.
	minCompressedBytes = 4 << 10
)

type compression struct {
	recentStates []*clusterstate.State
	// results holds the differences to the current State, by the version of their base.
	results map[uint64][]byte
}

func (c *compression) addState(state *clusterstate.State) {
	c.recentStates, c.results = append(c.recentStates, state), make(map[uint64][]byte)
	c.recentStates = slices.Delete(c.recentStates, 0, max(len(c.recentStates)-recentStateCount, 0))
}

// compressDifference returns nil if difference is small, or its base is no longer known.
func (c *compression) compressDifference(difference *clusterstate.State) []byte {
	baseVersion := difference.GetBaseVersion()
	index := slices.IndexFunc(c.recentStates, func(state *clusterstate.State) bool { return state.Version == baseVersion })
	if c.results[baseVersion] == nil && baseVersion != 0 && index >= 0 && difference.SizeVT() >= minCompressedBytes {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, peer.Marshal(c.recentStates[index])), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		if err != nil {
			panic(err) // The options are valid.
		}
		c.results[baseVersion] = slices.Clone(encoder.EncodeAll(peer.Marshal(difference), nil))
	}
	return c.results[baseVersion]
}

// decompressDifference fails by its checksum if the sender has another State under the version of base.
func decompressDifference(compressed []byte, base *clusterstate.State) (*clusterstate.State, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, peer.Marshal(base)), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(peer.MaxPayloadBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	encoded, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	difference := &clusterstate.State{}
	if err := difference.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	return difference, nil
}
