package certs

import (
	"crypto/tls"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The test runs itself again in a user namespace that maps no group.
func TestRenewalWithUnmappedGroup(t *testing.T) {
	const namespaceVariable = "SUNKV_TEST_IN_USER_NAMESPACE"
	if os.Getenv(namespaceVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}}
		var exitErr *exec.ExitError
		if output, err := command.CombinedOutput(); errors.As(err, &exitErr) {
			t.Fatalf("%v: %s", err, output)
		} else if err != nil {
			t.Skipf("user namespaces are unavailable: %v", err)
		}
		return
	}
	directory := t.TempDir()
	generateNode(t, directory)
	generateNode(t, directory)
	keyPath := filepath.Join(directory, NodeDirectory, nodeKeyFile)
	if err := os.Chmod(keyPath, 0o640); err != nil {
		t.Fatal(err)
	}
	if err := Generate(directory, nil, time.Hour); err == nil || !strings.Contains(err.Error(), "cannot keep the owner") {
		t.Errorf("the renewal of a key that its group can read returned %v, expected a refusal", err)
	}
	if _, err := tls.LoadX509KeyPair(filepath.Join(directory, NodeDirectory, nodeCertificateFile), keyPath); err != nil {
		t.Errorf("after the refusal: %v", err)
	}
}
