package command

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
)

// scoreIndex adds lookups by name to a rankTree. Changes stay in memory until flush, so a command can fail before that.
type scoreIndex struct {
	rankTree
	// changedScores holds the member records to write, and nil for those to delete. It is nil for a tree that has
	// always been one leaf without a long member, which has no member records.
	changedScores map[string][]byte
}

func (e *execution) decodeScoreIndex(body []byte) scoreIndex {
	input := decoder{data: body}
	decoded := scoreIndex{rankTree: rankTree{e: e, id: input.readUvarint(), lastNodeID: input.readUvarint()}}
	if decoded.root = e.decodeRankNode(input.data); decoded.id != 0 {
		decoded.changedScores = make(map[string][]byte)
	}
	return decoded
}

func (t *rankTree) appendMemberPrefix(buffer []byte) []byte {
	return append(appendCollectionPrefix(buffer, t.id), infixMember)
}

func (t *rankTree) encodeMemberKey(storedName []byte) []byte {
	t.e.keyScratch = appendPositionedName(t.appendMemberPrefix(t.e.keyScratch[:0]), storedName)
	return t.e.keyScratch
}

func (s *scoreIndex) findScore(name []byte) (score uint64, found bool) {
	name = s.encodeName(name)
	if s.root.isLeaf() {
		for _, member := range s.root {
			if bytes.Equal(member.name, name) {
				return member.score, true
			}
		}
		return 0, false
	}
	record, isChanged := s.changedScores[string(name)]
	if !isChanged && s.id != 0 {
		record, _ = s.e.getRecord(s.encodeMemberKey(name))
	}
	if len(record) < scoreBytes {
		return 0, false
	}
	return binary.BigEndian.Uint64(record), true
}

// insertMember adds a member that is absent.
func (s *scoreIndex) insertMember(score uint64, name []byte) {
	s.e.charge(memberChargeBytes + len(name))
	storedName := s.encodeName(name)
	s.insertItem(score, storedName)
	if s.changedScores == nil && (!s.root.isLeaf() || isReference(storedName)) {
		s.changedScores = make(map[string][]byte)
		s.addMemberRecords(s.root)
	}
	if s.changedScores != nil {
		record := binary.BigEndian.AppendUint64(nil, score)
		if isReference(storedName) {
			record = append(record, name...)
		}
		s.changedScores[string(storedName)] = record
	}
}

// addMemberRecords takes a node whose children are loaded.
func (s *scoreIndex) addMemberRecords(node rankNode) {
	for _, item := range node {
		if item.childID != 0 {
			s.addMemberRecords(s.loadNode(item.childID))
		} else {
			s.changedScores[string(item.name)] = binary.BigEndian.AppendUint64(nil, item.score)
		}
	}
}

// deleteMember deletes a member that has the given score.
func (s *scoreIndex) deleteMember(score uint64, name []byte) {
	s.e.charge(memberChargeBytes + len(name))
	storedName := s.encodeName(name)
	s.deleteItem(score, storedName)
	if s.changedScores != nil {
		s.changedScores[string(storedName)] = nil
	}
}

// deleteName reports whether the member existed.
func (s *scoreIndex) deleteName(name []byte) bool {
	score, found := s.findScore(name)
	if found {
		s.deleteMember(score, name)
	}
	return found
}

// flush writes the changed records, and appends the input of decodeScoreIndex to body.
func (s *scoreIndex) flush(body []byte) []byte {
	writeRecord := (*execution).putRecord
	if s.id == 0 && s.changedScores != nil {
		s.id, writeRecord = s.e.allocateCollectionID(), (*execution).insertRecord
	}
	s.flushNodes()
	for _, name := range slices.Sorted(maps.Keys(s.changedScores)) {
		if key, record := s.encodeMemberKey([]byte(name)), s.changedScores[name]; record == nil {
			s.e.deleteRecord(key)
		} else {
			writeRecord(s.e, key, record)
		}
	}
	clear(s.changedScores)
	return appendRankNode(binary.AppendUvarint(binary.AppendUvarint(body, s.id), s.lastNodeID), s.root)
}

// sortedSet is a loaded sorted set. Modifications take effect with save.
type sortedSet struct {
	scoreIndex
	object object
}

// loadSortedSet returns an empty set for a missing key.
func (e *execution) loadSortedSet(key []byte) (*sortedSet, error) {
	current, err := e.loadTyped(key, typeSortedSet)
	if err != nil {
		return nil, err
	}
	return &sortedSet{scoreIndex: e.decodeScoreIndex(current.body), object: current}, nil
}

func (z *sortedSet) hasMember(name []byte) bool {
	_, found := z.findScore(name)
	z.e.observeMembership(z.object.key, name, found)
	return found
}

// deleteRange deletes and saves the members whose ranks are in [start, end).
func (z *sortedSet) deleteRange(start, end int) error {
	if start >= end {
		return nil
	}
	if end-start == z.countMembers() {
		z.e.deleteObject(&z.object)
		return nil
	}
	if z.e.workBytes()+(end-start)*memberChargeBytes > maxWorkBytes {
		return errTooMuchWork
	}
	members, err := z.listRange(start, end)
	for index := 0; index < len(members) && err == nil; index++ {
		z.deleteMember(members[index].score, members[index].name)
		err = z.e.checkWork()
	}
	if err == nil {
		z.save()
	}
	return err
}

func (z *sortedSet) save() {
	if z.countMembers() == 0 {
		z.e.deleteObject(&z.object)
		return
	}
	z.e.storeObject(&z.object, typeSortedSet, z.flush(nil), z.object.liveExpiry())
}
