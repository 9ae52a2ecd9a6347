package script

import (
	"math"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// A layout has one character for each field of a table constructor. Values beyond it are positional.
const layoutPositional, layoutKeyed, layoutContinued = 'p', 'k', '+'

const (
	// maxMetatableChainLength limits the tables that one access follows through __index or __newindex.
	maxMetatableChainLength = 16
	// minAppendedBytes is the length from which a concatenation keeps capacity for the next one.
	minAppendedBytes = 256
)

func listIntrinsics() library {
	return library{
		"..": concatenateOperands, "#": measureOperand, "%": newArithmetic("__mod"), "^": newArithmetic("__pow"),
		"setField":  setField,
		"setGlobal": func(c call) int { return c.raisef(readOnlyMessage) },
		"constructTable": func(c call) int {
			// A trailing nil is not stored, so its capacity would not be charged.
			lastIndex, keyedCount := c.argumentCount(), strings.Count(c.checkString(1), string(layoutKeyed))
			for c.getArgument(lastIndex) == lua.LNil {
				lastIndex--
			}
			return fillTable(c, c.newTable(lastIndex-1-2*keyedCount), 0)
		},
		"convertLoopBound": func(c call) int {
			number, isNumber := c.convertToNumber(c.getArgument(1))
			if !isNumber {
				c.raisef("'for' %s must be a number", c.checkString(2))
			}
			return c.returnNumber(number)
		},
		"chargeString": func(c call) int {
			c.chargeKey(c.getArgument(1))
			return 1
		},
		"chargeValues": func(c call) int {
			c.chargeSteps(2 * c.argumentCount())
			return c.argumentCount()
		},
		"chargeSteps": func(c call) int {
			c.chargeSteps(c.checkInteger(1))
			return 0
		},
		"chargeClosure": func(c call) int {
			c.chargeClosure(c.getArgument(1).(*lua.LFunction))
			return 1
		},
	}
}

// fillTable takes a layout and the keys and values of fields. It returns table, or a function that takes the next fields.
func fillTable(c call, table *lua.LTable, length int) int {
	layout, isContinued := strings.CutSuffix(c.checkString(1), string(layoutContinued))
	for index, fieldIndex := 2, 0; index <= c.argumentCount(); index, fieldIndex = index+1, fieldIndex+1 {
		if fieldIndex < len(layout) && layout[fieldIndex] == layoutKeyed {
			c.setChecked(table, c.getArgument(index), c.getArgument(index+1))
			index++
		} else {
			length++
			c.setElement(table, length, c.getArgument(index))
		}
	}
	if isContinued {
		return c.returnValues(c.newClosure(func(next call) int { return fillTable(next, table, length) }))
	}
	return c.returnValues(table)
}

func setField(c call) int {
	target, key, value := c.getArgument(1), c.getArgument(2), c.getArgument(3)
	for range maxMetatableChainLength {
		table, isTable := target.(*lua.LTable)
		if !isTable {
			c.raisef("attempt to index a %s value", target.Type())
		}
		if isReadOnly(table) {
			c.raisef(readOnlyMessage)
		}
		if target = findMetamethod(table, "__newindex"); target == lua.LNil || c.getEntry(table, key) != lua.LNil {
			c.setChecked(table, key, value)
			return 0
		}
		if target.Type() == lua.LTFunction {
			c.callFunction(target, table, key, value)
			return 0
		}
	}
	return c.raisef("loop in settable")
}

func measureOperand(c call) int {
	switch operand := c.getArgument(1).(type) {
	case lua.LString:
		return c.returnInteger(len(operand))
	case *lua.LTable:
		return c.returnInteger(c.measureTable(operand))
	}
	return c.raisef("attempt to get length of a %s value", c.getArgument(1).Type())
}

func isText(value lua.LValue) bool {
	return value.Type() == lua.LTString || value.Type() == lua.LTNumber
}

func concatenateOperands(c call) int {
	last := c.argumentCount()
	for last > 1 {
		first := last + 1
		for first > 1 && isText(c.getArgument(first-1)) {
			first--
		}
		if first < last {
			c.thread.Replace(first, c.joinArguments(first, last))
			last = first
			continue
		}
		left, right := c.getArgument(last-1), c.getArgument(last)
		last--
		c.thread.Replace(last, c.callBinaryMetamethod("__concat", "concatenate", left, right, isText(left)))
	}
	c.thread.SetTop(1)
	return 1
}

// joinArguments appends in place if the first is the last long result, so that a loop over s = s .. x takes linear memory.
func (c call) joinArguments(first, last int) lua.LString {
	parts, byteCount := make([]string, 0, 8), 0
	for index := first; index <= last; index++ {
		parts = append(parts, c.checkString(index))
		byteCount += len(parts[index-first])
	}
	if byteCount < minAppendedBytes {
		c.chargeMemory(valueBytes + byteCount)
		return lua.LString(strings.Join(parts, ""))
	}
	buffer := &c.lastConcatenation
	if buffer.Len() > 0 && buffer.String() == parts[0] {
		c.chargeSteps(buffer.Len() / (16 * copiedBytesPerStep))
		if parts, byteCount = parts[1:], byteCount-buffer.Len(); byteCount == 0 && c.version >= 6 {
			// Only a loop that appends nothing can compare the same copy of the buffer again, byte by byte.
			c.chargeSteps(buffer.Len() / (4 * copiedBytesPerStep))
		}
		// The buffer's own capacity depends on the version of Go.
		if buffer.Len()+byteCount > c.concatenationCapacity {
			c.concatenationCapacity = 2 * (buffer.Len() + byteCount)
			c.chargeMemory(c.concatenationCapacity)
		}
	} else {
		c.chargeMemory(byteCount)
		buffer.Reset()
		c.concatenationCapacity = byteCount
	}
	buffer.Grow(byteCount)
	for _, part := range parts {
		buffer.WriteString(part)
	}
	return lua.LString(buffer.String())
}

func (c call) callBinaryMetamethod(event, action string, left, right lua.LValue, isLeftValid bool) lua.LValue {
	for _, operand := range []lua.LValue{left, right} {
		if handler := findMetamethod(operand, event); handler != lua.LNil {
			return c.callFunction(handler, left, right)
		}
	}
	if isLeftValid {
		left = right
	}
	c.raisef("attempt to %s a %s value", action, left.Type())
	return nil
}

// newArithmetic returns an operator. As a metamethod of strings, it takes precedence over the engine's conversions.
func newArithmetic(event string) func(call) int {
	return func(c call) int {
		if event == "__unm" {
			c.thread.SetTop(1)
			c.thread.Push(lua.LNumber(-1))
		}
		left, isLeftNumber := c.convertToNumber(c.getArgument(1))
		right, isRightNumber := c.convertToNumber(c.getArgument(2))
		if !isLeftNumber || !isRightNumber {
			return c.returnValues(c.callBinaryMetamethod(event, "perform arithmetic on", c.getArgument(1), c.getArgument(2), isLeftNumber))
		}
		switch event {
		case "__add":
			return c.returnNumber(left + right)
		case "__sub":
			return c.returnNumber(left - right)
		case "__mul", "__unm":
			return c.returnNumber(left * right)
		case "__div":
			return c.returnNumber(left / right)
		case "__mod":
			// The conversion prevents a fused multiply-add.
			return c.returnNumber(left - float64(math.Floor(left/right)*right))
		}
		return c.returnNumber(c.computePower(left, right))
	}
}
