package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Node holds what a node needs to secure its three listeners and its outgoing connections.
type Node struct {
	// PeerServer and PeerClient authenticate both ends of a connection as nodes.
	PeerServer, PeerClient *tls.Config
	// Server is for the client and admin listeners, whose callers authenticate with a password.
	Server          *tls.Config
	ClientPasswords *PasswordFile
	AdminPassword   string
	// MonitorPassword gives read-only access to the admin API. It is empty if the directory has none.
	MonitorPassword string
	// Expiry is the end of the node certificate's validity.
	Expiry time.Time
}

// Caller holds what an admin command or a Redis client needs to call a node.
type Caller struct {
	TLS      *tls.Config
	Password string
}

// LoadNode reads and checks a copy of NodeDirectory.
func LoadNode(directory string) (*Node, error) {
	admin, err := loadCaller(directory, adminPasswordFile)
	if err != nil {
		return nil, err
	}
	clientPasswords := &PasswordFile{path: filepath.Join(directory, clientPasswordFile)}
	if _, err := clientPasswords.Reload(); err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, nodeCertificateFile), filepath.Join(directory, nodeKeyFile))
	if err == nil {
		_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: admin.TLS.RootCAs, DNSName: nodeName})
	}
	if err != nil {
		return nil, fmt.Errorf("node certificate in %s: %w", directory, err)
	}
	monitorPassword, err := os.ReadFile(filepath.Join(directory, monitorPasswordFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	node := &Node{
		MonitorPassword: strings.TrimSpace(string(monitorPassword)),
		Server:          &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}},
		ClientPasswords: clientPasswords, AdminPassword: admin.Password, Expiry: certificate.Leaf.NotAfter,
	}
	node.PeerClient = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: node.Server.Certificates, RootCAs: admin.TLS.RootCAs, ServerName: nodeName}
	node.PeerServer = &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: node.Server.Certificates, SessionTicketsDisabled: true,
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: admin.TLS.RootCAs,
		VerifyConnection: func(state tls.ConnectionState) error { return state.PeerCertificates[0].VerifyHostname(nodeName) },
	}
	return node, nil
}

func (n *Node) equals(other *Node) bool {
	return n.AdminPassword == other.AdminPassword && n.MonitorPassword == other.MonitorPassword &&
		slices.Equal(*n.ClientPasswords.hashes.Load(), *other.ClientPasswords.hashes.Load()) &&
		n.Server.Certificates[0].Leaf.Equal(other.Server.Certificates[0].Leaf) && n.PeerClient.RootCAs.Equal(other.PeerClient.RootCAs)
}

// LoadAdmin reads a copy of AdminDirectory, NodeDirectory or MonitorDirectory.
func LoadAdmin(directory string) (*Caller, error) {
	admin, err := loadCaller(directory, adminPasswordFile)
	if errors.Is(err, fs.ErrNotExist) {
		if monitor, err := loadCaller(directory, monitorPasswordFile); err == nil {
			return monitor, nil
		}
	}
	return admin, err
}

// LoadClient reads a copy of ClientDirectory or NodeDirectory.
func LoadClient(directory string) (*Caller, error) { return loadCaller(directory, clientPasswordFile) }

func loadCaller(directory, passwordFile string) (*Caller, error) {
	files, err := readFiles(directory, authorityCertificateFile, passwordFile)
	if err != nil {
		return nil, fmt.Errorf("%w: expected a subdirectory that `sunkv certs` wrote", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(files[authorityCertificateFile]) {
		return nil, fmt.Errorf("%s holds no PEM certificate", filepath.Join(directory, authorityCertificateFile))
	}
	password := strings.TrimSpace(string(files[passwordFile]))
	if password == "" {
		return nil, fmt.Errorf("%s is empty: expected a password", filepath.Join(directory, passwordFile))
	}
	return &Caller{TLS: &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authorities, ServerName: nodeName}, Password: password}, nil
}

func readFiles(directory string, names ...string) (files map[string][]byte, err error) {
	files = map[string][]byte{}
	for _, name := range names {
		if files[name], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	return files, nil
}
