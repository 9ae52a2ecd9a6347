// Package certs creates and loads the certificates and passwords of a secured cluster.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// The subdirectories that Generate writes. Each holds only what its role needs.
const (
	AuthorityDirectory = "authority"
	NodeDirectory      = "node"
	AdminDirectory     = "admin"
	ClientDirectory    = "client"
	MonitorDirectory   = "monitor"
)

const (
	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	nodeCertificateFile      = "node.crt"
	nodeKeyFile              = "node.key"
	adminPasswordFile        = "admin-password"
	monitorPasswordFile      = "monitor-password"
	clientPasswordFile       = "client-password"

	// nodeName is in every node certificate. Peers and admin commands verify it instead of a host name.
	nodeName = "node.sunkv.internal"

	authorityLifetime = 20 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = 7 * 24 * time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]{1,63}(\.[A-Za-z0-9_-]{1,63})*$`)

// Generate writes a node certificate that is valid for hosts and loopback, and the files of each role. It keeps the
// authority and the passwords that directory already has, so a second call renews the certificate. If hosts is nil,
// it keeps the hosts too.
func Generate(directory string, hosts []string, lifetime time.Duration) (err error) {
	if _, statErr := os.Stat(filepath.Join(directory, AuthorityDirectory)); hosts == nil && statErr == nil {
		if hosts, err = ReadHosts(directory); err != nil {
			return fmt.Errorf("read the hosts of the previous node certificate: %w; pass them with --hosts", err)
		}
	}
	template, err := newNodeTemplate(hosts, lifetime)
	if err != nil {
		return err
	}
	files, err := loadOrCreateSecrets(filepath.Join(directory, AuthorityDirectory))
	if err != nil {
		return err
	}
	// An authority from before version 5 has no monitor password.
	files[monitorPasswordFile], err = os.ReadFile(filepath.Join(directory, AuthorityDirectory, monitorPasswordFile))
	if errors.Is(err, fs.ErrNotExist) {
		files[monitorPasswordFile] = []byte(rand.Text() + "\n")
	} else if err != nil {
		return err
	}
	if err := checkPasswordCopies(directory, files); err != nil {
		return err
	}
	authority, err := tls.X509KeyPair(files[authorityCertificateFile], files[authorityKeyFile])
	if err != nil {
		return fmt.Errorf("load the authority in %s: %w", directory, err)
	}
	if files[nodeCertificateFile], files[nodeKeyFile], err = issueCertificate(template, &authority); err != nil {
		return err
	}
	return errors.Join(
		writeFiles(filepath.Join(directory, AuthorityDirectory), files, nodeCertificateFile, monitorPasswordFile),
		writeFiles(filepath.Join(directory, MonitorDirectory), files, authorityCertificateFile, monitorPasswordFile),
		writeFiles(filepath.Join(directory, NodeDirectory), files,
			authorityCertificateFile, nodeCertificateFile, nodeKeyFile, adminPasswordFile, monitorPasswordFile),
		writeFiles(filepath.Join(directory, AdminDirectory), files, authorityCertificateFile, adminPasswordFile),
		writeFiles(filepath.Join(directory, ClientDirectory), files, authorityCertificateFile),
		writeClientPasswords(directory, files[clientPasswordFile]))
}

// ReadHosts returns the hosts of the node certificate in directory. The authority has a copy of that certificate,
// because it may be all that an operator keeps.
func ReadHosts(directory string) ([]string, error) {
	path := filepath.Join(directory, AuthorityDirectory, nodeCertificateFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		path = filepath.Join(directory, NodeDirectory, nodeCertificateFile)
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(encoded)
	if block == nil {
		return nil, fmt.Errorf("%s is not a PEM file", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	hosts := slices.DeleteFunc(certificate.DNSNames, func(name string) bool { return name == nodeName })
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts, nil
}

func newNodeTemplate(hosts []string, lifetime time.Duration) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "sunkv node"}, NotAfter: time.Now().Add(lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	hosts = append([]string{nodeName, "localhost", "127.0.0.1", "::1"}, hosts...)
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("host is %q: expected an IP address or a DNS name, without a port", host)
		}
	}
	return template, nil
}

// loadOrCreateSecrets returns the files of the authority's directory by name. It creates them if it does not exist.
func loadOrCreateSecrets(directory string) (files map[string][]byte, err error) {
	names := []string{authorityCertificateFile, authorityKeyFile, adminPasswordFile, clientPasswordFile}
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return readFiles(directory, names...)
	}
	if _, err := os.Stat(filepath.Join(filepath.Dir(directory), NodeDirectory)); err == nil {
		return nil, fmt.Errorf("%s is missing, and a new authority would not match the existing nodes: restore it, or use another directory", directory)
	}
	files = map[string][]byte{adminPasswordFile: []byte(rand.Text() + "\n"), clientPasswordFile: []byte(rand.Text() + "\n")}
	files[authorityCertificateFile], files[authorityKeyFile], err = issueCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "sunkv authority"}, NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return files, writeFiles(directory, files, names...)
}

// issueCertificate creates a key and its certificate, which is self-signed if issuer is nil.
func issueCertificate(template *x509.Certificate, issuer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), errors.Join(certificateErr, keyErr)
}

// writeFiles replaces no file unless it has prepared all, because a certificate must match its key.
func writeFiles(directory string, files map[string][]byte, names ...string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	var prepared []*renameio.PendingFile
	for _, name := range names {
		path := filepath.Join(directory, name)
		file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
		if err != nil {
			return err
		}
		defer func() { _ = file.Cleanup() }() // It only deletes the temporary file after another error.
		if _, err := file.Write(files[name]); err != nil {
			return err
		}
		if err := copyOwner(path, file); err != nil {
			return err
		}
		prepared = append(prepared, file)
	}
	for _, file := range prepared {
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
	}
	return nil
}

// copyOwner gives replacement the owner of the file at path, if that exists. A group that this process cannot assign, such
// as one that its user namespace does not map, is an error only if it has other permissions than all other users.
func copyOwner(path string, replacement *renameio.PendingFile) error {
	var previous, created syscall.Stat_t
	err := errors.Join(syscall.Stat(path, &previous), syscall.Stat(replacement.Name(), &created))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && created.Uid != previous.Uid {
		err = replacement.Chown(int(previous.Uid), -1)
	}
	if err == nil {
		if groupErr := replacement.Chown(-1, int(previous.Gid)); previous.Mode&syscall.S_IRWXG>>3 != previous.Mode&syscall.S_IRWXO {
			err = groupErr
		}
	}
	if err != nil {
		return fmt.Errorf("cannot keep the owner %d:%d of %s: run as a user who can assign it, or change it: %w", previous.Uid, previous.Gid, path, err)
	}
	return nil
}
