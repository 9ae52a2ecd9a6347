package server_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

func TestWritesThatWaitedDuringAPauseAreRefused(t *testing.T) {
	running := servertest.StartServer(t, server.Config{})
	writer, idle := resptest.Dial(t, running.Address), resptest.Dial(t, running.Address)
	writer.Expect("PING", "+PONG")
	idle.Expect("PING", "+PONG")
	var queued *resptest.Client
	running.SimulatePause(10*time.Second, func() {
		writer.Send("SET k stale", "MULTI", "ONCE k token", "SET k stale", "EXEC", "GET k")
		queued = resptest.Dial(t, running.Address)
		queued.Send("SET k stale")
	})
	writer.ExpectReplies("-UNAVAILABLE...", "+OK", "+QUEUED", "+QUEUED", refusedAttemptPrefix+"...", "$nil")
	queued.ExpectReplies("-UNAVAILABLE...")
	for _, client := range []*resptest.Client{writer, idle, queued} {
		client.Expect("SET k fresh", "+OK")
	}
}

func TestLongPauseClosesAllConnections(t *testing.T) {
	f := newFixture(t)
	f.servesReads.Store(true)
	idle := resptest.Dial(t, f.server.Address)
	idle.Expect("PING", "+PONG")
	f.client.Send("XREAD BLOCK 0 STREAMS s 0", "SET k stale")
	blocked := f.takeSubmission(false)
	f.server.SimulatePause(time.Hour, func() {
		f.applyCommand("XADD s 1-0 f v")
		f.execute(blocked)
	})
	testwait.Until(t, "the connections end, or a write is submitted", func() bool { return f.server.ConnectionCount() == 0 || len(f.submissions) > 0 })
	if len(f.submissions) > 0 {
		f.execute(f.takeSubmission(true))
		t.Error("the write behind the blocking read was submitted")
	}
}

func TestConnectionThatIsNeverDrainedRecoversFromAPause(t *testing.T) {
	f := newFixture(t)
	f.client.Send("WATCH k")
	watch := f.takeSubmission(false)
	f.server.SimulatePause(server.DefaultDeadline, func() {})
	isWrite := false
	for deadline := time.Now().Add(20 * time.Second); !isWrite && time.Now().Before(deadline); isWrite = watch.request.Write {
		// The next input arrives while the connection waits for WATCH.
		f.client.Send("UNWATCH", "SET k v", "WATCH k")
		time.Sleep(20 * time.Millisecond)
		f.clock.advance(20 * time.Millisecond)
		f.execute(watch)
		watch = testwait.Receive(t, f.submissions)
	}
	f.execute(watch)
	if !isWrite {
		t.Fatal("the connection still refuses writes")
	}
	f.execute(f.takeSubmission(false))
}

func TestWriteBehindABlockedReadIsRefusedAfterAPause(t *testing.T) {
	running := servertest.StartServer(t, server.Config{})
	client := resptest.Dial(t, running.Address)
	client.Expect("PING", "+PONG")
	// The read checks for a disconnect after 2 s.
	running.SimulatePause(server.DefaultDeadline, func() { client.Send("XREAD BLOCK 2300 STREAMS s $", "SET k stale") })
	client.ExpectReplies("*nil", "-UNAVAILABLE...")
}

func TestInputBehindAFullReceiveBufferIsRefusedAfterAPause(t *testing.T) {
	f := newFixture(t)
	f.client.Send("WATCH k")
	watch := f.takeSubmission(false)
	writes := slices.Repeat([]string{"SET k " + strings.Repeat("x", 1000)}, 40)
	f.server.SimulatePause(server.DefaultDeadline, func() { f.client.Send(writes...) })
	// These writes represent the input in the client's kernel. The connection reads nothing for over 1 s.
	f.client.Send(writes[:20]...)
	time.Sleep(1100 * time.Millisecond)
	f.executeLaterSubmissions()
	f.execute(watch)
	f.client.ExpectReplies("+OK")
	f.client.ExpectReplies(slices.Repeat([]string{"-UNAVAILABLE..."}, 60)...)
}

func TestShortPauseRefusesOnlyWritesWithoutAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dial("")
		client.Send("XREAD BLOCK 100 STREAMS s $", "SET k stale", "MULTI", "ONCE k token", "INCR k", "EXEC")
		synctest.Wait()
		s.SimulatePause(server.DefaultDeadline, func() {})
		client.ExpectReplies("_nil", "-UNAVAILABLE...", "+OK", "+QUEUED", "+QUEUED", "[+OK :1]")
	})
}

func TestStepOfTheWallClockIsNoPause(t *testing.T) {
	clock := mono.NewFaultyClock(new(manualClock))
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{Clock: clock}).Address)
	for _, offset := range []time.Duration{0, server.DefaultDeadline, time.Hour, -time.Hour} {
		clock.SetFault(mono.ClockFault{WallOffset: offset})
		client.Expect("SET k v", "+OK")
	}
}

func TestSuspensionOfTheMachineIsAPause(t *testing.T) {
	f := newFixture(t)
	f.client.Expect("PING", "+PONG")
	f.clock.Suspend(time.Minute)
	expectClosed(t, f.client)
}
