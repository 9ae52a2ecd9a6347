package server_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/testing/resptest"
)

func TestFailedWatchAbortsOnlyABlockInItsShards(t *testing.T) {
	for key, expected := range map[string]string{"{a}k": "-EXECABORT...", "{b}other": "-EXECABORT...", "{c}k": "[+OK]"} {
		synctest.Test(t, func(t *testing.T) {
			client := startVirtualServer(t, server.Config{}).dial("")
			client.Expect("WATCH {a}k {b}k", "-CROSSSLOT...")
			expectBlockReply(client, key, expected)
		})
	}
}

func TestIdleConnectionWithManyWatchesFailsItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		client := s.dial("")
		client.Expect("WATCH"+strings.Repeat(" "+strings.Repeat("k", 1000), 20), "+OK")
		time.Sleep(31 * time.Second)
		if s.BufferedBytes() != 0 {
			t.Errorf("the connection still holds %d bytes", s.BufferedBytes())
		}
		client.Send("MULTI", "SET k v", "EXEC")
		client.ExpectReplies("+OK", "+QUEUED", "-EXECABORT...")
	})
}

func expectBlockReply(client *resptest.Client, key, expected string) {
	client.Send("MULTI", "SET "+key+" v", "EXEC")
	client.ExpectReplies("+OK", "+QUEUED", expected)
}
