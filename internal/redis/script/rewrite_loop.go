package script

import (
	"slices"

	"github.com/yuin/gopher-lua/ast"
)

// rewriteLoop puts a loop with closures into a block with a captured variable. The end of that block closes the upvalues
// of nested blocks, which the compiler's break leaves open.
func (w *rewriter) rewriteLoop(loop ast.Stmt) ast.Stmt {
	earlierFunctionCount, earlierNodeCount := w.functionCount, w.nodeCount
	w.rewriteLoopParts(loop)
	w.maxLoopNodeCount = max(w.maxLoopNodeCount, w.nodeCount-earlierNodeCount)
	if w.functionCount == earlierFunctionCount {
		return loop
	}
	const name = "(captured)"
	w.countFunction(loop)
	closure := copyLine(loop, &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{&ast.ReturnStmt{Exprs: []ast.Expr{&ast.IdentExpr{Value: name}}}}})
	unreachable := &ast.IfStmt{Condition: &ast.FalseExpr{}, Then: []ast.Stmt{&ast.ReturnStmt{Exprs: []ast.Expr{closure}}}}
	return copyLine(loop, &ast.DoBlockStmt{Stmts: []ast.Stmt{&ast.LocalAssignStmt{Names: []string{name}}, unreachable, loop}})
}

func (w *rewriter) rewriteLoopParts(loop ast.Stmt) {
	defer w.openScope()()
	switch s := loop.(type) {
	case *ast.WhileStmt:
		if w.version >= 6 || startsWithConstant(s.Condition) {
			exit := copyLine(s, &ast.IfStmt{Condition: s.Condition, Else: []ast.Stmt{&ast.BreakStmt{}}})
			s.Condition, s.Stmts = &ast.TrueExpr{}, avoidLeadingJump(slices.Insert(s.Stmts, 0, ast.Stmt(exit)))
		}
		s.Condition, s.Stmts = w.rewriteExpression(s.Condition), w.rewriteStatements(s.Stmts)
	case *ast.RepeatStmt:
		s.Stmts, s.Condition = w.rewriteStatements(avoidLeadingJump(s.Stmts)), w.rewriteExpression(s.Condition)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step = w.rewriteLoopBound(s.Init, "initial value"), w.rewriteLoopBound(s.Limit, "limit"), w.rewriteLoopBound(s.Step, "step")
		w.declareVariable(s.Name, &localVariable{})
		s.Stmts = w.rewriteStatements(s.Stmts)
	case *ast.GenericForStmt:
		// The compiler sets missing values of the three to nil only after a call.
		w.rewriteExpressions(s.Exprs)
		if len(s.Exprs) > 1 || !hasMultipleValues(s.Exprs[0]) {
			s.Exprs = []ast.Expr{w.callIntrinsic(s, "chargeValues", s.Exprs...)}
		}
		w.declareUntyped(s.Names...)
		s.Stmts = append(w.chargeVariables(s, len(s.Names)), w.rewriteStatements(avoidLeadingJump(s.Stmts))...)
	}
}

// avoidLeadingJump returns an equivalent body whose first instruction is no jump. The compiler computes a wrong target for
// a backward jump to a jump.
func avoidLeadingJump(body []ast.Stmt) []ast.Stmt {
	return slices.Insert(body, 0, ast.Stmt(&ast.LocalAssignStmt{Names: []string{"(unused)"}}))
}

// startsWithConstant selects the conditions that version 5 moves into the body. It misses some that start with a jump.
func startsWithConstant(condition ast.Expr) bool {
	for {
		switch e := condition.(type) {
		case *ast.LogicalOpExpr:
			condition = e.Lhs
		case *ast.UnaryNotOpExpr:
			condition = e.Expr
		default:
			_, isConstant := e.(ast.ConstExpr)
			return isConstant
		}
	}
}

func (w *rewriter) rewriteLoopBound(bound ast.Expr, description string) ast.Expr {
	if bound == nil {
		return nil
	}
	if w.preservesNumber(bound, nil) {
		return w.rewriteExpression(bound)
	}
	return w.applyIntrinsic(bound, "convertLoopBound", w.rewriteExpression(bound), copyLine(bound, &ast.StringExpr{Value: description}))
}
