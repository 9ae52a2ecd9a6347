package certs

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestReloadReplacesAuthority(t *testing.T) {
	oldDirectory, newDirectory := t.TempDir(), t.TempDir()
	oldPeer, newPeer := generateNode(t, oldDirectory), generateNode(t, newDirectory)
	directory := filepath.Join(oldDirectory, NodeDirectory)
	reloader, err := NewReloader(directory)
	if err != nil {
		t.Fatal(err)
	}
	oldFiles, _ := readFiles(directory, authorityCertificateFile)
	newFiles, _ := readFiles(filepath.Join(newDirectory, NodeDirectory), authorityCertificateFile, nodeCertificateFile, nodeKeyFile)
	bundle := slices.Concat(oldFiles[authorityCertificateFile], newFiles[authorityCertificateFile])
	oldPeer.PeerClient.RootCAs.AppendCertsFromPEM(bundle)
	newPeer.PeerClient.RootCAs.AppendCertsFromPEM(bundle)
	for index, step := range []struct {
		name                            string
		content                         []byte
		isValid, acceptsOld, acceptsNew bool
	}{
		{authorityCertificateFile, nil, false, true, false},
		{authorityCertificateFile, bundle, true, true, true},
		{nodeCertificateFile, newFiles[nodeCertificateFile], false, true, true},
		{nodeKeyFile, newFiles[nodeKeyFile], true, true, true},
		{authorityCertificateFile, newFiles[authorityCertificateFile], true, false, true},
	} {
		if err := writeFiles(directory, map[string][]byte{step.name: step.content}, step.name); err != nil {
			t.Fatal(err)
		}
		if isChanged, err := reloader.Reload(); isChanged != step.isValid || (err == nil) != step.isValid {
			t.Fatalf("step %d: Reload returned %v, %v", index, isChanged, err)
		}
		for peer, isAccepted := range map[*Node]bool{oldPeer: step.acceptsOld, newPeer: step.acceptsNew} {
			dialErr, acceptErr := performHandshake(reloader.PeerClient, peer.PeerServer), performHandshake(peer.PeerClient, reloader.PeerServer)
			if (dialErr == nil) != isAccepted || (acceptErr == nil) != isAccepted {
				t.Errorf("step %d: handshakes returned %v and %v, expected success: %v", index, dialErr, acceptErr, isAccepted)
			}
		}
	}
}
