package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

const (
	// flushBytes is the size from which replies are sent before the received commands are exhausted.
	flushBytes = 32 << 10
	// retainedBufferBytes is the largest reply or payload buffer that a connection keeps.
	retainedBufferBytes = 64 << 10
	// drainReadTimeout is how long a draining server waits for a command, or for the rest of one.
	drainReadTimeout = 100 * time.Millisecond
	// lingerTimeout is how long a closing connection discards input. Closing with unread input sends a reset, which
	// can destroy replies that the client has not read yet.
	lingerTimeout = 200 * time.Millisecond
)

var commandLimits = resp.Limits{
	ArgumentCount: command.MaxArgumentCount,
	ArgumentBytes: command.MaxValueBytes,
	CommandBytes:  command.MaxRequestBytes,
}

// connection is one client's session. Its fields belong to the goroutine that runs serve.
type connection struct {
	server *Server
	id     int64
	socket *clientSocket
	// stream is socket, or TLS over it.
	stream   net.Conn
	reader   *resp.Reader
	pipeline *pipeline

	// replies holds the encoded replies that follow those in pipeline. The memory budget counts reservedBytes for them.
	replies       []byte
	reservedBytes int
	directRead    atomic.Pointer[directRead]
	// hasStalledRead is set while an earlier goroutine of the connection is still in a direct read.
	hasStalledRead atomic.Bool
	// submitTime is that of the last flush by submitOverdueRequests.
	submitTime mono.Time
	// request is reused, so that a local read allocates nothing.
	request kv.Request
	backlog inputBacklog
	// receiptTime is when the socket last returned data, less the delay of backlog. commandCount counts the commands
	// since the last flush.
	receiptTime     mono.Time
	commandCount    int
	startsBatch     bool
	hasReadDeadline bool
	isClosing       bool
	// inputTimeout, unless it is 0, limits the wait of Read.
	inputTimeout time.Duration

	protocol        resp.Protocol
	isAuthenticated bool
	name            string
	transaction     transactionState
	slotMap         fetchedSlotMap
	lastPoll        streamPoll
	subscriptions   subscriptionState
	publisher       pubsub.Publisher
	tails           taggedTails
	// sharingLibrary is the declared element of sharedConnectionLibraries, or "".
	sharingLibrary string
	// authenticationTimer closes the connection. It is nil while isAuthenticated is set.
	authenticationTimer *time.Timer
}

func newConnection(server *Server, accepted net.Conn, id int64) *connection {
	c := &connection{server: server, id: id, socket: newSocket(accepted, &server.memory)}
	c.stream, c.subscriptions.subscriber = c.socket, subscriber{connection: c, connectionID: id}
	if server.config.TLS != nil {
		c.stream = tls.Server(c.socket, server.config.TLS)
	}
	c.reader = resp.NewReader(c, commandLimits, c)
	c.pipeline = newPipeline(server, c.stream)
	c.directRead.Store(new(directRead))
	c.resetSession()
	return c
}

func (c *connection) resetSession() {
	c.protocol, c.name, c.isAuthenticated = resp.RESP2, "", c.server.config.CheckPassword == nil
	c.publisher = pubsub.Publisher{ConnectionID: c.id}
	c.resetTransaction()
	c.stopPushes()
}

// updateAuthenticationTimer gives a connection stallTimeout in all to authenticate, whatever it sends meanwhile.
func (c *connection) updateAuthenticationTimer() {
	if c.isAuthenticated {
		c.stopAuthenticationTimer()
	} else if c.authenticationTimer == nil {
		c.authenticationTimer = time.AfterFunc(stallTimeout, func() { c.socket.Close() })
	}
}

func (c *connection) stopAuthenticationTimer() {
	if c.authenticationTimer != nil {
		c.authenticationTimer.Stop()
		c.authenticationTimer = nil
	}
}

func (c *connection) stopPushes() {
	c.unsubscribeAll()
	c.tails.removeAll()
}

// run defers nothing, because its goroutine can exit in readDirectly while the connection continues.
func (c *connection) run() {
	c.serve()
	c.close()
	c.server.removeConnection(c)
}

func (c *connection) serve() {
	for !c.isClosing {
		c.updateAuthenticationTimer()
		if c.transaction.reservedBytes > smallItemBytes && c.transaction.block.HasWatches() && c.reader.Buffered() == 0 {
			c.expireIdleWatches()
		}
		if c.isClosing || c.reader.Buffered() == 0 && c.server.isDraining.Load() && !c.transaction.isOpen {
			return
		}
		words, err := c.reader.ReadCommand()
		c.commandCount++
		if err == nil {
			err = c.dispatch(words)
		} else if err = c.classifyReadError(err); err == nil {
			return
		}
		if err != nil {
			c.replies = resp.AppendError(c.replies, err.Error())
			c.transaction.hasFailed = c.transaction.isOpen
		}
		c.startsBatch = false
		if c.backlog.isDrained && c.reader.Buffered() == 0 {
			c.backlog = inputBacklog{}
		}
		if len(c.replies) >= flushBytes {
			c.flush()
		}
	}
}

// classifyReadError returns the reply to input that could not be decoded, or nil if the connection has ended.
func (c *connection) classifyReadError(err error) error {
	switch {
	case errors.Is(err, resp.ErrNoMemory) && !c.isAuthenticated:
		return errNoAuth
	case errors.Is(err, resp.ErrNoMemory) && c.backlog.isRefused:
		return c.server.refuseExcessWrite()
	case errors.Is(err, resp.ErrNoMemory):
		return c.server.newFailure(codeUnavailable, errNoMemory)
	case errors.Is(err, resp.ErrProtocol):
		c.isClosing = true
	case !errors.Is(err, resp.ErrTooLarge):
		c.commandCount--
		return nil
	}
	return command.Errorf("ERR %v", err)
}

// Read is the source of c.reader. The reader calls it only when no complete command is left, so one flush serves a
// whole pipeline.
func (c *connection) Read(buffer []byte) (int, error) {
	c.flush()
	if c.reader.IsEnlarged() || c.transaction.reservedBytes > smallItemBytes {
		c.hasReadDeadline = true
		c.limitReadTime(stallTimeout)
	} else if c.hasReadDeadline {
		c.hasReadDeadline = false
		_ = c.socket.SetReadDeadline(time.Time{})
	}
	if c.inputTimeout > 0 {
		c.hasReadDeadline = true
		c.limitReadTime(c.inputTimeout)
	}
	// This follows the other changes of the deadline, which can overwrite that of Shutdown.
	if c.server.isDraining.Load() {
		c.limitReadTime(drainReadTimeout)
	}
	c.socket.hasBufferedCommands = c.inputTimeout > 0 && c.reader.Buffered() > 0
	byteCount, err := c.stream.Read(buffer)
	c.noteRead(byteCount, len(buffer))
	if byteCount > 0 {
		c.pipeline.noteInput()
	}
	return byteCount, err
}

// Reserve implements resp.Memory. A client gets no memory before it has authenticated, or for a refused backlog.
func (c *connection) Reserve(byteCount int) bool {
	return c.isAuthenticated && !c.backlog.isRefused && c.server.memory.reserve(byteCount)
}

// Release implements resp.Memory.
func (c *connection) Release(byteCount int) { c.server.memory.add(-byteCount) }

// limitReadTime is safe for concurrent use.
func (c *connection) limitReadTime(timeout time.Duration) {
	_ = c.socket.SetReadDeadline(time.Now().Add(timeout))
}

// flush submits the queued requests, passes on c.replies, and waits while the connection holds too much memory.
func (c *connection) flush() {
	if c.commandCount > 0 {
		c.server.metrics.commands.Add(float64(c.commandCount))
		c.commandCount = 0
	}
	if c.pipeline.flush(c.replies, c.reservedBytes) != nil {
		c.isClosing = true
	}
	c.replies, c.reservedBytes = recycleBuffer(c.replies), 0
	c.request.Payload = recycleBuffer(c.request.Payload)
	if c.isAuthenticated {
		c.socket.waitForCapacity()
	} else {
		c.socket.waitUntilSent()
	}
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > retainedBufferBytes {
		return nil
	}
	return buffer[:0]
}

func (c *connection) close() {
	defer c.stopAuthenticationTimer()
	c.stopPushes()
	c.flush()
	c.pipeline.waitUntilIdle()
	c.reader.Close()
	c.resetTransaction()
	c.socket.waitUntilSent()
	if halfCloser, ok := c.socket.Conn.(interface{ CloseWrite() error }); ok && halfCloser.CloseWrite() == nil {
		c.limitReadTime(lingerTimeout)
		_, _ = io.Copy(io.Discard, c.socket)
	}
	c.socket.Close()
}
