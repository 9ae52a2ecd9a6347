package script

import (
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"

	"sunkv/internal/redis/spec"
)

// Access is an upper bound on what a script does, for any keys and arguments.
type Access struct {
	// Commands lists those that it can call, unless MayCallAnyCommand is set.
	Commands          []*spec.Command
	MayCallAnyCommand bool
	// MayUseUndeclaredKeys reports that a key of a command may not be an element of KEYS.
	MayUseUndeclaredKeys bool
}

// maxAnalysisWork limits the comparisons of an analysis, after which a script may do anything.
const maxAnalysisWork = 2_000_000

// unboundedAccess is the panic that ends an analysis whose script may do anything.
type unboundedAccess struct{}

// origin stands for all values that one expression or library function creates.
type origin struct {
	// keys and elements hold what is stored in a table.
	keys, elements originSet
	function       *abstractFunction
	// builtinName is set for a library or one of its functions, and command for a string that names one.
	builtinName string
	command     *spec.Command
}

// originSet holds the origins that a value can have. Nil and booleans have none.
type originSet []*origin

// valueList describes several values. rest stands for all that follow fixed.
type valueList struct {
	fixed []originSet
	rest  originSet
}

func (l valueList) getValue(index int) originSet {
	if index < len(l.fixed) {
		return l.fixed[index]
	}
	return l.rest
}

func (l valueList) dropValues(count int) valueList {
	return valueList{l.fixed[min(count, len(l.fixed)):], l.rest}
}

type abstractFunction struct{ parameters, results valueList }

// analysis finds the origins of each variable regardless of the order of statements. It visits a script until no set grows.
type analysis struct {
	scopeStack[originSet]
	access      Access
	findCommand func(name []byte) *spec.Command
	// declaredKey is the origin of the elements of KEYS, and data that of any other string, number or reply.
	declaredKey, data *origin
	// raised holds the arguments of error.
	raised originSet

	origins    map[any]*origin
	variables  map[ast.Stmt][]originSet
	function   *abstractFunction
	hasChanged bool
	work       int
	callDepth  int
}

// Analyze takes a script that compiles. findCommand returns nil for a name that a script cannot call.
func Analyze(source string, findCommand func(name []byte) *spec.Command) (access Access) {
	defer func() {
		if recover() != nil {
			access = Access{MayCallAnyCommand: true, MayUseUndeclaredKeys: true}
		}
	}()
	if needsPermit(estimateCompilationBytes(source)) && acquirePermit(true) == nil {
		defer releasePermit()
	}
	statements, _ := parse.Parse(strings.NewReader(source), chunkName)
	a := &analysis{findCommand: findCommand, data: &origin{}, origins: make(map[any]*origin), variables: make(map[ast.Stmt][]originSet), hasChanged: true}
	a.data.elements = originSet{a.data}
	a.declaredKey = &origin{elements: originSet{a.data}}
	a.declareVariable("KEYS", &originSet{{elements: originSet{a.declaredKey}}})
	a.declareVariable("ARGV", &originSet{a.data})
	for chunk := (&ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: statements}); a.hasChanged; {
		a.hasChanged = false
		a.visitFunction(chunk)
	}
	return a.access
}

func (a *analysis) addWork(comparisonCount int) {
	if a.work += comparisonCount; a.work > maxAnalysisWork {
		panic(unboundedAccess{})
	}
}

func (a *analysis) computeUnion(union originSet, others ...originSet) originSet {
	union = slices.Clip(union)
	for _, other := range others {
		a.addWork(1 + len(other)*(len(union)+len(other)))
		for _, added := range other {
			if !slices.Contains(union, added) {
				union = append(union, added)
			}
		}
	}
	return union
}

func (a *analysis) mergeValues(list valueList) originSet {
	return a.computeUnion(list.rest, list.fixed...)
}

func (a *analysis) assignValue(target *originSet, value originSet) {
	union := a.computeUnion(*target, value)
	*target, a.hasChanged = union, a.hasChanged || len(union) > len(*target)
}

func (a *analysis) assignValues(target *valueList, values valueList) {
	for index := range target.fixed {
		a.assignValue(&target.fixed[index], values.getValue(index))
	}
	a.assignValue(&target.rest, a.mergeValues(values.dropValues(len(target.fixed))))
}

// ensureOrigin returns the same origin in each visit. It starts as initial.
func (a *analysis) ensureOrigin(identity any, initial origin) *origin {
	if a.origins[identity] == nil {
		a.origins[identity] = &initial
	}
	return a.origins[identity]
}

func (a *analysis) ensureVariables(declaration ast.Stmt, count int) []originSet {
	if a.variables[declaration] == nil {
		a.variables[declaration] = make([]originSet, count)
	}
	return a.variables[declaration]
}

func (a *analysis) declareVariables(declaration ast.Stmt, names []string, values valueList) {
	variables := a.ensureVariables(declaration, len(names))
	for index, name := range names {
		a.assignValue(&variables[index], values.getValue(index))
		a.declareVariable(name, &variables[index])
	}
}

func (a *analysis) visitFunction(e *ast.FunctionExpr) *origin {
	const distinctResultCount = 4
	created := a.ensureOrigin(e, origin{function: &abstractFunction{
		parameters: valueList{fixed: make([]originSet, len(e.ParList.Names))}, results: valueList{fixed: make([]originSet, distinctResultCount)},
	}})
	defer a.openScope()()
	for index, name := range e.ParList.Names {
		a.declareVariable(name, &created.function.parameters.fixed[index])
	}
	outer := a.function
	a.function = created.function
	a.visitStatements(&e.Stmts)
	a.function = outer
	return created
}

func (a *analysis) visitBlock(statements *[]ast.Stmt) {
	defer a.openScope()()
	a.visitStatements(statements)
}

func (a *analysis) visitStatements(statements *[]ast.Stmt) {
	*statements = expandFunctionStatements(*statements)
	for _, statement := range *statements {
		a.visitStatement(statement)
	}
}

func (a *analysis) visitStatement(statement ast.Stmt) {
	a.addWork(1)
	switch s := statement.(type) {
	case *ast.AssignStmt:
		values := a.evaluateList(s.Rhs)
		for index, target := range s.Lhs {
			if field, isField := target.(*ast.AttrGetExpr); isField {
				a.storeEntry(a.evaluateValue(field.Object), a.evaluateValue(field.Key), values.getValue(index))
			} else if variable := a.findVariable(target.(*ast.IdentExpr).Value); variable != nil {
				a.assignValue(variable, values.getValue(index))
			}
		}
	case *ast.LocalAssignStmt:
		a.declareVariables(s, s.Names, a.evaluateList(s.Exprs))
	case *ast.FuncCallStmt:
		a.evaluateValue(s.Expr)
	case *ast.DoBlockStmt:
		a.visitBlock(&s.Stmts)
	case *ast.WhileStmt:
		a.evaluateValue(s.Condition)
		a.visitBlock(&s.Stmts)
	case *ast.RepeatStmt:
		defer a.openScope()()
		a.visitStatements(&s.Stmts)
		a.evaluateValue(s.Condition)
	case *ast.IfStmt:
		a.evaluateValue(s.Condition)
		a.visitBlock(&s.Then)
		a.visitBlock(&s.Else)
	case *ast.NumberForStmt:
		a.evaluateList([]ast.Expr{s.Init, s.Limit, s.Step})
		defer a.openScope()()
		a.declareVariables(s, []string{s.Name}, valueList{rest: originSet{a.data}})
		a.visitStatements(&s.Stmts)
	case *ast.GenericForStmt:
		operands := a.evaluateList(s.Exprs)
		control := a.computeUnion(operands.getValue(2), a.ensureVariables(s, len(s.Names))[0])
		defer a.openScope()()
		a.declareVariables(s, s.Names, a.callOrigins(operands.getValue(0), valueList{fixed: []originSet{operands.getValue(1), control}}, nil))
		a.visitStatements(&s.Stmts)
	case *ast.ReturnStmt:
		a.assignValues(&a.function.results, a.evaluateList(s.Exprs))
	}
}

func (a *analysis) evaluateList(expressions []ast.Expr) (list valueList) {
	for index, expression := range expressions {
		if index < len(expressions)-1 || !hasMultipleValues(expression) {
			list.fixed = append(list.fixed, a.evaluateValue(expression))
		} else if last, isCall := expression.(*ast.FuncCallExpr); isCall {
			results := a.evaluateCall(last)
			list = valueList{append(list.fixed, results.fixed...), results.rest}
		} else {
			list.rest = a.function.parameters.rest
		}
	}
	return list
}

func (a *analysis) evaluateValue(expression ast.Expr) originSet {
	a.addWork(4)
	var operands []ast.Expr
	switch e := expression.(type) {
	case *ast.NilExpr, *ast.TrueExpr, *ast.FalseExpr:
		return nil
	case *ast.StringExpr:
		if command := a.findCommand([]byte(e.Value)); command != nil {
			return originSet{a.ensureOrigin(command, origin{command: command, elements: originSet{a.data}})}
		}
	case *ast.Comma3Expr:
		return a.function.parameters.rest
	case *ast.IdentExpr:
		if variable := a.findVariable(e.Value); variable != nil {
			return *variable
		}
		return a.findBuiltin(e.Value)
	case *ast.AttrGetExpr:
		a.evaluateValue(e.Key)
		return a.loadElement(a.evaluateValue(e.Object), findLiteral(e.Key))
	case *ast.TableExpr:
		table := originSet{a.ensureOrigin(e, origin{})}
		for _, field := range e.Fields {
			a.storeEntry(table, a.evaluateValue(field.Key), a.mergeValues(a.evaluateList([]ast.Expr{field.Value})))
		}
		return table
	case *ast.FuncCallExpr:
		return a.evaluateCall(e).getValue(0)
	case *ast.FunctionExpr:
		return originSet{a.visitFunction(e)}
	case *ast.LogicalOpExpr:
		if left := a.evaluateValue(e.Lhs); e.Operator == "or" {
			return a.computeUnion(left, a.evaluateValue(e.Rhs))
		}
		return a.evaluateValue(e.Rhs)
	case *ast.RelationalOpExpr:
		operands = []ast.Expr{e.Lhs, e.Rhs}
	case *ast.StringConcatOpExpr:
		operands = []ast.Expr{e.Lhs, e.Rhs}
	case *ast.ArithmeticOpExpr:
		operands = []ast.Expr{e.Lhs, e.Rhs}
	case *ast.UnaryMinusOpExpr:
		operands = []ast.Expr{e.Expr}
	case *ast.UnaryNotOpExpr:
		operands = []ast.Expr{e.Expr}
	case *ast.UnaryLenOpExpr:
		operands = []ast.Expr{e.Expr}
	}
	a.evaluateList(operands)
	return originSet{a.data}
}

// findLiteral returns the text of a string or a number, and "" for any other expression.
func findLiteral(expression ast.Expr) string {
	switch e := expression.(type) {
	case *ast.StringExpr:
		return e.Value
	case *ast.NumberExpr:
		return e.Value
	}
	return ""
}

func (a *analysis) storeEntry(tables, key, value originSet) {
	for _, table := range tables {
		a.assignValue(&table.keys, key)
		a.assignValue(&table.elements, value)
	}
}

// loadElement takes "" for a key that is not a literal.
func (a *analysis) loadElement(tables originSet, key string) (element originSet) {
	for _, table := range tables {
		switch {
		case table.builtinName == "":
			element = a.computeUnion(element, table.elements)
		case key == "":
			panic(unboundedAccess{})
		default:
			element = a.computeUnion(element, a.findBuiltin(table.builtinName+"."+key))
		}
	}
	return element
}
