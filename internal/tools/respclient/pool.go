package respclient

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"sunkv/internal/platform/certs"
	"sunkv/internal/platform/socket"
)

const (
	// maxConnectionCount bounds the requests in flight to one node, below a node's default limit on connections.
	// Further requests fail with ErrNotSent.
	maxConnectionCount = 9000
	// maxDialCount bounds the concurrent dials to one node. Without it, a short delay starts thousands of TLS handshakes,
	// whose processor time prolongs the delay.
	maxDialCount = 2
	// redialInterval is how long the requests that need a new connection fail at once after a node has refused one.
	redialInterval = 20 * time.Millisecond
)

// ErrNotSent classifies a request of which no byte left the client.
var ErrNotSent = errors.New("request was not sent")

// descriptorBudget leaves a quarter of the process's file descriptors to the network emulator and to files.
var descriptorBudget = sync.OnceValue(func() *semaphore.Weighted {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // After a failure, the usual default applies.
	return semaphore.NewWeighted(int64(min(limit.Cur, math.MaxInt32)) * 3 / 4)
})

// connection is a Conn that holds one unit of descriptorBudget.
type connection struct{ Conn }

func (p *Pool) dialNode(deadline time.Time) (*connection, error) {
	if !descriptorBudget().TryAcquire(1) {
		return nil, fmt.Errorf("%w: the load generator is at its limit of open files (ulimit -n)", ErrNotSent)
	}
	dialed, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", p.address)
	if err != nil {
		descriptorBudget().Release(1)
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	// Closing then resets the connection. Sockets in TIME_WAIT would use up the local ports, and each dial would spend
	// milliseconds in the kernel.
	_ = dialed.(*net.TCPConn).SetLinger(0) // It fails only if the socket is closed.
	var wrapped net.Conn = socket.New(dialed, nil)
	if p.credentials == nil {
		return &connection{Conn{wrapped, bufio.NewReader(wrapped)}}, nil
	}
	wrapped = tls.Client(wrapped, p.credentials.TLS)
	secured := &connection{Conn{wrapped, bufio.NewReader(wrapped)}}
	var authentication Call
	authentication.AddWords("AUTH", p.credentials.Password)
	if err := cmp.Or(secured.exchange(&authentication, deadline), authentication.findServerError()); err != nil {
		secured.close()
		return nil, fmt.Errorf("%w: authenticate at %s: %w", ErrNotSent, p.address, err)
	}
	return secured, nil
}

// close must be called exactly once.
func (c *connection) close() {
	c.Close()
	descriptorBudget().Release(1)
}

func (c *connection) exchange(call *Call, deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	return c.Exchange(call)
}

// Pool holds the connections to one node. It is safe for concurrent use.
type Pool struct {
	address   string
	nodeIndex int
	// credentials is nil for a node without TLS.
	credentials *certs.Caller
	// dials has an element for each dial in progress. releaseSignal has one while idle may have a connection for a
	// request that waits to dial.
	dials, releaseSignal chan struct{}

	mutex sync.Mutex
	// idle is a stack, so that the few connections that steady load needs stay in the processor's cache. None is
	// closed for being surplus: under overload, dialing again would take the processor from a node on this machine.
	idle      []*connection
	busyCount int
	// refusal is the error of the dial that the node refused at refusedAt.
	refusal   error
	refusedAt time.Time
}

// NewPool returns a client that sends every request to the node at address, whatever its slot.
func NewPool(address string) *Pool {
	return &Pool{address: address, dials: make(chan struct{}, maxDialCount), releaseSignal: make(chan struct{}, 1)}
}

// Do sends call once. The error is the first ServerError among the replies, wraps ErrNotSent, or leaves the outcome
// unknown.
func (p *Pool) Do(call *Call) error {
	deadline := time.Now().Add(RequestTimeout)
	leased, err := p.acquireConnection(deadline)
	if err != nil {
		return err
	}
	if err = leased.exchange(call, deadline); err != nil {
		leased.close()
		p.releaseConnection(nil)
		p.handleFailure(err)
		return err
	}
	p.releaseConnection(leased)
	return call.findServerError()
}

// handleFailure closes the idle connections if err suggests that the node's process has ended.
func (p *Pool) handleFailure(err error) {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		p.CloseIdle()
	}
}

func (p *Pool) acquireConnection(deadline time.Time) (*connection, error) {
	p.mutex.Lock()
	if p.busyCount >= maxConnectionCount {
		p.mutex.Unlock()
		return nil, fmt.Errorf("%w: %d requests to %s are in flight", ErrNotSent, maxConnectionCount, p.address)
	}
	if len(p.idle) == 0 && time.Since(p.refusedAt) < redialInterval {
		defer p.mutex.Unlock()
		return nil, p.refusal
	}
	p.busyCount++
	p.mutex.Unlock()
	for {
		if leased := p.popIdle(); leased != nil {
			return leased, nil
		}
		select {
		case <-p.releaseSignal:
		case p.dials <- struct{}{}:
			defer func() { <-p.dials }()
			return p.dial(deadline)
		case <-time.After(time.Until(deadline)):
			p.releaseConnection(nil)
			return nil, fmt.Errorf("%w: no connection to %s became free before the deadline", ErrNotSent, p.address)
		}
	}
}

// popIdle returns an idle connection, or nil.
func (p *Pool) popIdle() (leased *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		leased, p.idle = p.idle[last], p.idle[:last]
		p.signalIdle()
	}
	return leased
}

// signalIdle wakes one waiting request if a connection is idle. The caller holds mutex.
func (p *Pool) signalIdle() {
	if len(p.idle) > 0 {
		select {
		case p.releaseSignal <- struct{}{}:
		default:
		}
	}
}

// dial opens the connection of a lease, or ends the lease.
func (p *Pool) dial(deadline time.Time) (*connection, error) {
	leased, err := p.dialNode(deadline)
	if err != nil {
		p.releaseConnection(nil)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.refusal, p.refusedAt = err, time.Now()
	}
	return leased, err
}

// releaseConnection ends a lease. leased is nil if the connection failed.
func (p *Pool) releaseConnection(leased *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.busyCount--; leased != nil {
		p.idle = append(p.idle, leased)
		p.signalIdle()
	}
}

// OpenConnections makes sure that count connections are idle, and that the node has accepted each of them.
func (p *Pool) OpenConnections(count int) error {
	deadline := time.Now().Add(4 * RequestTimeout)
	var ping Call
	ping.AddCommand("PING", 0)
	for range count {
		leased, err := p.acquireConnection(deadline)
		if err != nil {
			return err
		}
		if err := leased.exchange(&ping, deadline); err != nil {
			leased.close()
			p.releaseConnection(nil)
			return err
		}
		defer p.releaseConnection(leased)
	}
	return nil
}

// CloseIdle closes the connections that have no request in flight.
func (p *Pool) CloseIdle() {
	p.mutex.Lock()
	idle := p.idle
	p.idle = nil
	p.mutex.Unlock()
	for _, closing := range idle {
		closing.close()
	}
}
