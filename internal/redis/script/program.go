package script

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"

	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

// chunkName is the name of a script in error messages.
const chunkName = "user_script"

// maxSourceBytes bounds the time and the memory of a compilation.
const maxSourceBytes = 1 << 20

// The compiler allocates prototypeBytes for each of at most maxFunctionCount functions.
const prototypeBytes, maxFunctionCount = 16 << 10, 1000

// Each node of a syntax tree beyond freeNodeCount costs nodeSteps. Every entry pays for its compilations, so usual scripts are exempt.
const freeNodeCount, nodeSteps = 8192, 12

// Program is a compiled script. It is immutable.
type Program struct {
	function *lua.LFunction
	version  version.Number
	// CompileStepCount is the cost of the compilation, and SizeBytes estimates the memory of its result. Both affect the work of an entry.
	CompileStepCount, SizeBytes int
}

// ComputeDigest returns the name of a script in EVALSHA.
func ComputeDigest(source []byte) string {
	digest := sha1.Sum(source)
	return hex.EncodeToString(digest[:])
}

// Compile returns the Program of source, with the results and step counts of entryVersion, or an error reply.
func Compile(source string, entryVersion version.Number) (*Program, error) {
	return compileSource(source, entryVersion, true)
}

// CompileWithoutWaiting is Compile, except that it can return ErrNoPermit.
func CompileWithoutWaiting(source string, entryVersion version.Number) (*Program, error) {
	return compileSource(source, entryVersion, false)
}

func compileSource(source string, entryVersion version.Number, mayWait bool) (*Program, error) {
	if err := spec.CheckLength("script", len(source), maxSourceBytes); err != nil {
		return nil, err
	}
	if needsPermit(estimateCompilationBytes(source)) {
		if err := acquirePermit(mayWait); err != nil {
			return nil, err
		}
		defer releasePermit()
	}
	w := newRewriter(source, entryVersion)
	var program *Program
	function, err := w.parseFunction("KEYS", "ARGV")
	if err == nil {
		program, err = w.compileFunction(function)
	}
	if err != nil {
		return nil, spec.Errorf("ERR Error compiling script (new function): %v", err)
	}
	return program, nil
}

// syntaxError is also the panic with which a rewriter refuses a script.
type syntaxError struct {
	line    int
	message string
}

func (e syntaxError) Error() string { return fmt.Sprintf("%s:%d: %s", chunkName, e.line, e.message) }

// recoverSyntaxError must be deferred.
func recoverSyntaxError(err *error) {
	if cause := recover(); cause != nil {
		*err = syntaxError{1, "internal error of the Lua compiler"}
		if refusal, isRefusal := cause.(syntaxError); isRefusal {
			*err = refusal
		}
	}
}

// parseFunction rewrites the source as the body of a function, whose parameters replace the globals of the same names.
func (w *rewriter) parseFunction(parameters ...string) (function ast.Expr, err error) {
	defer recoverSyntaxError(&err)
	if w.version >= 6 {
		if err := checkOpenTokens(w.source); err != nil {
			return nil, err
		}
	}
	statements, err := parse.Parse(strings.NewReader(w.source), chunkName)
	if err != nil {
		return nil, convertCompileError(err, w.source)
	}
	return &ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true, Names: parameters}, Stmts: w.rewriteChunk(statements)}, nil
}

// countCompileSteps returns the cost of parseFunction, which has run, and of compileFunction.
func (w *rewriter) countCompileSteps() int {
	stepCount := len(w.source) + w.comparisonCount/comparisonsPerStep
	if w.version >= 6 {
		stepCount += w.functionCount*prototypeBytes/copiedBytesPerStep + max(w.nodeCount-freeNodeCount, 0)*nodeSteps
	}
	return stepCount
}

// compileFunction takes the result of parseFunction.
func (w *rewriter) compileFunction(function ast.Expr) (program *Program, err error) {
	defer recoverSyntaxError(&err)
	chunk, err := lua.Compile([]ast.Stmt{&ast.ReturnStmt{Exprs: []ast.Expr{function}}}, chunkName)
	if err != nil {
		return nil, convertCompileError(err, w.source)
	}
	prototype := chunk.FunctionPrototypes[0]
	return &Program{
		function: &lua.LFunction{Env: globals, Proto: prototype}, version: w.version,
		CompileStepCount: w.countCompileSteps(), SizeBytes: 2*len(w.source) + w.linkPrototype(prototype),
	}, nil
}

func convertCompileError(err error, source string) error {
	if failure, ok := errors.AsType[*parse.Error](err); ok {
		if failure.Pos.Line == parse.EOF {
			failure.Pos.Line, failure.Token = 1+strings.Count(source, "\n"), "<eof>"
		}
		return syntaxError{failure.Pos.Line, fmt.Sprintf("%s near '%.80s'", failure.Message, failure.Token)}
	}
	if failure, ok := errors.AsType[*lua.CompileError](err); ok {
		return syntaxError{max(failure.Line, 1), failure.Message}
	}
	return syntaxError{1, "syntax error"}
}
