package command

import (
	"fmt"
	"testing"
)

func TestLookupsInAnInlineSetCountAsWork(t *testing.T) {
	const source = `local absent = {} for i = 1, 1000 do absent[i] = 'x' end
		for i = 1, %d do redis.call('sadd', KEYS[1], i) end
		for i = 1, %d do redis.call('srem', KEYS[1], unpack(absent)) end`
	h := newHarness(t)
	for callCount, expected := range map[int]string{100: "$nil", 1000: "-ERR request reads and writes more..."} {
		h.expectReply(h.encodeEval(fmt.Sprintf(source, maxInlineHashFields, callCount)), expected)
	}
}
