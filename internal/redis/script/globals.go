package script

import (
	"maps"
	"math"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

const readOnlyMessage = "Attempt to modify a readonly table"

// library holds functions by name.
type library map[string]func(call) int

// constants holds the other fields of a library's table.
type constants map[string]lua.LValue

// All runs share these values, so nothing may change them after init.
var (
	globals    = allocateTable(0)
	intrinsics = make(map[string]*lua.LFunction)
	// A table is read-only if it has one of these two metatables, which scripts cannot get.
	globalsMetatable, readOnlyMetatable = allocateTable(0), allocateTable(0)
	// primitiveMetatable replaces the engine's error messages, which can contain addresses.
	primitiveMetatable, stringMetatable = allocateTable(0), allocateTable(0)
	// jsonNull is cjson.null.
	jsonNull = &lua.LUserData{Metatable: primitiveMetatable}

	nextFunction, nextElementFunction *lua.LFunction
)

func init() {
	lua.MaxArrayIndex, lua.CompatVarArg, lua.MaxTableGetLoop = arrayIndexLimit, false, maxMetatableChainLength
	for name, function := range listIntrinsics() {
		intrinsics[name] = wrapFunction(name, function)
	}
	nextFunction, nextElementFunction = wrapFunction("next", runNext), wrapFunction("ipairs", runNextElement)
	stringTable, serverTable := newLibraryTable(listStringFunctions(), nil), newLibraryTable(listServerFunctions(), serverConstants)
	fillLibraryTable(globals, listBaseFunctions(), constants{
		"_G": globals, "_VERSION": lua.LString("Lua 5.1"), "next": nextFunction,
		"string": stringTable, "redis": serverTable, "server": serverTable,
		"table":     newLibraryTable(listTableFunctions(), nil),
		"math":      newLibraryTable(listMathFunctions(), constants{"pi": lua.LNumber(math.Pi), "huge": lua.LNumber(math.Inf(1))}),
		"coroutine": newLibraryTable(listCoroutineFunctions(), nil),
		"bit":       newLibraryTable(listBitFunctions(), nil),
		"struct":    newLibraryTable(listStructFunctions(), nil),
		"cjson":     newLibraryTable(listJSONFunctions(), constants{"null": jsonNull}),
		"cmsgpack":  newLibraryTable(listMessagePackFunctions(), nil),
		"os":        newLibraryTable(library{"clock": func(c call) int { return c.returnNumber(float64(c.stepCount) / stepsPerSecond) }}, nil),
	})
	fillLibraryTable(globalsMetatable, library{"__index": getMissingGlobal}, nil)
	globals.Metatable = globalsMetatable

	operators := library{}
	for _, event := range []string{"__add", "__sub", "__mul", "__div", "__unm"} {
		operators[event] = newArithmetic(event)
	}
	operators["__call"] = func(c call) int { return c.raisef("attempt to call a %s value", c.getArgument(1).Type()) }
	fillLibraryTable(stringMetatable, operators, constants{"__index": stringTable})
	operators["__index"] = func(c call) int { return c.raisef("attempt to index a %s value", c.getArgument(1).Type()) }
	fillLibraryTable(primitiveMetatable, operators, nil)
}

func newLibraryTable(functions library, fields constants) *lua.LTable {
	table := allocateTable(0)
	fillLibraryTable(table, functions, fields)
	return table
}

// fillLibraryTable inserts in the order of the names, which is then the order of iteration, and makes table read-only.
func fillLibraryTable(table *lua.LTable, functions library, fields constants) {
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		table.RawSetString(name, wrapFunction(name, functions[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		table.RawSetString(name, fields[name])
	}
	table.Metatable = readOnlyMetatable
}

func isReadOnly(table *lua.LTable) bool {
	metatable, _ := table.Metatable.(*lua.LTable)
	return metatable == readOnlyMetatable || metatable == globalsMetatable
}

func getMissingGlobal(c call) int {
	switch name := c.checkString(2); name {
	case "KEYS":
		return c.returnValues(c.keyTable)
	case "ARGV":
		return c.returnValues(c.argumentTable)
	default:
		return c.raisef("Script attempted to access nonexistent global variable '%s'", name)
	}
}
