package command

import (
	"cmp"
	"math"
	"slices"

	"sunkv/internal/redis/spec"
)

// setOperation combines sets and sorted sets. The members of a set have the score 1.
type setOperation uint8

const (
	operationUnion setOperation = iota
	operationIntersection
	operationDifference
)

// operand has either set or sorted.
type operand struct {
	set         *hash
	sorted      *sortedSet
	memberCount int
	weight      float64
}

func (e *execution) loadOperands(keys [][]byte, acceptsSorted bool) ([]operand, error) {
	operands := make([]operand, len(keys))
	for index, key := range keys {
		set, err := e.loadTable(key, typeSet)
		if err == nil {
			operands[index] = operand{set: set, memberCount: set.fieldCount, weight: 1}
			e.charge(len(set.pairs) * stepChargeBytes)
		} else if acceptsSorted {
			var sorted *sortedSet
			if sorted, err = e.loadSortedSet(key); err == nil {
				operands[index] = operand{sorted: sorted, memberCount: sorted.countMembers(), weight: 1}
			}
		}
		if err := cmp.Or(err, e.checkWork()); err != nil {
			return nil, err
		}
	}
	return operands, nil
}

// encodeResult is encodeScore, except that NaN counts as 0.
func encodeResult(value float64) uint64 {
	if math.IsNaN(value) {
		value = 0
	}
	return encodeScore(value)
}

func (o *operand) applyWeight(score uint64) float64 {
	// The conversion prevents a fused multiply-add, whose result would depend on the processor.
	return float64(decodeScore(score) * o.weight)
}

// listMembers and findScore return weighted scores.
func (o *operand) listMembers() ([]rankedItem, error) {
	if o.sorted != nil {
		members, err := o.sorted.listRange(0, o.memberCount)
		for index := range members {
			members[index].score = encodeResult(o.applyWeight(members[index].score))
		}
		return members, err
	}
	names, err := o.set.listFields()
	members := make([]rankedItem, len(names))
	for index, name := range names {
		members[index] = rankedItem{score: encodeScore(o.weight), name: name}
	}
	return members, err
}

func (o *operand) findScore(name []byte) (value float64, found bool) {
	if o.sorted == nil {
		return o.weight, o.set.hasField(name)
	}
	score, found := o.sorted.findScore(name)
	return o.applyWeight(score), found
}

// aggregator combines two scores of a member. value is NaN for an infinite score with the weight 0.
type aggregator func(score uint64, value float64) uint64

func sumScores(score uint64, value float64) uint64 { return encodeResult(decodeScore(score) + value) }

// newExtremeAggregator returns the maximum for the direction 1, and the minimum for -1.
func newExtremeAggregator(direction float64) aggregator {
	return func(score uint64, value float64) uint64 {
		if direction*value > direction*decodeScore(score) {
			return encodeScore(value)
		}
		return score
	}
}

var aggregators = map[string]*aggregator{
	"sum": new(aggregator(sumScores)),
	"min": new(newExtremeAggregator(-1)),
	"max": new(newExtremeAggregator(1)),
}

func sortOperandsBySize(operands []operand) {
	slices.SortStableFunc(operands, func(a, b operand) int { return a.memberCount - b.memberCount })
}

// combineOperands lists only the smallest operand of an intersection, and the first of a difference.
func (e *execution) combineOperands(operation setOperation, operands []operand, aggregate aggregator) ([]rankedItem, error) {
	if operation != operationDifference {
		sortOperandsBySize(operands)
	}
	if operation == operationUnion {
		return uniteOperands(operands, aggregate)
	}
	members, err := operands[0].listMembers()
	if err != nil {
		return nil, err
	}
	return e.filterMembers(operation, members, operands[1:], aggregate)
}

// filterMembers keeps the members that are in all others for an intersection, and in none for a difference.
func (e *execution) filterMembers(operation setOperation, members []rankedItem, others []operand, aggregate aggregator) (_ []rankedItem, err error) {
	for _, other := range others {
		kept := members[:0]
		for index := 0; index < len(members) && err == nil; index++ {
			member := members[index]
			score, found := other.findScore(member.name)
			if found {
				member.score = aggregate(member.score, score)
			}
			if found == (operation == operationIntersection) {
				kept = append(kept, member)
			}
			e.charge(stepChargeBytes + len(member.name))
			err = e.checkWork()
		}
		members = kept
	}
	return members, err
}

func uniteOperands(operands []operand, aggregate aggregator) (union []rankedItem, err error) {
	indexByName := make(map[string]int)
	for _, next := range operands {
		members, err := next.listMembers()
		if err != nil {
			return nil, err
		}
		for _, member := range members {
			if index, found := indexByName[string(member.name)]; found {
				union[index].score = aggregate(union[index].score, decodeScore(member.score))
			} else {
				indexByName[string(member.name)], union = len(union), append(union, member)
			}
		}
	}
	return union, nil
}

func (e *execution) combineSets(operation setOperation, keys [][]byte) ([][]byte, error) {
	operands, err := e.loadOperands(keys, false)
	if err != nil {
		return nil, err
	}
	members, err := e.combineOperands(operation, operands, sumScores)
	names := make([][]byte, len(members))
	for index, member := range members {
		names[index] = member.name
	}
	return names, err
}

// clearTarget deletes the key into which a result is stored, and returns its new object.
func (e *execution) clearTarget(key []byte) object {
	current := e.loadObject(key)
	if !current.exists() {
		return current
	}
	e.deleteObject(&current)
	return object{key: key, version: current.version}
}

func newSetAlgebraHandler(operation setOperation) handler {
	return func(e *execution, keys [][]byte) error {
		members, err := e.combineSets(operation, keys)
		if err != nil {
			return err
		}
		e.reply = e.protocol.AppendSet(e.reply, len(members))
		return e.replyBulks(members)
	}
}

func newSetStoreHandler(operation setOperation) handler {
	return func(e *execution, keys [][]byte) error {
		members, err := e.combineSets(operation, keys[1:])
		if err != nil {
			return err
		}
		if e.workBytes()+countChunkBytes(members)+memberChargeBytes*len(members) > maxWorkBytes {
			return errTooMuchWork
		}
		target := hash{e: e, kind: typeSet, object: e.clearTarget(keys[0])}
		target.fillEmptySet(members)
		return e.replyInteger(int64(len(members)))
	}
}

func (e *execution) parseAlgebraOptions(options [][]byte, operands []operand, operation setOperation) (aggregate aggregator, hasScores bool, err error) {
	for aggregate = sumScores; len(options) > 0; options = options[1:] {
		switch name := options[0]; {
		case spec.IsKeyword(name, "withscores"):
			hasScores = true
		case operation != operationDifference && spec.IsKeyword(name, "weights") && len(options) > len(operands):
			for index := range operands {
				weight, ok := e.parseChargedScore(options[1])
				if !ok {
					return nil, false, spec.Error("ERR weight value is not a float")
				} else if err := e.checkWork(); err != nil {
					return nil, false, err
				}
				operands[index].weight, options = weight, options[1:]
			}
		case operation != operationDifference && spec.IsKeyword(name, "aggregate") && len(options) > 1 && spec.FindByName(aggregators, options[1]) != nil:
			aggregate, options = *spec.FindByName(aggregators, options[1]), options[1:]
		default:
			return nil, false, spec.ErrSyntax
		}
	}
	return aggregate, hasScores, nil
}

// combineSortedSets executes arguments from the number of keys on, and returns the members in order.
func (e *execution) combineSortedSets(operation setOperation, arguments [][]byte) (members []rankedItem, hasScores bool, err error) {
	keys, options, err := e.spec.CutCountedKeys(arguments)
	if err != nil {
		return nil, false, err
	}
	operands, err := e.loadOperands(keys, true)
	if err != nil {
		return nil, false, err
	}
	aggregate, hasScores, err := e.parseAlgebraOptions(options, operands, operation)
	if err != nil {
		return nil, false, err
	} else if hasScores && e.spec.Write {
		return nil, false, spec.ErrSyntax
	}
	if members, err = e.combineOperands(operation, operands, aggregate); err != nil {
		return nil, false, err
	}
	e.charge(len(members) * pointChargeBytes)
	if e.exceedsWorkLimit() {
		return nil, false, errTooMuchWork
	}
	slices.SortFunc(members, func(a, b rankedItem) int { return a.compare(b.score, b.name) })
	return members, hasScores, nil
}

func newSortedAlgebraHandler(operation setOperation) handler {
	return func(e *execution, arguments [][]byte) error {
		members, hasScores, err := e.combineSortedSets(operation, arguments)
		if err != nil {
			return err
		}
		return e.replyMembers(members, hasScores, true)
	}
}

func newSortedStoreHandler(operation setOperation) handler {
	return func(e *execution, arguments [][]byte) error {
		members, _, err := e.combineSortedSets(operation, arguments[1:])
		target := sortedSet{scoreIndex: e.decodeScoreIndex(nil)}
		for index := 0; index < len(members) && err == nil; index++ {
			target.insertMember(members[index].score, members[index].name)
			err = e.checkWork()
		}
		if err != nil {
			return err
		}
		if target.object = e.clearTarget(arguments[0]); len(members) > 0 {
			target.save()
		}
		return e.replyInteger(int64(len(members)))
	}
}
