package certs

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
)

// Reloader holds the last valid content of a node's directory. It is safe for concurrent use.
type Reloader struct {
	// These are as in Node, but each handshake uses the current certificate and authorities.
	PeerServer, PeerClient, Server *tls.Config

	directory string
	current   atomic.Pointer[Node]
}

// NewReloader reads a copy of NodeDirectory.
func NewReloader(directory string) (*Reloader, error) {
	r := &Reloader{directory: directory}
	r.Server = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return r.Current().Server, nil }}
	r.PeerServer = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return r.Current().PeerServer, nil }}
	r.PeerClient = &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: nodeName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &r.Current().Server.Certificates[0], nil
		},
		// The built-in verification has fixed authorities, so verifyServer replaces it.
		InsecureSkipVerify: true, VerifyConnection: r.verifyServer,
	}
	_, err := r.Reload()
	return r, err
}

func (r *Reloader) verifyServer(state tls.ConnectionState) error {
	_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: r.Current().PeerClient.RootCAs, DNSName: nodeName})
	return err
}

// Current returns the result of the last successful Reload.
func (r *Reloader) Current() *Node { return r.current.Load() }

// AcceptsClientPassword is PasswordFile.Accepts for the current client passwords.
func (r *Reloader) AcceptsClientPassword(password []byte) bool {
	return r.Current().ClientPasswords.Accepts(password)
}

// Reload reads the directory again. After an error, all earlier credentials stay in use.
func (r *Reloader) Reload() (isChanged bool, err error) {
	next, err := LoadNode(r.directory)
	if err != nil {
		return false, err
	}
	if previous := r.Current(); previous != nil && previous.equals(next) {
		return false, nil
	}
	r.current.Store(next)
	return true, nil
}
