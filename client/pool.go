package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// newConnection returns a go-redis client with a single connection, which it dials on demand.
func newConnection(options *Options, address string) *redis.Client {
	converted := convertOptions(options, address)
	dial := redis.NewDialer(converted)
	converted.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if encrypted, isTLS := connection.(*tls.Conn); isTLS {
			if socket, isSocket := encrypted.NetConn().(syscall.Conn); isSocket {
				return tlsSocket{encrypted, socket}, nil
			}
		}
		return connection, err
	}
	if options.DisableDemand {
		converted.OnConnect = func(ctx context.Context, connection *redis.Conn) error {
			return connection.Do(ctx, "client", "demand", "off").Err()
		}
	}
	return redis.NewClient(converted)
}

// tlsSocket implements syscall.Conn, without which go-redis does not check whether the node has closed an idle connection.
type tlsSocket struct {
	*tls.Conn
	socket syscall.Conn
}

func (s tlsSocket) SyscallConn() (syscall.RawConn, error) { return s.socket.SyscallConn() }

func convertOptions(options *Options, address string) *redis.Options {
	return &redis.Options{
		Addr:      address,
		Username:  options.Username,
		Password:  options.Password,
		TLSConfig: options.TLS,
		PoolSize:  1,
		// Blocks would otherwise get a second connection.
		PipelinePoolSize: -1,
		// go-redis must not resend by itself, and the context of each attempt is its only timeout.
		MaxRetries:               -1,
		DialerRetries:            1,
		ReadTimeout:              -1,
		WriteTimeout:             -1,
		DialTimeout:              options.AttemptTimeout,
		ContextTimeoutEnabled:    true,
		DisableIdentity:          true,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	}
}

// connectionPool holds the connections to one node. go-redis ignores the cancellation of a context while it waits for a
// reply, and can close only a whole client. Each connection is therefore a client of its own.
type connectionPool struct {
	options *Options
	address string
	// semaphore has one element for each connection in use.
	semaphore chan struct{}
	// hook, unless it is nil, is added to each connection.
	hook redis.Hook

	mutex sync.Mutex
	// open includes idle, and is nil once the pool is closed.
	open map[*redis.Client]struct{}
	idle []*redis.Client
	// tails is nil until a tail uses the node.
	tails *tailConnection
}

func newConnectionPool(options *Options, address string, size int) *connectionPool {
	return &connectionPool{options: options, address: address, semaphore: make(chan struct{}, size), open: make(map[*redis.Client]struct{})}
}

// sendRequest makes one attempt, which ends when ctx does. It leaves the outcome in r's commands.
func (p *connectionPool) sendRequest(ctx context.Context, r *request, token string) {
	select {
	case p.semaphore <- struct{}{}:
		defer func() { <-p.semaphore }()
	case <-time.After(p.options.AttemptTimeout / 2):
		r.setError(redis.ErrPoolTimeout)
		return
	case <-ctx.Done():
		r.setError(errNotSent)
		return
	}
	connection := p.takeConnection()
	if connection != nil && r.isWrite && r.hasTimedOut {
		// This attempt has a long timeout, which an idle connection that a gateway has dropped would use up.
		connection = p.replaceConnection(connection)
	}
	if connection == nil {
		r.setError(redis.ErrClosed)
		return
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	r.send(ctx, connection, token)
	isOpen := stopWatching()
	kind, _, cause := r.findFailure()
	// Callers tell a timeout from a connection that the node has closed.
	if !isOpen && (errors.Is(findFirstError(r.commands), redis.ErrClosed) || errors.Is(cause, net.ErrClosed)) {
		r.setError(ctx.Err())
	}
	p.releaseConnection(connection, isOpen && kind != connectionFailed)
	if isOpen && kind == connectionFailed && !os.IsTimeout(cause) {
		// They have probably failed too, which go-redis detects only if a FIN or a reset has arrived.
		p.closeIdleConnections()
	}
}

func (p *connectionPool) closeIdleConnections() {
	p.mutex.Lock()
	idle := p.idle
	p.idle = nil
	p.mutex.Unlock()
	for _, connection := range idle {
		p.releaseConnection(connection, false)
	}
}

// takeConnection returns nil if the pool is closed.
func (p *connectionPool) takeConnection() (connection *redis.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch last := len(p.idle) - 1; {
	case p.open == nil:
	case last >= 0:
		connection, p.idle = p.idle[last], p.idle[:last]
	default:
		connection = p.addConnection()
	}
	return connection
}

// replaceConnection closes a taken connection, and returns a new one, or nil if the pool is closed.
func (p *connectionPool) replaceConnection(taken *redis.Client) *redis.Client {
	p.releaseConnection(taken, false)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open == nil {
		return nil
	}
	return p.addConnection()
}

// addConnection needs p.mutex.
func (p *connectionPool) addConnection() *redis.Client {
	connection := newConnection(p.options, p.address)
	if p.hook != nil {
		connection.AddHook(p.hook)
	}
	p.open[connection] = struct{}{}
	return connection
}

func (p *connectionPool) releaseConnection(connection *redis.Client, isReusable bool) {
	if !isReusable {
		_ = connection.Close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isReusable {
		p.idle = append(p.idle, connection)
	} else {
		delete(p.open, connection)
	}
}

// openTails returns the connection of the tails, which it replaces after a failure, or nil if the pool is closed.
func (p *connectionPool) openTails() *tailConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open == nil {
		return nil
	}
	if p.tails == nil || p.tails.lifetime.Err() != nil {
		p.tails = openTailConnection(p.options, p.address)
	}
	return p.tails
}

func (p *connectionPool) close() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.open {
		if closeErr := connection.Close(); !errors.Is(closeErr, redis.ErrClosed) {
			err = errors.Join(err, closeErr)
		}
	}
	if p.open = nil; p.tails != nil {
		p.tails.fail(redis.ErrClosed)
	}
	return err
}
