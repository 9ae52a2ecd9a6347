package command

import (
	"bufio"
	"bytes"
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/resp"
	"sunkv/internal/testing/resptest"
)

const startTimestampMs = 1_800_000_000_000

// harness runs commands on one shard under a clock that the test sets.
type harness struct {
	t     testing.TB
	shard *kvtest.Shard
	now   int64
	// isLegacy makes execute clear payloadSinceVersion3 and payloadSinceVersion4.
	isLegacy bool
	// isFormat3 makes execute clear payloadSinceVersion4.
	isFormat3 bool
}

func newHarness(t testing.TB) *harness {
	return &harness{t: t, shard: kvtest.NewShard(), now: startTimestampMs}
}

func splitWords(text string) [][]byte { return bytes.Fields([]byte(text)) }

// encodeRequest encodes one command, or a block of commands that are separated by semicolons.
func encodeRequest(text string) (request kv.Request, err error) {
	if !strings.Contains(text, ";") {
		words := splitWords(text)
		return request, FindSpec(words[0]).Encode(&request, resp.RESP2, words)
	}
	return encodeBlock(new(Transaction), text)
}

func encodeBlock(block *Transaction, text string) (kv.Request, error) {
	for part := range strings.SplitSeq(strings.TrimSuffix(text, ";"), ";") {
		words := splitWords(part)
		if err := block.AddCommand(FindSpec(words[0]), words); err != nil {
			return kv.Request{}, err
		}
	}
	return block.Finish(resp.RESP2), nil
}

func (h *harness) encode(text string) kv.Request {
	h.t.Helper()
	request, err := encodeRequest(text)
	if err != nil {
		h.t.Fatalf("encode %.80s: %v", text, err)
	}
	return request
}

func (h *harness) execute(request kv.Request) []byte {
	if h.isLegacy {
		request.Payload[0] &^= payloadVersionBits
	} else if h.isFormat3 {
		request.Payload[0] &^= payloadSinceVersion4
	}
	if !request.Write {
		if result, status := (Machine{}).Read(h.shard, max(h.now, h.shard.TimestampMs()), request.Payload, nil); status != kv.ReadNeedsWrite {
			return result
		}
	}
	return h.shard.Apply(Machine{}, h.now, request.Payload)
}

func (h *harness) decode(result []byte) resptest.Reply {
	h.t.Helper()
	reader := bufio.NewReader(bytes.NewReader(result))
	reply, err := resptest.ReadReply(reader)
	if err != nil || reader.Buffered() > 0 {
		h.t.Fatalf("result %.200q is not one reply: %v", result, err)
	}
	return reply
}

func (h *harness) call(format string, arguments ...any) resptest.Reply {
	h.t.Helper()
	request, err := encodeRequest(fmt.Sprintf(format, arguments...))
	if err != nil {
		return resptest.Reply{Type: '-', Text: err.Error()}
	}
	return h.decode(h.execute(request))
}

func (h *harness) expect(text, expected string) {
	h.t.Helper()
	if reply := h.call("%s", text); !reply.Matches(expected) {
		h.t.Fatalf("%.120s returned %.200s, expected %s", text, reply, expected)
	}
}

// measureCost returns the cost of one successful command.
func (h *harness) measureCost(text string) kvtest.Cost {
	h.t.Helper()
	h.shard.Cost = kvtest.Cost{}
	if reply := h.call("%s", text); reply.Type == '-' {
		h.t.Fatalf("%s returned %s", text, reply)
	}
	return h.shard.Cost
}

// finishMaintenance advances the clock through all scheduled maintenance, and returns the highest cost of an entry.
func (h *harness) finishMaintenance() (highest kvtest.Cost) {
	h.t.Helper()
	for entryCount := 0; h.shard.MaintenanceDue() != 0; entryCount++ {
		if entryCount == 10_000 {
			h.t.Fatal("maintenance does not finish")
		}
		h.now, h.shard.Cost = max(h.now, h.shard.MaintenanceDue()), kvtest.Cost{}
		h.shard.Maintain(Machine{}, h.now)
		highest.Writes, highest.Scanned = max(highest.Writes, h.shard.Cost.Writes), max(highest.Scanned, h.shard.Cost.Scanned)
	}
	return highest
}

// listRecords returns the live records, except the shard's counter and cursor.
func (h *harness) listRecords() (records []string) {
	h.shard.Scan(nil, nil, false, func(key, value []byte) bool {
		if key[0] != prefixCounter && key[0] != prefixTimerCursor {
			records = append(records, fmt.Sprintf("%q %q", key, value))
		}
		return true
	})
	return records
}

func (h *harness) expectNoRecords() {
	h.t.Helper()
	if records := h.listRecords(); len(records) > 0 {
		h.t.Fatalf("%d records remain, the first is %.200s", len(records), records[0])
	}
}
