package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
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
	net.Conn
	reader *bufio.Reader
	buffer []byte
}

func dialRESP(address string) (connection, error) {
	socket, err := net.Dial("tcp", address)
	return &respConnection{Conn: socket, reader: bufio.NewReaderSize(socket, 16<<10)}, err
}

func appendBulk(buffer, data []byte) []byte {
	buffer = strconv.AppendInt(append(buffer, '$'), int64(len(data)), 10)
	return append(append(append(buffer, "\r\n"...), data...), "\r\n"...)
}

func (c *respConnection) run(isWrite bool, requests []request) error {
	c.buffer = c.buffer[:0]
	expected := "$" + strconv.Itoa(valueBytes) + "\r\n"
	for _, r := range requests {
		if isWrite {
			c.buffer, expected = appendBulk(appendBulk(append(c.buffer, "*3\r\n$3\r\nSET\r\n"...), r.key), r.value), "+OK\r\n"
		} else {
			c.buffer = appendBulk(append(c.buffer, "*2\r\n$3\r\nGET\r\n"...), r.key)
		}
	}
	if _, err := c.Write(c.buffer); err != nil {
		return err
	}
	var replyErr error
	for _, r := range requests {
		line, err := c.reader.ReadSlice('\n')
		if err != nil {
			return err
		}
		if string(line) != expected {
			replyErr = fmt.Errorf("reply for key %s is %q, expected %q", r.key, line, expected)
		} else if !isWrite {
			if _, err := io.ReadFull(c.reader, r.value); err != nil {
				return err
			}
			if _, err := c.reader.Discard(2); err != nil {
				return err
			}
		}
	}
	return replyErr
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
