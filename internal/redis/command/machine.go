// Package command implements Redis commands as a deterministic state machine over a shard's records, and encodes
// clients' commands as requests for it.
package command

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"sunkv/internal/kv"
	"sunkv/internal/platform/heaplimit"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

const (
	// retainedScratchBytes and retainedArgumentCount limit what a pooled execution keeps.
	retainedScratchBytes  = 64 << 10
	retainedArgumentCount = 256
	// maxExemptErrorBytes is the longest error that does not count against spec.MaxReplyBytes.
	maxExemptErrorBytes = 200
	// maxBulkFrameBytes covers the length and the line ends of a bulk string.
	maxBulkFrameBytes = 16
	// largeReplyBytes is the size from which the reply of a write grows only within the heap limit.
	largeReplyBytes = 2 << 20
	// batchResultBytes is the result size from which a batch leaves its remaining payloads unanswered. A read can raise it.
	batchResultBytes, maxBatchResultBytes = 1 << 20, 8 << 20
	// batchChargeBytes has the same effect on the charges for operations.
	batchChargeBytes = 4 << 20
	// readBatchWorkBytes limits the work instead outside the log, where each further batch can cost a round trip between regions.
	readBatchWorkBytes = maxWorkBytes / 2
)

// Machine is the kv.StateMachine of clients' shards. Its results are RESP replies.
type Machine struct{}

var _ kv.StateMachine = Machine{}

// Apply implements kv.StateMachine.
func (Machine) Apply(txn kv.Txn, payload []byte) []byte {
	purgeWatchMark(txn)
	return runWrite(txn, payload, false)
}

func runWrite(txn kv.Txn, payload []byte, omitsValues bool) []byte {
	e := acquireExecution(txn, txn.TimestampMs(), nil)
	defer e.release()
	e.txn, e.omitsValues, e.entryVersion = txn, omitsValues, txn.Version()
	e.keyRecorder, _ = txn.(kv.KeyRecorder)
	if reporter, hasLatestTime := txn.(kv.LatestTimeReporter); hasLatestTime {
		e.latestNow = reporter.LatestTimestampMs()
	}
	e.runPayload(payload)
	if counter, countsWork := txn.(kv.WorkCounter); countsWork {
		counter.AddWork(e.accessedBytes + e.skippedBytes + backlogChargeFactor*e.chargedBytes)
	}
	return e.reply
}

// Read implements kv.StateMachine.
func (Machine) Read(reader kv.Reader, now int64, payload, buffer []byte) ([]byte, kv.ReadStatus) {
	e := acquireExecution(reader, now, buffer)
	defer e.release()
	e.runPayload(payload)
	if e.status == kv.ReadNeedsWrite {
		return buffer, e.status
	}
	return e.reply, e.status
}

// execution is the state of one call of the state machine.
type execution struct {
	reader kv.Reader
	// txn is nil in a read.
	txn kv.Txn
	// keyRecorder, unless it is nil, gets the keys of a script's writes.
	keyRecorder kv.KeyRecorder
	// now is the cluster time in Unix milliseconds.
	now               int64
	status            kv.ReadStatus
	protocol          resp.Protocol
	inBlock, inScript bool
	// entryVersion is kv.Txn.Version, or version.Max in a read. version is that of the running payload. A change of an
	// effect or a reply must depend on it, because other replicas apply the same entry with other binaries.
	entryVersion, version version.Number
	// latestNow is the timestamp of kv.LatestTimeReporter, or 0.
	latestNow int64
	// isResumed reports that the payload has payloadResumed.
	isResumed bool
	// hasRefusedWork reports that a command of the payload was refused at the work limit, perhaps by a prediction.
	hasRefusedWork bool
	// hasRefusedReply reports that a command of the payload returned no data because of a limit. A later write could remove that data.
	hasRefusedReply bool
	// spec is the running command.
	spec *Spec
	// pending is nil outside ReadBefore.
	pending *pendingEffects
	// messages holds those that the payload has published.
	messages []Message
	// denial is the first one of the payload's scripts.
	denial acl.Decision
	// scriptStepCount and programs cover the scripts that have run.
	scriptStepCount int
	programs        requestPrograms
	// blockCommands holds those of the running block. findScriptCode fills blockScripts from them.
	blockCommands [][]byte
	blockScripts  blockScripts
	// generatorCount counts the calls of newRandom.
	generatorCount int

	reply []byte
	// omitsValues makes replyBulk append empty strings, because the reply and the writes are discarded.
	omitsValues bool
	// replyLimit is the largest length of reply.
	replyLimit int
	// accessedBytes counts record bytes, and chargedBytes the rest of the work. See maxWorkBytes.
	accessedBytes, chargedBytes int
	scanCount                   int
	// skippedBytes is the work of passing expired fields, in skippingScanCount calls of visitLiveFields.
	skippedBytes, skippingScanCount int
	// isLarge reports that checkReadSize has found the request above kv.LargeReadBytes.
	isLarge bool
	// permit is acquired by a write above largeWriteBytes.
	permit heaplimit.Permit
	// scanCache is nil up to uncachedScanCount scans.
	scanCache *scanCache

	// Scratch space that outlives the call, so that a read allocates nothing.
	arguments                 [][]byte
	keyScratch, recordScratch []byte
	lowerBound, upperBound    []byte
}

var executionPool = sync.Pool{New: func() any { return new(execution) }}

func acquireExecution(reader kv.Reader, now int64, buffer []byte) *execution {
	e := executionPool.Get().(*execution)
	e.reader, e.now, e.reply, e.replyLimit = reader, now, buffer, len(buffer)+spec.MaxReplyBytes
	e.status, e.protocol, e.entryVersion, e.version = kv.ReadDone, resp.RESP2, version.Max, version.Max
	return e
}

func (e *execution) release() {
	e.permit.Release()
	if cap(e.recordScratch) > retainedScratchBytes || cap(e.arguments) > retainedArgumentCount {
		e.recordScratch, e.arguments = nil, nil
	}
	clear(e.arguments)
	*e = execution{arguments: e.arguments, keyScratch: e.keyScratch, recordScratch: e.recordScratch, lowerBound: e.lowerBound, upperBound: e.upperBound}
	executionPool.Put(e)
}

func (e *execution) runPayload(payload []byte) {
	if len(payload) == 0 {
		e.replyError(errMalformedPayload)
		return
	}
	header, body, start := payload[0], payload[1:], len(e.reply)
	e.protocol, e.version = decodeProtocol(header), decodeVersion(header, e.entryVersion)
	e.replyLimit, e.hasRefusedWork, e.hasRefusedReply = len(e.reply)+spec.MaxReplyBytes, false, false
	e.inBlock, e.isResumed = header&payloadKindMask == payloadBlock, header&payloadResumed != 0
	switch header & payloadKindMask {
	case payloadSingle:
		if e.requireClusterTime(body) {
			e.runCommand(body)
		}
	case payloadBlock:
		e.runBlock(body)
	case payloadReplyLookup:
		e.runReplyLookup(body)
	case payloadBatch:
		e.runBatch(splitBatch(payload))
	case payloadTimeReset:
		if e.requireTxn() {
			e.runTimeReset(body)
		}
	case payloadTokenImport:
		if e.version < 6 {
			e.replyError(errMalformedPayload)
		} else if e.requireTxn() {
			e.runTokenImport(body)
		}
	case payloadMaintenance:
		if e.requireTxn() && e.runMaintenance(body) {
			e.reply = resp.AppendOK(e.reply)
		}
	default:
		e.replyError(errMalformedPayload)
	}
	if len(e.messages) > 0 {
		e.insertMessages(start)
	}
	if e.denial.Reason != acl.Allowed {
		e.insertDenial(start)
	}
}

func decodeProtocol(header byte) resp.Protocol {
	if header&payloadRESP3 != 0 {
		return resp.RESP3
	}
	return resp.RESP2
}

func encodeHeader(kind byte, protocol resp.Protocol) byte {
	if protocol == resp.RESP3 {
		return kind | payloadVersionBits | payloadRESP3
	}
	return kind | payloadVersionBits
}

// runBatch answers at least the first payload of a batch.
func (e *execution) runBatch(resultBytes int, body []byte) {
	if e.txn != nil {
		resultBytes = batchResultBytes
	}
	limit, earlierWorkBytes := len(e.reply)+resultBytes, 0
	for input := (decoder{data: body}); input.hasMore() && len(e.reply) < limit; {
		payload := dropNestedBatch(input.readChunk())
		e.reply = append(e.reply, 0, 0, 0, 0)
		start := len(e.reply)
		e.runPayload(payload)
		binary.BigEndian.PutUint32(e.reply[start-4:], uint32(len(e.reply)-start))
		if e.txn != nil {
			if e.accessedBytes > batchResultBytes || e.chargedBytes > batchChargeBytes {
				return
			}
			continue
		}
		if earlierWorkBytes += e.workBytes(); earlierWorkBytes > readBatchWorkBytes || e.skippingScanCount > 0 || e.scriptStepCount > maxReadStepCount/2 {
			return
		}
		// Each read has the whole work limit.
		e.accessedBytes, e.chargedBytes = 0, 0
	}
}

// dropNestedBatch returns an element of a batch, or nil if that is a batch itself.
func dropNestedBatch(payload []byte) []byte {
	if len(payload) > 0 && payload[0]&payloadKindMask == payloadBatch {
		return nil
	}
	return payload
}

// decodeCommand sets e.spec and returns the arguments, without the command's name.
func (e *execution) decodeCommand(encoded []byte) (arguments [][]byte, ok bool) {
	if len(encoded) == 0 {
		return nil, false
	}
	clear(e.arguments)
	e.spec = specsByOpcode[encoded[0]]
	e.arguments, ok = splitChunks(e.arguments[:0], encoded[1:])
	return e.arguments, ok && e.spec != nil && e.spec.AcceptsCount(len(e.arguments)+1)
}

// runCommand appends exactly one reply. A handler that returns an error has changed nothing that clients can read.
func (e *execution) runCommand(encoded []byte) {
	arguments, ok := e.decodeCommand(encoded)
	if !ok {
		e.spec = nil
	}
	_ = e.runHandler(arguments)
}

// runHandler is runCommand for e.spec. It returns the error that it has replied with.
func (e *execution) runHandler(arguments [][]byte) (err error) {
	start := len(e.reply)
	switch {
	case e.spec == nil:
		err = errMalformedPayload
	case e.exceedsWorkLimit() || e.hasRefusedWork:
		err = errTooMuchWork
	case e.hasRefusedReply && e.version >= 6 && (e.spec.Write || e.spec.opcode == opcodePublish || e.spec.opcode == opcodeShardPublish):
		err = errAfterRefusedReply
	case !e.spec.Write || e.requireTxn():
		if e.inScript && e.keyRecorder != nil {
			e.spec.visitWrittenKeys(arguments, e.keyRecorder.RecordKey)
		}
		err = e.spec.run(e, arguments)
	}
	if err != nil {
		// A handler that fails has not reported all that it observed.
		e.reportConflictIf(true)
		e.reply = e.reply[:start]
		e.failCommand(err)
	}
	return err
}

// failCommand appends the error reply of the running command.
func (e *execution) failCommand(err error) {
	switch errorBytes := len(err.Error()); {
	case e.version < 4:
	case errors.Is(err, errTooMuchWork) || errors.Is(err, errTrimTooLarge):
		e.hasRefusedWork = true
	case errorBytes > maxExemptErrorBytes && len(e.reply)+errorBytes > e.replyLimit:
		err = errReplyTooLarge
	}
	e.hasRefusedReply = e.hasRefusedReply || errors.Is(err, errReplyTooLarge)
	e.replyError(err)
}

// requireTxn reports whether e can write. If it cannot, the store repeats the request as a write.
func (e *execution) requireTxn() bool {
	if e.txn == nil {
		e.status = kv.ReadNeedsWrite
	}
	return e.txn != nil
}

func (e *execution) replyError(err error) {
	e.reply = resp.AppendError(e.reply, e.convertError(err).Error())
}

// The reply methods return an error so that a handler can end with them. Only those that append data can fail.

func (e *execution) replyOK() error {
	e.reply = resp.AppendOK(e.reply)
	return nil
}

func (e *execution) replyInteger(value int64) error {
	e.reply = resp.AppendInteger(e.reply, value)
	return nil
}

func (e *execution) replyBoolean(value bool) error {
	if value {
		return e.replyInteger(1)
	}
	return e.replyInteger(0)
}

func (e *execution) replyBulk(value []byte) error {
	e.checkReadSize()
	if len(e.reply)+len(value) > e.replyLimit {
		return errReplyTooLarge
	}
	if e.omitsValues {
		e.replyLimit, value = e.replyLimit-len(value), nil
	}
	if neededBytes := len(value) + maxBulkFrameBytes; len(e.reply) > retainedScratchBytes && neededBytes > cap(e.reply)-len(e.reply) {
		if e.txn != nil && len(e.reply)+neededBytes > largeReplyBytes {
			heaplimit.WaitForCapacity()
		}
		// append would grow a large reply by only a quarter.
		e.reply = slices.Grow(e.reply, max(neededBytes, min(len(e.reply), e.replyLimit-len(e.reply))))
	}
	e.reply = resp.AppendBulk(e.reply, value)
	return nil
}

func (e *execution) replyBulks(values [][]byte) (err error) {
	for index := 0; index < len(values) && err == nil; index++ {
		err = e.replyBulk(values[index])
	}
	return err
}

// replyForEach replies with an array, to which reply appends one element per name.
func (e *execution) replyForEach(names [][]byte, reply func(name []byte) error) error {
	return replyArray(e, names, reply)
}

// replyArray replies with an array, to which reply appends one element per item.
func replyArray[Item any](e *execution, items []Item, reply func(Item) error) error {
	e.reply = resp.AppendArray(e.reply, len(items))
	for _, item := range items {
		if err := cmp.Or(reply(item), e.checkWork()); err != nil {
			return err
		} else if len(e.reply) > e.replyLimit {
			return errReplyTooLarge
		}
	}
	return nil
}

func (e *execution) replyNull() error {
	e.reply = e.protocol.AppendNull(e.reply)
	return nil
}

func (e *execution) replyOptional(value []byte, found bool) error {
	if !found {
		return e.replyNull()
	}
	return e.replyBulk(value)
}

// checkTrailingNulls returns an error if the nulls at the end of an array have made the reply exceed replyLimit.
func (e *execution) checkTrailingNulls() error {
	if e.version >= 4 && len(e.reply) > e.replyLimit {
		return errReplyTooLarge
	}
	return nil
}
