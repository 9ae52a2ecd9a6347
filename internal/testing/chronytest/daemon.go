// Package chronytest runs chronyd on loopback. It never sets the machine's clock, and reads no configuration file.
package chronytest

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"os/user"
	"path/filepath"
	"sync"
	"testing"
)

// Daemon is a chronyd that ends with its test.
type Daemon struct {
	CommandAddress netip.AddrPort
	// Stop kills the process.
	Stop    func()
	ntpPort uint16
}

// StartServer starts a time server whose reference is the machine's clock. It skips the test if chronyd is not installed.
func StartServer(t testing.TB) *Daemon {
	t.Helper()
	return startServer(t, findFreeAddress(t).Port())
}

// RestartServer starts another time server on the port of the stopped server d.
func (d *Daemon) RestartServer(t testing.TB) *Daemon {
	t.Helper()
	return startServer(t, d.ntpPort)
}

func startServer(t testing.TB, port uint16) *Daemon {
	t.Helper()
	server := startDaemon(t, fmt.Sprint("port ", port), "bindaddress 127.0.0.1", "allow 127.0.0.1", "local stratum 1")
	server.ntpPort = port
	return server
}

// StartClient starts a daemon that polls the server d 16 times a second, with further options of chrony's server directive.
func (d *Daemon) StartClient(t testing.TB, serverOptions string) *Daemon {
	t.Helper()
	return startDaemon(t, "port 0", "bindacqaddress 127.0.0.1", fmt.Sprintf("server 127.0.0.1 port %d minpoll -4 maxpoll -4 %s", d.ntpPort, serverOptions))
}

func startDaemon(t testing.TB, directives ...string) *Daemon {
	t.Helper()
	path, err := exec.LookPath("chronyd")
	if err != nil {
		t.Skip(err)
	}
	account, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	address := findFreeAddress(t)
	// The command address "/" turns off the Unix socket.
	command := exec.Command(path, append([]string{
		"-x", "-d", "-4", "-U", "-u", account.Username, "pidfile " + filepath.Join(t.TempDir(), "chronyd.pid"),
		"bindcmdaddress /", "bindcmdaddress 127.0.0.1", fmt.Sprint("cmdport ", address.Port()),
	}, directives...)...)
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	stop := sync.OnceFunc(func() {
		_ = command.Process.Kill() // It fails only if the process has exited.
		_ = command.Wait()
	})
	t.Cleanup(stop)
	return &Daemon{CommandAddress: address, Stop: stop}
}

func findFreeAddress(t testing.TB) netip.AddrPort {
	t.Helper()
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	return netip.MustParseAddrPort(socket.LocalAddr().String())
}
