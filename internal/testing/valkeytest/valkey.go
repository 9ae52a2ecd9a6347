// Package valkeytest starts valkey-server for tests.
package valkeytest

import (
	"bufio"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
)

// maxStartCount covers another process that takes the port first.
const maxStartCount = 5

// StartServer returns a client of a new server on loopback, which ends with the test. It skips the test without Valkey.
func StartServer(t testing.TB, arguments ...string) *redis.Client {
	t.Helper()
	processcluster.RequireProgram(t, "valkey-server", "--version")
	for range maxStartCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		address := listener.Addr().String()
		listener.Close()
		if startProcess(t, append([]string{"--bind", "127.0.0.1", "--port", address[len("127.0.0.1:"):], "--save", ""}, arguments...)) {
			client := redis.NewClient(&redis.Options{Addr: address, Protocol: 2, ReadTimeout: -1})
			t.Cleanup(func() { client.Close() })
			return client
		}
	}
	t.Fatalf("valkey-server exited in %d attempts", maxStartCount)
	return nil
}

func startProcess(t testing.TB, arguments []string) (isListening bool) {
	server := exec.CommandContext(t.Context(), "valkey-server", arguments...)
	server.Dir = t.TempDir()
	log, err := server.StdoutPipe()
	if err == nil {
		err = server.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if strings.Contains(lines.Text(), "Ready to accept connections") {
			go func() { _, _ = io.Copy(io.Discard, log) }()
			return true
		}
	}
	return false
}
