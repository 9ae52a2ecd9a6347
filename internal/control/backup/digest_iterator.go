package backup

import (
	"errors"
	io "io"
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

// digestIterator reads the digests of the records and tombstones of source in key order. Close it after use.
type digestIterator struct {
	operator *Operator
	source   inventory.Answer
	download *Download
	// stateIndex is the Raft index of the exported state, and tombstoneHorizon that of its Chunk. peekDigest sets both.
	stateIndex, tombstoneHorizon uint64
	// pending holds the unconsumed digests below nextKey.
	pending    []shard.KeyDigest
	nextKey    []byte
	hasReadAll bool
}

// peekDigest returns the first unconsumed digest, or nil after the last one.
func (i *digestIterator) peekDigest() (*shard.KeyDigest, error) {
	for len(i.pending) == 0 && !i.hasReadAll {
		wasOpen := i.download != nil
		err := i.readBlock()
		if err != nil && wasOpen {
			// The export reaches exportTimeout while other iterators read a long key range that source lacks.
			i.closeDownload()
			err = i.readBlock()
		}
		if err != nil {
			return nil, err
		}
	}
	if len(i.pending) == 0 {
		return nil, nil
	}
	return &i.pending[0], nil
}

func (i *digestIterator) consumeDigest() { i.pending = i.pending[1:] }

func (i *digestIterator) readBlock() (err error) {
	if i.download == nil {
		if i.download, err = i.operator.openDownload(i.source.Node, &Pull{ShardId: i.source.ShardId, IsSalvage: true, NeedsChecksums: true, SeekKey: i.nextKey}); err != nil {
			return err
		}
		index := i.download.Header().Origin.Index
		if i.stateIndex != 0 && index != i.stateIndex {
			return operation.NewError(operation.ErrConflict, "the copy on node %s has advanced during the comparison: run the recovery again", i.source.Node.Name)
		}
		i.stateIndex, i.tombstoneHorizon = index, i.download.puller.tombstoneHorizon
	}
	records, err := i.download.ReadRecords()
	if i.hasReadAll = errors.Is(err, io.EOF); i.hasReadAll {
		return nil
	} else if err != nil {
		return err
	}
	if i.pending, err = shard.DecodeKeyDigests(records); err == nil && len(i.pending) > 0 {
		i.nextKey = append(slices.Clip(i.pending[len(i.pending)-1].Key), 0)
	}
	return err
}

func (i *digestIterator) closeDownload() {
	if i.download != nil {
		i.download.Close()
		i.download = nil
	}
}

// readRange consumes up to maxCount digests. endKey is the key of the next one, or nil after the last.
func (i *digestIterator) readRange(maxCount int) (digests []shard.KeyDigest, endKey []byte, err error) {
	for {
		digest, err := i.peekDigest()
		if digest == nil {
			return digests, nil, err
		} else if len(digests) == maxCount {
			return digests, digest.Key, nil
		}
		digests = append(digests, *digest)
		i.consumeDigest()
	}
}
