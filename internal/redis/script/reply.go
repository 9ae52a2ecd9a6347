package script

import (
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"sunkv/internal/redis/resp"
)

// maxErrorBytes limits the message of an uncaught error.
const maxErrorBytes = 16 << 10

var lineEndReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// decodeReply converts the valid reply at the start of data.
func (r *run) decodeReply(data string) (value lua.LValue, rest string) {
	r.chargeSteps(libraryCallSteps)
	lineEnd := strings.IndexByte(data, '\r')
	kind, line, rest := data[0], data[1:lineEnd], data[lineEnd+2:]
	switch kind {
	case '+':
		return r.newRecord("ok", lua.LString(line)), rest
	case '-':
		return r.newRecord("err", lua.LString(line)), rest
	case '_':
		return lua.LNil, rest
	case ',':
		number, _ := r.parseCharged(line)
		return r.newRecord("double", lua.LNumber(number)), rest
	}
	count, _ := strconv.Atoi(line)
	switch {
	case kind == ':':
		return newNumber(float64(count)), rest
	case count < 0:
		return lua.LFalse, rest
	case kind == '$':
		return lua.LString(rest[:count]), rest[count+2:]
	case kind == '*':
		table := r.newTable(count)
		for index := range count {
			value, rest = r.decodeReply(rest)
			r.setElement(table, index+1, value)
		}
		return table, rest
	}
	table, name := r.newTable(0), "set"
	if kind == '%' {
		name = "map"
	}
	for range count {
		var key lua.LValue
		key, rest = r.decodeReply(rest)
		if value = lua.LTrue; kind == '%' {
			value, rest = r.decodeReply(rest)
		}
		r.setEntry(table, key, value)
	}
	return r.newRecord(name, table), rest
}

func findStringField(value lua.LValue, name string) (text string, found bool) {
	if table, isTable := value.(*lua.LTable); isTable {
		field, isString := table.RawGetString(name).(lua.LString)
		return string(field), isString
	}
	return "", false
}

func (r *run) encodeUncaughtError(raised *raisedError) []byte {
	message, isErrorReply := findStringField(raised.value, "err")
	if !isErrorReply {
		text, isValid := r.convertToString(raised.value)
		if kind := raised.value.Type(); kind == lua.LTNil || kind == lua.LTBool {
			text = raised.value.String()
		} else if !isValid {
			text = "unknown error"
		}
		message = "ERR " + text[:min(len(text), maxErrorBytes)]
	}
	message = fmt.Sprintf("%s script: on @%s:%d.", message[:min(len(message), maxErrorBytes)], chunkName, raised.line)
	return r.appendLine(nil, '-', message)
}

func (r *run) checkReplySize(byteCount int) {
	if byteCount > r.MaxReplyBytes {
		panic(abort{errReplyTooLarge})
	}
}

func (r *run) appendLine(reply []byte, kind byte, text string) []byte {
	r.checkReplySize(len(reply) + len(text))
	return append(append(append(reply, kind), lineEndReplacer.Replace(text)...), '\r', '\n')
}

func (r *run) appendBulk(reply []byte, text string) []byte {
	r.checkReplySize(len(reply) + len(text))
	return resp.AppendBulk(reply, text)
}

// appendReply converts a script's result.
func (r *run) appendReply(reply []byte, value lua.LValue, depth int) []byte {
	r.chargeSteps(1)
	r.checkReplySize(len(reply))
	switch value := value.(type) {
	case lua.LString:
		return r.appendBulk(reply, string(value))
	case lua.LNumber:
		return resp.AppendInteger(reply, truncateNumber(float64(value)))
	case *lua.LTable:
		if depth == maxNestingDepth {
			panic(abort{errReplyTooLarge})
		}
		return r.appendTable(reply, value, depth+1)
	case lua.LBool:
		switch {
		case r.callProtocol == resp.RESP3 && r.Protocol == resp.RESP3:
			return r.appendLine(reply, '#', value.String()[:1])
		case bool(value):
			return resp.AppendInteger(reply, 1)
		case r.callProtocol == resp.RESP3:
			return resp.AppendInteger(reply, 0)
		}
	}
	return r.Protocol.AppendNull(reply)
}

func (r *run) appendTable(reply []byte, table *lua.LTable, depth int) []byte {
	r.chargeSteps(numberTextSteps)
	if scalar := r.appendScalarTable(reply, table); scalar != nil {
		return scalar
	}
	if entries, isMap := table.RawGetString("map").(*lua.LTable); isMap {
		count, _ := r.measureIndexes(entries)
		reply = r.Protocol.AppendMap(reply, count)
		r.visitEntries(entries, func(key, value lua.LValue) { reply = r.appendReply(r.appendReply(reply, key, depth), value, depth) })
		return reply
	}
	if members, isSet := table.RawGetString("set").(*lua.LTable); isSet {
		count, _ := r.measureIndexes(members)
		reply = r.Protocol.AppendSet(reply, count)
		r.visitEntries(members, func(member, _ lua.LValue) { reply = r.appendReply(reply, member, depth) })
		return reply
	}
	count := 0
	for getElement(table, count+1) != lua.LNil {
		count++
	}
	r.chargeSteps(count)
	reply = resp.AppendArray(reply, count)
	for index := range count {
		reply = r.appendReply(reply, getElement(table, index+1), depth)
	}
	return reply
}

// appendScalarTable returns nil unless table stands for a reply without elements.
func (r *run) appendScalarTable(reply []byte, table *lua.LTable) []byte {
	if message, found := findStringField(table, "err"); found {
		return r.appendLine(reply, '-', message)
	}
	if status, found := findStringField(table, "ok"); found {
		return r.appendLine(reply, '+', status)
	}
	if number, found := table.RawGetString("double").(lua.LNumber); found {
		return r.Protocol.AppendDouble(reply, r.Host.AppendNumber(nil, float64(number)))
	}
	if digits, found := findStringField(table, "big_number"); found && r.Protocol == resp.RESP3 {
		return r.appendLine(reply, '(', digits)
	} else if found {
		return r.appendBulk(reply, lineEndReplacer.Replace(digits))
	}
	format, hasFormat := findStringField(table.RawGetString("verbatim_string"), "format")
	text, hasText := findStringField(table.RawGetString("verbatim_string"), "string")
	switch start := len(reply); {
	case !hasFormat || !hasText:
		return nil
	case r.Protocol == resp.RESP3:
		reply = r.appendBulk(reply, (format[:min(len(format), 3)] + "   ")[:3]+":"+text)
		reply[start] = '='
		return reply
	}
	return r.appendBulk(reply, text)
}
