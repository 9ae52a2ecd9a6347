package server

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/cluster"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/redis/subscription"
	"sunkv/internal/redis/tail"
)

const (
	// lingerTimeout is how long a closing connection discards input. Closing with unread input sends a reset, which
	// can destroy replies that the client has not read yet.
	lingerTimeout = 200 * time.Millisecond
)

var commandLimits = resp.Limits{
	ArgumentCount: spec.MaxArgumentCount,
	ArgumentBytes: spec.MaxValueBytes,
	CommandBytes:  spec.MaxRequestBytes,
}

// connection reads and dispatches the commands of one client. Its fields belong to the goroutine that runs serve.
type connection struct {
	server  *Server
	backend *backend.Backend
	socket  *clientSocket
	// stream is socket, or TLS over it.
	stream   net.Conn
	reader   *resp.Reader
	pipeline *pipeline.Pipeline
	// workspace is the source of reader, replies and request. All four are zero while the connection is suspended.
	workspace *workspace
	// resume is resumeServing, bound once.
	resume func()
	// isBetweenCommands is set until the first byte of the next command. It stays set during a suspension.
	isBetweenCommands bool
	// hasReceivedInput implies that a TLS handshake has ended, which cannot be suspended.
	hasReceivedInput bool

	// replies holds the encoded replies that follow those in pipeline. The memory budget counts reservedBytes for them.
	replies       []byte
	reservedBytes int
	directRead    atomic.Pointer[directRead]
	// hasStalledRead is set while an earlier goroutine of the connection is still in a direct read.
	hasStalledRead atomic.Bool
	// submitTime is that of the last flush by submitOverdueRequests.
	submitTime mono.Time
	// request is reused, so that a local read allocates nothing.
	request       kv.Request
	backlog       inputBacklog
	admissionTurn budget.Turn
	// receiptTime is when the socket last returned data, less the delay of backlog. commandCount counts the commands
	// since the last flush.
	receiptTime     mono.Time
	commandCount    int
	startsBatch     bool
	hasReadDeadline bool
	isClosing       bool
	// inputTimeout, unless it is 0, limits the wait of Read.
	inputTimeout time.Duration
	// backlogProbeHash identifies the keys of the last blocking write if that did not wait, and is otherwise 0.
	backlogProbeHash uint64

	session       session
	transaction   transactionState
	routing       cluster.Policy
	lastPoll      streamPoll
	subscriptions *subscription.Session
	tails         *tail.Session
	// userUpdateTime is the start of the connection's last change of users.
	userUpdateTime mono.Time

	// Any goroutine may read these.
	acceptTime mono.Time
	summary    atomic.Pointer[connectionSummary]
}

func newConnection(server *Server, accepted net.Conn, id int64) *connection {
	c := &connection{
		server: server, backend: server.backend, socket: server.newSocket(accepted), session: session{config: &server.config, id: id},
		transaction: transactionState{backend: server.backend}, routing: server.cluster.NewPolicy(),
	}
	c.stream = c.socket
	if server.config.TLS != nil {
		c.stream = tls.Server(c.socket, server.config.TLS)
	}
	c.acquireWorkspace()
	c.resume = c.resumeServing
	c.pipeline = pipeline.New(server.pipelines, c.stream, c.socket.StartTask)
	pushes := pushOutput{c.socket, c.stream}
	c.subscriptions, c.tails = server.subscriptions.NewSession(id, c, pushes), server.tails.NewSession(pushes)
	c.directRead.Store(new(directRead))
	c.session.reset()
	c.acceptTime = c.backend.Clock.Now()
	c.admissionTurn.Start(c.acceptTime)
	c.storeSummary()
	return c
}

// run defers nothing, because its goroutine can exit in readDirectly while the connection continues.
func (c *connection) run() {
	if isSuspended := c.serve(); !isSuspended {
		c.close()
		c.server.removeConnection(c)
	}
}

// prepareForCommand reports whether the connection takes another command.
func (c *connection) prepareForCommand() bool {
	c.session.updateAuthenticationTimer(c.socket)
	if c.transaction.reservedBytes > budget.SmallItemBytes && c.transaction.block.HasWatches() && c.reader.Buffered() == 0 {
		expireIdleWatches(c)
	}
	c.isBetweenCommands = c.reader.Buffered() == 0
	return !c.isClosing && (!c.isBetweenCommands || !c.backend.IsDraining() || c.isInTransaction())
}

func (c *connection) serve() (isSuspended bool) {
	for !c.isClosing && (c.isBetweenCommands || c.prepareForCommand()) {
		words, err := c.reader.ReadCommand()
		if errors.Is(err, errIdle) {
			if c.trySuspend() {
				return true
			}
			continue
		}
		c.commandCount++
		hadToken := c.transaction.hasToken // EXEC resets it.
		if err == nil {
			err = c.dispatch(words)
		} else if err = c.classifyReadError(err); err == nil {
			break
		}
		if err != nil {
			c.failCommand(err, hadToken || c.transaction.hasToken)
		}
		c.startsBatch = false
		if c.backlog.isDrained && c.reader.Buffered() == 0 {
			c.backlog = inputBacklog{}
		}
		if len(c.replies) >= budget.FlushBytes {
			c.flush()
		}
	}
	return false
}

// failCommand replies with err, and makes an open block fail. hasToken is set if the command belongs to a block with ONCE.
func (c *connection) failCommand(err error, hasToken bool) {
	if hasToken && failure.HasCode(err, failure.Unavailable) {
		if err = failure.QualifyRefusal(err); c.transaction.isOpen && !c.transaction.hasFailed {
			c.transaction.refusal = err
		}
	}
	c.replies = resp.AppendError(c.replies, err.Error())
	c.transaction.hasFailed = c.transaction.isOpen
}

// classifyReadError returns the reply to input that could not be decoded, or nil if the connection has ended.
func (c *connection) classifyReadError(err error) error {
	switch {
	case errors.Is(err, resp.ErrNoMemory) && !c.session.isAuthenticated:
		return errNoAuth
	case errors.Is(err, resp.ErrNoMemory) && c.backlog.isRefused:
		return c.backend.Failures.RefuseExcessWrite()
	case errors.Is(err, resp.ErrNoMemory):
		return c.backend.Failures.Refuse(budget.ErrNoMemory)
	case errors.Is(err, resp.ErrProtocol):
		c.isClosing = true
	case !errors.Is(err, resp.ErrTooLarge):
		c.commandCount--
		return nil
	}
	return spec.Errorf("ERR %v", err)
}

// Read is the source of c.reader. The reader calls it only when no complete command is left, so one flush serves a
// whole pipeline.
func (c *connection) Read(buffer []byte) (int, error) {
	// This precedes the replies, so that the command with which a client answers them does not count as paused input.
	if c.socket.hasBufferedCommands = c.inputTimeout > 0 && c.reader.Buffered() > 0; !c.socket.hasBufferedCommands {
		c.socket.updatePausedInput()
	}
	c.flush()
	if c.reader.IsEnlarged() || c.transaction.reservedBytes > budget.SmallItemBytes {
		c.hasReadDeadline = true
		c.socket.limitReadTime(stallTimeout)
	} else if c.hasReadDeadline {
		c.hasReadDeadline = false
		_ = c.socket.SetReadDeadline(time.Time{})
	}
	if c.inputTimeout > 0 {
		c.hasReadDeadline = true
		c.socket.limitReadTime(c.inputTimeout)
	}
	// This follows the other changes of the deadline, which can overwrite that of Shutdown.
	if c.backend.IsDraining() {
		c.socket.limitReadTime(drainReadTimeout)
	}
	c.socket.mayReportIdle = c.isBetweenCommands && c.hasReceivedInput
	byteCount, err := c.readStream(buffer)
	if byteCount == 0 && errors.Is(err, errIdle) {
		return 0, err
	}
	c.recordRead(byteCount, len(buffer))
	if byteCount > 0 {
		c.isBetweenCommands, c.hasReceivedInput = false, true
		c.pipeline.RecordInput()
	}
	return byteCount, err
}

// Reserve implements resp.Memory. A client gets no memory before it has authenticated, or for a refused backlog.
func (c *connection) Reserve(byteCount int) bool {
	return c.session.isAuthenticated && !c.backlog.isRefused && c.backend.Memory.Reserve(byteCount)
}

// Release implements resp.Memory.
func (c *connection) Release(byteCount int) { c.backend.Memory.Add(-byteCount) }

func (c *connection) close() {
	defer c.session.stopAuthenticationTimer()
	c.subscriptions.Reset()
	c.tails.Reset()
	c.flush()
	c.pipeline.WaitUntilIdle()
	c.reader.Close()
	c.transaction.reset()
	c.socket.waitUntilSent()
	if halfCloser, ok := c.socket.Conn.(interface{ CloseWrite() error }); ok && halfCloser.CloseWrite() == nil {
		c.socket.discardInput()
	}
	c.socket.Close()
}
