package admin

import (
	"strings"
	"testing"
)

func TestAuditRecordsOmitSecrets(t *testing.T) {
	for _, text := range []string{`{"name":"acme","secret_key":"a\"hidden"}`, "POST /x?token=hidden&name=acme", `{"url":"s3://id:hidden@acme/x"}`,
		`{"url":"s3://acme?region=eu\u0026secret=hidden"}`, `{"name":"monkey=acme"}`,
		`{"url":"s3://acme/x?region=eu\u0026endpoint=http%3A%2F%2Fid%3Ahidden%40host"}`, `{"url":"s3://id:hidden@acme?endpoint=http://host%3Fsignature%3Dhidden"}`} {
		if redacted := redactSecrets(text); strings.Contains(redacted, "hidden") || !strings.Contains(redacted, "acme") {
			t.Errorf("redactSecrets(%q) = %q", text, redacted)
		}
	}
}
