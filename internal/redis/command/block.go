package command

import (
	"bytes"
	"encoding/binary"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// splitBlock returns the checks of WATCH, the commands, and the check of the watch mark or nil. It sets e.blockCommands.
func (e *execution) splitBlock(body []byte) (checks, commands [][]byte, markCheck []byte, ok bool) {
	chunks, ok := splitChunks(nil, body)
	checkCount := 0
	for index, chunk := range chunks {
		_, isValid := e.decodeCommand(chunk)
		ok = ok && isValid
		if ok && chunk[0] == opcodeCheckVersion && index == checkCount {
			checkCount++
		}
	}
	if !ok {
		return nil, nil, nil, false
	}
	checks, commands = chunks[:checkCount], chunks[checkCount:]
	e.blockCommands, e.blockScripts = commands, blockScripts{}
	if last := len(commands) - 1; last >= 0 && commands[last][0] == opcodeCheckWatchMark {
		commands, markCheck = commands[:last], commands[last]
	}
	return checks, commands, markCheck, true
}

// runBlock executes a MULTI block. The order is: ONCE, the checks of WATCH, every REQUIRE, and then the commands.
func (e *execution) runBlock(body []byte) {
	checks, commands, markCheck, ok := e.splitBlock(body)
	if !ok {
		e.replyError(errMalformedPayload)
		return
	}
	canRun := func() bool {
		return e.requireClusterTime(commands...) && (markCheck == nil || e.requireNoWatchMark(markCheck))
	}
	if len(commands) == 0 || commands[0][0] != opcodeOnce {
		if canRun() {
			e.runConditionally(checks, commands)
		}
	} else if e.requireTxn() {
		e.runOnce(checks, commands, canRun)
	}
}

// runOnce returns the stored reply of the block's token, or runs the block and stores its reply. It also stores a
// failed condition: otherwise a delayed duplicate could succeed after the client was told that the block failed.
func (e *execution) runOnce(checks, commands [][]byte, canRun func() bool) {
	arguments, _ := e.decodeCommand(commands[0])
	token := arguments[1]
	tokenKey := encodeTokenKey(token)
	if stored, found := e.getRecord(tokenKey); found {
		if e.matchesFingerprint(stored, commands) {
			e.reply = append(e.reply, stored[fingerprintBytes:]...)
		} else {
			e.replyError(spec.Errorf("EXECABORT ONCE token %q was used with different commands or another protocol version", token))
		}
		return
	}
	if !canRun() || !e.requireScripts(commands, token) {
		return
	}
	record, _ := addDigests(e.computeFingerprint(commands, e.version), commands)
	start := len(e.reply)
	e.runConditionally(checks, commands)
	e.putRecord(tokenKey, append(record, e.reply[start:]...))
	e.retainToken(token)
}

func (e *execution) runConditionally(checks, commands [][]byte) {
	for _, encoded := range checks {
		arguments, _ := e.decodeCommand(encoded)
		if e.exceedsWorkLimit() {
			e.replyError(errTooMuchWork)
			return
		}
		if version, _ := binary.Uvarint(arguments[1]); e.qualifyVersion(e.loadObject(arguments[0]).version) != version {
			e.reply = e.protocol.AppendNullArray(e.reply)
			return
		}
	}
	for _, encoded := range commands {
		if encoded[0] != opcodeRequire {
			continue
		}
		arguments, _ := e.decodeCommand(encoded)
		if err := e.checkRequirement(arguments); err != nil {
			e.replyError(spec.Errorf("EXECABORT REQUIRE failed for key %.128q: %v", arguments[0], e.convertError(err)))
			return
		}
	}
	e.reply = resp.AppendArray(e.reply, len(commands))
	for _, encoded := range commands {
		e.runCommand(encoded)
	}
}

// requirement is the condition of REQUIRE key [FIELD field] EQ value | ABSENT.
type requirement struct {
	hasField, expectsValue bool
	field, value           []byte
}

// requireFieldSpec is the running command while a condition on a field is checked.
var requireFieldSpec = (&Spec{}).withElementScope(typeHash)

func parseRequirement(arguments [][]byte) (parsed requirement, err error) {
	rest := arguments[1:]
	if len(rest) > 2 && spec.IsKeyword(rest[0], "field") {
		parsed.hasField, parsed.field, rest = true, rest[1], rest[2:]
	}
	switch {
	case len(rest) == 2 && spec.IsKeyword(rest[0], "eq"):
		parsed.expectsValue, parsed.value = true, rest[1]
	case len(rest) != 1 || !spec.IsKeyword(rest[0], "absent"):
		err = spec.Error("ERR syntax error, expected REQUIRE key [FIELD field] EQ value | ABSENT")
	}
	return parsed, err
}

func (e *execution) checkRequirement(arguments [][]byte) error {
	condition, err := parseRequirement(arguments)
	if err != nil {
		return err
	}
	if e.exceedsWorkLimit() {
		return errTooMuchWork
	}
	var value []byte
	var found bool
	subject := "the key"
	if condition.hasField {
		e.spec = requireFieldSpec
		h, err := e.loadHash(arguments[0])
		if err != nil {
			return spec.Error("the key is not a hash")
		}
		value, found = h.getField(condition.field)
		subject = "the field"
	} else {
		current := e.loadObject(arguments[0])
		if value, found = current.body, current.exists(); found && condition.expectsValue && current.kind != typeString {
			return spec.Error("the key is not a string")
		}
	}
	switch {
	case found && !condition.expectsValue:
		return spec.Errorf("%s exists", subject)
	case !found && condition.expectsValue:
		return spec.Errorf("%s does not exist", subject)
	case found && !bytes.Equal(value, condition.value):
		return spec.Errorf("%s has the value %.64q, expected %.64q", subject, value, condition.value)
	}
	return nil
}

// runCondition is the reply of ONCE and REQUIRE, which runBlock has evaluated.
func runCondition(e *execution, _ [][]byte) error { return e.replyOK() }

// runLiteral replies with a reply that the Redis server computed.
func runLiteral(e *execution, arguments [][]byte) error {
	if len(e.reply)+len(arguments[0]) > e.replyLimit {
		return errReplyTooLarge
	}
	e.reply = append(e.reply, arguments[0]...)
	return nil
}

// qualifyVersion adds the random shard id to a key's version. Versions repeat in a shard that was dropped and created
// again, or restored, and a WATCH must not carry over to it.
func (e *execution) qualifyVersion(version uint64) uint64 { return version + e.reader.ShardID() }

// runWatch returns the version of each key to Transaction.AddWatches. A missing key gets a record that only holds a
// version, so that EXEC also notices a key that was created and deleted again.
func runWatch(e *execution, keys [][]byte) error {
	e.reply = append(e.reply, internalResultMarker)
	retention := spec.WatchRetention.Milliseconds()
	for _, key := range keys {
		if e.exceedsWorkLimit() {
			return errTooMuchWork
		}
		current := e.loadObject(key)
		if !current.exists() && current.expiry < e.now+retention && e.requireTxn() {
			placeholder := object{key: key, version: current.version, expiry: e.now + 2*retention}
			if placeholder.version == 0 {
				placeholder.version = e.computeNextVersion(&current)
			}
			e.writeObject(&current, &placeholder)
			current = placeholder
		}
		e.reply = binary.AppendUvarint(e.reply, e.qualifyVersion(current.version))
	}
	return nil
}
