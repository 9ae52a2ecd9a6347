package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/resptest"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
)

// floodStreamKey is the stream to which every connection of TestShedWritesAreNeverApplied appends.
const floodStreamKey = "{flood-0}events"

// streamWriter appends numbered entries in pipelines, and keeps each reply's error code, or "" for a success.
type streamWriter struct {
	client *resptest.Client
	codes  []string
}

func (w *streamWriter) sendPipeline(name string, length int, padding string) error {
	var call respclient.Call
	for index := range length {
		call.AddWords("XADD", floodStreamKey, "*", name, fmt.Sprint(len(w.codes)+index), "padding", padding)
	}
	if _, err := w.client.Conn.Write(call.Request()); err != nil {
		return err
	}
	for range length {
		reply, err := w.client.TryReceive()
		if err != nil {
			return err
		}
		code := ""
		if reply.Type == '-' {
			code, _, _ = strings.Cut(reply.Text, " ")
		}
		w.codes = append(w.codes, code)
	}
	return nil
}

// verifyEntries compares the numbers of the writer's entries, in stream order, with its replies.
func (w *streamWriter) verifyEntries(numbers []string) error {
	for number, code := range w.codes {
		isApplied := len(numbers) > 0 && numbers[0] == fmt.Sprint(number)
		if isApplied {
			numbers = numbers[1:]
		}
		if code != "UNKNOWN" && isApplied != (code == "") {
			return fmt.Errorf("write %d has the error code %q, and its presence at its position is %v", number, code, isApplied)
		}
	}
	if len(numbers) > 0 {
		return fmt.Errorf("the entries %v are repeated or out of order", numbers)
	}
	return nil
}

// readFloodEntries returns the entries' numbers by writer name.
func (f *fixture) readFloodEntries(client *resptest.Client) map[string][]string {
	f.Helper()
	numbers := map[string][]string{}
	for start := "-"; ; {
		var page resptest.Reply
		f.require(f.retryUntilSuccess(func() error {
			if page = client.Call("XRANGE", floodStreamKey, start, "+", "COUNT", "32"); page.Type == '-' {
				return fmt.Errorf("read the stream from %s: %s", start, page.Text)
			}
			return nil
		}))
		if len(page.Elements) == 0 {
			return numbers
		}
		for _, entry := range page.Elements {
			fields := entry.Elements[1].Elements
			numbers[fields[0].Text], start = append(numbers[fields[0].Text], fields[1].Text), "("+entry.Elements[0].Text
		}
	}
}

// TestShedWritesAreNeverApplied overloads one shard with pipelines of large and of small writes, at its leader and from
// another region. Acknowledged writes must be applied once and in order, and refused ones never.
func TestShedWritesAreNeverApplied(t *testing.T) {
	t.Parallel()
	const connectionCount, pipelineBytes, floodDuration = 32, 1 << 20, 5 * time.Second
	f := startFixture(t, devcluster.Options{LinkMbitS: floodLinkMbitS, Policy: "static"}, 1)
	home, remote := f.connectRegion(sourceRegion), f.connectRegion(targetRegion)
	f.require(f.retryUntilSuccess(func() error { return encodePipeline(0, 1, "SET", "").send(home) }))
	writers, paddings := make([]*streamWriter, connectionCount), make([]string, connectionCount)
	for index := range writers {
		writers[index] = &streamWriter{client: resptest.Dial(t, [...]string{home.FindAddress(0), remote.FindAddress(0)}[index%2])}
		paddings[index] = f.createIncompressibleValue([...]int{1 << 10, 32 << 10}[index/2%2])
	}
	end := time.Now().Add(floodDuration)
	f.require(loadgen.RunClosedLoop(connectionCount, func() bool { return time.Now().Before(end) }, func(index int) error {
		return writers[index].sendPipeline(fmt.Sprint(index), pipelineBytes/len(paddings[index]), paddings[index])
	}))
	numbers, codeCounts := f.readFloodEntries(writers[0].client), map[string]int{}
	for index, writer := range writers {
		if err := writer.verifyEntries(numbers[fmt.Sprint(index)]); err != nil {
			t.Errorf("connection %d: %v", index, err)
		}
		for _, code := range writer.codes {
			codeCounts[code]++
		}
	}
	t.Logf("replies by error code: %v", codeCounts)
	if codeCounts["UNAVAILABLE"] == 0 {
		t.Error("no write was refused: the flood did not overload the shard")
	}
}
