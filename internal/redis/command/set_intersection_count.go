package command

import (
	"bytes"
	"cmp"
	"math"

	"sunkv/internal/redis/spec"
)

// intersectionPageCount is the number of members that SINTERCARD examines between two checks of its LIMIT.
const intersectionPageCount = 64

func runSInterCard(e *execution, arguments [][]byte) error {
	keys, options, err := e.spec.CutCountedKeys(arguments)
	if err != nil {
		return err
	}
	var limit int64
	for ; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !spec.IsKeyword(options[0], "limit") {
			return spec.ErrSyntax
		}
		if limit, err = spec.ParseInteger(options[1]); err != nil || limit < 0 {
			return spec.Error("ERR LIMIT can't be negative")
		}
	}
	operands, err := e.loadOperands(keys, false)
	if err != nil {
		return err
	}
	limit = cmp.Or(limit, math.MaxInt64)
	count, err := e.countIntersection(operands, limit)
	if err != nil {
		return err
	}
	return e.replyInteger(min(count, limit))
}

// countIntersection counts the common members of sets. It can stop at any count of at least limit.
func (e *execution) countIntersection(operands []operand, limit int64) (count int64, err error) {
	sortOperandsBySize(operands)
	// Log entries before version 5 paid for the whole intersection, which affects the later commands of their block.
	if smallest := operands[0]; smallest.set.id == 0 || int64(smallest.memberCount) <= limit || e.txn != nil && e.version < 5 {
		members, err := e.combineOperands(operationIntersection, operands, sumScores)
		return int64(len(members)), err
	}
	prefix := appendCollectionPrefix(nil, operands[0].set.id)
	for lower := prefix; lower != nil && count < limit && err == nil; {
		var page []rankedItem
		page, lower = e.listMemberPage(prefix, lower)
		page, err = e.filterMembers(operationIntersection, page, operands[1:], sumScores)
		count, err = count+int64(len(page)), cmp.Or(err, e.checkWork())
	}
	return count, err
}

// listMemberPage lists the members of the set with prefix from the record key lower. nextLower is nil after the last page.
func (e *execution) listMemberPage(prefix, lower []byte) (page []rankedItem, nextLower []byte) {
	e.scanRecords(lower, computePrefixEnd(prefix), false, func(key, _ []byte) bool {
		if len(page) == intersectionPageCount {
			nextLower = bytes.Clone(key)
			return false
		}
		page = append(page, rankedItem{name: bytes.Clone(key[len(prefix)+positionBytes:])})
		return true
	})
	return page, nextLower
}
