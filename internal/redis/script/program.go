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
)

// chunkName is the name of a script in error messages.
const chunkName = "user_script"

// maxSourceBytes bounds the time and the memory of a compilation.
const maxSourceBytes = 1 << 20

// A Program takes programBytesFactor times the size of its source, and prototypeBytes for each of at most maxFunctionCount functions.
const programBytesFactor, prototypeBytes, maxFunctionCount = 16, 16 << 10, 1000

// Program is a compiled script. It is immutable.
type Program struct {
	function *lua.LFunction
	// CompileStepCount is the cost of the compilation, and SizeBytes estimates the memory of its result.
	CompileStepCount, SizeBytes int
}

// ComputeDigest returns the name of a script in EVALSHA.
func ComputeDigest(source []byte) string {
	digest := sha1.Sum(source)
	return hex.EncodeToString(digest[:])
}

// Compile returns the Program of source, or an error reply.
func Compile(source string) (*Program, error) {
	if err := spec.CheckLength("script", len(source), maxSourceBytes); err != nil {
		return nil, err
	}
	program, err := compileFunction(source, "KEYS", "ARGV")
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

// compileFunction compiles source as the body of a function, whose parameters replace the globals of the same names.
func compileFunction(source string, parameters ...string) (program *Program, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = syntaxError{1, "internal error of the Lua compiler"}
			if refusal, isRefusal := cause.(syntaxError); isRefusal {
				err = refusal
			}
		}
	}()
	statements, err := parse.Parse(strings.NewReader(source), chunkName)
	if err != nil {
		return nil, convertCompileError(err, source)
	}
	// No string in a script can start with the script's own digest.
	w := newRewriter(ComputeDigest([]byte(source)))
	function := &ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true, Names: parameters}, Stmts: w.rewriteChunk(statements)}
	chunk, err := lua.Compile([]ast.Stmt{&ast.ReturnStmt{Exprs: []ast.Expr{function}}}, chunkName)
	if err != nil {
		return nil, convertCompileError(err, source)
	}
	linkIntrinsics(chunk, w.intrinsicPrefix)
	return &Program{
		function: &lua.LFunction{Env: globals, Proto: chunk.FunctionPrototypes[0]}, CompileStepCount: len(source) + w.comparisonCount/comparisonsPerStep,
		SizeBytes: programBytesFactor*len(source) + prototypeBytes*(1+w.functionCount),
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

// linkIntrinsics replaces each string constant that is prefix and the name of an intrinsic by that function.
func linkIntrinsics(prototype *lua.FunctionProto, prefix string) {
	for index, constant := range prototype.Constants {
		text, _ := constant.(lua.LString)
		if name, found := strings.CutPrefix(string(text), prefix); found {
			prototype.Constants[index] = intrinsics[name]
		}
	}
	for _, nested := range prototype.FunctionPrototypes {
		linkIntrinsics(nested, prefix)
	}
}
