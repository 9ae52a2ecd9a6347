package operations

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/client"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/tools/devcluster"
)

func TestStreamReadersGetAnErrorAfterAReplacement(t *testing.T) {
	t.Parallel()
	const key = "{acme}chat"
	path := filepath.Join(t.TempDir(), "acme.backup")
	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	address := f.Nodes()[1].ClientAddress
	store, err := client.New(client.Options{Regions: [][]string{{address}}})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	missingCursor, err := store.FindStreamEnd(t.Context(), key)
	if err != nil {
		t.Fatal(err)
	}
	f.runRedis("XADD", key, "1", "text", "saved")
	f.expectOutput("Saved", "backup", path, "--shard", "acme")
	f.runRedis("XADD", key, "2", "text", "replaced")
	f.runRedis("XADD", "{other}chat", "1", "text", "other")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startTail := func(after string) func() (client.StreamEntry, error, bool) {
		readNext, stop := iter.Pull2(store.TailStream(ctx, key, after))
		t.Cleanup(stop)
		return readNext
	}
	expectEntry := func(readNext func() (client.StreamEntry, error, bool), expected string) (cursor string) {
		t.Helper()
		entry, err, _ := readNext()
		if err != nil || entry.Values["text"] != expected {
			t.Fatalf("the tail yielded %v and the error %v, expected %q", entry, err, expected)
		}
		return entry.Cursor
	}
	readNext := startTail(missingCursor)
	expectEntry(startTail(expectEntry(readNext, "saved")), "replaced")
	cursor := expectEntry(readNext, "replaced")
	tagged, single, merged := resptest.Dial(t, address), resptest.Dial(t, address), resptest.Dial(t, address)
	single.Send("XREAD BLOCK 0 STREAMS " + key + " 2")
	merged.Send("XREAD BLOCK 0 STREAMS {other}chat " + key + " 1 2")
	tagged.Expect("XTAIL tag BLOCK 0 STREAMS "+key+" 2", "+OK")

	f.expectOutput("Replaced shard", "restore", path, "--shard", "acme", "--replace", "--yes")
	f.runRedis("XADD", key, "2", "text", "skipped")
	endCursor, err := store.FindStreamEnd(ctx, key)
	if err != nil {
		t.Fatal(err)
	}
	f.runRedis("XADD", key, "3", "text", "next")
	for name, reply := range map[string]resptest.Reply{
		"XTAIL": tagged.Receive(), "XREAD": single.Receive(), "XREAD of two shards": merged.Receive(),
		"XREAD beside another shard's entry": merged.Call("XREAD", "BLOCK", "0", "STREAMS", "{other}chat", key, "0", cursor),
	} {
		if !strings.Contains(reply.String(), "HISTORY ") {
			t.Errorf("%s returned %v, expected a HISTORY error", name, reply)
		}
	}
	for name, readNext := range map[string]func() (client.StreamEntry, error, bool){"running": readNext, "resumed": startTail(cursor)} {
		if entry, err, _ := readNext(); !errors.Is(err, client.ErrHistoryChanged) {
			t.Errorf("the %s tail yielded %v and the error %v, expected ErrHistoryChanged", name, entry, err)
		}
	}
	expectEntry(startTail(endCursor), "next")
}
