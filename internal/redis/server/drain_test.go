package server_test

import (
	"context"
	"testing"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func TestDrainWaitsForTheBlockOfAWatch(t *testing.T) {
	runWithCommitExecutor(t, func(t *testing.T, s *virtualServer, _ *commitExecutor) {
		client := s.dial("")
		client.Expect("WATCH a", "+OK")
		go func() { _ = s.Shutdown(context.Background()) }()
		time.Sleep(2 * time.Second)
		client.Expect("GET a", "_nil")
		client.Expect("WATCH b", "+OK")
		time.Sleep(time.Second)
		client.Send("MULTI", "SET a 1", "EXEC", "WATCH a")
		client.ExpectReplies("+OK", "+QUEUED", "[+OK]", "-UNAVAILABLE request was not applied: the node is shutting down")
		expectClosed(t, client)
	})
}

func TestDrainClosesIdleConnectionsAfterThePopsInFlight(t *testing.T) {
	f := newFixture(t)
	idle := resptest.Dial(t, f.server.Address)
	idle.Expect("PING", "+PONG")
	f.applyCommand("RPUSH a x")
	f.client.Send("LPOP a")
	pop := f.takeSubmission(true)
	go func() { _ = f.server.Shutdown(context.Background()) }()
	time.Sleep(500 * time.Millisecond)
	if count := f.server.ConnectionCount(); count != 2 {
		t.Errorf("%d connections are open during the pop, expected 2", count)
	}
	f.execute(pop)
	f.client.ExpectReplies(`"x"`)
	f.clock.advance(time.Second)
	expectClosed(t, idle)
}

func TestDrainClosesASharedConnectionInsteadOfRefusingItsPop(t *testing.T) {
	f := newFixture(t)
	shared := resptest.Dial(t, f.server.Address)
	shared.Expect("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	f.applyCommand("RPUSH a x y")
	f.client.Send("LPOP a")
	pop := f.takeSubmission(true)
	go func() { _ = f.server.Shutdown(context.Background()) }()
	testwait.Until(t, "the drain has started", f.server.IsDraining)
	f.clock.advance(time.Second)
	shared.Send("PING", "LPOP a", "PING")
	shared.ExpectReplies("+PONG")
	expectClosed(t, shared)
	f.execute(pop)
	f.client.ExpectReplies(`"x"`)
}

func TestWatchIsRefusedForGlideAndAfterARefusedLibraryName(t *testing.T) {
	running := servertest.StartServer(t, server.Config{CheckPassword: servertest.AcceptPassword("secret")})
	for _, library := range []string{"ioredis", "GlideJS", "GlidePy(tag)"} {
		client := resptest.Dial(t, running.Address)
		client.Send("CLIENT SETINFO LIB-NAME "+library, "AUTH secret", "WATCH k")
		client.ExpectReplies("-NOAUTH...", "+OK", "-ERR WATCH is refused...")
	}
}
