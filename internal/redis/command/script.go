package command

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/kv"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/script"
	"sunkv/internal/redis/spec"
)

const (
	// scriptStepChargeBytes converts a script's steps to work.
	scriptStepChargeBytes = 4
	// maxScriptStoredBytes limits the records that a script writes. Replicas reserve that much disk space for each one in flight.
	maxScriptStoredBytes = 16 << 20
	// maxReadStepCount is the most steps of a request's scripts outside the log, whose workers isolate slow shards better.
	maxReadStepCount = 1_000_000
)

const (
	errUnknownInScript   = spec.Error("ERR Unknown command called from script")
	errArityInScript     = spec.Error("ERR Wrong number of args calling command from script")
	errWriteInReadScript = spec.Error("ERR Write commands are not allowed from read-only scripts.")
	errUndeclaredKey     = spec.Error("ERR script uses a key that it was not expected to use; add the key to KEYS")
)

var errScriptStoresTooMuch = spec.Errorf("ERR script writes more than the limit of %d bytes, and changed nothing", maxScriptStoredBytes)

// The handler is set here because it refers to the table.
func init() {
	for _, spec := range publicSpecs {
		if spec.IsScript() {
			spec.run = runScript
		}
	}
}

var _ kv.ProgramDetector = Machine{}

// RunsProgram implements kv.ProgramDetector.
func (Machine) RunsProgram(payload []byte) bool {
	return containsCommand(payload, func(spec *Spec, _ [][]byte) bool { return spec.IsScript() })
}

// runScript takes a scriptEnvelope, the number of keys, the keys and the other arguments. As in Valkey, a script that raises
// an error keeps its earlier changes. One that reaches a limit keeps none.
func runScript(e *execution, arguments [][]byte) error {
	envelope := decodeScriptEnvelope(arguments[0])
	keys, values, err := spec.CutScriptKeys(arguments[1:])
	if err != nil {
		return err
	}
	envelope.code = e.findScriptCode(envelope)
	program, compileStepCount, err := e.programs.loadProgram(envelope, e.version, e.txn != nil)
	if err != nil {
		e.requireTxnForPermit(err)
		if len(envelope.code) > 0 {
			e.charge(script.MaxStepCount) // A failed compilation does not report its cost.
		}
		return err
	}
	host := &scriptHost{execution: e, scriptEnvelope: envelope, keys: keys, mayWrite: e.spec.Write}
	invocation := script.Invocation{
		Host: host, Keys: keys, Arguments: values, Seed: e.computeScriptSeed(arguments[1:]), Protocol: e.protocol, MaxReplyBytes: e.replyLimit - len(e.reply),
		MustNotWait: e.txn == nil,
	}
	undo, messageCount, reader := undoLog{Txn: e.txn}, len(e.messages), e.reader
	if e.txn != nil {
		undo.maintenanceDue, e.txn = e.txn.MaintenanceDue(), &undo
		invocation.Permit = &undo.permit
		defer undo.permit.Release()
		if e.version >= 6 {
			undo.deferred = &deferredWrites{Txn: undo.Txn}
			e.reader = undo.deferred
		}
	}
	reply, stepCount, err := program.Run(invocation)
	e.txn, e.reader, e.scriptStepCount = undo.Txn, reader, e.scriptStepCount+stepCount
	e.charge((stepCount + compileStepCount) * scriptStepChargeBytes)
	if err != nil {
		e.requireTxnForPermit(err)
		undo.rollBack()
		e.messages, e.scanCache, e.hasRefusedReply = e.messages[:messageCount], nil, true
		return err
	}
	if undo.deferred != nil {
		undo.deferred.applyDeferred()
	}
	e.reply = append(e.reply, reply...)
	e.checkReadSize()
	return host.CheckProgress(0)
}

// requireTxnForPermit repeats a read that has found no memory permit as a write. Its wait would delay the reads of other shards.
func (e *execution) requireTxnForPermit(err error) {
	if errors.Is(err, script.ErrNoPermit) {
		e.requireTxn()
	}
}

// computeScriptSeed returns a different seed for each run outside the log, and for each script of each entry.
func (e *execution) computeScriptSeed(arguments [][]byte) uint64 {
	if _, isUnlogged := e.txn.(kv.UnloggedTxn); isUnlogged || e.txn == nil {
		return rand.Uint64()
	}
	const multiplier = 0x9e3779b97f4a7c15
	seed := ((e.reader.ShardID()+uint64(e.now))*multiplier+uint64(e.scriptStepCount))*multiplier + e.txn.Index()
	for _, argument := range arguments {
		seed = seed*multiplier + xxhash.Sum64(argument)
	}
	return (seed ^ seed>>32) * multiplier >> 16
}

// scriptHost runs the commands of one script.
type scriptHost struct {
	*execution
	scriptEnvelope
	// user is decoded from permissions at the first command.
	user     *acl.User
	mayWrite bool
	// keys holds the declared keys, in order if hasSortedKeys is set.
	keys          [][]byte
	hasSortedKeys bool
	// request is scratch space.
	request kv.Request
}

// CheckProgress implements script.Host. It can end only a read.
func (h *scriptHost) CheckProgress(stepCount int) error {
	if h.txn != nil {
		return nil
	}
	if stepCount += h.scriptStepCount; stepCount > maxReadStepCount {
		h.requireTxn()
	} else if stepCount >= script.ProgressStepCount && !h.isLarge {
		h.admitLargeRead()
		if h.replyLimit == 0 {
			return errTooMuchWork
		}
	}
	return h.checkReadIsValid()
}

// checkReadIsValid returns an error if the result is going to be discarded.
func (h *scriptHost) checkReadIsValid() error {
	if h.status == kv.ReadNeedsWrite || h.hasConflict() {
		return errConflict
	}
	return nil
}

// AppendNumber implements script.Host.
func (*scriptHost) AppendNumber(buffer []byte, number float64) []byte {
	switch {
	case math.IsNaN(number):
		return append(buffer, "nan"...)
	case number == 0:
		return append(buffer, '0')
	}
	return appendScoreText(buffer, number)
}

// Call implements script.Host. A command behaves as in a MULTI block, so it never blocks.
func (h *scriptHost) Call(words [][]byte, protocol resp.Protocol) ([]byte, error) {
	called := findScriptSpec(words[0])
	if err := h.authorizeCall(called, words); errors.Is(err, errTooMuchWork) {
		return nil, err
	} else if err != nil {
		return resp.AppendError(nil, err.Error()), nil
	}
	e, start := h.execution, len(h.reply)
	outerSpec, outerProtocol, outerLimit, wasInBlock := e.spec, e.protocol, e.replyLimit, e.inBlock
	e.spec, e.protocol, e.replyLimit, e.inBlock, e.inScript = called, protocol, start+spec.MaxReplyBytes, true, true
	err := e.runHandler(words[1:])
	reply := e.reply[start:]
	e.spec, e.protocol, e.replyLimit, e.inBlock, e.inScript, e.reply = outerSpec, outerProtocol, outerLimit, wasInBlock, false, e.reply[:start]
	switch undo, _ := e.txn.(*undoLog); {
	case e.exceedsWorkLimit() || e.hasRefusedWork:
		return nil, errTooMuchWork
	case errors.Is(err, errReplyTooLarge) || errors.Is(err, errTooManyMessages):
		return nil, err
	case undo != nil && undo.storedBytes > maxScriptStoredBytes:
		return nil, errScriptStoresTooMuch
	}
	return reply, h.checkReadIsValid()
}

// authorizeCall returns the error reply to a command that the script may not run. Every command and key of a script passes
// here. Each rule must come from the scriptEnvelope, because replicas must agree on it.
func (h *scriptHost) authorizeCall(called *Spec, words [][]byte) error {
	switch {
	case called == nil || called.MinVersion > h.version:
		return errUnknownInScript
	case !called.AcceptsCount(len(words)):
		return errArityInScript
	case called.Write && !h.mayWrite, IsPublish(&called.Command) && h.flags&scriptMayPublish == 0:
		return errWriteInReadScript
	}
	for _, word := range words {
		if err := spec.CheckLength("argument", len(word), spec.MaxValueBytes); err != nil {
			return err
		}
	}
	if err := h.checkPermissions(called, words); err != nil {
		return err
	}
	h.request = kv.Request{Keys: kv.Keys{All: true}} // This collects no hashes.
	if err := called.declare(&h.request, words); err != nil {
		return err
	}
	if h.request.Shard != "" && h.request.Shard != string(h.shard) {
		return CrossShardError{string(h.shard), h.request.Shard}
	}
	if h.flags&scriptMayUseUndeclaredKeys == 0 && !h.hasOnlyDeclaredKeys(called, words) {
		return errUndeclaredKey
	}
	return nil
}

func (h *scriptHost) hasOnlyDeclaredKeys(called *Spec, words [][]byte) bool {
	if len(h.keys) > 1 && !h.hasSortedKeys {
		h.keys, h.hasSortedKeys = slices.Clone(h.keys), true
		slices.SortFunc(h.keys, bytes.Compare)
	}
	keys, step, _ := called.FindKeys(words)
	for index := 0; index < len(keys); index += step {
		if _, found := slices.BinarySearchFunc(h.keys, keys[index], bytes.Compare); !found {
			return false
		}
	}
	return !called.ReadsAllKeys()
}
