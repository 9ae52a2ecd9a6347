package script

import (
	"fmt"
	"math"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	// opcodeShift is the position of the opcode in an instruction of the engine.
	opcodeShift = 26
	// maxJumpDistance is the most instructions that a jump can pass. The compiler does not check backward jumps.
	maxJumpDistance = 1<<17 - 1
	// maxInstructionsPerNode bounds the code for one node of a syntax tree.
	maxInstructionsPerNode = 16
	// The engine fills registers with nil within one instruction. Beyond freeRegisterCount, registersPerStep of them take a step.
	freeRegisterCount, registersPerStep = 16, 2
	// These estimate the memory of a linked prototype, and of each of its instructions and constants.
	linkedPrototypeBytes, instructionBytes, constantBytes = 2 << 10, 12, 64
)

// linkPrototype completes a compiled function and those nested in it, and returns their size without the text of their strings.
func (w *rewriter) linkPrototype(prototype *lua.FunctionProto) (sizeBytes int) {
	for index, constant := range prototype.Constants {
		text, _ := constant.(lua.LString)
		if name, found := strings.CutPrefix(string(text), w.intrinsicPrefix); found {
			prototype.Constants[index] = intrinsics[name]
		}
	}
	paddingCount := 0
	if w.version >= 6 {
		w.checkPrototype(prototype)
		splitMoves(prototype.Code)
		paddingCount = countRegisterSteps(int(prototype.NumUsedRegisters))
	}
	// Jumps are relative, so instructions can be prepended. The copies also drop the compiler's spare capacity.
	prototype.Code = slices.Concat(slices.Repeat([]uint32{uint32(lua.OP_NOP) << opcodeShift}, paddingCount), prototype.Code)
	prototype.DbgSourcePositions = slices.Concat(slices.Repeat([]int{prototype.LineDefined}, paddingCount), prototype.DbgSourcePositions)
	prototype.DbgCalls, prototype.DbgLocals = nil, nil // Only the engine's stack traces and debug library use these.
	sizeBytes = linkedPrototypeBytes + instructionBytes*len(prototype.Code) + constantBytes*(len(prototype.Constants)+len(prototype.DbgUpvalues))
	for _, nested := range prototype.FunctionPrototypes {
		sizeBytes += w.linkPrototype(nested)
	}
	return sizeBytes
}

// checkPrototype refuses a function whose operands may not have fit their instructions.
func (w *rewriter) checkPrototype(prototype *lua.FunctionProto) {
	line := max(prototype.LineDefined, 1)
	if len(prototype.DbgUpvalues) > math.MaxUint8 {
		panic(syntaxError{line, fmt.Sprintf("function has more than %d upvalues", math.MaxUint8)})
	}
	if min(len(prototype.Code), w.maxLoopNodeCount*maxInstructionsPerNode) > maxJumpDistance {
		panic(syntaxError{line, "control structure too long"})
	}
}

// splitMoves undoes the compiler's merging of up to 512 moves into one instruction, which would count as one step.
func splitMoves(code []uint32) {
	for index, instruction := range code {
		if int(instruction>>opcodeShift) == lua.OP_MOVEN {
			code[index] = instruction&(1<<opcodeShift-1) | uint32(lua.OP_MOVE)<<opcodeShift
		}
	}
}

func countRegisterSteps(registerCount int) int {
	return max(registerCount-freeRegisterCount, 0) / registersPerStep
}
