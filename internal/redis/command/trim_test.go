package command

import (
	"fmt"
	"testing"
)

func TestApproximateTrimBoundsTheLengthWithAnyLimit(t *testing.T) {
	for limit, expectedLength := range map[int]int{0: 100, 1: 100, 7: 106, 50: 100, 99: 103, 100: 100, 150: 100} {
		h := newHarness(t)
		for id := 1; id <= 400; id++ {
			h.call("XADD length MAXLEN ~ 100 LIMIT %d * f v", limit)
			h.call("XADD id MINID ~ %d LIMIT %d %d f v", max(id-99, 0), limit, id)
			h.call("XADD trimmed * f v; XTRIM trimmed MAXLEN ~ 100 LIMIT %d", limit)
		}
		h.expect("XLEN length; XLEN trimmed; XLEN id", fmt.Sprintf("[:%d :%[1]d :100]", expectedLength))
	}
}

func TestTrimDeletesAtMostItsLimit(t *testing.T) {
	h := newHarness(t)
	for id := 1; id <= 300; id++ {
		h.call("XADD s %d f v", id)
	}
	h.expect("XTRIM s MAXLEN ~ 10 LIMIT 50; XTRIM s MINID ~ 290 LIMIT 50; XLEN s", "[:50 :50 :200]")
	h.isLegacy = true
	h.expect("XTRIM s MAXLEN ~ 10 LIMIT 50", ":0")
}
