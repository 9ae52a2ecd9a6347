package lifecycle_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/virtualcluster"
)

// runOversizedBlock returns the reply to the block for which ONCE stores the most in data format 3.
func (f *fixture) runOversizedBlock(region string) []byte {
	const payloadFormat4 = 0x10
	var block command.Transaction
	splitWords := func(text string) [][]byte { return bytes.Fields([]byte(text)) }
	for _, words := range slices.Concat(
		[][][]byte{splitWords("ONCE {s}k token"), splitWords("INCR {s}count")},
		slices.Repeat([][][]byte{splitWords("GET {s}large")}, 8),
		slices.Repeat([][][]byte{append(splitWords("HMGET {s}hash"), make([][]byte, 65_500)...)}, 64),
	) {
		f.requireSuccess(block.AddCommand(command.FindSpec(words[0]), words))
	}
	node, request := f.Node(region), block.Finish(resp.RESP2)
	request.Payload[0] &^= payloadFormat4
	request.Deadline = node.Now().Add(time.Minute)
	var response *kv.Response
	node.Executor.Submit(&request, func(received kv.Response) { response = &received })
	f.WaitUntil("the block has a response", 2*time.Minute, func() bool { return response != nil })
	f.requireSuccess(response.Err)
	return response.Result
}

func TestBackupKeepsTheLargestReplyOfFormat3(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.expectReply("tokyo", "+OK\r\n", "SET", "{s}large", strings.Repeat("x", spec.MaxValueBytes-20))
	expected := f.runOversizedBlock("tokyo")
	file := f.writeBackup(f.newOperator("mumbai").Backup("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("mumbai"), file)
	f.requireSuccess(err)
	if reply := f.runOversizedBlock("tokyo"); len(expected) < 27<<20 || !bytes.Equal(reply, expected) {
		t.Fatalf("the repeated block returned %d bytes from %.30q, expected %d from %.30q", len(reply), reply, len(expected), expected)
	}
}
