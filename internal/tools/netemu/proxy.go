package netemu

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	connectTimeout  = 10 * time.Second
	maxConnectBytes = 4 << 10
)

// Serve proxies the connections of listener until ctx ends, then closes it and them. It connects only known hosts.
func (n *Network) Serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		source, err := listener.Accept()
		if err != nil {
			sleepUntil(ctx, time.Now().Add(10*time.Millisecond)) // The process can be out of file descriptors.
			continue
		}
		connections.Go(func() { n.proxyConnection(ctx, source) })
	}
}

func (n *Network) proxyConnection(ctx context.Context, source net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { source.Close() })

	from, to, err := n.readConnect(source)
	if err != nil {
		fmt.Fprintf(source, "HTTP/1.1 403 Forbidden\r\n\r\n%v\n", err)
		return
	}
	forward, backward := n.findRoute(from, to), n.findRoute(to, from)
	if forward.isPartitioned() {
		_, _ = io.Copy(io.Discard, source) // The connection attempt is lost: wait until the source abandons it.
		return
	}
	sleepUntil(ctx, time.Now().Add(forward.delay()+backward.delay())) // the TCP handshake
	destination, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", to.Address)
	if err != nil {
		fmt.Fprint(source, "HTTP/1.1 502 Bad Gateway\r\n\r\n")
		return
	}
	context.AfterFunc(ctx, func() { destination.Close() })
	fmt.Fprint(source, "HTTP/1.1 200 OK\r\n\r\n")

	var pipes sync.WaitGroup
	pipes.Go(func() { runPipe(ctx, forward, source, destination) })
	pipes.Go(func() { runPipe(ctx, backward, destination, source) })
	pipes.Wait()
}

// readConnect reads a CONNECT request. The source sends nothing more until it has the response.
func (n *Network) readConnect(source net.Conn) (from, to *Host, err error) {
	_ = source.SetReadDeadline(time.Now().Add(connectTimeout))
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(source, maxConnectBytes)))
	if err != nil {
		return nil, nil, err
	}
	_ = source.SetReadDeadline(time.Time{})
	request.Header.Set("Authorization", request.Header.Get("Proxy-Authorization"))
	name, _, _ := request.BasicAuth()
	from, to = n.hostsByName[name], n.hostsByAddress[request.Host]
	if request.Method != http.MethodConnect || from == nil || to == nil {
		return nil, nil, fmt.Errorf("%s from %q to %q: expected CONNECT between known hosts", request.Method, name, request.Host)
	}
	return from, to, nil
}
