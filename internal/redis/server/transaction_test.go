package server_test

import (
	"testing"
	"testing/synctest"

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
