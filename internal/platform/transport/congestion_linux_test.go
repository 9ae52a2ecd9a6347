package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDialedSocketsUseCubic(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := (&Transport{}).dialSocket(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.abort()
	file, err := connection.socket.File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	algorithm, err := unix.GetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if refusal := unix.SetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"); refusal != nil {
		t.Skipf("the kernel does not allow CUBIC: %v", refusal)
	}
	if err != nil || algorithm != "cubic" {
		t.Errorf("the congestion control is %q with error %v, expected cubic", algorithm, err)
	}
}
