package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/topology"
)

// Subscribe returns a go-redis subscription with a connection of its own. If its node stops, or becomes silent or isolated, it
// subscribes again at another node or region. Messages published meanwhile are lost: the Receive methods then return
// an error, and ChannelWithSubscriptions yields the new confirmations. Receive also yields a redis.Pong every second.
func (c *Client) Subscribe(ctx context.Context, channels ...string) *redis.PubSub {
	return startPings(c.subscriber.Subscribe(ctx, channels...))
}

// PSubscribe is Subscribe for patterns.
func (c *Client) PSubscribe(ctx context.Context, patterns ...string) *redis.PubSub {
	return startPings(c.subscriber.PSubscribe(ctx, patterns...))
}

// SSubscribe is Subscribe for the channels of SPublish.
func (c *Client) SSubscribe(ctx context.Context, channels ...string) *redis.PubSub {
	return startPings(c.subscriber.SSubscribe(ctx, channels...))
}

// startPings makes the node of subscription send something regularly, until subscription or the client is closed.
func startPings(subscription *redis.PubSub) *redis.PubSub {
	go func() {
		for range time.Tick(pingInterval) {
			if errors.Is(subscription.Ping(context.Background()), redis.ErrClosed) {
				return
			}
		}
	}()
	return subscription
}

// dialSubscription connects to the nearest node that accepts a connection.
func (c *Client) dialSubscription(ctx context.Context, network, _ string) (connection net.Conn, err error) {
	dial := redis.NewDialer(&redis.Options{TLSConfig: c.options.TLS, DialTimeout: c.options.AttemptTimeout})
	// A subscription stays at its node, so it must not leave a region whose probes are pending.
	c.nodes.waitForProbes(ctx)
	route := c.nodes.newRoute(rand.N[uint16](topology.SlotCount))
	var tried []*node
	for target := route.chooseNode(); !slices.Contains(tried, target); target = route.chooseNode() {
		recordFailure := func(err error) { route.recordFailure(target, connectionFailed, err) }
		if connection, err = dial(ctx, network, target.pool.address); err == nil {
			lifetime, cancel := context.WithCancel(context.Background())
			monitored := newMonitoredConnection(connection, pingInterval+c.options.AttemptTimeout, recordFailure, cancel)
			go c.nodes.watchRegion(lifetime, target.region, func() { monitored.Close() })
			return monitored, nil
		} else if ctx.Err() != nil {
			break
		}
		recordFailure(err)
		tried = append(tried, target)
	}
	return nil, err
}
