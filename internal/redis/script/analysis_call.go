package script

import (
	"slices"

	"github.com/yuin/gopher-lua/ast"

	"sunkv/internal/redis/spec"
)

// maxBuiltinNesting limits library functions that call each other in an analysis.
const maxBuiltinNesting = 8

// findBuiltin returns the origin of a global or of a field of a library. A function that is not listed here must not
// store or return an argument that is a table or a function.
func (a *analysis) findBuiltin(name string) originSet {
	switch name {
	case "_G", "load", "loadstring", "setmetatable", "rawset", "xpcall", "coroutine", "table.foreach", "table.foreachi":
		panic(unboundedAccess{})
	case "redis", "redis.call", "redis.pcall", "server", "server.call", "server.pcall", "table", "table.insert", "table.remove",
		"pairs", "ipairs", "next", "rawget", "unpack", "select", "assert", "pcall", "error":
	default:
		return originSet{a.data}
	}
	return originSet{a.ensureOrigin(name, origin{builtinName: name})}
}

func (a *analysis) evaluateCall(e *ast.FuncCallExpr) valueList {
	if e.Func != nil {
		return a.callOrigins(a.evaluateValue(e.Func), a.evaluateList(e.Args), e.Args)
	}
	receiver, arguments := a.evaluateValue(e.Receiver), a.evaluateList(e.Args)
	arguments.fixed = slices.Insert(arguments.fixed, 0, receiver)
	return a.callOrigins(a.loadElement(receiver, e.Method), arguments, nil)
}

// callOrigins returns the results of any of functions. expressions is nil or holds the arguments' syntax.
func (a *analysis) callOrigins(functions originSet, arguments valueList, expressions []ast.Expr) (union valueList) {
	if a.callDepth++; a.callDepth > maxBuiltinNesting {
		panic(unboundedAccess{})
	}
	for _, function := range functions {
		results := a.callOrigin(function, arguments, expressions)
		fixed := make([]originSet, max(len(union.fixed), len(results.fixed)))
		for index := range fixed {
			fixed[index] = a.computeUnion(union.getValue(index), results.getValue(index))
		}
		union = valueList{fixed, a.computeUnion(union.rest, results.rest)}
	}
	a.callDepth--
	return union
}

func (a *analysis) callOrigin(called *origin, arguments valueList, expressions []ast.Expr) valueList {
	if called.function != nil {
		a.assignValues(&called.function.parameters, arguments)
		return called.function.results
	}
	first, data := arguments.getValue(0), originSet{a.data}
	switch called.builtinName {
	case "redis.call", "redis.pcall", "server.call", "server.pcall":
		a.recordCommands(arguments, expressions)
	case "pairs", "ipairs":
		return valueList{fixed: []originSet{a.findBuiltin("next"), first, data}}
	case "next":
		keys := data
		for _, table := range first {
			keys = a.computeUnion(keys, table.keys)
		}
		return valueList{fixed: []originSet{keys, a.loadElement(first, "")}}
	case "unpack", "rawget", "table.remove":
		return valueList{rest: a.loadElement(first, "")}
	case "table.insert":
		inserted := arguments.dropValues(1)
		if len(expressions) == 3 && !hasMultipleValues(expressions[2]) {
			inserted = arguments.dropValues(2)
		}
		a.storeEntry(first, nil, a.mergeValues(inserted))
	case "select":
		return valueList{rest: a.mergeValues(arguments)}
	case "assert":
		return arguments
	case "error":
		a.assignValue(&a.raised, first)
	case "pcall":
		results := a.callOrigins(first, arguments.dropValues(1), expressions[min(len(expressions), 1):])
		return valueList{slices.Concat([]originSet{nil, a.computeUnion(data, a.raised, results.getValue(0))}, results.dropValues(1).fixed), results.rest}
	default:
		// Any other library function may pass data, or the elements of its first argument, to a function among its arguments.
		callbacks := slices.DeleteFunc(slices.Clone(a.mergeValues(arguments)), func(argument *origin) bool { return argument.function == nil && argument.builtinName == "" })
		if len(callbacks) > 0 {
			a.callOrigins(callbacks, valueList{rest: a.computeUnion(data, a.loadElement(first, ""))}, nil)
		}
	}
	return valueList{rest: data}
}

func (a *analysis) isDeclaredKey(value originSet) bool {
	return len(value) == 0 || len(value) == 1 && value[0] == a.declaredKey
}

func (a *analysis) recordCommands(arguments valueList, expressions []ast.Expr) {
	for _, name := range arguments.getValue(0) {
		if name.command == nil {
			panic(unboundedAccess{})
		}
		if !slices.Contains(a.access.Commands, name.command) {
			a.access.Commands = append(a.access.Commands, name.command)
		}
		a.access.MayUseUndeclaredKeys = a.access.MayUseUndeclaredKeys || !a.hasOnlyDeclaredKeys(name.command, arguments, expressions)
	}
}

// hasOnlyDeclaredKeys lets command find its keys among words that stand for the arguments.
func (a *analysis) hasOnlyDeclaredKeys(command *spec.Command, arguments valueList, expressions []ast.Expr) bool {
	wordCount := len(arguments.fixed)
	if len(arguments.rest) > 0 {
		wordCount += 2 + 2*wordCount // The number of keys of XREAD is half of that of its last words.
	}
	// Only the word of a declared key is nil.
	words := make([][]byte, max(wordCount, command.Arity, -command.Arity))
	for index := range words {
		if !a.isDeclaredKey(arguments.getValue(index)) {
			if words[index] = []byte{}; index < len(expressions) {
				words[index] = append(words[index], findLiteral(expressions[index])...)
			}
		}
	}
	keys, step, err := command.FindKeys(words)
	for index := 0; index < len(keys); index += step {
		if keys[index] != nil {
			return false
		}
	}
	return err == nil && !command.ReadsAllKeys()
}
