package certs

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func generateNode(t *testing.T, directory string, hosts ...string) *Node {
	t.Helper()
	if err := Generate(directory, hosts, time.Hour); err != nil {
		t.Fatal(err)
	}
	node, err := LoadNode(filepath.Join(directory, NodeDirectory))
	if err != nil {
		t.Fatal(err)
	}
	return node
}

func performHandshake(clientConfig, serverConfig *tls.Config) error {
	clientEnd, serverEnd := net.Pipe()
	serverErrors := make(chan error)
	go func() {
		err := tls.Server(serverEnd, serverConfig).Handshake()
		serverEnd.Close()
		serverErrors <- err
	}()
	client := tls.Client(clientEnd, clientConfig)
	_ = clientEnd.SetDeadline(time.Now().Add(time.Minute))
	err := client.Handshake()
	_, _ = client.Read(make([]byte, 1)) // net.Pipe is unbuffered, so the server's alert needs a reader.
	clientEnd.Close()
	return errors.Join(err, <-serverErrors)
}

func TestPeersNeedCertificateOfSameAuthority(t *testing.T) {
	directory := t.TempDir()
	first, foreign := generateNode(t, directory), generateNode(t, t.TempDir())
	renewed := generateNode(t, directory, "db.example.com", "192.0.2.1")
	if err := performHandshake(first.PeerClient, renewed.PeerServer); err != nil || renewed.AdminPassword != first.AdminPassword {
		t.Errorf("renewal changed the authority or a password: %v", err)
	}
	for _, host := range []string{"db.example.com", "192.0.2.1", "localhost"} {
		if err := renewed.Server.Certificates[0].Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
	for name, certificates := range map[string][]tls.Certificate{"no": nil, "a foreign": foreign.PeerClient.Certificates} {
		dialer := first.PeerClient.Clone()
		dialer.Certificates = certificates
		if performHandshake(dialer, first.PeerServer) == nil {
			t.Errorf("a peer with %s certificate was accepted", name)
		}
	}
}

func TestInvalidInputIsNamed(t *testing.T) {
	directory := t.TempDir()
	generateNode(t, directory)
	_, wrongRoleErr := LoadAdmin(filepath.Join(directory, ClientDirectory))
	hostErr := Generate(directory, []string{"db:7000"}, time.Hour)
	expiredErr := Generate(directory, nil, -time.Hour)
	if expiredErr == nil {
		_, expiredErr = LoadNode(filepath.Join(directory, NodeDirectory))
	}
	missingAuthorityErr := os.RemoveAll(filepath.Join(directory, AuthorityDirectory))
	if missingAuthorityErr == nil {
		missingAuthorityErr = Generate(directory, nil, time.Hour)
	}
	for expected, err := range map[string]error{"admin-password": wrongRoleErr, `"db:7000"`: hostErr, "expired": expiredErr, "restore it": missingAuthorityErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestRenewalKeepsTheHosts(t *testing.T) {
	directory := t.TempDir()
	removePath := func(path string) {
		if err := os.RemoveAll(filepath.Join(directory, path)); err != nil {
			t.Fatal(err)
		}
	}
	first := generateNode(t, directory, "*.db.example.com", "192.0.2.1").Server.Certificates[0].Leaf
	for _, missingPath := range []string{ClientDirectory, NodeDirectory, "authority/node.crt"} {
		removePath(missingPath)
		renewed := generateNode(t, directory).Server.Certificates[0].Leaf
		if !slices.Equal(renewed.DNSNames, first.DNSNames) || !slices.EqualFunc(renewed.IPAddresses, first.IPAddresses, net.IP.Equal) {
			t.Errorf("without %s, the hosts are %v and %v, expected those of the first certificate", missingPath, renewed.DNSNames, renewed.IPAddresses)
		}
	}
	if generateNode(t, directory, "other.example.com").Server.Certificates[0].Leaf.VerifyHostname("192.0.2.1") == nil {
		t.Error("explicit hosts did not replace the previous ones")
	}
	removePath(NodeDirectory)
	removePath("authority/node.crt")
	if err := Generate(directory, nil, time.Hour); err == nil || !strings.Contains(err.Error(), "--hosts") {
		t.Errorf("without a previous certificate, the error is %v, expected one that names --hosts", err)
	}
}

func TestReplacedPasswordIsNeverOverwritten(t *testing.T) {
	renew := func(directory string) error { return Generate(directory, nil, time.Hour) }
	for path, commands := range map[string][]func(string) error{
		"node/admin-password": {renew}, "admin/admin-password": {renew},
		"node/client-password": {renew, AddClientPassword, RetireClientPassword}, "client/client-password": {renew, AddClientPassword},
	} {
		for _, command := range commands {
			directory := t.TempDir()
			if err := errors.Join(renew(directory), os.WriteFile(filepath.Join(directory, path), []byte("new"), 0o600)); err != nil {
				t.Fatal(err)
			}
			err := command(directory)
			if content, _ := os.ReadFile(filepath.Join(directory, path)); string(content) != "new" || err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("%s has %q and the error is %v, expected the new password and a refusal", path, content, err)
			}
		}
	}
}

// A file that is rewritten in place is empty until the write succeeds, and stays so on a full disk.
func TestRenewalTruncatesNoFile(t *testing.T) {
	directory := t.TempDir()
	generateNode(t, directory)
	path, linkPath := filepath.Join(directory, NodeDirectory, nodeKeyFile), filepath.Join(directory, "link")
	expected, err := os.ReadFile(path)
	if err := errors.Join(err, os.Link(path, linkPath), AddClientPassword(directory)); err != nil {
		t.Fatal(err)
	}
	generateNode(t, directory)
	if content, err := os.ReadFile(linkPath); err != nil || !slices.Equal(content, expected) {
		t.Errorf("the previous file was changed in place (read error: %v)", err)
	}
}

func TestRenewalRefusesAnEmptyPassword(t *testing.T) {
	directory := t.TempDir()
	generateNode(t, directory)
	if err := writeClientPasswords(directory, nil); err != nil {
		t.Fatal(err)
	}
	if err := Generate(directory, nil, time.Hour); err == nil || !strings.Contains(err.Error(), "client-password is empty") {
		t.Errorf("the renewal returned %v, expected a refusal", err)
	}
}

func TestRenewalKeepsTheOwner(t *testing.T) {
	const otherID = 12345
	directory := t.TempDir()
	generateNode(t, directory)
	path := filepath.Join(directory, NodeDirectory, nodeKeyFile)
	if err := os.Chown(path, otherID, otherID); err != nil {
		t.Skipf("only root can give a file to another user: %v", err)
	}
	generateNode(t, directory)
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil || status.Uid != otherID || status.Gid != otherID {
		t.Errorf("the owner is %d:%d (error %v), expected %d:%[4]d", status.Uid, status.Gid, err, otherID)
	}
}
