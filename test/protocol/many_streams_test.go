package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
)

func TestBlockedReadOfManyStreamsIsWokenByEachOfThem(t *testing.T) {
	const streamCount = 200
	f := startWithCache(t, shortLinks)
	var keys []string
	for index := range streamCount {
		keys = append(keys, fmt.Sprint("{s0}channel", index))
	}
	for round, reader := range []*node{f.a, f.d, f.a, f.d} {
		lastID, nextID := fmt.Sprint(round, "-1"), fmt.Sprint(round+1, "-1")
		request := f.NewRequest(reader, slices.Concat([]string{"XREAD", "BLOCK", "0", "STREAMS"}, keys, slices.Repeat([]string{lastID}, streamCount))...)
		f.require(len(request.Keys.Hashes) == streamCount, "needless work: the read lists %d keys, so that every write repeats it", len(request.Keys.Hashes))
		request.BlockFor = time.Second
		var reply string
		reader.Executor.Submit(request, func(response kv.Response) { reply = string(response.Result) })
		f.RunFor(300 * time.Millisecond)
		f.MustRun(f.a, "SET", "{s0}other", "value")
		f.MustRun(f.a, "XADD", keys[round*(streamCount-1)/3], nextID, "text", "added")
		f.RunFor(100 * time.Millisecond)
		f.require(strings.Contains(reply, "added"), "the read at %s returned %q, expected the entry %s", reader.Self.Name, reply, nextID)
	}
}
