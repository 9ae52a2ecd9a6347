package script

import (
	"slices"

	"github.com/yuin/gopher-lua/ast"
)

const (
	// maxShortStringBytes is the longest string that one step can compare or hash.
	maxShortStringBytes = 128
	// constructorFieldCount is the number of a table constructor's fields that one call passes in registers.
	constructorFieldCount = 12
)

// callIntrinsic returns a call that yields all results of an intrinsic.
func (w *rewriter) callIntrinsic(origin ast.PositionHolder, name string, arguments ...ast.Expr) *ast.FuncCallExpr {
	return copyLine(origin, &ast.FuncCallExpr{Func: copyLine(origin, &ast.StringExpr{Value: w.intrinsicPrefix + name}), Args: arguments})
}

// applyIntrinsic is callIntrinsic for an operator: each operand and the result are one value.
func (w *rewriter) applyIntrinsic(origin ast.PositionHolder, name string, operands ...ast.Expr) ast.Expr {
	if last, isCall := operands[len(operands)-1].(*ast.FuncCallExpr); isCall {
		last.AdjustRet = true
	}
	applied := w.callIntrinsic(origin, name, operands...)
	applied.AdjustRet = true
	return applied
}

func hasMultipleValues(expression ast.Expr) bool {
	switch e := expression.(type) {
	case *ast.FuncCallExpr:
		return !e.AdjustRet
	case *ast.Comma3Expr:
		return !e.AdjustRet
	}
	return false
}

func (w *rewriter) rewriteExpressions(expressions []ast.Expr) []ast.Expr {
	for index, expression := range expressions {
		expressions[index] = w.rewriteExpression(expression)
	}
	return expressions
}

func (w *rewriter) rewriteExpression(expression ast.Expr) ast.Expr {
	w.enterNode(expression)
	defer w.leaveNode()
	switch e := expression.(type) {
	case *ast.NumberExpr, *ast.ArithmeticOpExpr, *ast.UnaryMinusOpExpr:
		return w.rewriteArithmetic(e)
	case *ast.StringExpr:
		w.constants[e.Value] = struct{}{}
	case *ast.IdentExpr:
		w.constants[e.Value] = struct{}{}
	case *ast.Comma3Expr:
		charged := w.callIntrinsic(e, "chargeValues", e)
		charged.AdjustRet, e.AdjustRet = e.AdjustRet, false
		return charged
	case *ast.AttrGetExpr:
		w.chargeUnlessShort(&e.Key, e.Key)
		e.Object, e.Key = w.rewriteExpression(e.Object), w.rewriteExpression(e.Key)
	case *ast.TableExpr:
		return w.rewriteConstructor(e)
	case *ast.FuncCallExpr:
		if len(e.Method) > maxShortStringBytes {
			panic(syntaxError{e.Line(), "method name is too long"})
		}
		if w.constants[e.Method] = struct{}{}; e.Func != nil {
			e.Func = w.rewriteExpression(e.Func)
		} else {
			e.Receiver = w.rewriteExpression(e.Receiver)
		}
		w.rewriteExpressions(e.Args)
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = w.rewriteExpression(e.Lhs), w.rewriteExpression(e.Rhs)
	case *ast.RelationalOpExpr:
		w.chargeUnlessShort(&e.Rhs, e.Lhs, e.Rhs)
		e.Lhs, e.Rhs = w.rewriteExpression(e.Lhs), w.rewriteExpression(e.Rhs)
	case *ast.StringConcatOpExpr:
		operands := []ast.Expr{e.Lhs, e.Rhs}
		for next, isChain := e.Rhs.(*ast.StringConcatOpExpr); isChain; next, isChain = next.Rhs.(*ast.StringConcatOpExpr) {
			operands = append(operands[:len(operands)-1], next.Lhs, next.Rhs)
		}
		return w.applyIntrinsic(e, "..", w.rewriteExpressions(operands)...)
	case *ast.UnaryNotOpExpr:
		e.Expr = w.rewriteExpression(e.Expr)
	case *ast.UnaryLenOpExpr:
		return w.applyIntrinsic(e, "#", w.rewriteExpression(e.Expr))
	case *ast.FunctionExpr:
		defer w.openScope()()
		w.countFunction(e)
		outerConstants := w.constants
		w.constants = make(map[string]struct{})
		w.declareUntyped(e.ParList.Names...)
		e.Stmts = w.rewriteStatements(e.Stmts)
		w.constants = outerConstants
		return w.applyIntrinsic(e, "chargeClosure", e)
	}
	return expression
}

func (w *rewriter) countFunction(origin ast.PositionHolder) {
	if w.functionCount++; w.functionCount > maxFunctionCount {
		panic(syntaxError{origin.Line(), "chunk has too many functions"})
	}
}

// rewriteConstructor returns a chain of calls, each with a layout and some fields. See fillTable.
func (w *rewriter) rewriteConstructor(e *ast.TableExpr) ast.Expr {
	chain := w.callIntrinsic(e, "constructTable")
	for fields := e.Fields; ; chain = copyLine(e, &ast.FuncCallExpr{Func: chain}) {
		layout, count := copyLine(e, &ast.StringExpr{}), min(len(fields), constructorFieldCount)
		chain.Args, chain.AdjustRet = []ast.Expr{layout}, true
		for index, field := range fields[:count] {
			if field.Key != nil {
				layout.Value, chain.Args = layout.Value+string(layoutKeyed), append(chain.Args, w.rewriteExpression(field.Key))
			} else {
				layout.Value += string(layoutPositional)
			}
			value := w.rewriteExpression(field.Value)
			if called, isCall := value.(*ast.FuncCallExpr); isCall && (field.Key != nil || index < len(fields)-1) {
				called.AdjustRet = true
			}
			chain.Args = append(chain.Args, value)
		}
		w.constants[layout.Value] = struct{}{}
		if fields = fields[count:]; len(fields) == 0 {
			return chain
		}
		layout.Value += string(layoutContinued)
	}
}

// isNumberIf reports whether expression is a number, given that the variables that accepts approves are numbers.
func (w *rewriter) isNumberIf(expression ast.Expr, accepts func(*localVariable) bool) bool {
	w.enterNode(expression)
	defer w.leaveNode()
	switch e := expression.(type) {
	case *ast.NumberExpr, *ast.UnaryLenOpExpr:
		return true
	case *ast.IdentExpr:
		variable := w.findVariable(e.Value)
		return variable != nil && accepts(variable)
	case *ast.ArithmeticOpExpr:
		return w.isNumberIf(e.Lhs, accepts) && w.isNumberIf(e.Rhs, accepts)
	case *ast.UnaryMinusOpExpr:
		return w.isNumberIf(e.Expr, accepts)
	}
	return false
}

// preservesNumber reports whether expression is a number if assigned, which may be nil, is one.
func (w *rewriter) preservesNumber(expression ast.Expr, assigned *localVariable) bool {
	return w.isNumberIf(expression, func(variable *localVariable) bool { return variable == assigned })
}

// chargeUnlessShort makes *charged pay for the length of a string, unless one of operands cannot be a long string.
func (w *rewriter) chargeUnlessShort(charged *ast.Expr, operands ...ast.Expr) {
	var alternatives [][]*localVariable
	for _, operand := range operands {
		text, isString := operand.(*ast.StringExpr)
		if _, isConstant := operand.(ast.ConstExpr); isConstant && (!isString || len(text.Value) <= maxShortStringBytes) {
			return
		}
		var variables []*localVariable
		if w.isNumberIf(operand, func(variable *localVariable) bool { variables = append(variables, variable); return true }) {
			alternatives = append(alternatives, variables)
		}
	}
	w.deferredRewrites = append(w.deferredRewrites, func() {
		for _, variables := range alternatives {
			if !slices.ContainsFunc(variables, func(variable *localVariable) bool { return variable.mayBeOther }) {
				return
			}
		}
		*charged = w.applyIntrinsic(*charged, "chargeString", *charged)
	})
}
