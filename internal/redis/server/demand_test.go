package server_test

import (
	"testing"

	"sunkv/internal/testing/testwait"
)

func TestMergedReadsCountOnceEach(t *testing.T) {
	f := newFixture(t)
	f.applyCommand("SETRANGE k 600000 x")
	f.client.Send("GET k", "GET k", "GET k", "STRLEN k")
	// The replies do not fit into one result, so the second request repeats the later reads.
	for index, expected := range []uint32{4, 0} {
		merged := f.takeSubmission(false)
		if count := merged.request.CountNewCommands(); count != expected {
			t.Errorf("request %d counts %d commands, expected %d", index, count, expected)
		}
		f.execute(merged)
	}
	f.client.ExpectReplies(`"\x00...`, `"\x00...`, `"\x00...`, ":600001")
}

func TestClientDemandOffMarksEveryKindOfRequest(t *testing.T) {
	for name, commands := range map[string][]string{
		"read":                        {"GET k"},
		"merged reads":                {"GET k", "STRLEN k"},
		"write":                       {"SET k v"},
		"block":                       {"MULTI", "SET k v", "EXEC"},
		"watch":                       {"WATCH k"},
		"blocking read":               {"XREAD BLOCK 0 STREAMS {a}s 0"},
		"blocking read across shards": {"XREAD BLOCK 0 STREAMS {a}s {b}s 0 0"},
		"tail":                        {"XTAIL tag BLOCK 0 STREAMS {a}s 0"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.applyCommand("XADD {a}s 1-0 f v")
			f.client.Send(append([]string{"CLIENT DEMAND OFF"}, commands...)...)
			taken := testwait.Receive(t, f.submissions)
			if count := taken.request.CountNewCommands(); count != 0 {
				t.Errorf("the request counts %d commands, expected 0", count)
			}
			f.execute(taken)
			f.executeLaterSubmissions()
			for range 1 + len(commands) {
				f.client.Receive()
			}
		})
	}
}

func TestClientDemandAppliesToLaterCommandsOnly(t *testing.T) {
	f := newFixture(t)
	f.client.Send("GET k", "CLIENT DEMAND OFF", "GET k", "CLIENT DEMAND 1", "GET k", "CLIENT DEMAND ON", "GET k", "CLIENT DEMAND OFF", "RESET", "GET k")
	var submittedCount, demandCount uint32
	for submittedCount < 5 {
		taken := f.takeSubmission(false)
		submittedCount, demandCount = submittedCount+max(taken.request.MergedReadCount, 1), demandCount+taken.request.CountNewCommands()
		f.execute(taken)
	}
	if demandCount != 3 {
		t.Errorf("%d reads count as demand, expected 3", demandCount)
	}
	f.client.ExpectReplies("$nil", "+OK", "$nil", "-ERR CLIENT DEMAND got '1', expected ON or OFF", "$nil", "+OK", "$nil", "+OK", "+RESET", "$nil")
}

func TestReadBeforeAPipelinedWriteIsMarkedAsARead(t *testing.T) {
	f := newFixture(t)
	f.client.Send("SET k v", "GET k", "SET k w")
	for index, expected := range []bool{false, true, false} {
		taken := f.takeSubmission(true)
		if taken.request.IsOrderedRead != expected {
			t.Errorf("request %d has IsOrderedRead %t, expected %t", index, taken.request.IsOrderedRead, expected)
		}
		defer f.execute(taken)
	}
}
