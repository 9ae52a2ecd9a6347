package server

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"sunkv/internal/kv"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/resp"
)

// Between commands, a connection whose socket is idle has no goroutine and no buffers. A worker of the socket resumes it.

// errIdle ends a read in place of a wait. It is a temporary error, so a TLS connection stays usable.
var errIdle net.Error = syscall.EAGAIN

// workspace holds the buffers of a running connection. The most recently used one is still in the processor's cache.
type workspace struct {
	reader  *resp.Reader
	replies []byte
	request kv.Request
	// directReads counts the direct reads in replies. One clock reading at the next flush times them all.
	directReads backend.ReadBatch
	// id selects a stripe of the read histogram, which thus stays with one processor too.
	id uint32
}

var lastWorkspaceID atomic.Uint32

var workspacePool = sync.Pool{New: func() any {
	return &workspace{id: lastWorkspaceID.Add(1), reader: resp.NewReader(nil, commandLimits, nil)}
}}

func (c *connection) acquireWorkspace() {
	w := workspacePool.Get().(*workspace)
	c.workspace, c.reader, c.replies, c.request = w, w.reader, w.replies, w.request
	c.reader.Attach(c, c)
}

// releaseWorkspace must follow a flush.
func (c *connection) releaseWorkspace() {
	w := c.workspace
	w.replies, w.request = c.replies, c.request
	w.reader.Attach(nil, nil)
	c.workspace, c.reader, c.replies, c.request = nil, nil, nil, kv.Request{}
	workspacePool.Put(w)
}

// trySuspend follows errIdle. If it succeeds, the connection no longer belongs to the calling goroutine.
func (c *connection) trySuspend() bool {
	c.releaseWorkspace()
	if c.socket.Suspend(c.resume) {
		return true
	}
	c.acquireWorkspace()
	return false
}

func (c *connection) resumeServing() {
	c.acquireWorkspace()
	c.run()
}
