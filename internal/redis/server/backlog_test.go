package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

// fillAdmission leaves the writes that the shard "hot" may have at first in flight, from another connection.
func (f *fixture) fillAdmission() (submissions []submission) {
	client := resptest.Dial(f.t, f.server.Address)
	for range 8 {
		client.Send("SET {hot}k " + strings.Repeat("v", 1<<20))
		submissions = append(submissions, f.takeSubmission(true))
	}
	return submissions
}

func TestExcessPipelineIsRefusedAfterOneWait(t *testing.T) {
	f := newFixture(t)
	inFlight := f.fillAdmission()
	// A wait for each command would outlast the client's timeout.
	small, large := "SET {hot}k "+strings.Repeat("v", 100), "SET {hot}k "+strings.Repeat("v", 40_000)
	commands := slices.Concat(slices.Repeat([]string{small}, 500), []string{large}, slices.Repeat([]string{small}, 500))
	f.client.Send(append(commands, "SET {quiet}k v")...)
	f.execute(f.takeSubmission(true))
	f.client.ExpectReplies(slices.Repeat([]string{"-UNAVAILABLE request was not applied: the node is overloaded"}, len(commands))...)
	f.client.ExpectReplies("+OK")

	// Small writes never wait, and the refusal has ended with the pipeline.
	f.client.Send("SET {hot}k v")
	f.execute(append(inFlight, f.takeSubmission(true))...)
	f.client.Send(large)
	f.execute(f.takeSubmission(true))
	f.client.ExpectReplies("+OK", "+OK")
}

func TestWaitForAdmissionCountsAgainstCommandsInTheSocket(t *testing.T) {
	const deadline, delay = time.Hour, time.Minute
	f := newFixtureWithDeadline(t, deadline)
	inFlight := f.fillAdmission()
	start, large := f.clock.Now(), "SET {hot}k "+strings.Repeat("v", 20_000)
	f.client.Send(large, large, large)
	testwait.Until(t, "the first write waits", func() bool { return server.CountAdmissionWaiters(f.server.Server) == 1 })
	f.clock.advance(delay)
	for _, earlier := range inFlight {
		earlier.done(kv.Response{Err: kv.ErrUnavailable})
	}
	for index := range 3 {
		write := f.takeSubmission(true)
		if timeout := write.request.Deadline.Sub(start); timeout != deadline {
			t.Errorf("write %d has its deadline %v after it was sent, expected %v", index, timeout, deadline)
		}
		f.execute(write)
	}
}
