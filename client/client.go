// Package client is a Go client for sunkv with the command methods of go-redis. Every write takes effect exactly once,
// and a failed command is retried on other nodes and then in other regions.
//
//	c, err := client.New(client.Options{Regions: [][]string{{"tokyo-1:7000"}, {"frankfurt-1:7000"}}})
//	count, err := c.Incr(ctx, "{acme}visits").Result()
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/platform/boundedcache"
	"sunkv/internal/redis/spec"
	"sunkv/internal/topology"
)

// Defaults of Options.
const (
	DefaultRetryTimeout   = 20 * time.Second
	DefaultAttemptTimeout = 3500 * time.Millisecond
	DefaultPoolSize       = 256
)

// maxRetryTimeout keeps every retry well within the time for which a shard remembers a token.
const maxRetryTimeout = spec.TokenRetention / 2

// Options configure a Client. Zero values take their defaults.
type Options struct {
	// Regions lists the host:port of one or more nodes of each region, the nearest region first. The client finds a
	// region's other nodes by itself.
	Regions  [][]string
	Password string
	// Username is a user of ACL SETUSER, or empty for the default user.
	Username string
	TLS      *tls.Config
	// RetryTimeout is how long a command is retried after its first failure, unless its context ends earlier. It restarts,
	// for up to 5 minutes in total, whenever a node reports that a write was applied but its result was discarded.
	RetryTimeout time.Duration
	// AttemptTimeout is how long a node may take to answer. It must exceed the nodes' command deadline.
	AttemptTimeout time.Duration
	// PoolSize limits the connections to each node. Each command in progress uses one. All tails share one more,
	// and so do the probes of a node that is slow or has a blocked read.
	PoolSize int
	// DisableDemand keeps this client's commands from moving a lease, cache or leader, and out of every forecast, so that
	// they do not slow the writes of users elsewhere. It is off because the client's own reads can then stay remote. Turn it
	// on for indexers and workers: see journal/demand-reports.md.
	DisableDemand bool
}

func (o *Options) validate() error {
	if len(o.Regions) == 0 {
		return errors.New("Options.Regions is empty")
	}
	for index, addresses := range o.Regions {
		if len(addresses) == 0 {
			return fmt.Errorf("Options.Regions[%d] has no address", index)
		}
		for _, address := range addresses {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return fmt.Errorf("Options.Regions[%d]: %w", index, err)
			}
		}
	}
	if o.RetryTimeout < 0 || o.AttemptTimeout < 0 || o.RetryTimeout+o.AttemptTimeout > maxRetryTimeout {
		return fmt.Errorf("Options.RetryTimeout %v and Options.AttemptTimeout %v must be positive and sum to at most %v",
			o.RetryTimeout, o.AttemptTimeout, maxRetryTimeout)
	}
	if o.PoolSize < 0 {
		return fmt.Errorf("Options.PoolSize %d is negative", o.PoolSize)
	}
	return nil
}

// Client is safe for concurrent use. TxPipelined runs one atomic block in one shard. Pipelined runs one atomic block
// for each shard that its commands use.
type Client struct {
	redis.Cmdable

	// facade builds commands and opens no connection, because interceptor takes every command from it.
	facade *redis.Client
	// subscriber opens the connections of subscriptions.
	subscriber *redis.Client
	options    Options
	nodes      *nodeSet
	// tailStarts is a semaphore that keeps findEndAfterDeletion to half of a pool.
	tailStarts chan struct{}
	// publishSlot selects the one node that gets all messages, which keeps them in order.
	publishSlot uint16
	publisher   publisher
	// scripts holds sources by their digests.
	scripts boundedcache.Cache[string]
}

// New returns a client. It connects when a command needs a connection.
func New(options Options) (*Client, error) {
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	options.AttemptTimeout = cmp.Or(options.AttemptTimeout, DefaultAttemptTimeout)
	options.PoolSize = cmp.Or(options.PoolSize, DefaultPoolSize)
	if err := options.validate(); err != nil {
		return nil, fmt.Errorf("sunkv: %w", err)
	}
	c := &Client{facade: newConnection(&options, options.Regions[0][0]), options: options, tailStarts: make(chan struct{}, max(options.PoolSize/2, 1))}
	c.Cmdable, c.nodes, c.scripts.MaxBytes = c.facade, newNodeSet(&c.options), maxScriptBytes
	c.publishSlot, c.publisher.id = rand.N[uint16](topology.SlotCount), rand.Uint64()|1
	c.facade.AddHook(interceptor{c})
	subscriberOptions := convertOptions(&options, options.Regions[0][0])
	subscriberOptions.Dialer, subscriberOptions.DialTimeout, subscriberOptions.Protocol = c.dialSubscription, options.RetryTimeout+options.AttemptTimeout, 2
	c.subscriber = redis.NewClient(subscriberOptions)
	return c, nil
}

// Do runs a command that has no method.
func (c *Client) Do(ctx context.Context, arguments ...any) *redis.Cmd {
	return c.facade.Do(ctx, arguments...)
}

// Close closes all connections. Commands in progress fail.
func (c *Client) Close() error {
	return errors.Join(c.nodes.close(), c.subscriber.Close(), c.facade.Close())
}

// interceptor is the redis.Hook that replaces go-redis's execution of commands.
type interceptor struct{ client *Client }

func (interceptor) DialHook(next redis.DialHook) redis.DialHook { return next }

func (i interceptor) ProcessHook(redis.ProcessHook) redis.ProcessHook { return i.client.runCommand }

func (i interceptor) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return i.client.runPipeline
}
