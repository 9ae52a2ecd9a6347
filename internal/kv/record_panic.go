package kv

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
)

// A state machine trusts its records. A changed or lost one can make it panic, as can a bug, and a committed entry would
// do so again at every start of the node.

// ErrInconsistentRecords is the panic of a state machine whose records cannot be the result of its own writes. It also
// classifies the errors of CatchRecordPanic.
var ErrInconsistentRecords = errors.New("the records of the shard are inconsistent")

// CatchRecordPanic calls run, which calls a state machine. It returns an error if that has panicked with a runtime.Error
// or with ErrInconsistentRecords. Its results and writes are then incomplete.
func CatchRecordPanic(run func()) (err error) {
	defer func() {
		cause := recover()
		causeErr, _ := cause.(error)
		if _, isRuntimeError := cause.(runtime.Error); isRuntimeError || errors.Is(causeErr, ErrInconsistentRecords) {
			err = fmt.Errorf("%w: panic: %w\n%s", ErrInconsistentRecords, causeErr, debug.Stack())
		} else if cause != nil {
			panic(cause)
		}
	}()
	run()
	return nil
}
