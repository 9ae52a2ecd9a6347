package respclient

import (
	"bufio"
	"errors"
	"strings"
	"testing"
)

func TestReadReplyConsumesOneRESP3Reply(t *testing.T) {
	reader := bufio.NewReader(strings.NewReader(">2\r\n%1\r\n:-7\r\n~1\r\n,1.5\r\n_\r\n+next\r\n"))
	tokens, err := ReadReply(reader)
	if err != nil || len(tokens) != 6 || tokens[2].Number != -7 || string(tokens[4].Text) != "1.5" || tokens[5].Number != -1 {
		t.Fatalf("tokens %+v, error %v", tokens, err)
	}
	if remaining := SkipElement(tokens[1:]); len(remaining) != 1 || reader.Buffered() != len("+next\r\n") {
		t.Errorf("%d tokens follow the map and %d bytes the reply: expected 1 and 7", len(remaining), reader.Buffered())
	}
}

func TestReadReplyRejectsMalformedInput(t *testing.T) {
	for _, input := range []string{"?\r\n", "+OK\n", ":one\r\n", "*x\r\n", "$2\r\nabc\r\n", "$9999999999\r\n"} {
		if _, err := ReadReply(bufio.NewReader(strings.NewReader(input))); !errors.Is(err, ErrMalformedReply) {
			t.Errorf("input %q: got %v, expected ErrMalformedReply", input, err)
		}
	}
}
