package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// All changes of tables pass through this file, which charges for them. It keeps the last element of a table's array
// part non-nil, so that the engine finds the length in constant time.

// arrayIndexLimit is the first index that is stored in the hash part. The engine allocates all array slots below an index.
const arrayIndexLimit = 1 << 16

// hashEntrySteps is for adding or deleting an entry of the hash part.
const hashEntrySteps = 16

// keyOrder lists the keys of a hash part from which one was deleted. The engine would pass deleted keys without charge.
type keyOrder struct {
	keys    []lua.LValue
	indexes map[lua.LValue]int
}

func (o *keyOrder) addKey(key lua.LValue) {
	if _, found := o.indexes[key]; !found {
		o.indexes[key], o.keys = len(o.keys), append(o.keys, key)
	}
}

// allocateTable sets both capacities, because the engine's defaults take 3 KB.
func allocateTable(elementCount int) *lua.LTable {
	return (*lua.LState).CreateTable(nil, min(max(elementCount, 1), arrayIndexLimit), 1)
}

// newTable returns a table with capacity for elementCount elements, for which setElement charges.
func (r *run) newTable(elementCount int) *lua.LTable {
	r.chargeMemory(tableBytes)
	r.chargeSteps(libraryCallSteps)
	return allocateTable(elementCount)
}

func (r *run) newString(data []byte) lua.LValue {
	r.chargeMemory(valueBytes + len(data))
	return lua.LString(data)
}

func (r *run) newStringArray(elements [][]byte) *lua.LTable {
	table := r.newTable(len(elements))
	for index, element := range elements {
		r.setElement(table, index+1, r.newString(element))
	}
	return table
}

// newRecord returns a table with one field.
func (r *run) newRecord(name string, value lua.LValue) *lua.LTable {
	table := r.newTable(0)
	r.setEntry(table, lua.LString(name), value)
	return table
}

func findArrayIndex(key lua.LValue) (index int, isInArray bool) {
	number, _ := key.(lua.LNumber)
	if number >= 1 && number < arrayIndexLimit {
		return int(number), lua.LNumber(int(number)) == number
	}
	return 0, false
}

// chargeKey charges for hashing or comparing key.
func (r *run) chargeKey(key lua.LValue) {
	text, _ := key.(lua.LString)
	r.chargeSteps(1 + len(text)/(2*scannedBytesPerStep))
}

func getElement(table *lua.LTable, index int) lua.LValue {
	if index >= 1 && index < arrayIndexLimit {
		return table.RawGetInt(index)
	}
	return table.RawGetH(lua.LNumber(index))
}

func (r *run) getEntry(table *lua.LTable, key lua.LValue) lua.LValue {
	r.chargeKey(key)
	return table.RawGet(key)
}

func (r *run) setElement(table *lua.LTable, index int, value lua.LValue) {
	switch length := table.Len(); {
	case index < 1 || index >= arrayIndexLimit:
		r.setHashEntry(table, lua.LNumber(index), value)
	case value != lua.LNil || index < length:
		r.chargeMemory(valueBytes * max(index-length, 0))
		table.RawSetInt(index, value)
	case index == length:
		for table.Remove(length); length > 1 && table.RawGetInt(length-1) == lua.LNil; length-- {
			r.chargeSteps(1)
			table.Remove(length - 1)
		}
	}
}

// setEntry takes a key that is neither nil nor NaN.
func (r *run) setEntry(table *lua.LTable, key, value lua.LValue) {
	if index, isInArray := findArrayIndex(key); isInArray {
		r.setElement(table, index, value)
	} else {
		r.setHashEntry(table, key, value)
	}
}

// setChecked is setEntry for any key.
func (c call) setChecked(table *lua.LTable, key, value lua.LValue) {
	if number, _ := key.(lua.LNumber); math.IsNaN(float64(number)) {
		c.raisef("table index is NaN")
	} else if key == lua.LNil {
		c.raisef("table index is nil")
	}
	c.setEntry(table, key, value)
}

func (r *run) setHashEntry(table *lua.LTable, key, value lua.LValue) {
	switch exists, order := r.getEntry(table, key) != lua.LNil, r.keyOrders[table]; {
	case !exists && value == lua.LNil:
		return
	case !exists:
		r.chargeHashEntry(key)
		if order != nil {
			order.addKey(key)
		} else if first := findFirstHashKey(table); first == lua.LNil {
			r.chargeMemory(2 * hashEntryBytes)
		} else {
			r.chargeKey(first)
		}
	case value == lua.LNil && order == nil:
		r.recordKeyOrder(table)
	}
	table.RawSetH(key, value)
	if name, _ := key.(lua.LString); name == "__index" {
		r.recordIndexTable(value)
	}
}

func (r *run) chargeHashEntry(key lua.LValue) {
	r.chargeKey(key)
	r.chargeSteps(hashEntrySteps)
	r.chargeMemory(hashEntryBytes)
}

// findFirstHashKey takes a table without a keyOrder.
func findFirstHashKey(table *lua.LTable) lua.LValue {
	lastIndex := lua.LNil
	if length := table.Len(); length > 0 {
		lastIndex = newNumber(float64(length))
	}
	key, _ := table.Next(lastIndex)
	return key
}

func (r *run) recordKeyOrder(table *lua.LTable) {
	order := &keyOrder{indexes: make(map[lua.LValue]int)}
	for key := findFirstHashKey(table); key != lua.LNil; key, _ = table.Next(key) {
		r.chargeHashEntry(key)
		order.addKey(key)
	}
	if r.keyOrders == nil {
		r.keyOrders = make(map[*lua.LTable]*keyOrder)
	}
	r.keyOrders[table] = order
}

// findNextEntry iterates over the array part, and then over the other keys in the order of their first insertion.
func (c call) findNextEntry(table *lua.LTable, previous lua.LValue) (key, value lua.LValue) {
	order, orderIndex := c.keyOrders[table], 0
	index, isInArray := findArrayIndex(previous)
	switch {
	case isInArray || previous == lua.LNil:
		for length := table.Len(); index < length; index++ {
			c.chargeSteps(1)
			if table.RawGetInt(index+1) != lua.LNil {
				return newNumber(float64(index + 1)), table.RawGetInt(index + 1)
			}
		}
		if order == nil {
			key = findFirstHashKey(table)
			return key, c.getEntry(table, key)
		}
	case order == nil && c.getEntry(table, previous) != lua.LNil:
		key, value = table.Next(previous)
		c.chargeKey(key)
		return key, value
	case order == nil || order.keys[order.indexes[previous]] != previous:
		c.raiseValue(lua.LString("invalid key to 'next'"))
	default:
		c.chargeKey(previous)
		orderIndex = order.indexes[previous] + 1
	}
	for _, key := range order.keys[orderIndex:] {
		c.chargeSteps(libraryCallSteps)
		if value := c.getEntry(table, key); value != lua.LNil {
			return key, value
		}
	}
	return lua.LNil, lua.LNil
}

// visitEntries calls visit in the order of findNextEntry.
func (r *run) visitEntries(table *lua.LTable, visit func(key, value lua.LValue)) {
	c := call{run: r} // Only an invalid key needs a thread.
	for key, value := c.findNextEntry(table, lua.LNil); key != lua.LNil; key, value = c.findNextEntry(table, key) {
		visit(key, value)
	}
}

// measureTable returns an index whose element is not nil and precedes a nil, or 0.
func (r *run) measureTable(table *lua.LTable) int {
	const minSparseLength = 8
	present, absent := table.Len(), 0
	switch {
	case present >= minSparseLength && table.RawGetInt(present-1) == lua.LNil && table.RawGetInt(present/2) == lua.LNil:
		// In Lua, the length of a table does not reach an isolated high index either.
		present, absent = 0, present/2
	case present == arrayIndexLimit-1:
		for absent = present + MaxMemoryBytes/hashEntryBytes; getElement(table, absent) != lua.LNil; absent++ {
			r.chargeSteps(2)
		}
	}
	for absent-present > 1 {
		r.chargeSteps(2)
		if middle := (present + absent) / 2; getElement(table, middle) == lua.LNil {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

// measureIndexes returns the number of entries, and the highest key if all keys are positive integers, or else -1.
func (r *run) measureIndexes(table *lua.LTable) (entryCount, maxIndex int) {
	r.visitEntries(table, func(key, _ lua.LValue) {
		entryCount++
		if number, _ := key.(lua.LNumber); maxIndex >= 0 && number >= 1 && number <= math.MaxInt32 && lua.LNumber(int(number)) == number {
			maxIndex = max(maxIndex, int(number))
		} else {
			maxIndex = -1
		}
	})
	return entryCount, maxIndex
}

// findMetamethod returns nil unless value is a table whose metatable has event.
func findMetamethod(value lua.LValue, event string) lua.LValue {
	if table, isTable := value.(*lua.LTable); isTable {
		if metatable, hasMetatable := table.Metatable.(*lua.LTable); hasMetatable {
			return metatable.RawGetString(event)
		}
	}
	return lua.LNil
}
