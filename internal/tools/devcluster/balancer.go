package devcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/adminapi"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	// A node's sessions are closed after maxFailureCount failed checks in a row. For a paused node, those take longer than the
	// default command deadline, so it refuses the writes that waited in them.
	healthCheckTimeout = time.Second
	maxFailureCount    = 2
	// lingerTimeout is how long a session discards input after its node has closed it. Unread input would cause a reset, which
	// can destroy the last replies.
	lingerTimeout = time.Second
)

// balancer is the TCP load balancer at a region's regional address. It follows the rules of deploy/haproxy.cfg.
type balancer struct {
	backends []*backend
}

// backend is one node of a balancer.
type backend struct {
	clientAddress string
	admin         *adminapi.Client
	// isUnready is set while the last check has failed.
	isUnready atomic.Bool
	// sessions holds each session's context.CancelFunc by its client's connection.
	sessions sync.Map
}

// serve runs until ctx ends, and closes listener and all sessions. The checks start with the first session, so an unused
// balancer adds no load to a measurement.
func (b *balancer) serve(ctx context.Context, listener net.Listener) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	startChecks := sync.OnceFunc(func() {
		for _, node := range b.backends {
			goroutines.Go(func() { node.checkHealth(ctx) })
		}
	})
	for sessionIndex := 0; ctx.Err() == nil; sessionIndex++ {
		client, err := listener.Accept()
		if err != nil {
			time.Sleep(pollInterval)
			continue
		}
		startChecks()
		goroutines.Go(func() { b.serveSession(ctx, client.(*net.TCPConn), sessionIndex) })
	}
}

// serveSession connects client to the first ready backend from firstIndex on.
func (b *balancer) serveSession(ctx context.Context, client *net.TCPConn, firstIndex int) {
	defer client.Close()
	for offset := range b.backends {
		node := b.backends[(firstIndex+offset)%len(b.backends)]
		if node.isUnready.Load() {
			continue
		}
		if upstream, err := (&net.Dialer{Timeout: healthCheckTimeout}).DialContext(ctx, "tcp", node.clientAddress); err == nil {
			node.relaySession(ctx, client, upstream.(*net.TCPConn))
			return
		}
	}
}

func (b *backend) relaySession(ctx context.Context, client, upstream *net.TCPConn) {
	session, endSession := context.WithCancel(ctx)
	defer endSession()
	context.AfterFunc(session, func() {
		client.Close()
		upstream.Close()
	})
	b.sessions.Store(client, endSession)
	defer b.sessions.Delete(client)
	// An error ends its direction like EOF does.
	var input sync.WaitGroup
	input.Go(func() {
		_, _ = io.Copy(upstream, client)
		_ = upstream.CloseWrite()
		_, _ = io.Copy(io.Discard, client)
	})
	_, _ = io.Copy(client, upstream)
	_ = client.CloseWrite()
	defer time.AfterFunc(lingerTimeout, endSession).Stop()
	input.Wait()
}

// checkHealth runs until ctx ends. A draining node gets no new session, and closes the others itself.
func (b *backend) checkHealth(ctx context.Context) {
	for failureCount := 0; ctx.Err() == nil; time.Sleep(healthCheckInterval) {
		check, cancel := context.WithTimeout(ctx, healthCheckTimeout)
		err := b.admin.Get(check, "/readyz/serving?drain=404", nil)
		cancel()
		b.isUnready.Store(err != nil)
		if err == nil || adminapi.HasStatus(err, http.StatusNotFound) {
			failureCount = 0
			continue
		}
		failureCount++
		if failureCount >= maxFailureCount {
			for _, endSession := range b.sessions.Range {
				endSession.(context.CancelFunc)()
			}
		}
	}
}

// RegionalAddresses returns the address of each region's load balancer. It is empty with one node per region.
func (c *Cluster) RegionalAddresses() map[string]string {
	addresses := make(map[string]string)
	for index, region := range c.options.Regions {
		if nodeCount := c.options.NodesPerRegion; nodeCount > 1 {
			addresses[region] = formatAddress(c.options.BasePort, index*nodeCount, balancerPortOffset)
		}
	}
	return addresses
}

func (c *Cluster) startBalancers() error {
	for region, address := range c.RegionalAddresses() {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("start the load balancer of %s: %w", region, err)
		}
		started := new(balancer)
		for _, node := range c.Nodes() {
			if node.Region == region {
				started.backends = append(started.backends, &backend{clientAddress: node.ClientAddress, admin: c.NewAdminClient(node)})
			}
		}
		c.background.Go(func() { started.serve(c.lifetime, listener) })
	}
	return nil
}
