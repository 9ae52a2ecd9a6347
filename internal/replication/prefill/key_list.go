package prefill

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/storage"
)

// A key list is a part without records. It names the parts of the keys that the source has recently read or changed, which finds
// the busy keys of a shard that has too many to fetch. journal/working-set.md compares the two kinds.
type keyList struct {
	// Marker is 0, which tells the Spec from those of the state machine.
	Marker, Kind uint8
	// The list continues below Cursor, after SampleCount accesses.
	Cursor, SampleCount uint64
}

const (
	listRecentReads = iota
	listRecentChanges
)

// listReadShares estimates the share of a cache's reads that follow the accesses of each kind of list.
var listReadShares = [...]float64{listRecentReads: 0.5, listRecentChanges: 0.125}

const (
	// A list has up to 4 times its estimated size, which starts at firstListBytes and doubles.
	firstListBytes = 4 << 10
	listedKeyBytes = partOverheadBytes + 14
	// maxAccessesPerKey bounds the accesses that a list examines, relative to the keys that it can hold.
	maxAccessesPerKey = 8
	// countDiscount is subtracted from each key's number of accesses, since a rare key is listed partly by chance.
	countDiscount = 0.5
)

func isKeyList(part kv.Part) bool { return len(part.Spec) > 0 && part.Spec[0] == 0 }

func (l keyList) buildPart(readsPerByte, sizeBytes float64) kv.Part {
	spec, _ := binary.Append(nil, binary.BigEndian, l)
	return kv.Part{Spec: spec, ReadShare: readsPerByte * sizeBytes, SizeBytes: sizeBytes}
}

func listRootKeyLists() (parts []kv.Part) {
	for kind, readShare := range listReadShares {
		parts = append(parts, keyList{Kind: uint8(kind), Cursor: math.MaxUint64}.buildPart(readShare/(4*firstListBytes), firstListBytes))
	}
	return parts
}

// readKeyList is kv.WorkingSet.ReadPart for a key list.
func (s *Source) readKeyList(snapshot storage.Reader, workingSet kv.WorkingSet, shardID uint64, part kv.Part, limitBytes int) (parts []kv.Part, err error) {
	var list keyList
	if decodedBytes, _ := binary.Decode(part.Spec, binary.BigEndian, &list); decodedBytes == 0 || int(list.Kind) >= len(listReadShares) {
		return nil, nil
	}
	if 4*part.SizeBytes < float64(limitBytes) {
		limitBytes = int(4 * part.SizeBytes)
	}
	counts, maxKeyCount, accessCount := make(map[kv.KeyPrefix]int), limitBytes/listedKeyBytes, 0
	countAccess := func(prefix kv.KeyPrefix) bool {
		isListed := counts[prefix] > 0
		if !isListed {
			_, isListed = workingSet.FindKeyPart(prefix, 0)
		}
		if accessCount++; isListed {
			counts[prefix]++
			list.SampleCount++
		}
		return len(counts) < maxKeyCount && accessCount < maxAccessesPerKey*maxKeyCount
	}
	if list.Kind == listRecentReads {
		list.Cursor = s.RecentReads.scanBelow(list.Cursor, countAccess)
	} else {
		list.Cursor, err = storage.ScanRecentChanges(snapshot, shardID, list.Cursor, func(key []byte) bool { return countAccess(kv.NewKeyPrefix(key)) })
	}
	minReadsPerByte := computeReadsPerByte(part)
	for _, prefix := range slices.Sorted(maps.Keys(counts)) {
		listed, _ := workingSet.FindKeyPart(prefix, listReadShares[list.Kind]*(float64(counts[prefix])-countDiscount)/float64(list.SampleCount))
		parts, minReadsPerByte = append(parts, listed), min(minReadsPerByte, computeReadsPerByte(listed))
	}
	if list.Cursor != 0 {
		// The share of the accesses that went to a key of their own estimates how many later ones will list a new key.
		singleCount := len(slices.DeleteFunc(slices.Collect(maps.Values(counts)), func(count int) bool { return count > 1 }))
		parts = append(parts, list.buildPart(minReadsPerByte*min(2*float64(singleCount)/float64(accessCount), 0.9), min(2*part.SizeBytes, maxReplyBytes)))
	}
	return parts, err
}
