// Package pipelistener connects a server and its clients in memory, so that they can run in the virtual time of synctest.
package pipelistener

import (
	"net"
	"sync"
)

// Listener is a net.Listener whose connections come from Dial.
type Listener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// New returns an open Listener.
func New() *Listener { return &Listener{connections: make(chan net.Conn), closed: make(chan struct{})} }

// Dial returns the client's end of a connection, once Accept has returned the other.
func (l *Listener) Dial() net.Conn {
	clientEnd, serverEnd := net.Pipe()
	l.connections <- serverEnd
	return clientEnd
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener. It returns the address of all interfaces.
func (l *Listener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }
