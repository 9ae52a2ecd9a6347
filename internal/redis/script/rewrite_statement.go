package script

import (
	"fmt"
	"strconv"

	"github.com/yuin/gopher-lua/ast"

	"sunkv/internal/version"
)

// The compiler searches lists of constants and scopes, so its time can be quadratic in the length of a script.
const maxComparisonCount, comparisonsPerStep = 40_000_000, 4

const tooManyLevelsMessage = "chunk has too many syntax levels"

// rewriter replaces operations in a syntax tree by calls of intrinsics.
type rewriter struct {
	scopeStack[localVariable]
	source               string
	version              version.Number
	intrinsicPrefix      string
	depth, functionCount int
	// nodeCount counts the calls of enterNode, and maxLoopNodeCount those within one loop.
	nodeCount, maxLoopNodeCount int
	// constants holds those of the current function. comparisonCount estimates the compiler's work.
	constants       map[string]struct{}
	comparisonCount int
	// deferredRewrites run once all assignments are known.
	deferredRewrites []func()
}

// localVariable is a number throughout, unless mayBeOther is set.
type localVariable struct{ mayBeOther bool }

func newRewriter(source string, entryVersion version.Number) *rewriter {
	// No string in a script can start with the script's own digest.
	return &rewriter{source: source, version: entryVersion, intrinsicPrefix: ComputeDigest([]byte(source)), constants: make(map[string]struct{})}
}

func (w *rewriter) rewriteChunk(statements []ast.Stmt) []ast.Stmt {
	statements = w.rewriteBlock(statements)
	for _, rewrite := range w.deferredRewrites {
		rewrite()
	}
	return statements
}

// enterNode must be followed by leaveNode.
func (w *rewriter) enterNode(node ast.PositionHolder) {
	w.nodeCount++
	if w.depth++; w.depth > maxNestingDepth {
		panic(syntaxError{node.Line(), tooManyLevelsMessage})
	}
	if w.comparisonCount += w.depth + len(w.constants) + len(w.names); w.comparisonCount > maxComparisonCount {
		panic(syntaxError{node.Line(), "chunk has too many constants or nested expressions; pass data in ARGV"})
	}
}

func (w *rewriter) leaveNode() { w.depth-- }

// copyLine gives a new node the line of origin.
func copyLine[Node ast.PositionHolder](origin ast.PositionHolder, node Node) Node {
	node.SetLine(origin.Line())
	node.SetLastLine(origin.Line())
	return node
}

func (w *rewriter) declareUntyped(names ...string) {
	for _, name := range names {
		w.declareVariable(name, &localVariable{mayBeOther: true})
	}
}

func (w *rewriter) rewriteBlock(statements []ast.Stmt) []ast.Stmt {
	defer w.openScope()()
	return w.rewriteStatements(statements)
}

func (w *rewriter) rewriteStatements(statements []ast.Stmt) (rewritten []ast.Stmt) {
	for _, statement := range expandFunctionStatements(statements) {
		if declaration, isLocal := statement.(*ast.LocalAssignStmt); isLocal {
			rewritten = append(rewritten, w.chargeVariables(declaration, len(declaration.Names))...)
		}
		rewritten = append(rewritten, w.rewriteStatement(statement))
	}
	return rewritten
}

// chargeVariables returns the statements, if any, that charge for setting variableCount variables in one instruction.
func (w *rewriter) chargeVariables(origin ast.Stmt, variableCount int) []ast.Stmt {
	stepCount := countRegisterSteps(variableCount)
	if w.version < 6 || stepCount == 0 {
		return nil
	}
	charge := w.callIntrinsic(origin, "chargeSteps", copyLine(origin, &ast.NumberExpr{Value: strconv.Itoa(stepCount)}))
	return []ast.Stmt{copyLine(origin, &ast.FuncCallStmt{Expr: charge})}
}

// expandFunctionStatements returns statements with assignments instead of "function name" and "local function name".
func expandFunctionStatements(statements []ast.Stmt) (expanded []ast.Stmt) {
	for _, statement := range statements {
		var target, function ast.Expr
		switch s := statement.(type) {
		case *ast.LocalAssignStmt:
			if s.LastLine() != 0 && len(s.Exprs) == 1 { // Only this distinguishes "local function f" from "local f = function".
				expanded = append(expanded, copyLine(s, &ast.LocalAssignStmt{Names: s.Names}))
				target, function = &ast.IdentExpr{Value: s.Names[0]}, s.Exprs[0]
			}
		case *ast.FuncDefStmt:
			if target, function = s.Name.Func, s.Func; target == nil {
				target = &ast.AttrGetExpr{Object: s.Name.Receiver, Key: copyLine(s, &ast.StringExpr{Value: s.Name.Method})}
				s.Func.ParList.Names = append([]string{"self"}, s.Func.ParList.Names...)
			}
		}
		if target != nil {
			statement = copyLine(statement, &ast.AssignStmt{Lhs: []ast.Expr{copyLine(statement, target)}, Rhs: []ast.Expr{function}})
		}
		expanded = append(expanded, statement)
	}
	return expanded
}

func (w *rewriter) rewriteStatement(statement ast.Stmt) ast.Stmt {
	w.enterNode(statement)
	defer w.leaveNode()
	switch s := statement.(type) {
	case *ast.AssignStmt:
		return w.rewriteAssignment(s)
	case *ast.LocalAssignStmt:
		variables := make([]localVariable, len(s.Names))
		for index := range variables {
			variables[index].mayBeOther = index >= len(s.Exprs) || !w.preservesNumber(s.Exprs[index], nil)
		}
		w.rewriteExpressions(s.Exprs)
		for index, name := range s.Names {
			w.declareVariable(name, &variables[index])
		}
	case *ast.FuncCallStmt:
		s.Expr = w.rewriteExpression(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = w.rewriteBlock(s.Stmts)
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = w.rewriteExpression(s.Condition), w.rewriteBlock(s.Then), w.rewriteBlock(s.Else)
	case *ast.WhileStmt, *ast.RepeatStmt, *ast.NumberForStmt, *ast.GenericForStmt:
		return w.rewriteLoop(s)
	case *ast.ReturnStmt:
		last := len(s.Exprs) - 1
		copiesResults := last > 0 && hasMultipleValues(s.Exprs[last])
		w.rewriteExpressions(s.Exprs)
		if copiesResults {
			s.Exprs[last] = w.callIntrinsic(s, "chargeValues", s.Exprs[last])
		}
	case *ast.GotoStmt, *ast.LabelStmt:
		panic(syntaxError{s.Line(), "Lua 5.1 has no goto and no labels"})
	}
	return statement
}

func (w *rewriter) rewriteAssignment(s *ast.AssignStmt) ast.Stmt {
	if len(s.Lhs) > 1 || len(s.Rhs) > 1 {
		return w.rewriteStatement(splitAssignment(s))
	}
	var table, key ast.Expr
	switch target := s.Lhs[0].(type) {
	case *ast.AttrGetExpr:
		table, key = w.rewriteExpression(target.Object), w.rewriteExpression(target.Key)
	case *ast.IdentExpr:
		variable := w.findVariable(target.Value)
		if variable == nil {
			return copyLine(s, &ast.FuncCallStmt{Expr: w.callIntrinsic(s, "setGlobal", w.rewriteExpression(s.Rhs[0]))})
		}
		variable.mayBeOther = variable.mayBeOther || !w.preservesNumber(s.Rhs[0], variable)
		switch w.rewriteExpressions(s.Rhs)[0].(type) {
		case *ast.LogicalOpExpr, *ast.FuncCallExpr:
			return splitAssignment(s)
		}
		return s
	}
	return copyLine(s, &ast.FuncCallStmt{Expr: w.callIntrinsic(s, "setField", table, key, w.rewriteExpression(s.Rhs[0]))})
}

// splitAssignment evaluates all operands into temporary variables, and then assigns them one by one, from the right. The
// compiler would overwrite a local variable that a later operand still reads, or skip the assignment of a false operand.
func splitAssignment(s *ast.AssignStmt) ast.Stmt {
	operands := &ast.LocalAssignStmt{}
	operands.SetLine(s.Line())
	addTemporary := func() ast.Expr {
		name := fmt.Sprintf("(operand %d)", len(operands.Names))
		operands.Names = append(operands.Names, name)
		return copyLine(s, &ast.IdentExpr{Value: name})
	}
	for _, target := range s.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			operands.Exprs = append(operands.Exprs, field.Object, field.Key)
			field.Object, field.Key = addTemporary(), addTemporary()
		}
	}
	operands.Exprs = append(operands.Exprs, s.Rhs...)
	statements := make([]ast.Stmt, 1+len(s.Lhs))
	statements[0] = operands
	for index, target := range s.Lhs {
		statements[len(s.Lhs)-index] = copyLine(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{addTemporary()}})
	}
	return copyLine(s, &ast.DoBlockStmt{Stmts: statements})
}
