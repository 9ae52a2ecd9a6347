package command

import (
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

func TestTokenIsAssembledFromRepeatedAndOverlappingFragments(t *testing.T) {
	h := newHarness(t)
	const record = "0123456789abcdef"
	importFragments := func(bounds ...[2]int) (hasToken bool) {
		for _, bound := range bounds {
			h.execute(kv.Request{
				Shard: spec.DefaultShard, Write: true, Keys: kv.Keys{All: true},
				Payload: Machine{}.AppendToken(nil, encodeTokenKey([]byte("token")), []byte(record), bound[0], bound[1]),
			})
		}
		return strings.Contains(strings.Join(h.listRecords(), "\n"), record)
	}
	if importFragments([2]int{0, 4}, [2]int{0, 6}, [2]int{4, 8}, [2]int{0, 2}, [2]int{12, 16}) {
		t.Error("the token exists before all its fragments were imported")
	}
	if !importFragments([2]int{6, 12}, [2]int{12, 16}) || !importFragments([2]int{0, 4}, [2]int{8, 16}) {
		t.Errorf("the records are %q, expected the token's %q", h.listRecords(), record)
	}
}
