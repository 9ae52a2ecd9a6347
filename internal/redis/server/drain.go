package server

import (
	"errors"
	"fmt"
	"os"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
)

const (
	// drainReadTimeout is how long a draining server waits for a command, or for the rest of one.
	drainReadTimeout = 100 * time.Millisecond
	// drainStartWindow is how long after the start of a drain a non-blocking pop or a first WATCH may start. It covers the commands that
	// the node had received, and leaves them most of the drain's time.
	drainStartWindow = 500 * time.Millisecond
	// sharedDrainStartWindow replaces it for the pops that a shared connection has accepted within drainStartWindow.
	sharedDrainStartWindow = 2 * drainStartWindow
)

var (
	errNodeStopping = errors.New("the node is shutting down")
	errWatchInDrain = fmt.Errorf("%w: %w", kv.ErrUnavailable, errNodeStopping)
)

// isInTransaction reports whether a drain must wait for the connection's EXEC. Some libraries would send the block on a new
// connection, without its WATCH.
func (c *connection) isInTransaction() bool {
	return c.transaction.isOpen || c.transaction.block.HasWatches()
}

// mustCloseBeforeRequest reports whether the connection ends without running c.request, a pop that the drain would refuse. A library that
// shares its connection then sends it to another node, while the frameworks on it treat an error reply as final.
func (c *connection) mustCloseBeforeRequest() bool {
	return c.request.Write && c.session.isShared() && c.backend.HasDrainedFor(drainStartWindow) && !c.isInTransaction() && command.IsPop(c.request.Payload)
}

// readStream reads from c.stream. During a drain, an idle connection stays open while it watches keys, and until the node's pops are
// answered: a client that loses one of its connections can close the others, and so abandon a pop.
func (c *connection) readStream(buffer []byte) (byteCount int, err error) {
	for {
		byteCount, err = c.stream.Read(buffer)
		if byteCount > 0 || c.inputTimeout > 0 || !c.backend.IsDraining() || !errors.Is(err, os.ErrDeadlineExceeded) {
			return byteCount, err
		}
		if !c.transaction.block.HasWatches() && !c.backend.HadPopWithin(drainReadTimeout) {
			return 0, err
		}
		c.socket.limitReadTime(drainReadTimeout)
	}
}
