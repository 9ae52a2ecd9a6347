package blackbox

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// never is the return time of a write that was not acknowledged, and can take effect at any later time.
const never = time.Duration(math.MaxInt64)

type outcome string

const (
	succeeded    outcome = "succeeded"
	refused      outcome = "refused"      // TRYAGAIN or UNAVAILABLE
	unsent       outcome = "unsent"       // The dial failed.
	conflicted   outcome = "conflicted"   // A REQUIRE or a WATCH failed.
	unknown      outcome = "unknown"      // UNKNOWN, or a failed CLI command
	disconnected outcome = "disconnected" // A timeout or a closed connection
	abandoned    outcome = "abandoned"    // The client closed the connection on purpose.
	undocumented outcome = "undocumented" // Any other error
)

// model selects the checker of an object.
type model string

const (
	registerModel   model = "register"
	counterModel    model = "counter"
	streamModel     model = "stream"
	expiryModel     model = "expiry"
	dropModel       model = "drop"
	collectionModel model = "collection"
)

type kind string

const (
	kindRead     kind = "read"     // Values is the value; XLEN for a stream.
	kindWrite    kind = "write"    // Writes Token. For an expiry, TTL is 0 if the key does not expire.
	kindSwap     kind = "swap"     // SET GET. Values is the old value.
	kindSwapIf   kind = "swap-if"  // SET IFEQ Expected GET. Values is the old value.
	kindCompare  kind = "compare"  // A block that succeeds only if the value is Expected.
	kindTransfer kind = "transfer" // Values is a stream id, intermediate replies and a ledger snapshot.
	kindSnapshot kind = "snapshot" // Values is the ledger's version and balances.
	kindRange    kind = "range"    // Values is the whole stream.
	kindTail     kind = "tail"     // Values is the stream's key and the entries after the id Expected.
	kindDelete   kind = "delete"   // DEL or shard drop
)

// operation is one command or block. All times are from one monotonic clock, relative to the start of the run.
type operation struct {
	Model    model
	Object   string
	Kind     kind
	Token    string        `json:",omitempty"`
	Expected string        `json:",omitempty"`
	TTL      time.Duration `json:",omitempty"`
	// Pipeline is nonzero and equal for operations that were sent together. They are recorded in that order.
	Pipeline     int64 `json:",omitempty"`
	Node         string
	Commands     [][]string
	Call, Return time.Duration
	Outcome      outcome
	// Values is the flattened last reply, with "" for null.
	Values []string `json:",omitempty"`
	Error  string   `json:",omitempty"`
}

func (o *operation) String() string {
	return fmt.Sprintf("[%.4f, %.4f] %s %.200s -> %s %.200s %s", o.Call.Seconds(), o.Return.Seconds(), o.Node,
		fmt.Sprint(o.Commands), o.Outcome, fmt.Sprint(o.Values), o.Error)
}

func (o *operation) mayHaveApplied() bool {
	return o.Outcome != refused && o.Outcome != unsent && o.Outcome != conflicted
}

func (o *operation) acknowledgedAt() time.Duration {
	if o.Outcome == succeeded {
		return o.Return
	}
	return never
}

// faultInterval is the time during which a fault may have been in effect.
type faultInterval struct {
	Action, Target string
	Value          float64
	Start, End     time.Duration
}

type history struct {
	mutex      sync.Mutex
	Operations []*operation
	Faults     []faultInterval
}

func (h *history) addOperations(operations ...*operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Operations = append(h.Operations, operations...)
}

func (h *history) addFault(fault faultInterval) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Faults = append(h.Faults, fault)
}

// wasNodeStopped reports whether the process that received o may have been down or suspended during o.
func (h *history) wasNodeStopped(o *operation) bool {
	return slices.ContainsFunc(h.Faults, func(fault faultInterval) bool {
		return slices.Contains([]string{"kill", "pause", "wipe", "rollback", "exit", "sigkill"}, fault.Action) &&
			strings.HasPrefix(o.Node, fault.Target) && o.Call < fault.End+time.Second && fault.Start < o.Return
	})
}

// violation is a broken promise and the operations that prove it.
type violation struct {
	rule     string
	evidence []*operation
}

func (v violation) String() string {
	text := v.rule
	for _, o := range v.evidence {
		text += "\n  " + o.String()
	}
	return text
}

type verdict struct{ violations []violation }

func (v *verdict) reject(rule string, evidence ...*operation) {
	v.violations = append(v.violations, violation{rule, evidence})
}

func groupBy[K comparable](operations []*operation, key func(*operation) K) map[K][]*operation {
	groups := map[K][]*operation{}
	for _, o := range operations {
		groups[key(o)] = append(groups[key(o)], o)
	}
	return groups
}

// checkHistory returns the wrong answers in h. No rule depends on the machine's speed.
func checkHistory(h *history) []violation {
	var v verdict
	v.checkErrors(h.Operations)
	for _, operations := range groupBy(h.Operations, func(o *operation) string { return o.Object }) {
		switch operations[0].Model {
		case registerModel:
			v.checkRegister(operations)
		case counterModel:
			v.checkCounter(operations)
		case streamModel:
			v.checkStream(operations, h.wasNodeStopped)
		case expiryModel:
			v.checkExpiry(operations)
		case dropModel:
			v.checkDrops(operations)
		case collectionModel:
			v.checkCollection(operations)
		}
	}
	return v.violations
}

func (v *verdict) checkErrors(operations []*operation) {
	for _, o := range operations {
		if o.Outcome == undocumented {
			v.reject("undocumented error", o)
		}
		if strings.HasPrefix(o.Error, "TRYAGAIN") && o.Commands[0][0] == "MULTI" {
			v.reject("TRYAGAIN for EXEC", o)
		}
	}
}
