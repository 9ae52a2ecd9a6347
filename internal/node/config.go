package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"sunkv/internal/node/admin"
	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/logqueue"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/vmclock"
	"sunkv/internal/topology"
)

// Config holds the flags of `sunkv node`, which its errors name.
type Config struct {
	Name, Region string
	// Zone is that of topology.Node.
	Zone          string
	DataDirectory string
	// JoinAddresses are peer addresses of the cluster's first nodes, or of any members.
	JoinAddresses []string
	// ClientAddress, AdminAddress and PeerAddress are listen addresses. AdvertiseHost, if set, replaces their hosts
	// in what other nodes and clients are told.
	ClientAddress, AdminAddress, PeerAddress string
	AdvertiseHost                            string
	// PeerProxy is empty, or the URL of an HTTP CONNECT proxy for outgoing peer connections.
	PeerProxy string
	// CertsDirectory is empty, or a copy of certs.NodeDirectory.
	CertsDirectory string
	// IsInsecure allows listening beyond loopback without CertsDirectory. It is off because any host that reaches a port can
	// then read and change all data. Turn it on only for tests on a private network.
	IsInsecure      bool
	CacheMiB        int
	MaxConnections  int
	CommandDeadline time.Duration
	// DisablePacing is bandwidth.Config.DisablePacing, which is only for measurements.
	DisablePacing bool

	// MachineGuard is nil without a VMClock device, and otherwise equals Clock.
	MachineGuard *vmclock.Guard
	// VMClockError says why the machine's VMClock device could not be opened. It is empty if there is none.
	VMClockError string

	Clock      mono.Clock
	TimeSource boundedclock.Source
	Logger     *slog.Logger
	// LogOutput is the output of Logger, or nil.
	LogOutput *logqueue.Writer
}

const minCacheMiB, maxCacheMiB = 64, 1 << 24

// validate reports every invalid flag.
func (c *Config) validate() error {
	problems := []error{
		topology.ValidateName("--region", c.Region), topology.ValidateName("--name", c.Name),
		c.checkListenAddress("--client-address", c.ClientAddress),
		c.checkListenAddress("--admin-address", c.AdminAddress),
		c.checkListenAddress("--peer-address", c.PeerAddress),
	}
	if c.Zone != "" {
		problems = append(problems, topology.ValidateName("--zone", c.Zone))
	}
	reject := func(flag string, value any, expected string) {
		problems = append(problems, fmt.Errorf("%s is %#v: expected %s", flag, value, expected))
	}
	for _, address := range c.JoinAddresses {
		if host, port, err := splitAddress(address); err != nil || host == "" || port == 0 {
			reject("an address of --join", address, "HOST:PORT")
		}
	}
	if _, _, err := net.SplitHostPort(c.AdvertiseHost); err == nil {
		reject("--advertise-host", c.AdvertiseHost, "a host without a port")
	}
	if c.DataDirectory == "" {
		reject("--data-dir", c.DataDirectory, "a directory")
	}
	if c.CacheMiB < minCacheMiB || c.CacheMiB > maxCacheMiB {
		reject("--cache-mib", c.CacheMiB, fmt.Sprintf("%d to %d", minCacheMiB, maxCacheMiB))
	}
	if c.MaxConnections < 1 {
		reject("--max-connections", c.MaxConnections, "1 or more")
	}
	if c.CommandDeadline < time.Second || c.CommandDeadline > time.Minute {
		reject("--command-deadline", c.CommandDeadline.String(), "1s to 1m")
	}
	if c.IsInsecure && c.CertsDirectory != "" {
		reject("--certs-dir", c.CertsDirectory, "either it or --insecure")
	}
	if proxy, err := url.Parse(c.PeerProxy); c.PeerProxy != "" && (err != nil || proxy.Scheme != "http" || proxy.Port() == "") {
		reject("--peer-proxy", c.PeerProxy, "http://HOST:PORT")
	}
	return errors.Join(problems...)
}

func splitAddress(address string) (host string, port uint64, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(portText, 10, 16)
	}
	return host, port, err
}

func (c *Config) checkListenAddress(flag, address string) error {
	host, _, err := splitAddress(address)
	if err != nil {
		return fmt.Errorf("%s is %q: expected HOST:PORT", flag, address)
	}
	if !admin.IsLoopback(address) && c.CertsDirectory == "" && !c.IsInsecure {
		return fmt.Errorf("%s is %q, which is not loopback: pass --certs-dir (see `sunkv certs`), or --insecure to allow "+
			"unencrypted and unauthenticated access", flag, address)
	}
	if ip, _ := netip.ParseAddr(host); (host == "" || ip.IsUnspecified()) && c.AdvertiseHost == "" {
		return fmt.Errorf("%s is %q, which others cannot dial: pass --advertise-host", flag, address)
	}
	return nil
}

// listeners are a node's open ports.
type listeners struct{ client, admin, peer net.Listener }

// openListeners returns the listeners, and the node's description without its id.
func (c *Config) openListeners() (opened listeners, self topology.Node, err error) {
	listen := func(flag, address string) (listener net.Listener, advertised string) {
		listener, listenErr := net.Listen("tcp", address)
		if listenErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", flag, listenErr))
			return nil, ""
		}
		host, _, _ := net.SplitHostPort(address)
		if c.AdvertiseHost != "" {
			host = c.AdvertiseHost
		}
		return listener, net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	}
	self = topology.Node{Name: c.Name, Region: c.Region, Zone: c.Zone}
	opened.client, self.ClientAddress = listen("--client-address", c.ClientAddress)
	opened.admin, self.AdminAddress = listen("--admin-address", c.AdminAddress)
	opened.peer, self.PeerAddress = listen("--peer-address", c.PeerAddress)
	return opened, self, err
}

func (l listeners) close() {
	for _, listener := range []net.Listener{l.client, l.admin, l.peer} {
		if listener != nil {
			listener.Close()
		}
	}
}
