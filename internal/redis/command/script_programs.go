package command

import (
	"bytes"
	"slices"
	"sync"

	"sunkv/internal/platform/boundedcache"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/redis/script"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

// maxRetainedProgramBytes limits the programs that a request keeps for its later commands, after its first.
const maxRetainedProgramBytes = 8 << 20

// programCaches holds compiled scripts by the version of the compiler, and by their code. It changes no result.
var programCaches = sync.OnceValue(func() (caches *[version.Max + 1]boundedcache.Cache[*script.Program]) {
	caches = new([version.Max + 1]boundedcache.Cache[*script.Program])
	for index := range caches {
		caches[index].MaxBytes = memorybudget.CompiledScripts.Bytes()
	}
	return caches
})

func loadProgram(code []byte, entryVersion version.Number, mayWait bool) (program *script.Program, err error) {
	if len(code) == 0 {
		return nil, spec.ErrNoScript
	}
	programs := &programCaches()[entryVersion]
	if program, found := programs.Get(code); found {
		return program, nil
	}
	source, err := decodeSource(code, spec.MaxRequestBytes)
	if err != nil {
		return nil, errMalformedPayload
	}
	compile := script.CompileWithoutWaiting
	if mayWait {
		compile = script.Compile
	}
	if program, err = compile(string(source), entryVersion); err == nil {
		programs.Put(code, program, len(code)+program.SizeBytes)
	}
	return program, err
}

// requestPrograms holds the scripts that one request has run. The charge for a compilation cannot depend on a node's cache, so
// the request pays for each one that it has not retained itself.
type requestPrograms struct {
	used          []usedProgram
	retainedBytes int
}

type usedProgram struct {
	digestHash uint64
	code       []byte
	// program is nil unless it is retained.
	program *script.Program
}

// loadProgram returns the steps to charge for the compilation. Version 5 charges once for each digestHash.
func (p *requestPrograms) loadProgram(envelope scriptEnvelope, entryVersion version.Number, mayWait bool) (program *script.Program, stepCount int, err error) {
	index := slices.IndexFunc(p.used, func(used usedProgram) bool { return used.digestHash == envelope.digestHash })
	if index >= 0 && p.used[index].program != nil && bytes.Equal(p.used[index].code, envelope.code) {
		return p.used[index].program, 0, nil
	}
	if program, err = loadProgram(envelope.code, entryVersion, mayWait); err != nil || index >= 0 && entryVersion < 6 {
		return program, 0, err
	}
	if index < 0 {
		used := usedProgram{digestHash: envelope.digestHash, code: envelope.code}
		if len(p.used) == 0 || p.retainedBytes+program.SizeBytes <= maxRetainedProgramBytes {
			used.program, p.retainedBytes = program, p.retainedBytes+program.SizeBytes
		}
		p.used = append(p.used, used)
	}
	return program, program.CompileStepCount, nil
}
