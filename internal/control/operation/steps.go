package operation

import (
	"cmp"
	"slices"
)

// Step is an idempotent action that calls done once.
type Step func(done func(error))

// RunSteps runs steps in order, until one fails.
func RunSteps(steps []Step, done func(error)) {
	if len(steps) == 0 {
		done(nil)
		return
	}
	steps[0](func(err error) {
		if err != nil {
			done(err)
		} else {
			RunSteps(steps[1:], done)
		}
	})
}

// RunConcurrently starts count actions, and gives done the first error once all have finished.
func RunConcurrently(count int, start func(index int, done func(error)), done func(error)) {
	pendingCount, firstErr := count+1, error(nil)
	finish := func(err error) {
		firstErr = cmp.Or(firstErr, err)
		if pendingCount--; pendingCount == 0 {
			done(firstErr)
		}
	}
	for index := range count {
		start(index, finish)
	}
	finish(nil)
}

// RunInPages runs an action for each of items, pageSize of them at a time, until one fails.
func RunInPages[T any](items []T, pageSize int, start func(item T, done func(error)), done func(error)) {
	var steps []Step
	for page := range slices.Chunk(items, pageSize) {
		steps = append(steps, func(done func(error)) {
			RunConcurrently(len(page), func(index int, done func(error)) { start(page[index], done) }, done)
		})
	}
	RunSteps(steps, done)
}
