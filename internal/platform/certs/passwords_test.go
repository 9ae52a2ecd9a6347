package certs

import (
	"os"
	"path/filepath"
	"testing"
)

func TestInvalidPasswordFileKeepsTheEarlierPasswords(t *testing.T) {
	file := &PasswordFile{path: filepath.Join(t.TempDir(), clientPasswordFile)}
	for index, content := range []string{"new one\r\n\nold\n", "", "a\nb\nc\n"} {
		if err := os.WriteFile(file.path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := file.Reload()
		if (err == nil) != (index == 0) || !file.Accepts([]byte("new one")) || !file.Accepts([]byte("old")) || file.Accepts(nil) || file.Accepts([]byte("a")) {
			t.Errorf("content %q gave the error %v, or the wrong passwords", content, err)
		}
	}
}
