package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"sunkv/internal/tools/respclient"
)

const requestTimeout = 10 * time.Second

// request is a write of value, or a read that fills it in.
type request struct{ key, value []byte }

// connection runs a group of requests concurrently.
type connection interface {
	run(isWrite bool, requests []request) error
	Close() error
}

type respConnection struct {
	*respclient.Conn
	call respclient.Call
}

func dialRESP(address string) (connection, error) {
	socket, err := net.Dial("tcp", address)
	return &respConnection{Conn: respclient.NewConn(socket)}, err
}

func (c *respConnection) run(isWrite bool, requests []request) error {
	c.call.Reset()
	for _, r := range requests {
		if isWrite {
			c.call.AddCommand("SET", 2)
			c.call.AddBytes(r.key)
			c.call.AddBytes(r.value)
		} else {
			c.call.AddCommand("GET", 1)
			c.call.AddBytes(r.key)
		}
	}
	if err := c.Exchange(&c.call); err != nil {
		return err
	}
	for index, r := range requests {
		switch reply := &c.call.Tokens[index]; {
		case isWrite && reply.Type == '+' && string(reply.Text) == "OK":
		case !isWrite && reply.Type == '$' && reply.Number == valueBytes:
			copy(r.value, reply.Text)
		default:
			return fmt.Errorf("unexpected reply %c%.100q for key %s", reply.Type, reply.Text, r.key)
		}
	}
	return nil
}

// etcdConnection multiplexes its requests on the one gRPC connection to a member. Its reads are linearizable.
type etcdConnection struct{ client *clientv3.Client }

func (etcdConnection) Close() error { return nil }

func (c etcdConnection) run(isWrite bool, requests []request) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	errs := make([]error, len(requests))
	var group sync.WaitGroup
	for index, r := range requests {
		group.Go(func() {
			if isWrite {
				_, errs[index] = c.client.Put(ctx, string(r.key), string(r.value))
			} else if response, err := c.client.Get(ctx, string(r.key)); err != nil || len(response.Kvs) != 1 {
				errs[index] = errors.Join(fmt.Errorf("key %s was not found", r.key), err)
			} else {
				copy(r.value, response.Kvs[0].Value)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}
