package differential_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

const setIDCommands = `XSETID s 1;SET k v;XSETID k 1;XSETID s;XADD s 5-5 f v;XADD s 6 f v;XSETID s 5-9;XSETID s bad;XSETID s +;XSETID s 6;XSETID s 7 BAD
XSETID s 7 ENTRIESADDED;XSETID s 7 ENTRIESADDED -1;XSETID s 7 ENTRIESADDED 1;XSETID s 7 ENTRIESADDED x;XSETID s 7 MAXDELETEDID 8;XSETID s 7 MAXDELETEDID x
XSETID s 7-1 MAXDELETEDID 4;XINFO STREAM s;XADD s 7-1 f v;XADD s 7-* f v;XSETID s 9 ENTRIESADDED 20;XINFO STREAM s;XREVRANGE s + -;XREAD STREAMS s +
XGROUP CREATE s g 0;XINFO GROUPS s;XREADGROUP GROUP g c STREAMS s >;XINFO GROUPS s;XTRIM s MAXLEN 0;XSETID s 12;XADD s 12-* f v;XINFO STREAM s`

func TestXSetIDMatchesValkey(t *testing.T) {
	t.Parallel()
	valkey, sunkv := dialValkey(t, startValkey(t)), resptest.Dial(t, servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address)
	for text := range strings.SplitSeq(strings.ReplaceAll(setIDCommands, "\n", ";"), ";") {
		actual, expected := sunkv.Call(strings.Fields(text)...), valkey.Call(strings.Fields(text)...)
		if strings.HasPrefix(text, "XINFO STREAM") {
			copy(expected.Elements[2:6], actual.Elements[2:6]) // These describe Valkey's radix tree.
		}
		if actual.String() != expected.String() {
			t.Errorf("%s returned %v, expected %v", text, actual, expected)
		}
	}
	sunkv.Send("XDEL s 12-1", "XSETID s 12-0")
	sunkv.ExpectReplies(":1", "-ERR The ID specified in XSETID is smaller...")
}
