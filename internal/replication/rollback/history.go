package rollback

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/storage"
)

// A disk cannot know which of its boots a peer has seen, so it forgets none. Identity.Boots, which checks carry, lists
// the last maxBootCount. Each earlier boot is an ArchivedBoot record, whose key holds its first sequence.

// archivedBootKeyPrefix is part of the stored format.
const archivedBootKeyPrefix = keyPrefix + "boot/"

func encodeArchivedBootKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(archivedBootKeyPrefix), sequence)
}

// findArchivedBoot returns the archived boot that made the write sequence, or nil.
func findArchivedBoot(store storage.Reader, sequence uint64) (*ArchivedBoot, error) {
	var encoded []byte
	err := store.Scan([]byte(archivedBootKeyPrefix), append(encodeArchivedBootKey(sequence), 0), true, func(_, value []byte) bool {
		encoded = slices.Clone(value)
		return false
	})
	boot := &ArchivedBoot{}
	if err == nil {
		err = boot.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("load the boot of write sequence %d: %w", sequence, err)
	}
	if sequence >= boot.EndSequence {
		boot = nil
	}
	return boot, nil
}

// containsStoredPosition is containsPosition for all boots of identity, including those that are archived in store.
func containsStoredPosition(store storage.Reader, identity *Identity, position *Position) (bool, error) {
	if containsPosition(identity.Boots, position) || position.Sequence < identity.FirstRecordedSequence {
		return true, nil
	}
	boot, err := findArchivedBoot(store, position.Sequence)
	return boot != nil && boot.BootId == position.BootId, err
}

// hasPosition reports whether this node's disk holds every write up to position. A read error stops the node.
func (d *Detector) hasPosition(position *Position) bool {
	isContained, err := containsStoredPosition(d.config.Store, d.identity, position)
	if err != nil {
		d.failRead(err)
	}
	return isContained
}

// failRead stops the node. Until it has stopped, the Detector verifies nothing, and does not store an abandonment either.
func (d *Detector) failRead(err error) {
	d.identity.IsAbandoned = true
	d.config.Loop.Fail(err)
}

// listKnownBoots returns Identity.Boots, preceded by the archived boots that some peer checked last. A Position without
// a boot id begins each gap.
func (d *Detector) listKnownBoots() []*Position {
	bootIDs := make(map[uint64]uint64)
	sequences := []uint64{d.identity.FirstRecordedSequence} // Peers accept a first boot without a check.
	for _, c := range d.contactOrder {
		sequences = append(sequences, c.checkedSequence)
	}
	for _, sequence := range sequences {
		if boot, err := findArchivedBoot(d.config.Store, sequence); err != nil {
			d.failRead(err)
		} else if boot != nil {
			bootIDs[boot.FirstSequence] = boot.BootId
			if _, isListed := bootIDs[boot.EndSequence]; !isListed {
				bootIDs[boot.EndSequence] = 0
			}
		}
	}
	var boots []*Position
	for _, sequence := range slices.Sorted(maps.Keys(bootIDs)) {
		boots = append(boots, &Position{BootId: bootIDs[sequence], Sequence: sequence})
	}
	return append(boots, d.identity.Boots...)
}
