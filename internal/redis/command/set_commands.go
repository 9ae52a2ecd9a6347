package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// minSampleCount is the least number of adjacent members from which random ones are drawn, if the set has that many.
const minSampleCount = maxInlineHashFields

// newSetHandler is newHashHandler for a set.
func newSetHandler(run func(e *execution, set *hash, arguments [][]byte) error) handler {
	return newTableHandler(typeSet, run)
}

func runSAdd(e *execution, set *hash, members [][]byte) error {
	if err := checkNames("member", members, 1); err != nil {
		return err
	}
	if err := set.checkFieldLookups(members, 1); err != nil {
		return err
	}
	return e.replyInteger(set.addMembers(members))
}

// addMembers adds members to a set and saves it.
func (h *hash) addMembers(members [][]byte) (addedCount int64) {
	for _, member := range members {
		if !h.hasField(member) {
			h.writeField(member, nil, false)
			addedCount++
		}
	}
	if addedCount > 0 {
		h.save()
	}
	return addedCount
}

// fillEmptySet is addMembers for distinct members and a set that does not exist. It skips their lookups, but still charges them,
// because a log entry must reach the limit of work alike in all versions.
func (h *hash) fillEmptySet(members [][]byte) {
	for _, member := range members {
		if h.id == 0 {
			h.writeField(member, nil, false)
			continue
		}
		h.e.countAccess(0, pointChargeBytes)
		h.e.insertRecord(h.encodeFieldKey(member), nil)
		h.fieldCount++
	}
	if len(members) > 0 {
		h.save()
	}
}

func runSMIsMember(e *execution, set *hash, members [][]byte) error {
	return e.replyForEach(members, func(member []byte) error { return e.replyBoolean(set.hasField(member)) })
}

func runSMembers(e *execution, set *hash, _ [][]byte) error {
	e.observeNames(set.object.key, set.hasField)
	e.reply = e.protocol.AppendSet(e.reply, set.fieldCount)
	return set.visitFields(e.replyField)
}

func runSMove(e *execution, arguments [][]byte) error {
	source, err := e.loadTable(arguments[0], typeSet)
	if err != nil {
		return err
	}
	if !source.object.exists() {
		return e.replyInteger(0)
	}
	target, err := e.loadTable(arguments[1], typeSet)
	if err != nil {
		return err
	}
	isMember := source.hasField(arguments[2])
	if isMember && !bytes.Equal(arguments[0], arguments[1]) {
		source.deleteField(arguments[2])
		source.save()
		target.addMembers(arguments[2:])
	}
	return e.replyBoolean(isMember)
}

// newRandom returns a generator that, in a log entry, is the same on every replica.
func (e *execution) newRandom(set *hash) *rand.PCG {
	seed := set.object.version
	if e.txn == nil {
		seed = rand.Uint64()
	} else if e.version >= 4 {
		seed = e.txn.Index()
	}
	commandNumber := len(e.reply) // This is the same for all commands of a script.
	if e.generatorCount++; e.version >= 6 {
		commandNumber = e.generatorCount
	}
	return rand.NewPCG(e.qualifyVersion(seed), uint64(e.now)<<20+uint64(commandNumber))
}

// sampleMembers returns up to count distinct members in random order. A large set yields those after a random position.
func (e *execution) sampleMembers(set *hash, count int, random *rand.PCG) (members [][]byte, err error) {
	sampleCount := min(max(count, minSampleCount), set.fieldCount)
	if sampleCount == set.fieldCount {
		members, err = set.listFields()
	} else {
		prefix := appendCollectionPrefix(nil, set.id)
		start := binary.BigEndian.AppendUint32(bytes.Clone(prefix), uint32(random.Uint64()))
		collect := func(key, _ []byte) bool {
			members, err = append(members, bytes.Clone(key[len(prefix)+positionBytes:])), e.checkWork()
			return err == nil && len(members) < sampleCount
		}
		e.scanRecords(start, computePrefixEnd(prefix), false, collect)
		if err == nil && len(members) < sampleCount {
			e.scanRecords(prefix, start, false, collect)
		}
	}
	// Replicas must agree whatever their Go version, so this uses only the generator's specified output.
	for index := range members {
		other := random.Uint64() % uint64(index+1)
		members[index], members[other] = members[other], members[index]
	}
	return members[:min(count, len(members))], err
}

// replySample replies with the elements of an aggregate, or with one member or null if the command has no count.
func (e *execution) replySample(members [][]byte, hasCount bool) error {
	if !hasCount && len(members) == 0 {
		return e.replyNull()
	}
	return e.replyBulks(members)
}

func runSPop(e *execution, arguments [][]byte) error {
	count, err := parsePopCount(arguments[1:])
	if err != nil {
		return err
	}
	set, err := e.loadTable(arguments[0], typeSet)
	if err != nil {
		return err
	}
	members, err := e.sampleMembers(set, count, e.newRandom(set))
	if err != nil {
		return err
	}
	if err := set.checkFieldLookups(members, 1); err != nil {
		return err
	}
	if len(arguments) > 1 {
		e.reply = e.protocol.AppendSet(e.reply, len(members))
	}
	if err := e.replySample(members, len(arguments) > 1); err != nil {
		return err
	}
	set.deleteFields(members, 1)
	return nil
}

func runSRandMember(e *execution, arguments [][]byte) (err error) {
	count, hasCount := int64(1), len(arguments) > 1
	if len(arguments) > 2 {
		return spec.ErrSyntax
	} else if hasCount {
		if count, err = spec.ParseInteger(arguments[1]); err != nil {
			return err
		} else if count == math.MinInt64 {
			return errNotNegatable
		}
	}
	set, err := e.loadTable(arguments[0], typeSet)
	if err != nil {
		return err
	}
	random := e.newRandom(set)
	members, err := e.sampleMembers(set, int(max(count, -count)), random)
	if err != nil {
		return err
	}
	if count < 0 && len(members) > 0 {
		for e.reply = resp.AppendArray(e.reply, int(-count)); count < 0 && err == nil; count++ {
			e.charge(stepChargeBytes)
			if e.exceedsWorkLimit() {
				return errTooMuchWork
			}
			err = e.replyBulk(members[random.Uint64()%uint64(len(members))])
		}
		return err
	}
	if hasCount {
		e.reply = resp.AppendArray(e.reply, len(members))
	}
	return e.replySample(members, hasCount)
}
