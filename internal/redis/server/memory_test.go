package server_test

import (
	"testing"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

func TestRefusedReplyStopsOnlyTheReadsOfItsPipeline(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{MaxBufferBytes: 1 << 20}).Address)
	client.Expect("SETRANGE large 899999 x", ":900000")
	client.Send("GET large", "STRLEN large")
	client.ExpectReplies("-UNAVAILABLE...", "-UNAVAILABLE...")
	client.Expect("GET large", `"\x00...`)
}
