package operation

import "context"

// Poster runs callbacks on the event loop.
type Poster interface{ Post(callback func()) }

type contextRunner struct {
	Poster
	ctx context.Context
}

// NewContextRunner returns the Runner of an operation that ctx cancels.
func NewContextRunner(ctx context.Context, loop Poster) Runner {
	return contextRunner{Poster: loop, ctx: ctx}
}

func (r contextRunner) Wait(ready <-chan struct{}) error {
	select {
	case <-ready:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}
