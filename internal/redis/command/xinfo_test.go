package command

import "testing"

func TestXInfoOfVersion4KeepsItsReply(t *testing.T) {
	h := newHarness(t)
	h.call("XGROUP CREATE log workers 0 MKSTREAM")
	for _, subcommand := range []string{"CONSUMERS", "OTHER"} {
		reply := h.decode(h.shard.Apply(unversionedMachine{}, h.now, h.encode("XINFO "+subcommand+" log workers").Payload))
		if expected := "ERR unknown subcommand '" + subcommand + "', expected XINFO STREAM or XINFO GROUPS"; reply.Text != expected {
			t.Errorf("XINFO %s returned %s, expected %s", subcommand, reply, expected)
		}
	}
}
