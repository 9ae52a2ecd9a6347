package command

import (
	"bytes"
	"cmp"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// Parsing a timeout with an exponent, or of over maxFastTimeoutBytes, can need long arithmetic, and costs slowTimeoutChargeBytes.
const maxFastTimeoutBytes, slowTimeoutChargeBytes = 19, 8 << 10

// multiKeyPop is a pop from the first of keys that exists.
type multiKeyPop struct {
	kind objectType
	keys [][]byte
	// isReverse selects the tail of a list, or the highest scores.
	isReverse bool
	// count is 0 for a command that replies with one element instead of an array.
	count int
}

// parseMultiKeyPop parses numkeys key... LEFT|RIGHT|MIN|MAX [COUNT count].
func (s *Spec) parseMultiKeyPop(arguments [][]byte) (pop multiKeyPop, err error) {
	keys, options, err := s.CutCountedKeys(arguments)
	if err != nil {
		return pop, err
	}
	forward, reverse := "left", "right"
	if s.elementKind == typeSortedSet {
		forward, reverse = "min", "max"
	}
	if len(options) == 0 || !spec.IsKeyword(options[0], forward) && !spec.IsKeyword(options[0], reverse) {
		return pop, spec.ErrSyntax
	}
	pop = multiKeyPop{kind: s.elementKind, keys: keys, isReverse: spec.IsKeyword(options[0], reverse), count: 1}
	if len(options) == 1 {
		return pop, nil
	} else if len(options) < 3 || !spec.IsKeyword(options[1], "count") {
		return pop, spec.ErrSyntax
	}
	count, _ := spec.ParseInteger(options[2])
	if pop.count = int(count); count < 1 {
		err = spec.Error("ERR count should be greater than 0")
	} else if len(options) > 3 {
		err = spec.ErrSyntax
	}
	return pop, err
}

// runMultiKeyPop runs LMPOP and ZMPOP.
func runMultiKeyPop(e *execution, arguments [][]byte) error {
	pop, err := e.spec.parseMultiKeyPop(arguments)
	if err != nil {
		return err
	}
	return e.popFirstKey(pop)
}

// newSinglePopHandler returns that of BLPOP, BRPOP, BZPOPMIN or BZPOPMAX.
func newSinglePopHandler(isReverse bool) handler {
	return newBlockingHandler(func(e *execution, keys [][]byte) error {
		return e.popFirstKey(multiKeyPop{kind: e.spec.elementKind, keys: keys, isReverse: isReverse})
	})
}

// newBlockingHandler returns a handler that calls run without the timeout. Only the client's node waits: see PlanWait.
func newBlockingHandler(run handler) handler {
	return func(e *execution, arguments [][]byte) error {
		others, timeout := e.spec.CutPopTimeout(arguments)
		if e.version >= 6 && (len(timeout) > maxFastTimeoutBytes || bytes.ContainsAny(timeout, "eE")) {
			e.charge(slowTimeoutChargeBytes)
		}
		if _, _, err := e.spec.parseBlockingPop(arguments); err != nil {
			return err
		}
		return run(e, others)
	}
}

// parseBlockingPop validates all arguments, and returns the keys from which the command takes up to maxCount elements.
func (s *Spec) parseBlockingPop(arguments [][]byte) (sourceKeys [][]byte, maxCount int, err error) {
	others, timeout := s.CutPopTimeout(arguments)
	_, timeoutErr := spec.ParsePopTimeout(timeout)
	switch isMove := s.LastKey > 0; {
	case s.HasKeyCount():
		pop, err := s.parseMultiKeyPop(others)
		return pop.keys, pop.count, cmp.Or(err, timeoutErr)
	case isMove:
		for _, end := range others[2:] {
			if _, err := parseListEnd(end); err != nil {
				return nil, 0, err
			}
		}
		return others[:1], 1, timeoutErr
	}
	return others, 1, timeoutErr
}

func (e *execution) popFirstKey(pop multiKeyPop) error {
	popKey := e.popList
	if pop.kind == typeSortedSet {
		popKey = e.popSortedSet
	}
	for _, key := range pop.keys {
		if found, err := popKey(key, pop); found || err != nil {
			return err
		}
	}
	e.reply = e.protocol.AppendNullArray(e.reply)
	return nil
}

func (e *execution) popList(key []byte, pop multiKeyPop) (found bool, err error) {
	l, err := e.loadList(key)
	if err = cmp.Or(err, e.checkWork()); err != nil || !l.object.exists() {
		return false, err
	}
	if e.reply = resp.AppendBulk(resp.AppendArray(e.reply, 2), key); pop.count == 0 {
		return true, l.popValues(listEnd(pop.isReverse), 1)
	}
	return true, l.popArray(listEnd(pop.isReverse), pop.count)
}

func (e *execution) popSortedSet(key []byte, pop multiKeyPop) (found bool, err error) {
	z, err := e.loadSortedSet(key)
	if err = cmp.Or(err, e.checkWork()); err != nil || !z.object.exists() {
		return false, err
	}
	return true, z.popMembers(max(pop.count, 1), pop.isReverse, func(members []rankedItem) error {
		if pop.count == 0 {
			e.reply = resp.AppendBulk(resp.AppendArray(e.reply, 3), key)
		} else {
			e.reply = resp.AppendArray(resp.AppendBulk(resp.AppendArray(e.reply, 2), key), len(members))
		}
		for _, member := range members {
			if pop.count > 0 {
				e.reply = resp.AppendArray(e.reply, 2)
			}
			if err := cmp.Or(e.replyBulk(member.name), e.replyScore(decodeScore(member.score))); err != nil {
				return err
			}
		}
		return nil
	})
}
