package server_test

import "testing"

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
