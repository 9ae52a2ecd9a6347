package script

import (
	"fmt"

	lua "github.com/yuin/gopher-lua"
)

// call is one call of a library function. Arguments are numbered from 1. A function returns the number of its results.
type call struct {
	*run
	thread *lua.LState
	name   string
}

func wrapFunction(name string, function func(call) int) *lua.LFunction {
	return &lua.LFunction{IsG: true, Env: globals, GFunction: func(thread *lua.LState) int {
		r := thread.Context().(*run)
		r.chargeSteps(libraryCallSteps)
		return function(call{run: r, thread: thread, name: name})
	}}
}

func (r *run) newClosure(function func(call) int) *lua.LFunction {
	r.chargeMemory(functionBytes + 2*upvalueBytes)
	return wrapFunction("?", function)
}

func (c call) argumentCount() int { return c.thread.GetTop() }

func (c call) getArgument(index int) lua.LValue { return c.thread.Get(index) }

func (c call) listArguments(first int) []lua.LValue {
	arguments := make([]lua.LValue, max(c.argumentCount()-first+1, 0))
	c.chargeSteps(len(arguments))
	for index := range arguments {
		arguments[index] = c.getArgument(first + index)
	}
	return arguments
}

func (c call) returnValues(values ...lua.LValue) int {
	for _, value := range values {
		c.thread.Push(value)
	}
	return len(values)
}

func (c call) returnNumber(number float64) int { return c.returnValues(newNumber(number)) }

func (c call) returnInteger(integer int) int { return c.returnNumber(float64(integer)) }

// returnString takes text that is already charged for, or is a part of another string.
func (c call) returnString(text string) int { return c.returnValues(lua.LString(text)) }

// callFunction returns the first result of function.
func (c call) callFunction(function lua.LValue, arguments ...lua.LValue) lua.LValue {
	c.chargeSteps(libraryCallSteps)
	c.thread.Push(function)
	c.thread.Call(c.returnValues(arguments...), 1)
	result := c.thread.Get(-1)
	c.thread.Pop(1)
	return result
}

// The raise methods never return. They have a result so that a library function can end with them.

func (c call) raiseValue(value lua.LValue) int {
	c.thread.Error(value, 0)
	return 0
}

// raiseAtLevel prefixes message with the line of the function at a level of the call stack.
func (c call) raiseAtLevel(level int, message string) int {
	c.chargeMemory(len(message))
	if line := findLine(c.thread, level); line > 0 {
		message = syntaxError{line, message}.Error()
	}
	return c.raiseValue(lua.LString(message))
}

func (c call) raisef(format string, arguments ...any) int {
	return c.raiseAtLevel(1, fmt.Sprintf(format, arguments...))
}

func (c call) checkArgument(isValid bool, index int, message string) {
	if !isValid {
		c.raisef("bad argument #%d to '%s' (%s)", index, c.name, message)
	}
}

func (c call) raiseTypeError(index int, expected lua.LValueType) {
	actual := "no value"
	if index <= c.argumentCount() {
		actual = c.getArgument(index).Type().String()
	}
	c.checkArgument(false, index, expected.String()+" expected, got "+actual)
}

func (c call) checkValue(index int) lua.LValue {
	c.checkArgument(index <= c.argumentCount(), index, "value expected")
	return c.getArgument(index)
}

func (c call) checkType(index int, expected lua.LValueType) lua.LValue {
	value := c.getArgument(index)
	if value.Type() != expected {
		c.raiseTypeError(index, expected)
	}
	return value
}

func (c call) checkTable(index int) *lua.LTable { return c.checkType(index, lua.LTTable).(*lua.LTable) }

func (c call) checkWritableTable(index int) *lua.LTable {
	table := c.checkTable(index)
	if isReadOnly(table) {
		c.raiseValue(lua.LString(readOnlyMessage))
	}
	return table
}

func (c call) checkString(index int) string {
	text, isValid := c.convertToString(c.getArgument(index))
	if !isValid {
		c.raiseTypeError(index, lua.LTString)
	}
	return text
}

func (c call) checkNumber(index int) float64 {
	number, isValid := c.convertToNumber(c.getArgument(index))
	if !isValid {
		c.raiseTypeError(index, lua.LTNumber)
	}
	return number
}

// checkInteger limits the magnitude, so that sums of its results cannot overflow.
func (c call) checkInteger(index int) int {
	return int(min(max(truncateNumber(c.checkNumber(index)), -maxExactInteger), maxExactInteger))
}

func (c call) checkOptionalInteger(index, defaultValue int) int {
	if c.getArgument(index) == lua.LNil {
		return defaultValue
	}
	return c.checkInteger(index)
}

// textBuffer builds a string, and charges before it grows.
type textBuffer struct {
	call
	data []byte
}

func (b *textBuffer) appendText(text string) {
	b.chargeMemory(2 * len(text))
	b.data = append(b.data, text...)
}

func (b *textBuffer) appendBytes(data ...byte) {
	b.chargeMemory(2 * len(data))
	b.data = append(b.data, data...)
}

func (b *textBuffer) returnText() int { return b.returnString(string(b.data)) }
