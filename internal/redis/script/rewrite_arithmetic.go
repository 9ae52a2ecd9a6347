package script

import (
	"math"
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

// refoldComparisonCount is the cost of folding a constant operand again, which the compiler does for each enclosing operator.
const refoldComparisonCount = 8

// operand is a rewritten expression. If isConstant is set, the compiler folds it to value.
type operand struct {
	ast.Expr
	isConstant bool
	value      float64
}

// rewriteArithmetic takes an expression that is no operand of an arithmetic operator.
func (w *rewriter) rewriteArithmetic(expression ast.Expr) ast.Expr {
	rewritten := w.foldOperator(expression)
	w.countFoldedConstant(rewritten)
	return rewritten.Expr
}

func (w *rewriter) rewriteOperand(expression ast.Expr) operand {
	switch expression.(type) {
	case *ast.NumberExpr, *ast.ArithmeticOpExpr, *ast.UnaryMinusOpExpr:
		w.enterNode(expression)
		defer w.leaveNode()
		return w.foldOperator(expression)
	}
	return operand{Expr: w.rewriteExpression(expression)}
}

// foldOperator takes a number, a negation or a binary arithmetic operator, after enterNode.
func (w *rewriter) foldOperator(expression ast.Expr) operand {
	switch e := expression.(type) {
	case *ast.NumberExpr:
		return operand{e, true, w.rewriteNumber(e)}
	case *ast.UnaryMinusOpExpr:
		negated := w.rewriteOperand(e.Expr)
		e.Expr = negated.Expr
		return operand{e, negated.isConstant, -negated.value}
	}
	e := expression.(*ast.ArithmeticOpExpr)
	left, right := w.rewriteOperand(e.Lhs), w.rewriteOperand(e.Rhs)
	isIntrinsic := e.Operator == "%" || e.Operator == "^"
	if left.isConstant && right.isConstant && !isIntrinsic {
		return operand{e, true, computeOperator(e.Operator, left.value, right.value)}
	}
	w.countFoldedConstant(left)
	w.countFoldedConstant(right)
	if isIntrinsic {
		return operand{Expr: w.applyIntrinsic(e, e.Operator, left.Expr, right.Expr)}
	}
	e.Lhs, e.Rhs = w.memoizeConstant(left), w.memoizeConstant(right)
	return operand{Expr: e}
}

func computeOperator(operator string, left, right float64) float64 {
	switch operator {
	case "+":
		return left + right
	case "-":
		return left - right
	case "*":
		return float64(left * right) // The conversion prevents a fused multiply-add.
	}
	return left / right
}

// rewriteNumber gives the compiler a hexadecimal float, which it parses in constant time, and never as octal.
func (w *rewriter) rewriteNumber(e *ast.NumberExpr) float64 {
	number, isValid := parseNumber(e.Value)
	if !isValid {
		panic(syntaxError{e.Line(), "malformed number"})
	}
	if w.version < 6 {
		w.constants[strconv.FormatFloat(number, 'e', -1, 64)] = struct{}{}
	} else if strings.Trim(e.Value, "0.") != "" {
		w.comparisonCount += comparisonsPerStep * countSlowParseSteps(e.Value, number)
	}
	e.Value = strconv.FormatFloat(number, 'x', -1, 64)
	return number
}

// countFoldedConstant takes an operand that is not folded any further. The compiler stores each NaN separately.
func (w *rewriter) countFoldedConstant(folded operand) {
	switch {
	case w.version < 6 || !folded.isConstant:
	case math.IsNaN(folded.value):
		w.constants[w.intrinsicPrefix+strconv.Itoa(len(w.constants))] = struct{}{}
	default:
		w.constants[strconv.FormatFloat(folded.value, 'x', -1, 64)] = struct{}{}
	}
}

// memoizeConstant negates a constant operand twice, which changes no instruction. The compiler folds all operands again at
// each enclosing operator, and keeps the result only below a negation.
func (w *rewriter) memoizeConstant(folded operand) ast.Expr {
	if !folded.isConstant {
		return folded.Expr
	}
	if w.version >= 6 {
		w.comparisonCount += refoldComparisonCount * w.depth
	}
	return copyLine(folded, &ast.UnaryMinusOpExpr{Expr: copyLine(folded, &ast.UnaryMinusOpExpr{Expr: folded.Expr})})
}
