package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/socket"
)

const (
	// dialTimeout also bounds the age of the messages that wait for a connection.
	dialTimeout = 2 * time.Second
	// hedgeInterval separates concurrent connection attempts. TCP alone retries a lost SYN only after 1 s, then 3 s.
	hedgeInterval = 400 * time.Millisecond
	// handshakeTimeout bounds the exchange of hellos.
	handshakeTimeout      = 5 * time.Second
	maxProxyResponseBytes = 4 << 10
)

// dialedConnection is a connection with its underlying socket.
type dialedConnection struct {
	net.Conn
	socket *net.TCPConn
	// roundTrip is the duration of the TCP handshake.
	roundTrip time.Duration
	id        uint32
	// ackedBytes is the total that the acceptor has acknowledged. The sender's mutex guards it.
	ackedBytes uint64
	// acceptorMaxVersion is 0 until the acceptor has answered.
	acceptorMaxVersion atomic.Uint32
}

// abort closes the connection, and discards the bytes that the kernel has not sent yet.
func (c *dialedConnection) abort() {
	_ = c.socket.SetLinger(0) // It fails only if the socket is closed.
	c.socket.Close()
}

// dial connects to a peer address, through the proxy and with TLS if they are configured. Writes to the connection
// never block.
func (t *Transport) dial(address string) (*dialedConnection, error) {
	connection, err := t.dialHedged(address)
	if err == nil {
		plain := socket.New(connection.socket, nil)
		// Linux wakes a writer only once a third of its send buffer is free, which can exceed socket.StallTimeout on a slow link.
		// The timeout of acknowledgements detects a dead connection.
		plain.IgnoresStalls, connection.Conn = true, plain
	}
	if err != nil || t.config.ClientTLS == nil {
		return connection, err
	}
	ctx, cancel := context.WithTimeout(t.lifetime, dialTimeout)
	defer cancel()
	secured := tls.Client(connection.Conn, t.config.ClientTLS)
	if err := secured.HandshakeContext(ctx); err != nil {
		connection.abort()
		if ctx.Err() == nil {
			t.warn("TLS handshake with a peer failed", err, "address", address)
		}
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	connection.Conn = secured
	return connection, nil
}

// dialHedged starts an attempt every hedgeInterval, and returns the first result.
func (t *Transport) dialHedged(address string) (*dialedConnection, error) {
	ctx, cancel := context.WithTimeout(t.lifetime, dialTimeout)
	defer cancel()
	type result struct {
		connection *dialedConnection
		err        error
	}
	results := make(chan result)
	for {
		t.goroutines.Go(func() {
			connection, err := t.dialSocket(ctx, address)
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					connection.abort()
				}
			}
		})
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, fmt.Errorf("connect to %s: %w", address, ctx.Err())
		case <-time.After(hedgeInterval):
		}
	}
}

func (t *Transport) dialSocket(ctx context.Context, address string) (*dialedConnection, error) {
	start, firstHop := time.Now(), address
	if t.config.Proxy != nil {
		firstHop = t.config.Proxy.Host
	}
	socket, err := (&net.Dialer{Control: selectCongestionControl}).DialContext(ctx, "tcp", firstHop)
	if err != nil {
		return nil, err
	}
	if t.config.Proxy != nil {
		stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
		err := t.requestTunnel(socket, address)
		if !stopClosing() {
			err = ctx.Err()
		}
		if err != nil {
			socket.Close()
			return nil, fmt.Errorf("connect to %s through proxy %s: %w", address, firstHop, err)
		}
	}
	return &dialedConnection{Conn: socket, socket: socket.(*net.TCPConn), roundTrip: time.Since(start), id: rand.Uint32()}, nil
}

// requestTunnel sends a CONNECT request. The acceptor never speaks first, so nothing follows the response.
func (t *Transport) requestTunnel(socket net.Conn, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user := t.config.Proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxProxyResponseBytes)), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the proxy answered %q", response.Status)
	}
	return err
}

// exchangeHellos sends own to the process at address, and returns the answer.
func (t *Transport) exchangeHellos(address string, own hello) (answer hello, err error) {
	connection, err := t.dial(address)
	if err != nil {
		return hello{}, err
	}
	defer connection.abort()
	defer context.AfterFunc(t.lifetime, connection.abort)()
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if _, err = connection.Write(own.encode()); err == nil {
		answer, _, err = readHello(connection)
	}
	return answer, err
}

// askIdentity fails unless the process at address can be a peer.
func (t *Transport) askIdentity(address string) (hello, error) {
	answer, err := t.exchangeHellos(address, t.newHello())
	if err == nil {
		err = t.checkAcceptor(&answer)
	}
	if err != nil {
		return answer, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return answer, nil
}
