package blackbox

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// newValidHistory returns a sequential history of all models. Operation i spans the seconds 10i to 10i+1.
func newValidHistory() (*history, map[string]*operation) {
	h, byName := &history{}, map[string]*operation{}
	add := func(name string, m model, k kind, token, values string) *operation {
		call := time.Duration(len(h.Operations)) * 10 * time.Second
		o := newOperation(m, string(m), k, token, "COMMAND", "key")
		o.Node, o.Call, o.Return, o.Outcome, o.Values = "tokyo-1", call, call+time.Second, succeeded, strings.Split(values, " ")
		h.addOperations(o)
		byName[name] = o
		return o
	}
	add("set a", registerModel, kindWrite, "a", "OK")
	add("set b", registerModel, kindWrite, "b", "OK")
	add("get b", registerModel, kindRead, "", "b b")
	add("compare c", registerModel, kindCompare, "c", "OK").Expected = "b"
	add("swap d", registerModel, kindSwap, "d", "c")
	add("increment 1", counterModel, kindWrite, "1", "1")
	add("increment 2", counterModel, kindWrite, "2", "2")
	add("get count", counterModel, kindRead, "", "2")
	add("transfer 1", streamModel, kindTransfer, "1:0:1:5", "7-0 1 -5 5 0 0")
	add("transfer 2", streamModel, kindTransfer, "2:1:2:3", "7-1 2 -5 2 3 0").Pipeline = 1
	add("length", streamModel, kindRead, "", "2").Pipeline = 1
	add("retry", streamModel, kindTransfer, "1:0:1:5", "7-0 1 -5 5 0 0")
	add("snapshot", streamModel, kindSnapshot, "", "2 -5 2 3 0")
	add("tail", streamModel, kindTail, "", "key 7-1 token 2:1:2:3").Expected = "7-0"
	add("backup", streamModel, kindRange, "", "7-0 token 1:0:1:5 7-1 token 2:1:2:3")
	add("range", streamModel, kindRange, "", "7-0 token 1:0:1:5 7-1 token 2:1:2:3")
	add("set with TTL", expiryModel, kindWrite, "key", "OK").TTL = 20 * time.Second
	add("before expiry", expiryModel, kindRead, "", "key")
	add("at expiry", expiryModel, kindRead, "", "")
	add("after expiry", expiryModel, kindRead, "", "")
	add("append old", dropModel, kindWrite, "old", "1-0")
	add("drop", dropModel, kindDelete, "", "")
	add("append new", dropModel, kindWrite, "new", "2-0")
	add("after drop", dropModel, kindRange, "", "2-0 token new")
	return h, byName
}

type corruption func(byName map[string]*operation)

func replaceValues(name, values string) corruption {
	return func(byName map[string]*operation) { byName[name].Values = strings.Split(values, " ") }
}

func replaceOutcome(name string, result outcome) corruption {
	return func(byName map[string]*operation) { byName[name].Outcome = result }
}

var corruptions = []struct {
	name, expectedRule string
	corrupt            corruption
}{
	{"stale register", "stale read", replaceValues("get b", "a a")},
	{"future register", "real-time order", replaceValues("get b", "d d")},
	{"partial MSET", "partial multi-key write", replaceValues("get b", "b a")},
	{"refused SET applied", "read of a value whose write was refused", replaceOutcome("set b", refused)},
	{"failed compare applied", "read of a value whose write was refused", replaceOutcome("compare c", conflicted)},
	{"two winners of a compare", "lost update", replaceValues("swap d", "b")},
	{"stale counter", "real-time order", replaceValues("get count", "1")},
	{"lost increment", "lost update", replaceValues("increment 2", "1")},
	{"repeated increment", "counter exceeds", replaceValues("get count", "3")},
	{"refused increment applied", "counter exceeds", replaceOutcome("increment 1", refused)},
	{"partial transfer", "balances differ", replaceValues("snapshot", "2 -5 2 0 0")},
	{"stale snapshot", "real-time order", replaceValues("snapshot", "1 -5 5 0 0")},
	{"ONCE applied twice", "write applied twice", replaceValues("range", "7-0 token 1:0:1:5 7-1 token 2:1:2:3 8-0 token 1:0:1:5")},
	{"ONCE reply differs", "reply differs", replaceValues("retry", "7-0 2 -5 2 3 0")},
	{"refused append applied", "refused write was applied", replaceOutcome("transfer 2", refused)},
	{"lost append", "acknowledged write is lost", func(o map[string]*operation) { o["transfer 2"].Token = "3:1:2:3" }},
	{"decreasing id", "stream id does not increase", replaceValues("backup", "7-0 token 1:0:1:5 6-9 token 2:1:2:3")},
	{"excess length", "length exceeds", replaceValues("length", "3")},
	{"tail repeats", "read skips, repeats", replaceValues("tail", "key 7-0 token 1:0:1:5")},
	{"tail skips", "read skips, repeats", func(o map[string]*operation) { o["tail"].Expected = "0-0" }},
	{"tail misses an entry", "real-time order", replaceValues("tail", "")},
	{"backup lacks a write", "real-time order", replaceValues("backup", "7-0 token 1:0:1:5")},
	{"pipeline reordered", "pipeline order", func(o map[string]*operation) {
		o["length"].Call, o["length"].Values = o["transfer 2"].Call, []string{"1"}
	}},
	{"early expiry", "key is absent before", replaceValues("before expiry", "")},
	{"late expiry", "key is present after", replaceValues("after expiry", "key")},
	{"expired key returns", "expired key came back", replaceValues("after expiry", "key")},
	{"old data after a drop", "data survived a drop", replaceValues("after drop", "1-0 token old 2-0 token new")},
	{"write lost after a drop", "write is lost without a drop", replaceValues("after drop", "")},
	{"undocumented error", "undocumented error", replaceOutcome("set a", undocumented)},
	{"TRYAGAIN in a block", "TRYAGAIN for EXEC", func(o map[string]*operation) {
		o["retry"].Commands, o["retry"].Error = wrapInBlock(), "TRYAGAIN"
	}},
	{"late reply", "reply after the deadline", func(o map[string]*operation) { o["set a"].Return += 2 * time.Second }},
	{"error without a fault", "error without a fault", replaceOutcome("get b", refused)},
}

func TestTimingCheckerRejectsSlowFailover(t *testing.T) {
	for target, expectedCount := range map[string]int{"oregon": 1, "tokyo": 0} {
		h, byName := newValidHistory()
		h.addFault(faultInterval{Action: "partition", Target: target, End: time.Minute})
		byName["set a"].Outcome, byName["set b"].Outcome = refused, refused
		if violations := checkTiming(h); len(violations) != expectedCount {
			t.Errorf("partition of %s: violations = %v, expected %d", target, violations, expectedCount)
		}
	}
}

func TestCheckersAcceptValidHistory(t *testing.T) {
	h, _ := newValidHistory()
	if violations := append(checkHistory(h), checkTiming(h)...); len(violations) > 0 {
		t.Fatal(describeViolations(violations))
	}
}

func TestCheckersRejectCorruptedHistory(t *testing.T) {
	for _, test := range corruptions {
		t.Run(test.name, func(t *testing.T) {
			h, byName := newValidHistory()
			test.corrupt(byName)
			violations := append(checkHistory(h), checkTiming(h)...)
			if !slices.ContainsFunc(violations, func(v violation) bool { return strings.HasPrefix(v.rule, test.expectedRule) }) {
				t.Fatalf("violations = %v, expected the rule %q", violations, test.expectedRule)
			}
		})
	}
}

// registerReference is the sequential specification of a register. The input is the operation, with its reply.
var registerReference = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		o := input.(*operation)
		isConditional := o.Kind == kindCompare || o.Kind == kindSwapIf
		next := any(o.Token)
		if o.Kind == kindRead || isConditional && state != o.Expected {
			next = state
		}
		switch {
		case o.Outcome != succeeded || o.Kind == kindWrite:
			return true, next
		case o.Kind == kindCompare:
			return state == o.Expected, next
		default:
			return state == o.Values[0], next
		}
	},
}

func generateRegisterHistory(random *rand.Rand) (operations []*operation) {
	values := []string{""}
	for index := range 2 + random.IntN(6) {
		o := &operation{Kind: choose(random, []kind{kindRead, kindRead, kindWrite, kindSwap, kindSwapIf, kindCompare}), Outcome: succeeded}
		recent := values[max(0, len(values)-2):]
		o.Expected, o.Values = choose(random, recent), []string{choose(random, recent)}
		// Calls are even and returns are odd, because the two checkers break ties differently.
		o.Call = time.Duration(2 * (2*index + random.IntN(6)))
		o.Return = o.Call + time.Duration(1+2*random.IntN(6))
		if o.Kind != kindRead {
			o.Token = strconv.Itoa(index)
			values = append(values, o.Token)
			o.Outcome = choose(random, []outcome{succeeded, succeeded, unknown})
		}
		operations = append(operations, o)
	}
	return operations
}

func TestRegisterCheckerAgreesWithPorcupine(t *testing.T) {
	random, countByResult := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 20000 {
		operations := generateRegisterHistory(random)
		var reference []porcupine.Operation
		for _, o := range operations {
			reference = append(reference, porcupine.Operation{Input: o, Call: int64(o.Call), Return: int64(o.acknowledgedAt())})
		}
		var v verdict
		v.checkRegister(operations)
		isLinearizable := porcupine.CheckOperations(registerReference, reference)
		if isLinearizable != (len(v.violations) == 0) {
			for _, o := range operations {
				t.Logf("%+v", *o)
			}
			t.Fatalf("Porcupine returned %v, but violations = %v", isLinearizable, v.violations)
		}
		countByResult[isLinearizable]++
	}
	if countByResult[true] < 1000 || countByResult[false] < 1000 {
		t.Fatalf("histories by result = %v, expected at least 1000 of each", countByResult)
	}
}
