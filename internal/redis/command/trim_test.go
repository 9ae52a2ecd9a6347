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

func TestTrimmedErrorIgnoresDeletedLastEntry(t *testing.T) {
	for isFormat3, expected := range map[bool]string{false: "*nil", true: "-TRIMMED 3-0..."} {
		for _, threshold := range []string{"MINID 100", "MINID 3", "MAXLEN 0"} {
			h := newHarness(t)
			h.isFormat3 = isFormat3
			h.expect("XADD s 1 f v; XADD s 2 f v; XADD s 3 f v; XDEL s 3; XTRIM s "+threshold, `["1-0" "2-0" "3-0" :1 :2]`)
			h.expect("XREAD TRIMMED ERROR STREAMS s 2", expected)
			h.expect("XREAD TRIMMED ERROR STREAMS s 1", "-TRIMMED...")
		}
	}
}
