package clients_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// startHAProxy runs deploy/haproxy.cfg for nodes until the end of the test. authorityPath is "" without certificates.
func startHAProxy(t *testing.T, nodes []devcluster.Node, authorityPath string) (address string) {
	address, _ = startHAProxyProcess(t, nodes, authorityPath)
	return address
}

func startHAProxyProcess(t *testing.T, nodes []devcluster.Node, authorityPath string) (address string, process *os.Process) {
	template, readErr := os.ReadFile("../../deploy/haproxy.cfg")
	address = fmt.Sprint("127.0.0.1:", processcluster.ReservePorts(t, 1))
	omittedLines := `(?m)^ *server .*\n`
	if authorityPath == "" {
		omittedLines += `|^.* check-ssl .*\n`
	}
	config := strings.NewReplacer(":6379", address, "maxconn 20000", "maxconn 400", "/etc/haproxy/sunkv-ca.crt", authorityPath).
		Replace(regexp.MustCompile(omittedLines).ReplaceAllString(string(template), ""))
	for _, node := range nodes {
		config += fmt.Sprintln("server", node.Name, node.ClientAddress, "port", netip.MustParseAddrPort(node.AdminAddress).Port())
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	balancer := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", path)
	balancer.Stderr, balancer.Env = t.Output(), append(os.Environ(), "SUNKV_HAPROXY_SCRIPT=../../deploy/haproxy.lua")
	if err := errors.Join(readErr, os.WriteFile(path, []byte(config), 0o600), balancer.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = balancer.Wait() }) // The end of the test has killed it.
	testwait.Until(t, "HAProxy listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return address, balancer.Process
}

// setRegionalAddress returns once all nodes of tokyo have the setting.
func setRegionalAddress(t *testing.T, cluster *devcluster.Cluster, address string) {
	if _, err := processcluster.RunCommand(t, "settings", "--regional-address", "tokyo="+address, "--admin", cluster.Nodes()[0].AdminAddress); err != nil {
		t.Fatal(err)
	}
	for _, node := range cluster.Nodes() {
		testwait.Until(t, node.Name+" has the regional address", func() bool {
			output, _ := processcluster.RunCommand(t, "settings", "--admin", node.AdminAddress)
			return strings.Contains(output, "tokyo="+address)
		})
	}
}

func TestHAProxyChecksSecuredNodes(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "haproxy", "-v")
	directory := t.TempDir()
	_, runErr := processcluster.RunCommand(t, "certs", directory)
	caller, loadErr := certs.LoadClient(filepath.Join(directory, certs.ClientDirectory))
	if err := errors.Join(runErr, loadErr); err != nil {
		t.Fatal(err)
	}
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, CertsDirectory: directory})
	address := startHAProxy(t, cluster.Nodes()[:1], filepath.Join(directory, certs.ClientDirectory, "ca.crt"))
	connection := redis.NewClient(&redis.Options{Addr: address, TLSConfig: caller.TLS, Password: caller.Password, MaxRetries: -1})
	defer connection.Close()
	// HAProxy uses a node until its first check has failed.
	time.Sleep(2 * time.Second)
	testwait.Until(t, "the node answers through HAProxy", func() bool { return connection.Ping(t.Context()).Err() == nil })
}
