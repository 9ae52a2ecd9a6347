package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

func expectClosed(t *testing.T, client *resptest.Client) {
	t.Helper()
	if reply, err := client.TryReceive(); !errors.Is(err, io.EOF) {
		t.Fatalf("received %s and error %v, expected the end of the connection", reply, err)
	}
}

func TestConnectionCommands(t *testing.T) {
	server := servertest.StartServer(t, server.Config{Version: "1.2.3"})
	client := resptest.Dial(t, server.Address)
	port := server.Address[strings.LastIndex(server.Address, ":")+1:]
	for _, step := range [][2]string{
		{"HELLO 4", "-NOPROTO..."},
		{"HELLO", `["server" "sunkv" "version" "7.2.4" "proto" :2...`},
		{"HELLO 3 SETNAME web", `{"server" "sunkv" "version" "7.2.4" "proto" :3...`},
		{"GET k", "_nil"},
		{"CLIENT GETNAME", `"web"`},
		{"CLIENT SETINFO LIB-NAME test", "+OK"},
		{"CLIENT MAINT_NOTIFICATIONS ON", "-ERR unknown subcommand..."},
		{"INFO", `"# Server\r\nredis_version:7.2.4\r\nserver_name:sunkv\r\nsunkv_version:1.2.3...`},
		{"INFO cluster", `"# Cluster\r\ncluster_enabled:1\r\n"`},
		{"CLUSTER INFO", `"cluster_state:ok\r\n...`},
		{"CLUSTER SLOTS", `[[:0 :16383 ["127.0.0.1" :` + port + ` "0000...`},
		{"CLUSTER KEYSLOT a{foo}b", ":12182"},
		{"CLUSTER LINKS", "-ERR unknown subcommand..."},
		{"CLUSTER SHARDS", `[{"slots" [:0 :16383] "nodes" [{"id" "0...`},
		{"COMMAND INFO once nothing", `[["once" :3 [+write] :1 :1 :1 [] [] [] []] _nil]`},
		{"COMMAND GETKEYS XREAD COUNT 1 STREAMS a b 0 0", `["a" "b"]`},
		{"COMMAND GETKEYS MSET a 1 b 2", `["a" "b"]`},
		{"SELECT 1", "-ERR DB index is out of range..."},
		{"PFADD k 1 m", "-ERR unknown command 'PFADD'..."},
		{"CLIENT TRACKING ON", "-ERR client-side caching is not supported"},
		{"CLIENT TRACKING ON OPTIN", "+OK"},
		{"CLIENT CACHING YES", "-ERR client-side caching is not supported"},
		{"MULTI", "+OK"},
		{"GET k", "+QUEUED"},
		{"EXEC", "-EXECABORT..."},
		{"RESET", "+RESET"},
		{"GET k", "$nil"},
		{"QUIT", "+OK"},
	} {
		client.Expect(step[0], step[1])
	}
	expectClosed(t, client)
}

func TestAuthentication(t *testing.T) {
	server := servertest.StartServer(t, server.Config{CheckPassword: servertest.AcceptPassword("secret")})
	client := resptest.Dial(t, server.Address)
	for _, text := range []string{"GET k", "PING", "MULTI", "INFO", "CLUSTER SLOTS", "HELLO 3", "AUTH " + strings.Repeat("x", 100_000)} {
		client.Expect(text, "-NOAUTH...")
	}
	for _, text := range []string{"AUTH wrong", "AUTH admin secret", "HELLO 3 AUTH default wrong"} {
		client.Expect(text, "-WRONGPASS...")
	}
	for _, text := range []string{"AUTH secret", "AUTH default secret", "HELLO 2 AUTH default secret"} {
		client.Send("GET k", text, "GET k", "RESET")
		client.ExpectReplies("-NOAUTH...", "...", "$nil", "+RESET")
	}
}

func TestBadInputHarmsNoOtherConnection(t *testing.T) {
	server := servertest.StartServer(t, server.Config{})
	bystander := resptest.Dial(t, server.Address)
	for _, input := range []string{"*1\r\n$9223372036854775807\r\n", "*9223372036854775807\r\n", "POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k v\r\n"} {
		client := resptest.Dial(t, server.Address)
		client.SendRaw([]byte("INCR count\r\n" + input))
		client.ExpectReplies(":...", "-ERR Protocol error...")
		expectClosed(t, client)
	}
	bystander.Expect("GET k", "$nil")
}

func TestOversizedValueKeepsTheConnectionAndAbortsItsBlock(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{}).Address)
	largest := strings.Repeat("v", spec.MaxValueBytes)
	client.Send("SET k "+largest[100:], "MULTI", "DEL k", "SET k v"+largest, "EXEC", "STRLEN k")
	client.ExpectReplies("+OK", "+OK", "+QUEUED", "-ERR command is too large: an argument of 4194305 bytes...", "-EXECABORT...", ":4194204")
	client.Expect("SCRIPT LOAD --"+largest[:1<<20], "-ERR script of 1048578 bytes exceeds the limit of 1048576")
}

func TestConnectionLimit(t *testing.T) {
	server := servertest.StartServer(t, server.Config{MaxConnections: 1})
	first := resptest.Dial(t, server.Address)
	first.Expect("PING", "+PONG")
	refused := resptest.Dial(t, server.Address)
	refused.ExpectReplies("-ERR max number of clients reached")
	expectClosed(t, refused)
	first.Conn.Close()
	testwait.Until(t, "the first connection ends", func() bool { return server.ConnectionCount() == 0 })
	resptest.Dial(t, server.Address).Expect("PING", "+PONG")
}

func TestMemoryBudget(t *testing.T) {
	const budget = 4 << 20
	server := servertest.StartServer(t, server.Config{MaxBufferBytes: budget, Deadline: time.Hour})
	client, stalledClient := resptest.NewClient(t, server.ConnectPipe()), resptest.NewClient(t, server.ConnectPipe())
	client.Expect("SETRANGE large 999999 x", ":1000000")
	stalledClient.Send(slices.Repeat([]string{"GET large"}, 100)...)
	testwait.Until(t, "unread replies fill their share of the budget", func() bool {
		return server.HasPausedConnection() && server.BufferedBytes() >= budget/2
	})
	client.Expect("MGET large large", "-UNAVAILABLE...")
	client.Expect("GET large", `"\x00...`)
	if byteCount := server.BufferedBytes(); byteCount > budget {
		t.Errorf("%d bytes are buffered, with a budget of %d", byteCount, budget)
	}
	client.Send("MULTI", "SET small v", "EXEC", "GET small")
	client.ExpectReplies("+OK", "+QUEUED", "[+OK]", `"v"`)
	stalledClient.Conn.Close()
	testwait.Until(t, "the budget is free", func() bool { return server.BufferedBytes() == 0 })
	client.Expect("SET large "+strings.Repeat("v", 1<<20), "+OK")
}

func TestConnectionStopsReadingAtItsLimit(t *testing.T) {
	f := newFixture(t)
	const commandCount = 10_000
	go f.client.Conn.Write([]byte(strings.Repeat("INCR k\n", commandCount))) //nolint:errcheck // The replies show the outcome.
	testwait.Until(t, "the server fills its pipeline", func() bool { return len(f.submissions) >= 4096 })
	for range commandCount {
		if inFlightCount := len(f.submissions); inFlightCount > 4096 {
			t.Fatalf("%d requests are in flight", inFlightCount)
		}
		f.execute(f.takeSubmission(true))
	}
	for index := range commandCount {
		f.client.ExpectReplies(fmt.Sprint(":", index+1))
	}
}

func TestShutdownAnswersReceivedCommands(t *testing.T) {
	f := newFixture(t)
	idle := resptest.Dial(t, f.server.Address)
	idle.Expect("PING", "+PONG")
	f.client.Send("SET k v", "GET k")
	write := f.takeSubmission(true)
	finished := make(chan error, 1)
	go func() { finished <- f.server.Shutdown(context.Background()) }()
	expectClosed(t, idle)
	f.execute(write)
	f.execute(f.takeSubmission(false))
	f.client.ExpectReplies("+OK", `"v"`)
	expectClosed(t, f.client)
	if err := testwait.Receive(t, finished); err != nil {
		t.Error(err)
	}
}

func TestMovedOnlyAfterTheFetchedMapChanged(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	standalone := resptest.Dial(t, f.server.Address)
	f.client.Expect("CLUSTER SLOTS", "[[...")
	f.clock.advance(time.Second)
	f.client.Expect("GET {foo}k", "$nil")

	f.server.AssignAllSlots(topology.Node{ID: 1 << 40, ClientAddress: "127.0.0.1:1"})
	f.clock.advance(time.Second)
	standalone.Expect("GET {foo}k", "$nil")
	f.client.Expect("GET untagged", "$nil")
	f.client.Send("GET {foo}k", "GET {foo}k")
	f.client.ExpectReplies("$nil", "$nil")
	f.client.Expect("GET {foo}k", "-MOVED 12182 127.0.0.1:1")

	// Another node may disagree and send the client back, with or without a new fetch.
	f.client.Expect("GET {foo}k", "$nil")
	f.client.Expect("CLUSTER SLOTS", "[[...")
	f.clock.advance(time.Second)
	f.client.Expect("GET {foo}k", "$nil")
}

func TestBlockedReadContinuesFromItsFirstPosition(t *testing.T) {
	f := newFixture(t)
	writer := resptest.Dial(t, f.server.Address)
	addEntry := func(id string) {
		writer.Send("XADD s " + id + " f v")
		f.execute(f.takeSubmission(true))
		writer.ExpectReplies(`"` + id + `"`)
	}
	addEntry("1-1")
	f.client.Send("XREAD BLOCK 0 STREAMS s $", "PING")
	f.execute(f.takeSubmission(false))
	// An entry arrives while the read fails over to another replica.
	interrupted := f.takeSubmission(false)
	addEntry("2-1")
	interrupted.done(kv.Response{Err: kv.ErrUnavailable})
	f.execute(f.takeSubmission(false))
	f.client.ExpectReplies(`[["s" [["2-1" ["f" "v"]]]]]`, "+PONG")
}

func TestBlockedReadEnds(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	f.client.Send("XREAD BLOCK 0 STREAMS s $")
	failed := f.takeSubmission(false)
	f.clock.advance(time.Minute)
	failed.done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("-UNAVAILABLE...")

	f.client.Send("XREAD BLOCK 0 STREAMS s $")
	abandoned := f.takeSubmission(false)
	f.client.Conn.Close()
	abandoned.request.BlockFor = 0
	f.execute(abandoned)
	testwait.Until(t, "the server notices the disconnect", func() bool {
		select {
		case repeated := <-f.submissions:
			repeated.done(kv.Response{Err: kv.ErrUnavailable})
		default:
		}
		return f.server.ConnectionCount() == 0
	})

	blocked := resptest.Dial(t, f.server.Address)
	blocked.SendRaw(resp.AppendStrings(nil, "XREAD", "BLOCK", "0", "STREAMS", "s", "$"))
	f.takeSubmission(false)
	if err := f.server.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	blocked.ExpectReplies("*nil")
}
