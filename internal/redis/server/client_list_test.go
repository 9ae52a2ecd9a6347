package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func TestClientListAndKillSelectByFilters(t *testing.T) {
	address := servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address
	operator, worker, subscriber := resptest.Dial(t, address), resptest.Dial(t, address), resptest.Dial(t, address)
	countListed := func() int { return strings.Count(operator.Call("CLIENT", "LIST").Text, "\n") }
	worker.Expect("CLIENT SETNAME worker", "+OK")
	subscriber.Expect("SUBSCRIBE news", `["subscribe"...`)
	subscriber.Expect("PING", `["pong"...`)
	id := worker.Call("CLIENT", "ID").Text
	line := fmt.Sprintf(`"id=%s addr=%s laddr=%s name=worker age=...`, id, worker.Conn.LocalAddr(), address)
	worker.Expect("CLIENT INFO", line)
	operator.Expect("CLIENT LIST ID 99 "+id+" TYPE normal NAME worker", line)
	operator.Expect("CLIENT KILL TYPE normal OTHER x", "-ERR unknown or invalid filter...")
	operator.Expect("CLIENT KILL MAXAGE 9999", ":0")
	operator.Expect("CLIENT KILL 127.0.0.1:1", "-ERR No such client")
	if count := countListed(); count != 3 {
		t.Errorf("CLIENT LIST has %d lines, expected 3", count)
	}
	operator.Expect("CLIENT KILL TYPE normal", ":1")
	operator.Expect("CLIENT KILL "+subscriber.Conn.LocalAddr().String(), "+OK")
	testwait.Until(t, "only one connection is listed", func() bool { return countListed() == 1 })
	operator.Expect("CLIENT KILL SKIPME no", ":1")
	for _, killed := range []*resptest.Client{operator, worker, subscriber} {
		if reply, err := killed.TryReceive(); err == nil {
			t.Errorf("a killed connection received %s", reply)
		}
	}
}
