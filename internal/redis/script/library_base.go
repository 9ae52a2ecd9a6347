package script

import (
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func listBaseFunctions() library {
	return library{
		"assert": runAssert, "error": runError, "pcall": runProtectedCall, "xpcall": runHandledCall,
		"select": runSelect, "unpack": runUnpack, "tonumber": runToNumber, "tostring": runToString,
		"getmetatable": runGetMetatable, "setmetatable": runSetMetatable, "load": runLoad,
		"loadstring":     func(c call) int { return c.loadSource(c.checkString(1)) },
		"type":           func(c call) int { return c.returnString(c.checkValue(1).Type().String()) },
		"pairs":          func(c call) int { return c.returnValues(nextFunction, c.checkTable(1), lua.LNil) },
		"ipairs":         func(c call) int { return c.returnValues(nextElementFunction, c.checkTable(1), lua.LNumber(0)) },
		"rawget":         func(c call) int { return c.returnValues(c.getEntry(c.checkTable(1), c.checkValue(2))) },
		"gcinfo":         func(c call) int { return c.returnInteger(c.memoryBytes >> 10) },
		"collectgarbage": runCollectGarbage,
		"rawequal": func(c call) int {
			c.chargeKey(c.checkValue(1))
			return c.returnValues(lua.LBool(c.getArgument(1) == c.checkValue(2)))
		},
		"rawset": func(c call) int {
			c.setChecked(c.checkWritableTable(1), c.checkValue(2), c.checkValue(3))
			return c.returnValues(c.getArgument(1))
		},
	}
}

func runCollectGarbage(c call) int {
	if c.getArgument(1) == lua.LString("count") {
		return c.returnNumber(float64(c.memoryBytes) / 1024)
	}
	return c.returnInteger(0)
}

func runNext(c call) int {
	key, value := c.findNextEntry(c.checkTable(1), c.getArgument(2))
	if key == lua.LNil {
		return c.returnValues(key)
	}
	return c.returnValues(key, value)
}

func runNextElement(c call) int {
	index := c.checkInteger(2) + 1
	if value := getElement(c.checkTable(1), index); value != lua.LNil {
		return c.returnValues(newNumber(float64(index)), value)
	}
	return 0
}

func runAssert(c call) int {
	switch {
	case lua.LVAsBool(c.checkValue(1)):
		c.chargeSteps(c.argumentCount())
		return c.argumentCount()
	case c.getArgument(2) == lua.LNil:
		return c.raisef("assertion failed!")
	}
	return c.raiseAtLevel(1, c.checkString(2))
}

func runError(c call) int {
	if level := c.checkOptionalInteger(2, 1); level > 0 && isText(c.getArgument(1)) {
		return c.raiseAtLevel(level, c.checkString(1))
	}
	return c.raiseValue(c.getArgument(1))
}

// runProtectedCall returns the text of an error reply instead of its table, as Valkey does.
func runProtectedCall(c call) int {
	results, raised := c.callProtected(c.checkValue(1), c.listArguments(2)...)
	if raised == nil {
		return c.returnValues(lua.LTrue) + c.returnValues(results...)
	}
	if message, isErrorReply := findStringField(raised.value, "err"); isErrorReply {
		return c.returnValues(lua.LFalse, lua.LString(message))
	}
	return c.returnValues(lua.LFalse, raised.value)
}

func runHandledCall(c call) int {
	handler := c.checkValue(2)
	results, raised := c.callProtected(c.getArgument(1))
	if raised == nil {
		return c.returnValues(lua.LTrue) + c.returnValues(results...)
	}
	if results, raised = c.callProtected(handler, raised.value); raised != nil {
		return c.returnValues(lua.LFalse, lua.LString("error in error handling"))
	}
	return c.returnValues(lua.LFalse, append(results, lua.LNil)[0])
}

func runSelect(c call) int {
	count := c.argumentCount()
	if text, _ := c.getArgument(1).(lua.LString); strings.HasPrefix(string(text), "#") {
		return c.returnInteger(count - 1)
	}
	index := c.checkInteger(1)
	if index < 0 {
		index += count
	}
	c.checkArgument(index >= 1, 1, "index out of range")
	c.chargeScan(count)
	return count - min(index, count)
}

// checkRange returns the optional indexes at argument index and the next one, which default to all of table.
func (c call) checkRange(table *lua.LTable, index int) (first, last int) {
	return c.checkOptionalInteger(index, 1), c.checkOptionalInteger(index+1, c.measureTable(table))
}

func runUnpack(c call) int {
	table := c.checkTable(1)
	first, last := c.checkRange(table, 2)
	count := max(last-first+1, 0)
	if count > maxResultCount {
		c.raisef("too many results to unpack")
	}
	c.chargeSteps(count)
	for offset := range count {
		c.thread.Push(getElement(table, first+offset))
	}
	return count
}

func runToNumber(c call) int {
	base := c.checkOptionalInteger(2, 10)
	if base == 10 {
		if number, isNumber := c.convertToNumber(c.checkValue(1)); isNumber {
			return c.returnNumber(number)
		}
		return c.returnValues(lua.LNil)
	}
	text := c.checkString(1)
	c.checkArgument(base >= 2 && base <= 36, 2, "base out of range")
	c.chargeSteps(numberTextSteps + len(text))
	digits, isNegative := strings.CutPrefix(strings.Trim(text, spaceCharacters), "-")
	if !isNegative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && (strings.HasPrefix(digits, "0x") || strings.HasPrefix(digits, "0X")) {
		digits = digits[2:]
	}
	magnitude, err := strconv.ParseUint(digits, base, 64)
	if err != nil && magnitude == 0 {
		return c.returnValues(lua.LNil)
	}
	if isNegative && err == nil {
		magnitude = -magnitude
	}
	return c.returnNumber(float64(magnitude))
}

func runToString(c call) int {
	value := c.checkValue(1)
	if handler := findMetamethod(value, "__tostring"); handler != lua.LNil {
		return c.returnValues(c.callFunction(handler, value))
	}
	switch value.Type() {
	case lua.LTString, lua.LTNumber:
		return c.returnString(c.checkString(1))
	case lua.LTNil, lua.LTBool:
		return c.returnString(value.String())
	case lua.LTUserData:
		return c.returnString("userdata: (nil)")
	}
	if c.objectIDs == nil {
		c.objectIDs = make(map[lua.LValue]int)
	}
	c.chargeHashEntry(value)
	if c.objectIDs[value] == 0 {
		id := len(c.objectIDs) + 1
		c.objectIDs[value] = id
	}
	return c.returnString(fmt.Sprintf("%s: 0x%012x", value.Type(), c.objectIDs[value]))
}

func runGetMetatable(c call) int {
	if protected := findMetamethod(c.checkValue(1), "__metatable"); protected != lua.LNil {
		return c.returnValues(protected)
	}
	if table, isTable := c.getArgument(1).(*lua.LTable); isTable && !isReadOnly(table) {
		return c.returnValues(table.Metatable)
	}
	if c.getArgument(1).Type() == lua.LTString {
		return c.returnValues(stringMetatable)
	}
	return c.returnValues(lua.LNil)
}

func runSetMetatable(c call) int {
	table, metatable := c.checkWritableTable(1), c.getArgument(2)
	c.checkArgument(c.argumentCount() > 1 && metatable == lua.LNil || metatable.Type() == lua.LTTable, 2, "nil or table expected")
	if findMetamethod(table, "__metatable") != lua.LNil {
		c.raisef("cannot change a protected metatable")
	}
	table.Metatable = metatable
	c.recordMetatable(table)
	return c.returnValues(table)
}

func runLoad(c call) int {
	reader, source := c.checkType(1, lua.LTFunction), textBuffer{call: c}
	for {
		part, _ := c.convertToString(c.callFunction(reader))
		if part == "" {
			return c.loadSource(string(source.data))
		}
		source.appendText(part)
	}
}

func (c call) loadSource(source string) int {
	c.chargeMemory(estimateCompilationBytes(source))
	w := newRewriter(source, c.version)
	var program *Program
	function, err := w.parseFunction()
	if c.version >= 6 {
		c.chargeSteps(w.countCompileSteps())
	}
	if err == nil {
		program, err = w.compileFunction(function)
	}
	switch {
	case c.version >= 6:
	case err != nil:
		c.chargeSteps(min(len(source)*len(source), maxComparisonCount) / comparisonsPerStep)
	default:
		c.chargeSteps(program.CompileStepCount)
	}
	if err != nil {
		return c.returnValues(lua.LNil, lua.LString(err.Error()))
	}
	return c.returnValues(program.function)
}
