package server_test

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
)

// dialVirtualServer starts a server within synctest.Test, and returns a connection whose replies are discarded.
func dialVirtualServer(t *testing.T, config server.Config) net.Conn {
	connection := startVirtualServer(t, config).listener.Dial()
	t.Cleanup(func() { connection.Close() })
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	return connection
}

func TestConnectionMustAuthenticateInTime(t *testing.T) {
	for text, isKept := range map[string]bool{"x": false, "PING\r\n": false, "RESET\r\n": false, "AUTH wrong\r\n": false, "AUTH secret\r\n": true} {
		synctest.Test(t, func(t *testing.T) {
			connection := dialVirtualServer(t, server.Config{CheckPassword: servertest.AcceptPassword("secret")})
			var err error
			for range 3 {
				time.Sleep(11 * time.Second)
				_, err = io.WriteString(connection, text)
			}
			if (err == nil) != isKept {
				t.Errorf("the third write of %q returned %v, expected success: %v", text, err, isKept)
			}
		})
	}
}
