package script

import lua "github.com/yuin/gopher-lua"

func listTableFunctions() library {
	return library{
		"concat": runTableConcat, "insert": runTableInsert, "remove": runTableRemove, "sort": runTableSort,
		"foreach": runForEach, "foreachi": runForEachElement, "maxn": runMaxIndex,
		"getn": func(c call) int { return c.returnInteger(c.measureTable(c.checkTable(1))) },
	}
}

func runTableConcat(c call) int {
	table, separator, output := c.checkTable(1), "", textBuffer{call: c}
	if c.getArgument(2) != lua.LNil {
		separator = c.checkString(2)
	}
	for index, last := c.checkRange(table, 3); index <= last; index++ {
		text, isValid := c.convertToString(getElement(table, index))
		if !isValid {
			c.raisef("invalid value (%s) at index %d in table for 'concat'", getElement(table, index).Type(), index)
		}
		output.appendText(text)
		if index < last {
			output.appendText(separator)
		}
	}
	return output.returnText()
}

func runTableInsert(c call) int {
	table := c.checkWritableTable(1)
	index := c.measureTable(table) + 1
	if c.argumentCount() == 3 {
		target := c.checkInteger(2)
		for ; index > target; index-- {
			c.chargeSteps(1)
			c.setElement(table, index, getElement(table, index-1))
		}
		index = target
	} else if c.argumentCount() != 2 {
		c.raisef("wrong number of arguments to 'insert'")
	}
	c.setElement(table, index, c.getArgument(c.argumentCount()))
	return 0
}

func runTableRemove(c call) int {
	table := c.checkWritableTable(1)
	length := c.measureTable(table)
	index := c.checkOptionalInteger(2, length)
	if index < 1 || index > length {
		return 0
	}
	removed := getElement(table, index)
	// The engine also moves the elements after length.
	if index < length && length < arrayIndexLimit && (c.version < 6 || length == table.Len()) {
		c.chargeScan(length - index)
		return c.returnValues(table.Remove(index))
	}
	for ; index < length; index++ {
		c.chargeSteps(1)
		c.setElement(table, index, getElement(table, index+1))
	}
	c.setElement(table, length, lua.LNil)
	return c.returnValues(removed)
}

func runMaxIndex(c call) int {
	var highest lua.LNumber
	c.visitEntries(c.checkTable(1), func(key, _ lua.LValue) {
		number, _ := key.(lua.LNumber)
		highest = max(highest, number)
	})
	return c.returnValues(highest)
}

func runForEach(c call) int {
	table, function := c.checkTable(1), c.checkType(2, lua.LTFunction)
	for key, value := c.findNextEntry(table, lua.LNil); key != lua.LNil; key, value = c.findNextEntry(table, key) {
		if result := c.callFunction(function, key, value); result != lua.LNil {
			return c.returnValues(result)
		}
	}
	return 0
}

func runForEachElement(c call) int {
	table, function := c.checkTable(1), c.checkType(2, lua.LTFunction)
	for index := range c.measureTable(table) {
		if result := c.callFunction(function, lua.LNumber(index+1), getElement(table, index+1)); result != lua.LNil {
			return c.returnValues(result)
		}
	}
	return 0
}

func runTableSort(c call) int {
	table := c.checkWritableTable(1)
	isLess := func(left, right lua.LValue) bool {
		c.chargeKey(left)
		return c.thread.LessThan(left, right)
	}
	if c.getArgument(2) != lua.LNil {
		function := c.checkType(2, lua.LTFunction)
		isLess = func(left, right lua.LValue) bool { return lua.LVAsBool(c.callFunction(function, left, right)) }
	}
	length := c.measureTable(table)
	c.chargeMemory(length * valueBytes)
	values := make([]lua.LValue, length)
	for index := range values {
		values[index] = getElement(table, index+1)
	}
	sortValues(values, make([]lua.LValue, length/2), isLess)
	for index, value := range values {
		c.setElement(table, index+1, value)
	}
	return 0
}

// sortValues is a stable merge sort. A script observes each comparison, and those of package slices can change with Go's version.
func sortValues(values, scratch []lua.LValue, isLess func(left, right lua.LValue) bool) {
	middle := len(values) / 2
	if middle == 0 {
		return
	}
	sortValues(values[:middle], scratch, isLess)
	sortValues(values[middle:], scratch, isLess)
	left, right := scratch[:copy(scratch, values[:middle])], values[middle:]
	for index := 0; len(left) > 0; index++ {
		if len(right) > 0 && isLess(right[0], left[0]) {
			values[index], right = right[0], right[1:]
		} else {
			values[index], left = left[0], left[1:]
		}
	}
}
