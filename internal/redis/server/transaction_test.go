package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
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

func TestLateConnectionOfNodeRedisIsNotChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startVirtualServer(t, server.Config{})
		s.dial("node-redis").Expect("WATCH {foo}k", "+OK")
		s.AssignAllSlots(s.Self())
		time.Sleep(2 * time.Second)
		early := s.dial("node-redis")
		time.Sleep(2 * time.Second)
		expectBlockReply(s.dial("node-redis"), "{foo}k", "[+OK]")
		time.Sleep(30 * time.Second)
		expectBlockReply(early, "{foo}k", "-UNAVAILABLE...")
		expectBlockReply(s.dialIoredis("READONLY"), "{foo}k", "-UNAVAILABLE...")
	})
}
