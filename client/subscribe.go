package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/redis/resp"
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

// dialSubscription connects to the nearest node that accepts a login.
func (c *Client) dialSubscription(ctx context.Context, network, _ string) (connection net.Conn, err error) {
	dial := redis.NewDialer(&redis.Options{TLSConfig: c.options.TLS, DialTimeout: c.options.AttemptTimeout})
	// A subscription stays at its node, so it must not leave a region whose probes are pending.
	c.nodes.waitForProbes(ctx)
	route := c.nodes.newRoute(rand.N[uint16](topology.SlotCount))
	var tried []*node
	for target := route.chooseNode(); !slices.Contains(tried, target); target = route.chooseNode() {
		recordFailure := func(err error) { route.recordFailure(target, connectionFailed, err) }
		if connection, err = dial(ctx, network, target.pool.address); err == nil {
			err = c.checkLogin(ctx, connection)
		}
		if err == nil {
			lifetime, cancel := context.WithCancel(context.Background())
			monitored := newMonitoredConnection(connection, pingInterval+c.options.AttemptTimeout, recordFailure, cancel)
			go c.nodes.watchRegion(lifetime, target, func() { monitored.Close() })
			return monitored, nil
		} else if ctx.Err() != nil {
			break
		}
		recordFailure(err)
		tried = append(tried, target)
	}
	return nil, err
}

// checkLogin closes connection and returns an error if its node refuses logins for now. go-redis would dial the same node again.
// A wrong password is left to the login of go-redis, which reports it.
func (c *Client) checkLogin(ctx context.Context, connection net.Conn) (err error) {
	words := []string{"ping"}
	if c.options.Password != "" {
		words = []string{"auth", cmp.Or(c.options.Username, "default"), c.options.Password}
	}
	_ = connection.SetDeadline(time.Now().Add(c.options.AttemptTimeout)) // If this fails, so does Write.
	stopClose := context.AfterFunc(ctx, func() { connection.Close() })
	var reply string
	if _, err = connection.Write(resp.AppendStrings(nil, words...)); err == nil {
		reply, err = bufio.NewReader(connection).ReadString('\n')
	}
	reply = strings.TrimSpace(strings.TrimPrefix(reply, "-"))
	if kind, _ := classifyReply(reply); kind != noFailure {
		err = errors.New(reply)
	}
	if !stopClose() {
		err = ctx.Err()
	}
	if err = cmp.Or(err, connection.SetDeadline(time.Time{})); err != nil {
		connection.Close()
	}
	return err
}
